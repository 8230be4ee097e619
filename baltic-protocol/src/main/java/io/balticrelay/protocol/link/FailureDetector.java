package io.balticrelay.protocol.link;

import io.balticrelay.protocol.port.Connection;

/**
 * Judges one connection by the arrival times of its frames. A frame is due one heartbeat interval
 * after the last. The peer is <i>suspected</i> soon after that, and is then replaced. Its lease
 * <i>expires</i> much later, since a new link costs a congested member more than waiting does. Both
 * deadlines move by the measured delay: the round trip, or the recent lateness of frames.
 */
public final class FailureDetector {
  /** The heartbeat interval of a connection in use. */
  public static final int MIN_INTERVAL_MILLIS = 2000;

  /** The heartbeat interval of an idle link. NATs keep an idle mapping for at least 30 s. */
  public static final int MAX_INTERVAL_MILLIS = 18_000;

  /** Allows for the retransmissions of one heartbeat, and for a late timer at its sender. */
  private static final int SUSPICION_MARGIN_MILLIS = 1200;

  private static final int EXPIRY_MARGIN_MILLIS = 4000;

  /** Outlasts a queue of 8 s that builds up before any frame has measured it. */
  private static final int MIN_LEASE_MILLIS = 12_000;

  /** A link that works at only one end must close within 30 s. */
  private static final int MAX_LEASE_MILLIS = 24_000;

  private static final int LATENESS_HALF_LIFE_MILLIS = 15_000;

  private final ProcessClock clock;
  private final Connection connection;
  private int intervalMillis = MIN_INTERVAL_MILLIS;
  private long receiveMillis;
  private long dueMillis;
  private long peakLatenessMillis;
  private long peakTimeMillis;
  private long recoveryMillis = Long.MIN_VALUE / 2;
  private boolean isUnconfirmed;

  FailureDetector(ProcessClock clock, Connection connection) {
    this.clock = clock;
    this.connection = connection;
    this.receiveMillis = clock.getRunningMillis();
    this.dueMillis = receiveMillis + intervalMillis;
  }

  void recordFrame() {
    if (isUnconfirmed) {
      return;
    }
    receiveMillis = clock.getRunningMillis();
    long latenessMillis = receiveMillis - dueMillis;
    if (latenessMillis > 0 && latenessMillis > getLatenessMillis()) {
      peakLatenessMillis = latenessMillis;
      peakTimeMillis = receiveMillis;
    }
    if (latenessMillis > SUSPICION_MARGIN_MILLIS) {
      recoveryMillis = receiveMillis;
    }
    dueMillis = receiveMillis + intervalMillis;
  }

  public int getIntervalMillis() {
    return intervalMillis;
  }

  /**
   * Sets the heartbeat interval. A caller that shortens it must ask the peer for a frame at once.
   */
  public void setIntervalMillis(int millis) {
    long nowMillis = clock.getRunningMillis();
    if (millis != intervalMillis && nowMillis < dueMillis) {
      dueMillis = Math.max(receiveMillis + millis, nowMillis);
    }
    intervalMillis = millis;
  }

  /**
   * Suspects the peer until {@link #confirmPeer}. Frames that waited in the socket while this
   * process did not run say nothing about the present.
   */
  public void requireConfirmation() {
    isUnconfirmed = true;
    dueMillis = Math.min(dueMillis, clock.getRunningMillis());
  }

  /** Returns whether the peer has yet to answer the probe that followed a resumption. */
  public boolean isUnconfirmed() {
    return isUnconfirmed;
  }

  /** Records the reply to a probe. */
  public void confirmPeer() {
    isUnconfirmed = false;
    recordFrame();
  }

  boolean isAlive() {
    return !isUnconfirmed && !hasPassed(dueMillis + SUSPICION_MARGIN_MILLIS);
  }

  /** While this device's own link is congested, silence says little about the peer. */
  boolean isExpired(boolean isCongested) {
    return clock.getRunningMillis() > receiveMillis + MAX_LEASE_MILLIS
        || (hasPassed(dueMillis + EXPIRY_MARGIN_MILLIS)
            && (isUnconfirmed || (!isCongested && hasPassed(receiveMillis + MIN_LEASE_MILLIS))));
  }

  /** Returns whether a frame is overdue, without allowing for the measured delay. */
  public boolean isOverdue() {
    return clock.getRunningMillis() > dueMillis + SUSPICION_MARGIN_MILLIS;
  }

  /**
   * Returns true in the one tick that must prompt the peer to repeat a lost heartbeat. The answer
   * then arrives before the peer is suspected.
   */
  public boolean needsPing() {
    long remainingMillis = dueMillis + SUSPICION_MARGIN_MILLIS - clock.getRunningMillis();
    return remainingMillis >= 0 && remainingMillis < ProcessClock.TICK_MILLIS;
  }

  /** Returns whether an overdue frame has just arrived. */
  boolean hasJustRecovered() {
    return clock.getRunningMillis() - recoveryMillis
        < MIN_INTERVAL_MILLIS + SUSPICION_MARGIN_MILLIS / 2;
  }

  /** Returns by how much the network may delay the next frame. */
  public long getDelayMillis() {
    return Math.max(getLatenessMillis(), connection.getRoundTripMillis());
  }

  private long getLatenessMillis() {
    return peakLatenessMillis
        >> Math.min(
            Integer.SIZE, (clock.getRunningMillis() - peakTimeMillis) / LATENESS_HALF_LIFE_MILLIS);
  }

  private boolean hasPassed(long deadlineMillis) {
    long overdueMillis = clock.getRunningMillis() - deadlineMillis;
    return overdueMillis > 0 && overdueMillis > getDelayMillis();
  }
}
