package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.transfer.DownloadBudget;

/**
 * The number of sources for one channel's backlog. It starts in proportion to the backlog, and is
 * raised for as long as the device's delivery rate rises.
 */
final class SourceTarget {
  /** With this many direct sources, relayed ones are not worth the relays' uplinks. */
  private static final int MIN_DIRECT_COUNT = 3;

  private static final int MAX_SOURCE_COUNT = 24;

  /** A smaller backlog is worth neither a further link nor a relay's uplink. */
  private static final int MIN_BACKLOG_BYTES = 2 * 1024 * 1024;

  private static final int BACKLOG_BYTES_PER_INITIAL_SOURCE = 8 * 1024 * 1024;

  /** A new source needs about this many round trips to deliver. */
  private static final int PERIOD_ROUND_COUNT = 8;

  /** A smaller increase of the rate is noise. */
  private static final double MIN_RATE_GAIN = 1.1;

  private static final int RETRY_PERIOD_COUNT = 3;

  /** A delay does not locate its queue: so many sources may all have saturated uplinks. */
  private static final int MAX_SATURATED_COUNT = 7;

  /** A backlog of this duration tries one more source in spite of a queue. */
  private static final int LONG_BACKLOG_MILLIS = 10_000;

  /** A link that delivers less in a round trip costs more in upkeep and drops than it adds. */
  private static final int MIN_BYTES_PER_ROUND_TRIP = 12 * 1024;

  /** A smaller backlog that lasts this long may be waiting for a relay, and is worth a punch. */
  private static final int SLOW_BACKLOG_MILLIS = 2000;

  private final Download download;
  private final DownloadBudget budget;
  private long backlogStartMillis = Long.MAX_VALUE;
  private int sourceCount;
  private int periodCount;
  private boolean usesRelays;
  private boolean wasFull;
  private long periodStartMillis = -1;
  private long periodStartBytes;
  private double maxBytesPerMilli;

  SourceTarget(Download download, DownloadBudget budget) {
    this.download = download;
    this.budget = budget;
  }

  /** Returns whether relayed links serve the backlog like direct ones. */
  boolean usesRelays() {
    return usesRelays;
  }

  /** Requests links only for a verified backlog, so that a false head opens none. */
  void updateTarget(boolean isOverloaded) {
    Channel channel = download.channel;
    long dueBytes = download.getDueBytes();
    long nowMillis = channel.getContext().getTimeMillis();
    backlogStartMillis =
        channel.hasBacklog() ? Math.min(backlogStartMillis, nowMillis) : Long.MAX_VALUE;
    if (nowMillis - SLOW_BACKLOG_MILLIS > backlogStartMillis && !download.hasLanSource()) {
      channel.getContext().getOverlay().requestSources(channel.getId(), 0);
    }
    if (dueBytes > 0 && download.isSearchingUnmeteredSource()) {
      int meteredCount = channel.countPeers(download::isMetered);
      channel
          .getContext()
          .getOverlay()
          .requestSources(
              channel.getId(), Math.min(MAX_SOURCE_COUNT, meteredCount + MIN_DIRECT_COUNT));
    }
    if (dueBytes <= Download.SMALL_BACKLOG_BYTES) {
      sourceCount = 0;
      maxBytesPerMilli = 0;
      usesRelays = false;
    }
    if (dueBytes < MIN_BACKLOG_BYTES) {
      periodStartMillis = -1;
      return;
    }
    int presentCount = countSources();
    boolean usedRelays = usesRelays;
    usesRelays = presentCount < MIN_DIRECT_COUNT;
    if (usesRelays && !usedRelays) {
      download.missingFeeds.requeueOffers();
    }
    if (!channel.hasBacklog() || download.hasLanSource()) {
      periodStartMillis = -1;
      return;
    }
    if (isOverloaded) {
      // This opens no link, but lets the membership punch the relayed ones.
      channel.getContext().getOverlay().requestSources(channel.getId(), 0);
      periodStartMillis = -1;
      return;
    }
    long initialCount = Math.max(MIN_DIRECT_COUNT, dueBytes / BACKLOG_BYTES_PER_INITIAL_SOURCE);
    int addedCount = probeRate(presentCount);
    // On an underused downlink, the sources that could not be had must not keep others away.
    int baseCount = budget.isUnderused() ? Math.max(sourceCount, presentCount) : presentCount;
    long count = Math.max(initialCount, addedCount == 0 ? 0 : baseCount + addedCount);
    // The channels share the links in proportion to their backlogs.
    long shareCount = MAX_SOURCE_COUNT * dueBytes / Math.max(dueBytes, budget.getDueMessageBytes());
    sourceCount =
        (int) Math.min(Math.max(MIN_DIRECT_COUNT, shareCount), Math.max(sourceCount, count));
    int linkCount = Math.min(channel.countPeers() + sourceCount - presentCount, 2 * sourceCount);
    channel.getContext().getOverlay().requestSources(channel.getId(), linkCount);
  }

  /** Returns the number of sources to add, which is 0 unless a period has ended with a gain. */
  private int probeRate(int presentCount) {
    long nowMillis = download.channel.getContext().getTimeMillis();
    long elapsedMillis = nowMillis - periodStartMillis;
    int linkCount = download.channel.getContext().getLinks().size();
    wasFull |= budget.isFull() && linkCount > MAX_SATURATED_COUNT;
    int addedCount = 0;
    if (periodStartMillis >= 0) {
      if (elapsedMillis < PERIOD_ROUND_COUNT * Math.max(50, budget.getRoundTripMillis())) {
        return 0;
      }
      double bytesPerMilli = (double) (budget.getArrivedBytes() - periodStartBytes) / elapsedMillis;
      boolean isLong = budget.getDueMessageBytes() > bytesPerMilli * LONG_BACKLOG_MILLIS;
      // Noise may hide the gain of a source, and a new link may have stayed relayed.
      boolean isRetry = ++periodCount % RETRY_PERIOD_COUNT == 0 && budget.isUnderused();
      if ((isRetry || bytesPerMilli >= MIN_RATE_GAIN * maxBytesPerMilli) && (isLong || !wasFull)) {
        double usefulCount = bytesPerMilli * budget.getRoundTripMillis() / MIN_BYTES_PER_ROUND_TRIP;
        int roomCount = Math.max(0, (int) Math.ceil(usefulCount) - linkCount);
        addedCount = Math.min(roomCount, 1 + (wasFull ? 0 : presentCount / 2));
      }
      maxBytesPerMilli = Math.max(maxBytesPerMilli, bytesPerMilli);
    }
    wasFull = false;
    periodStartMillis = nowMillis;
    periodStartBytes = budget.getArrivedBytes();
    return addedCount;
  }

  private int countSources() {
    return download.channel.countPeers(
        peer -> {
          Announcer announcer = download.missingFeeds.getAnnouncer(peer);
          return !peer.getLink().getNeighbor().isRelayed()
              && (!peer.isCompared() || announcer.offerCount > announcer.expiredCount);
        });
  }
}
