package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.SyncState;

/** Asks the membership for as many sources as a backlog and the delivery rate justify. */
final class SourcePlanner {
  /** With this many direct sources, relayed ones are not worth the relays' uplinks. */
  static final int SUFFICIENT_DIRECT_COUNT = 3;

  private static final int MAX_SOURCE_COUNT = 16;

  // A further source costs a handshake and its heads, and may add 1% to the backlog's bytes.
  private static final int BACKLOG_BYTES_PER_SOURCE = 1024 * 1024;
  private static final int BACKLOG_BYTES_PER_HEAD = 2_700;

  /** The factor by which that share falls on a full downlink, and rises with slow sources. */
  private static final int COST_FACTOR = 8;

  /** More sources than one for each 2 Mbit/s overflow the queue of a slow downlink. */
  private static final int MIN_SOURCE_BYTES_PER_MILLI = 250;

  /** A backlog that has taken this long, and needs as long again, gets one source after another. */
  private static final int SLOW_BACKLOG_MILLIS = 3_000;

  /** More sources than this are unlikely to be all slow, so the downlink limits their rate. */
  private static final int MAX_SLOW_SOURCE_COUNT = 4;

  /** The least that a connection carries under heavy random loss. */
  private static final int LOSSY_SOURCE_BYTES_PER_MILLI = 50;

  // The direct paths that the transport can open through a symmetric NAT.
  private static final int PUNCHES_PER_PERIOD = 7;
  private static final int PUNCH_PERIOD_MILLIS = 31_000;

  private final NodeContext context;
  private final FetchWindow window;
  private final RequestTracker tracker;

  SourcePlanner(NodeContext context, FetchWindow window, RequestTracker tracker) {
    this.context = context;
    this.window = window;
    this.tracker = tracker;
  }

  static int countDirectSources(Download download) {
    return download.channel.countPeers(
        peer -> {
          Announcer announcer = download.missingFeeds.getAnnouncer(peer);
          return !peer.getLink().getNeighbor().isRelayed()
              && (!peer.isCompared() || announcer.offerCount > announcer.expiredCount);
        });
  }

  /** Requests links only for a verified backlog, so that a false head opens none. */
  void requestSources(Download download) {
    Channel channel = download.channel;
    if (channel.getSyncState() != SyncState.BEHIND || download.hasLanSource()) {
      return;
    }
    int directCount = countDirectSources(download);
    int addedCount =
        (int) Math.min(computeSourceCount(download, directCount), MAX_SOURCE_COUNT) - directCount;
    if (context.getOverlay().getDescriptor().isSymmetric()) {
      addedCount = Math.min(addedCount, countAffordablePunches(download, directCount));
    }
    if (addedCount > 0) {
      int linkCount = Math.min(channel.countPeers() + addedCount, 2 * MAX_SOURCE_COUNT);
      context.getOverlay().requestSources(channel.getId(), linkCount);
    }
  }

  private long computeSourceCount(Download download, int directCount) {
    long nowMillis = context.getTimeMillis();
    long dueBytes = download.getDueBytes();
    long headCount = download.missingFeeds.getFeeds().size();
    long affordableCount =
        dueBytes / (BACKLOG_BYTES_PER_SOURCE + BACKLOG_BYTES_PER_HEAD * headCount);
    // Queues at all sources look like a full downlink, so a large backlog tries more in any case.
    long sourceCount = affordableCount / COST_FACTOR;
    if (!window.isLimitedBySources(nowMillis)) {
      return sourceCount;
    }
    long usefulCount = (long) (window.getBytesPerMilli() / MIN_SOURCE_BYTES_PER_MILLI);
    sourceCount = Math.max(sourceCount, Math.min(affordableCount, usefulCount));
    // Under random loss each further connection adds to the rate. Behind a policer none does.
    double lossyCount =
        window.hasNeverQueued()
            ? window.getCapacityBytesPerMilli() / LOSSY_SOURCE_BYTES_PER_MILLI
            : 0;
    boolean hasSlowSources =
        tracker.countBusySources() <= Math.max(MAX_SLOW_SOURCE_COUNT, lossyCount)
            && window.getBusyMillis(nowMillis) > SLOW_BACKLOG_MILLIS
            && window.estimateMillis(dueBytes) > SLOW_BACKLOG_MILLIS;
    return hasSlowSources
        ? Math.max(sourceCount, Math.min(directCount + 1, COST_FACTOR * affordableCount))
        : sourceCount;
  }

  /** A link beyond the NAT's mapping budget would stay relayed, and waste its peer's probes. */
  private int countAffordablePunches(Download download, int directCount) {
    long startMillis = context.getTimeMillis() - PUNCH_PERIOD_MILLIS;
    int recentCount =
        download.channel.countPeers(
            peer ->
                !peer.getLink().getNeighbor().getDescriptor().isPublic()
                    && download.missingFeeds.getAnnouncer(peer).openedMillis > startMillis);
    // A public member needs no punch, and is tried first.
    boolean needsPublicSource =
        directCount < SUFFICIENT_DIRECT_COUNT
            && download.channel.countPeers() < PUNCHES_PER_PERIOD + SUFFICIENT_DIRECT_COUNT;
    return Math.max(PUNCHES_PER_PERIOD - recentCount, needsPublicSource ? 1 : 0);
  }
}
