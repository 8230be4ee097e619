package io.balticrelay.node.internal;

import io.balticrelay.node.BalticNode.SyncResult;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.reconciliation.RequestedComparison;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;

/**
 * The progress of one call of {@code syncChannels}. A complete result rests on comparisons that
 * began after the call, and leaves no write only on this device. Confined to the protocol thread.
 */
final class ShortSync {
  private final NodeEngine engine;
  private final Messaging messaging;
  private final Future<?> channelChange;
  private final Map<ChannelId, RequestedComparison> comparisons = new HashMap<>();

  /** Takes the last {@code channelChange}, a follow or an unfollow, that preceded the call. */
  ShortSync(NodeEngine engine, Future<?> channelChange) {
    this.engine = engine;
    this.messaging = engine.protocol.getMessaging();
    this.channelChange = channelChange;
  }

  /** Starts the comparisons that are missing, and returns the present state. */
  SyncResult pollResult() {
    boolean isCaughtUp =
        channelChange.isDone()
            && engine.protocol.getMembership().getState() == Membership.State.CONNECTED;
    long missingCount = 0;
    for (Map.Entry<String, ChannelId> channel : engine.followedChannels.getAll().entrySet()) {
      if (engine.followedChannels.getPriority(channel.getKey()).isFetched()) {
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
    unsavedCount +=
        messaging.getUnsavedCounts().values().stream().mapToLong(Long::longValue).sum()
            + messaging.getChannelsWithUnsavedStatements().size()
            + Math.max(0, attachmentCount);
    return new SyncResult(
        isCaughtUp && attachmentCount >= 0 && StatusReader.listUncountedChannels(engine).isEmpty(),
        missingCount,
        unsavedCount);
  }
}
