package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.AwaitedSource;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.StatusFrame;

/**
 * Passes the wait for a source on a slow link on to the members that reach it only through this
 * device. As in distance-vector routing, members that only wait for each other count the distance
 * up to a limit, and so stop.
 */
final class SourceWait {
  private static final int MAX_DISTANCE = 4;

  /** Most comparisons end sooner. A peer without a seed waits this long before its claim. */
  private static final int MIN_REPORT_DELAY_MILLIS = 1_000;

  /** A shorter wait is reported only where no current peer can correct a claim. */
  private static final int REPORT_DELAY_MILLIS = 5_000;

  /** The time for which reports count while no backlog arrives, since a faulty peer's never end. */
  private static final int UNVERIFIED_TIMEOUT_MILLIS = 180_000;

  /** The time without a report after which the next one concerns another source. */
  private static final int IDLE_TIMEOUT_MILLIS = 60_000;

  private static final long UNSET = Long.MAX_VALUE;

  private final Channel channel;
  private boolean hasSeed;
  private long directMessageCount;
  private long directStartMillis = UNSET;
  private AwaitedSource relayedSource = AwaitedSource.NONE;
  private long reportStartMillis = UNSET;
  private long lastReportMillis;

  SourceWait(Channel channel) {
    this.channel = channel;
  }

  /**
   * Reads the peers' reports.
   *
   * @param messageCount the highest count of a neighbor that this device waits for, or 0
   * @param hasSeed whether a compared peer is current and reports no source. It outweighs the
   *     others, so that one faulty or outdated member cannot withdraw the claims of a whole fleet.
   */
  void updateWait(long messageCount, boolean hasSeed) {
    long nowMillis = channel.getContext().getTimeMillis();
    directMessageCount = messageCount;
    this.hasSeed = hasSeed;
    directStartMillis = exceedsLog(messageCount) ? Math.min(directStartMillis, nowMillis) : UNSET;
    AwaitedSource reported = hasSeed ? AwaitedSource.NONE : findNearestSource();
    if (reported.distance() > 0) {
      boolean isNew = nowMillis - lastReportMillis >= IDLE_TIMEOUT_MILLIS;
      reportStartMillis = isNew ? nowMillis : Math.min(reportStartMillis, nowMillis);
      lastReportMillis = nowMillis;
    }
    relayedSource =
        nowMillis - reportStartMillis < UNVERIFIED_TIMEOUT_MILLIS ? reported : AwaitedSource.NONE;
  }

  /** A source with no more messages than the log may be this device itself. */
  private boolean exceedsLog(long messageCount) {
    return messageCount > channel.getLog().getMessageCount();
  }

  private AwaitedSource findNearestSource() {
    AwaitedSource nearest = AwaitedSource.NONE;
    for (ChannelPeer peer : channel.getPeers()) {
      StatusFrame status = peer.getStatus();
      AwaitedSource source = status == null ? AwaitedSource.NONE : status.awaitedSource();
      if (source.distance() > 0
          && source.distance() < (nearest.distance() > 0 ? nearest.distance() - 1 : MAX_DISTANCE)
          && exceedsLog(source.messageCount())
          && !peer.getLink().getNeighbor().isSuspected()) {
        nearest = new AwaitedSource(source.distance() + 1, source.messageCount());
      }
    }
    return nearest;
  }

  /** Reports that a part of a backlog has been verified and appended. */
  void onBacklogFetched() {
    reportStartMillis = UNSET;
  }

  static boolean isReportedBy(ChannelPeer peer) {
    StatusFrame status = peer.getStatus();
    return status != null && status.awaitedSource().distance() > 0;
  }

  /** Returns whether this device waits for a source, and is yet to report it. */
  boolean isReportPending() {
    return exceedsLog(directMessageCount)
        && channel.getContext().getTimeMillis() - directStartMillis < REPORT_DELAY_MILLIS;
  }

  /** Returns whether a peer waits for a source, from which it will forward a backlog. */
  boolean isRelayed() {
    return relayedSource.distance() > 0;
  }

  /**
   * Returns the source for this device's status. Each change costs a status on every link, so a
   * neighbor is reported only while another peer has fewer messages.
   */
  AwaitedSource getSource() {
    long waitMillis = channel.getContext().getTimeMillis() - directStartMillis;
    return waitMillis >= MIN_REPORT_DELAY_MILLIS
            && channel.countPeers(
                    peer ->
                        peer.getStatus() != null
                            && peer.getStatus().messageCount() < directMessageCount
                            && (!(hasSeed || peer.isCaughtUp())
                                || waitMillis >= REPORT_DELAY_MILLIS))
                > 0
        ? new AwaitedSource(1, directMessageCount)
        : relayedSource;
  }
}
