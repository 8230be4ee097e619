package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.port.StoreException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a channel is caught up. */
public final class CatchUpTracker {
  /** A channel that is caught up stops being so when more messages than this are due. */
  private static final int MAX_DUE_COUNT = 128;

  /** How long a new peer's pending comparison delays the decision. */
  private static final int COMPARISON_TIMEOUT_MILLIS = 2_000;

  /** How long to wait for further carriers if no peer is caught up itself. */
  private static final int SETTLE_MILLIS = 1_000;

  /** How long to wait for a backlog whose sources are gone. Their digests were unsigned. */
  private static final int LOST_BACKLOG_MILLIS = 300_000;

  /** A backlog that takes longer at the present rate is worth a further source. */
  private static final int SLOW_BACKLOG_SECONDS = 15;

  /** Behind a symmetric NAT the sources are few and shared, so they are the usual bottleneck. */
  private static final int SYMMETRIC_SLOW_BACKLOG_SECONDS = 5;

  private static final int LAG_MILLIS = 3_000;
  private static final int LAG_BYTES = 128 * 1024;
  private static final int RAMP_SECONDS = 2;

  /** A smaller backlog is fetched before further links to public members are up. */
  private static final int PUBLIC_SOURCES_BACKLOG_BYTES = 4 * 1024 * 1024;

  /** A shorter backlog is over before further links repay their handshakes and digests. */
  private static final int LARGE_BACKLOG_COUNT = 64_000;

  private static final int MIN_SOURCE_COUNT = 3;
  private static final int MAX_SOURCE_COUNT = 8;
  private static final int FULL_DOWNLINK_DELAY_MILLIS = 5;

  private final Channel channel;
  private final NodeContext context;
  private final MissingFeeds missingFeeds;
  private final Consumer<SyncState> listener;
  private long lastPeerAddedMillis;
  private long settledSinceMillis = -1;
  private long knownMessageCount;
  private long knownUntilMillis;
  private boolean isSyncRunning;
  private long previousDueCount;
  private int behindSeconds;

  /** Takes a {@code listener} that receives the previous state after each change. */
  public CatchUpTracker(Channel channel, MissingFeeds missingFeeds, Consumer<SyncState> listener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.missingFeeds = missingFeeds;
    this.listener = listener;
  }

  public void onPeerAdded() {
    lastPeerAddedMillis = context.getTimeMillis();
  }

  /** Remembers the size of a backlog. Called before a lost peer's offers are forgotten. */
  public void onPeerRemoved() {
    if (channel.getSyncState() == SyncState.BEHIND) {
      long messageCount = channel.getLog().getMessageCount() + missingFeeds.getDueCount();
      if (!isBacklogLost() || messageCount > knownMessageCount) {
        knownMessageCount = messageCount;
        knownUntilMillis = context.getTimeMillis() + LOST_BACKLOG_MILLIS;
      }
    }
  }

  private boolean isBacklogLost() {
    return context.getTimeMillis() < knownUntilMillis
        && channel.getLog().getMessageCount() < knownMessageCount;
  }

  /** Requires a new comparison, after the loss of all peers or of messages. */
  public void resetState() {
    settledSinceMillis = -1;
    setState(SyncState.UNKNOWN);
  }

  public void updateState() {
    if (channel.isCaughtUp()) {
      if (isFarBehind()
          || channel.isOwnFeedIncomplete()
          || (!channel.isWritable() && missingFeeds.getDueCount() > 0)) {
        setState(getIncompleteState());
      }
    } else if (!isComplete()) {
      setState(getIncompleteState());
    } else if (!isSyncRunning) {
      isSyncRunning = true;
      context.getStore().syncWrites(this::onSynced);
    }
  }

  /**
   * Returns the state that an application sees. A large announcement counts at once, whereas the
   * channel's own state waits for the pushes that may follow it.
   */
  public boolean isCaughtUpForApplication() {
    return channel.isCaughtUp() && missingFeeds.getMissingCount() <= MAX_DUE_COUNT;
  }

