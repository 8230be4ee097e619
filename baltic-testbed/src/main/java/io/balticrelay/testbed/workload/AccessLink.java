package io.balticrelay.testbed.workload;

/**
 * A device's access link. A capacity without a cap is {@link #NO_CAP}.
 *
 * @param queueMillis the longest wait in each direction's queue; 0 is a policer
 */
public record AccessLink(
    double downMbitPerSecond,
    double upMbitPerSecond,
    double delayMillis,
    double lossPercent,
    double queueMillis) {
  public static final double DEFAULT_QUEUE_MILLIS = 100;
  public static final double NO_CAP = Double.POSITIVE_INFINITY;
  public static final AccessLink IDEAL = new AccessLink(NO_CAP, NO_CAP, 0, 0);

  private static final double BYTES_PER_MBIT = 125_000;

  public AccessLink {
    Checks.requireValid(
        downMbitPerSecond > 0, "down_mbit_s must be positive, got %s", downMbitPerSecond);
    Checks.requireValid(upMbitPerSecond > 0, "up_mbit_s must be positive, got %s", upMbitPerSecond);
    Checks.requireValid(
        delayMillis >= 0 && delayMillis <= 60_000,
        "delay_ms must be from 0 to 60000, got %s",
        delayMillis);
    Checks.requireValid(
        lossPercent >= 0 && lossPercent <= 100,
        "loss_percent must be from 0 to 100, got %s",
        lossPercent);
    Checks.requireValid(
        queueMillis >= 0 && queueMillis <= 30_000,
        "queue_ms must be from 0 to 30000, got %s",
        queueMillis);
  }

  /** Creates a link with the default queue. */
  public AccessLink(
      double downMbitPerSecond, double upMbitPerSecond, double delayMillis, double lossPercent) {
    this(downMbitPerSecond, upMbitPerSecond, delayMillis, lossPercent, DEFAULT_QUEUE_MILLIS);
  }

  public double getDownBytesPerSecond() {
    return downMbitPerSecond * BYTES_PER_MBIT;
  }

  public double getUpBytesPerSecond() {
    return upMbitPerSecond * BYTES_PER_MBIT;
  }
}
