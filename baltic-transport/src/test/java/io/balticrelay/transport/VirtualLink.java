package io.balticrelay.transport;

/** One direction of an access link: a queue or a policer, a delay, random loss and batches. */
final class VirtualLink {
  private static final double CODEL_TARGET_MICROS = 5000;
  private static final double CODEL_INTERVAL_MICROS = 100_000;

  double mbitPerSecond = 1000;
  int queueMillis = 100;

  /** Whether CoDel (RFC 8289) manages the queue, which all flows share. */
  boolean isManaged;

  /** If positive, the link has no queue. */
  int policerBytes;

  long delayMicros = 5000;
  int jitterMicros;
  double lossPercent;

  /** What would arrive in the first {@code holdMillis} of a period arrives at their end. */
  int holdMillis;

  int holdPeriodMillis = 1;
  long offeredBytes;
  long droppedBytes;
  private double busyUntilMicros;
  private double nextDropMicros;
  private boolean isAboveTarget;
  private boolean isDropping;
  private int dropCount;

  void carryPacket(VirtualClock clock, int ipBytes, Runnable arrival) {
    offeredBytes += ipBytes;
    double waitMicros = Math.max(0, busyUntilMicros - (double) clock.nowMicros);
    if (waitMicros > (policerBytes > 0 ? 8 * policerBytes / mbitPerSecond : 1000 * queueMillis)
        || (isManaged && isDroppedByCodel(waitMicros, (double) clock.nowMicros + waitMicros))) {
      droppedBytes += ipBytes;
      return;
    }
    waitMicros += 8 * ipBytes / mbitPerSecond;
    busyUntilMicros = (double) clock.nowMicros + waitMicros;
    if (clock.random.nextDouble() * 100 < lossPercent) {
      return;
    }
    long transitMicros =
        (policerBytes > 0 ? 0 : (long) waitMicros)
            + delayMicros
            + clock.random.nextInt(jitterMicros + 1);
    long phaseMicros = (clock.nowMicros + transitMicros) % (1000L * holdPeriodMillis);
    clock.scheduleTask(transitMicros + Math.max(0, 1000L * holdMillis - phaseMicros), arrival);
  }

  private boolean isDroppedByCodel(double waitMicros, double dequeueMicros) {
    if (waitMicros < Math.max(CODEL_TARGET_MICROS, 12_000 / mbitPerSecond)) {
      isAboveTarget = false;
      isDropping = false;
      return false;
    }
    if (!isAboveTarget) {
      isAboveTarget = true;
      boolean hasDroppedLately = dequeueMicros - nextDropMicros < 16 * CODEL_INTERVAL_MICROS;
      dropCount = hasDroppedLately ? Math.max(0, dropCount - 2) : 0;
      nextDropMicros = dequeueMicros + CODEL_INTERVAL_MICROS;
    }
    if (dequeueMicros < nextDropMicros) {
      return false;
    }
    nextDropMicros =
        (isDropping ? nextDropMicros : dequeueMicros)
            + CODEL_INTERVAL_MICROS / Math.sqrt(++dropCount);
    isDropping = true;
    return true;
  }
}
