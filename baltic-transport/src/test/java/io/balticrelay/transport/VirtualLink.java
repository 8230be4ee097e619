package io.balticrelay.transport;

/** One direction of an access link: a tail-drop queue or a policer, a delay and random loss. */
final class VirtualLink {
  double mbitPerSecond = 1000;
  int queueMillis = 100;

  /** If positive, the link has no queue. */
  int policerBytes;

  long delayMicros = 5000;
  int jitterMicros;
  double lossPercent;
  long offeredBytes;
  long droppedBytes;
  private double busyUntilMicros;

  void carryPacket(VirtualClock clock, int ipBytes, Runnable arrival) {
    offeredBytes += ipBytes;
    double waitMicros = Math.max(0, busyUntilMicros - (double) clock.nowMicros);
    if (waitMicros > (policerBytes > 0 ? 8 * policerBytes / mbitPerSecond : 1000 * queueMillis)) {
      droppedBytes += ipBytes;
      return;
    }
    waitMicros += 8 * ipBytes / mbitPerSecond;
    busyUntilMicros = (double) clock.nowMicros + waitMicros;
    if (clock.random.nextDouble() * 100 >= lossPercent) {
      clock.scheduleTask(
          (policerBytes > 0 ? 0 : (long) waitMicros)
              + delayMicros
              + clock.random.nextInt(jitterMicros + 1),
          arrival);
    }
  }
}
