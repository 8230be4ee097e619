package io.balticrelay.transport.socket;

/**
 * Decides how long the UDP sockets stay unread during a download. A bottleneck spaces its packets
 * evenly, and a wake-up for each costs several times its processing
 * (journal/decisions/packet-cpu.md).
 */
final class ReadPacer {
  /** The first pause, and the longest one on a LAN or a relay. */
  private static final long SHORT_PAUSE_MICROS = 2000;

  /** The senders' congestion control takes a delay of this size for a burst, and for no queue. */
  private static final long MAX_PAUSE_MICROS = 8000;

  /** The longest pause is reached in half a second, when the senders' start-up has ended. */
  private static final long GROWTH_MICROS = 64;

  private static final long MIN_PAUSE_MICROS = 1000;
  private static final int PAUSES_PER_ROUND_TRIP = 8;
  private static final int MIN_BATCH_PACKETS = 3;

  /** Half of what the smallest default receive buffer holds. */
  private static final int TARGET_BATCH_PACKETS = 48;

  /** After this many packets, the event loop may have left more in the socket. */
  private static final int MAX_BATCH_PACKETS = 64;

  private long batchStartMicros;
  private int packetCount;
  private long grownMicros = SHORT_PAUSE_MICROS;

  void recordBulkPacket() {
    packetCount++;
  }

  /**
   * Returns the pause after a read, or 0. It starts short, since the first batches say little about
   * the rate.
   *
   * @param roundTripMicros the shortest round trip to the packets' sources, or 0 if it is unknown
   */
  long computePauseMicros(long roundTripMicros, long nowMicros) {
    long limitMicros =
        Math.max(
            SHORT_PAUSE_MICROS,
            Math.min(MAX_PAUSE_MICROS, roundTripMicros / PAUSES_PER_ROUND_TRIP));
    long batchMicros = nowMicros - batchStartMicros;
    if (packetCount < MIN_BATCH_PACKETS && batchMicros <= limitMicros) {
      return 0;
    }
    boolean isContinued = batchMicros <= 4 * MAX_PAUSE_MICROS;
    grownMicros =
        Math.min(limitMicros, isContinued ? grownMicros + GROWTH_MICROS : SHORT_PAUSE_MICROS);
    // On a LAN, a large batch may be the sender's whole window.
    int maxCount = grownMicros > SHORT_PAUSE_MICROS ? MAX_BATCH_PACKETS : MAX_BATCH_PACKETS / 2;
    long pauseMicros =
        packetCount < MIN_BATCH_PACKETS || packetCount >= maxCount
            ? 0
            : Math.min(grownMicros, batchMicros * TARGET_BATCH_PACKETS / packetCount);
    batchStartMicros = nowMicros;
    packetCount = 0;
    return pauseMicros < MIN_PAUSE_MICROS ? 0 : pauseMicros;
  }
}
