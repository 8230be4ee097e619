package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Micros;

/** The times and shares of the promises, and those that the checker adds to test them. */
final class Limits {
  /** Promise 2. A saved message that is reachable for as long and never arrives is lost. */
  static final long CATCH_UP_MICROS = 60 * Micros.SECOND;

  /** Promise 2: the share of a link's capacity that catch-up is expected to use. */
  static final double USABLE_CAPACITY = 0.8;

  /** Promise 2: live traffic takes this multiple of its payload bytes from the capacity. */
  static final double LIVE_TRAFFIC_FACTOR = 1.5;

  /** Promise 2: the time to notice a reachable message, and to report {@code caughtUp}. */
  static final long CLAIM_MICROS = 30 * Micros.SECOND;

  /**
   * The end of a longer freeze is a wake-up. A shorter one is within a link's lease, like a
   * scheduling delay.
   */
  static final long WAKE_UP_MICROS = 5 * Micros.SECOND;

  /** The messages that {@code recent_ready_s} waits for. */
  static final int RECENT_MESSAGE_COUNT = 50;

  /** Promise 4. It also bounds a one-sided link. */
  static final long ISOLATION_MICROS = 30 * Micros.SECOND;

  /** A post that is delivered sooner than this leaves no trace but its latency. */
  static final long LATE_DELIVERY_MICROS = 10 * Micros.SECOND;

  /** A delivery is healthy if neither end has a fault within this time of the post. */
  static final long HEALTH_MARGIN_MICROS = 5 * Micros.SECOND;

  private Limits() {}
}
