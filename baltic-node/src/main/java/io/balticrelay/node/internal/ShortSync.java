package io.balticrelay.node.internal;

import io.balticrelay.node.BalticNode.SyncResult;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.reconciliation.RequestedComparison;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;

/**
 * The progress of one call of {@code syncChannels}. A complete result rests on comparisons that
 * began after the call, and leaves no write only on this device. Confined to the protocol thread.
 */
final class ShortSync {
  /** The longest wait for the handover that must precede a channel's first eviction. */
  private static final int HANDOVER_TIMEOUT_MILLIS = 10_000;

  /** The longest wait for a peer that may have the key of an on-demand channel. */
  private static final int KEY_TIMEOUT_MILLIS = 5_000;

  private final NodeEngine engine;
  private final Messaging messaging;
  private final Future<?> channelChange;
  private final long startMillis;
  private final Map<ChannelId, RequestedComparison> comparisons = new HashMap<>();

  /** For the on-demand channels without a key, whether a peer has sent its statements. */
  private final Map<ChannelId, Boolean> keyLookups = new HashMap<>();

  /** Takes the last {@code channelChange}, a follow or an unfollow, that preceded the call. */
  ShortSync(NodeEngine engine, Future<?> channelChange) {
    this.engine = engine;
    this.messaging = engine.protocol.getMessaging();
    this.channelChange = channelChange;
    this.startMillis = engine.scheduler.getTimeMillis();
  }

  /** Starts the comparisons that are missing, and returns the present state. */
  SyncResult pollResult() {
    boolean isCaughtUp =
        channelChange.isDone()
            && engine.protocol.getMembership().getState() == Membership.State.CONNECTED;
    long missingCount = 0;
    for (Map.Entry<String, ChannelId> channel : engine.followedChannels.getAll().entrySet()) {

      if (engine.followedChannels.getConfiguredPriority(channel.getKey())
          == FetchPriority.ON_DEMAND) {
        isCaughtUp &= !isAwaitingKey(channel.getKey(), channel.getValue());
      } else if (engine.followedChannels.getPriority(channel.getKey()).isFetched()) {
        Messaging.ChannelStatus status = messaging.getChannelStatus(channel.getValue());
        RequestedComparison comparison =
            comparisons.computeIfAbsent(channel.getValue(), messaging::requestComparison);
        isCaughtUp &=
            comparison != null
                && comparison.advanceComparison()
                && status.isCaughtUp()
                && !engine.privateChannels.hasDelayedGrant(channel.getKey());
        missingCount += status.missingCount();
      }
    }
    // A write leaves the pending ones only after it has entered the other counts.
    long unsavedCount = engine.services.pendingWrites().getCount();
    int attachmentCount = engine.attachments.countUnsaved();
    unsavedCount += messaging.getUnsavedCounts().values().stream().mapToLong(Long::longValue).sum();
    if (unsavedCount == 0) {
      messaging.saveLengths();
    }
    unsavedCount += countChannelsWithUnsavedStatements() + Math.max(0, attachmentCount);
    return new SyncResult(
        isCaughtUp && attachmentCount >= 0 && StatusReader.listUncountedChannels(engine).isEmpty(),
        missingCount,
        unsavedCount);
  }

  /** Without its key, each page of a private on-demand channel would be empty. */
  private boolean isAwaitingKey(String name, ChannelId channel) {
    if (engine.privateChannels.hasDelayedGrant(name)) {
      return true;
    }
    ChannelAccess access = engine.privateChannels.getAccess(name);
    if (access == ChannelAccess.READABLE
        || engine.scheduler.getTimeMillis() - startMillis >= KEY_TIMEOUT_MILLIS) {
      return false;
    }
    if (!keyLookups.containsKey(channel)
        && messaging.confirmStatements(channel, () -> keyLookups.put(channel, true))) {
      keyLookups.putIfAbsent(channel, false);
    }
    // The first peer may lack the statements that a further one has.
    return access == ChannelAccess.NO_ROSTER || !keyLookups.getOrDefault(channel, false);
  }

  /** Includes the channels whose grants are yet to be signed. */
  private int countChannelsWithUnsavedStatements() {
    Set<ChannelId> unsignedChannels = engine.privateChannels.findChannelsWithUnsignedGrants();
    Set<ChannelId> channels = new HashSet<>(messaging.getChannelsWithUnsavedStatements());
    for (ChannelId channel : unsignedChannels) {
      if (channels.add(channel) && !hasPeer(channel)) {
        // The grant's roster check needs a carrier, and only unsaved data recruits one.
        messaging.saveAppliedStatement(channel);
      }
    }
    return channels.size();
  }

  private boolean hasPeer(ChannelId channel) {
    Messaging.ChannelStatus status = messaging.getChannelStatus(channel);
    return !status.eagerPeers().isEmpty() || !status.lazyPeers().isEmpty();
  }

  /** A handover, a pruning and a release take ticks, which a short sync would never have. */
  boolean isFinal(SyncResult result) {
    // The replacement of an attachment's holder waits for a run, and is unsaved until then.
    return result.isCaughtUp()
        && messaging.advancePruning()
        && result.isComplete()
        && !messaging.hasDueRelease()
        && (engine.scheduler.getTimeMillis() - startMillis >= HANDOVER_TIMEOUT_MILLIS
            || engine.followedChannels.getAll().entrySet().stream()
                .noneMatch(channel -> isAwaitingHandover(channel.getKey(), channel.getValue())));
  }

  private boolean isAwaitingHandover(String name, ChannelId channel) {
    long maxBytes = engine.followedChannels.getMaxBytes(name);
    return maxBytes > 0
        && messaging.getChannelStatus(channel).isHandingOver()
        && engine.store.getStoredBytes(channel) > maxBytes;
  }
}
