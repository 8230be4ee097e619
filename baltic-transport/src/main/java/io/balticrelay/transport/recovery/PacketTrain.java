package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Packet;

/**
 * Padded packets that leave back to back after an empty one. The slowest link of the path spreads
 * their arrivals, which the peer's acknowledgements report, by their transmission time.
 */
public final class PacketTrain {
  /** Takes 10 ms at 15 Mbit/s. Arrival times have a resolution of 1 ms. */
  static final int PACKET_COUNT = 16;

  private final long firstNumber;
  private long startDeliveredBytes = -1;
  private short startMillis;
  private long bytesPerSecond;

  PacketTrain(long firstNumber) {
    this.firstNumber = firstNumber;
  }

  /** Returns the rate of the arrivals, or 0 while too few packets are acknowledged. */
  public long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Takes the arrival of packet {@code number}, and the connection's delivered bytes up to it. */
  void recordArrival(long number, short arrivalMillis, long deliveredBytes) {
    long index = number - firstNumber;
    if (index < 0 || index > PACKET_COUNT) {
      return;
    }
    if (startDeliveredBytes < 0) {
      startMillis = arrivalMillis;
      startDeliveredBytes = deliveredBytes;
      // The peer has read the whole train at once.
      bytesPerSecond = index == PACKET_COUNT ? 1_000L * PACKET_COUNT * Packet.BASE_BYTES : 0;
    } else {
      int elapsedMillis = Math.max(1, (short) (arrivalMillis - startMillis));
      bytesPerSecond = 1_000 * (deliveredBytes - startDeliveredBytes) / elapsedMillis;
    }
  }
}
