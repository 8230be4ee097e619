package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.port.UplinkStatus;

/** Estimates the rate and the capacity of a device's uplink from what its peers acknowledge. */
public final class UplinkEstimator {
  private static final int SAMPLE_MILLIS = 500;
  private static final int SATURATED_QUEUE_MILLIS = 30;
  private static final int CAPACITY_EXPIRY_MILLIS = 60_000;

  private long sampleStartMillis;
  private long sampleStartBytes;
  private long bytesPerSecond;
  private long capacityBytesPerSecond;
  private long saturatedMillis;

  /**
   * Returns the current status.
   *
   * @param deliveredBytes the total since the start
   * @param networkQueueMillis the lowest queueing delay of any connection
   * @param urgentBytes the control and live bytes that wait in the connection with the fewest
   */
  public UplinkStatus updateStatus(
      long nowMillis, long deliveredBytes, int networkQueueMillis, long urgentBytes) {
    long elapsedMillis = nowMillis - sampleStartMillis;
    if (elapsedMillis >= SAMPLE_MILLIS) {
      bytesPerSecond = (deliveredBytes - sampleStartBytes) * 1000 / elapsedMillis;
      sampleStartMillis = nowMillis;
      sampleStartBytes = deliveredBytes;
      if (networkQueueMillis >= SATURATED_QUEUE_MILLIS) {
        capacityBytesPerSecond = bytesPerSecond;
        saturatedMillis = nowMillis;
      } else if (nowMillis - saturatedMillis > CAPACITY_EXPIRY_MILLIS) {
        capacityBytesPerSecond = 0;
      } else if (capacityBytesPerSecond > 0) {
        capacityBytesPerSecond = Math.max(capacityBytesPerSecond, bytesPerSecond);
      }
    }
    long localQueueMillis = urgentBytes * 1000 / Math.max(bytesPerSecond, 100_000);
    return new UplinkStatus(
        capacityBytesPerSecond, bytesPerSecond, networkQueueMillis + (int) localQueueMillis);
  }
}