  /** Peers wait for a member that is fetching, so one that cannot write must not say that it is. */
  private SyncState getIncompleteState() {
    return channel.hasRoom() && (isFarBehind() || missingFeeds.hasBacklog())
        ? SyncState.BEHIND
        : SyncState.UNKNOWN;
  }

  private boolean isFarBehind() {
    return missingFeeds.getDueCount() > MAX_DUE_COUNT;
  }

  /** Reports to the access link's monitor if live messages lag. Called once a second. */
  public void checkLag() {
    long nowMillis = context.getTimeMillis();
    if (channel.isWritable()
        && missingFeeds.getDueBytes() > LAG_BYTES
        && missingFeeds.getDueFeeds().hasFeedDueBefore(nowMillis - LAG_MILLIS)) {
      context.getAccessLink().recordLag(nowMillis);
    }
  }

  /** Asks for a further source if the backlog shrinks slowly. Called once a second. */
  public void requestSources() {
    long dueCount = missingFeeds.getDueCount();
    long fetchedCount = previousDueCount - dueCount;
    int slowSeconds =
        context.getOverlay().getDescriptor().isSymmetric()
            ? SYMMETRIC_SLOW_BACKLOG_SECONDS
            : SLOW_BACKLOG_SECONDS;
    behindSeconds = dueCount > MAX_DUE_COUNT ? behindSeconds + 1 : 0;
    if (behindSeconds > RAMP_SECONDS
        && dueCount > fetchedCount * slowSeconds
        && channel.isWritable()
        && !isDownlinkFull()
        && channel.countPeers()
            < (dueCount > LARGE_BACKLOG_COUNT ? MAX_SOURCE_COUNT : MIN_SOURCE_COUNT)) {
      context.getOverlay().requestLink(channel.getId());
    }
    previousDueCount = dueCount;
    requestPublicSources();
  }

  private void requestPublicSources() {
    if (context.getOverlay().getDescriptor().isSymmetric()
        && missingFeeds.getDueBytes() > PUBLIC_SOURCES_BACKLOG_BYTES
        && channel.isWritable()) {
      context.getOverlay().requestPublicSources(channel.getId());
    }
  }

  /** A full downlink delays every link, so one link without a queue points at slow sources. */
  private boolean isDownlinkFull() {
    if (context.getAccessLink().isSaturated()) {
      return true;
    }
    for (Link link : context.getLinks()) {
      if (link.getQueueingDelayMillis() < FULL_DOWNLINK_DELAY_MILLIS) {
        return false;
      }
    }
    return !context.getOverlay().getDescriptor().isSymmetric();
  }

  private void onSynced(@Nullable StoreException failure) {
    isSyncRunning = false;
    if (failure == null && isComplete()) {
      setState(SyncState.CURRENT);
    }
  }

  private boolean isComplete() {
    return !missingFeeds.hasBacklog()
        && missingFeeds.getDueCount() <= (channel.isWritable() ? MAX_DUE_COUNT / 4 : 0)
        && !isBacklogLost()
        && !channel.isOwnFeedIncomplete()
        && hasComparedEnough();
  }

  private boolean hasComparedEnough() {
    long nowMillis = context.getTimeMillis();
    boolean isAllCompared = channel.countPeers(peer -> !peer.isCompared()) == 0;
    if (channel.countPeers(peer -> peer.isCompared() && peer.isCaughtUp()) > 0) {
      return isAllCompared || nowMillis - lastPeerAddedMillis > COMPARISON_TIMEOUT_MILLIS;
    }
    if (!channel.isSettled()) {
      settledSinceMillis = -1;
      return false;
    }
    if (settledSinceMillis < 0) {
      settledSinceMillis = nowMillis;
    }
    return isAllCompared
        && nowMillis - settledSinceMillis >= SETTLE_MILLIS
        && channel.countPeers(peer -> peer.getSyncState() == SyncState.BEHIND) == 0;
  }

  private void setState(SyncState state) {
    SyncState previous = channel.getSyncState();
    if (state != previous) {
      channel.setSyncState(state);
      requestPublicSources();
      listener.accept(previous);
    }
  }
}
