package io.balticrelay.protocol.port;

/**
 * What a device has measured about its uplink, across all connections and relayed links.
 *
 * @param capacityBytesPerSecond the rate at which the uplink was last saturated, raised whenever it
 *     carries more. If that was not recently, the result of {@link Transport#probeUplink}, or 0.
 * @param sendBytesPerSecond the current rate of all lanes
 * @param queueMillis how long a new live frame waits, in this device and in the network queue that
 *     all its connections share. Bulk frames that wait in the device do not count.
 * @param lossPercent the recent loss that most connections have in common
 */
public record UplinkStatus(
    long capacityBytesPerSecond, long sendBytesPerSecond, int queueMillis, int lossPercent) {
  /** An uplink that carries nothing and whose capacity is unknown. */
  public static final UplinkStatus IDLE = new UplinkStatus(0, 0, 0);

  public UplinkStatus(long capacityBytesPerSecond, long sendBytesPerSecond, int queueMillis) {
    this(capacityBytesPerSecond, sendBytesPerSecond, queueMillis, 0);
  }
}
