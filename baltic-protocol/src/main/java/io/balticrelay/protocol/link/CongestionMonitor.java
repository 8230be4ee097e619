package io.balticrelay.protocol.link;

import io.balticrelay.protocol.overlay.CongestionLevel;

/**
 * Notices that this member's own access link is overloaded. Dead peers fall silent for good; under
 * congestion, many peers fall silent and then resume.
 */
public final class CongestionMonitor {
  private static final int WINDOW_MILLIS = 10_000;

  /** Starved peers fall silent and resume too, and a false alarm makes neighbors replace links. */
  private static final int MIN_RESUMED_COUNT = 12;

  /** A congested member has shed most of its links, so fewer resumptions prolong the period. */
  private static final int MIN_RENEWAL_COUNT = 6;

  /** The inverse of the share of connections that must resume within one window. */
  private static final int RESUMED_SHARE_DIVISOR = 10;

  private static final int HOLD_MILLIS = 60_000;

  private final LocalMember self;
  private long windowStartMillis;
  private int resumedCount;
  private long congestedUntilMillis;

  CongestionMonitor(LocalMember self) {
    this.self = self;
  }

  /** Records a frame that ended a long silence, on one of {@code connectionCount} connections. */
  void recordResumption(int connectionCount) {
    long nowMillis = self.getTimeMillis();
    if (nowMillis - windowStartMillis > WINDOW_MILLIS) {
      windowStartMillis = nowMillis;
      resumedCount = 0;
    }
    int minCount = isCongested() ? MIN_RENEWAL_COUNT : MIN_RESUMED_COUNT;
    if (++resumedCount >= Math.max(minCount, connectionCount / RESUMED_SHARE_DIVISOR)) {
      recordCongestion();
    }
  }

  /** Starts or prolongs a period of congestion. */
  void recordCongestion() {
    if (!isCongested()) {
      self.incrementCounter(MembershipCounter.CONGESTION_PERIODS);
    }
    congestedUntilMillis = self.getTimeMillis() + HOLD_MILLIS;
  }

  public CongestionLevel getLevel() {
    return isCongested() ? CongestionLevel.OVERLOADED : CongestionLevel.NORMAL;
  }

  public boolean isCongested() {
    return self.getTimeMillis() < congestedUntilMillis;
  }
}
