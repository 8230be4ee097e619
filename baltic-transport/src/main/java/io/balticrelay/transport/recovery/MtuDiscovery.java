package io.balticrelay.transport.recovery;

import io.balticrelay.transport.packet.Packet;

/**
 * Finds the largest packet that a path carries, with padded probes and without ICMP (RFC 8899). A
 * connection that never fills a packet sends no probe.
 */
final class MtuDiscovery {
  /**
   * UDP payloads for Ethernet with IPv4 and with IPv6, common tunnels, an MTU of 1,280, and the
   * base.
   */
  private static final int[] PROBE_SIZES = {
    Packet.MAX_BYTES, 1452, 1392, 1332, 1232, Packet.BASE_BYTES
  };

  /** For a path that has stopped carrying the base size. It fits IPv4's 576 bytes in a tunnel. */
  private static final int MIN_PACKET_BYTES = 512;

  /** Random loss does not hit every retransmission for this long. */
  private static final long BASE_FAILURE_MICROS = 4_000_000;

  private static final int ATTEMPTS_PER_SIZE = 2;
  private static final int BLACK_HOLE_LOSS_COUNT = 3;
  private static final long FIRST_SEARCH_INTERVAL_MICROS = 10_000_000;
  private static final long MAX_SEARCH_INTERVAL_MICROS = 600_000_000;

  private final int maxPacketBytes;
  private int packetBytes = Packet.BASE_BYTES;
  private int failedProbeCount;
  private boolean isProbeInFlight;
  private long searchIntervalMicros = FIRST_SEARCH_INTERVAL_MICROS;
  private long probeMicros;

  /** Losses of large packets that were sent up to this time are no evidence of a black hole. */
  private long evidenceMicros;

  private int largeLossCount;

  // The losses of packets up to the base size, since the last delivery of one as large.
  private int baseLossCount;
  private int minLostBytes = Integer.MAX_VALUE;
  private long firstBaseLossMicros;
  private long lastBaseLossMicros;

  MtuDiscovery(int maxPacketBytes) {
    this.maxPacketBytes = maxPacketBytes;
  }

  int getPacketBytes() {
    return packetBytes;
  }

  /** Returns the size of the probe that the caller must send now, or 0. */
  int startProbe(long nowMicros) {
    if (isProbeInFlight) {
      return 0;
    }
    for (; failedProbeCount < ATTEMPTS_PER_SIZE * PROBE_SIZES.length; failedProbeCount++) {
      int probeBytes = PROBE_SIZES[failedProbeCount / ATTEMPTS_PER_SIZE];
      if (probeBytes > packetBytes && probeBytes <= maxPacketBytes) {
        isProbeInFlight = true;
        probeMicros = nowMicros;
        return probeBytes;
      }
    }
    if (nowMicros - probeMicros > searchIntervalMicros) {
      probeMicros = nowMicros;
      searchIntervalMicros = Math.min(4 * searchIntervalMicros, MAX_SEARCH_INTERVAL_MICROS);
      failedProbeCount = 0;
    }
    return 0;
  }

  void onDelivered(SentPacket packet) {
    if (packet.isMtuProbe) {
      isProbeInFlight = false;
      packetBytes = packet.byteCount;
    }
    if (packet.byteCount >= minLostBytes) {
      minLostBytes = Integer.MAX_VALUE;
      baseLossCount = 0;
    }
    if (packet.byteCount >= packetBytes) {
      evidenceMicros = packet.sentMicros;
      largeLossCount = 0;
    }
  }

  /**
   * Falls back to the base size, and returns true, once three round trips lost all large packets.
   * Falls back to {@link #MIN_PACKET_BYTES} if the base size fails too.
   */
  boolean onLost(SentPacket packet, long nowMicros) {
    if (packet.isMtuProbe) {
      isProbeInFlight = false;
      failedProbeCount++;
    } else if (packet.byteCount > Packet.BASE_BYTES && packet.sentMicros > evidenceMicros) {
      evidenceMicros = nowMicros - 1;
      if (++largeLossCount == BLACK_HOLE_LOSS_COUNT) {
        restartSearch(Packet.BASE_BYTES);
        return true;
      }
    } else if (recordBaseLoss(packet, nowMicros)) {
      restartSearch(MIN_PACKET_BYTES);
      return true;
    }
    return false;
  }

  /** Returns whether the base size has failed. Losses that are detected together count once. */
  private boolean recordBaseLoss(SentPacket packet, long nowMicros) {
    if (packetBytes == MIN_PACKET_BYTES
        || packet.byteCount <= MIN_PACKET_BYTES
        || packet.byteCount > Packet.BASE_BYTES
        || packet.sentMicros < lastBaseLossMicros) {
      return false;
    }
    if (baseLossCount++ == 0) {
      firstBaseLossMicros = nowMicros;
    }
    lastBaseLossMicros = nowMicros;
    minLostBytes = Math.min(minLostBytes, packet.byteCount);
    return baseLossCount >= BLACK_HOLE_LOSS_COUNT
        && nowMicros - firstBaseLossMicros >= BASE_FAILURE_MICROS;
  }

  private void restartSearch(int maxBytes) {
    packetBytes = Math.min(packetBytes, maxBytes);
    failedProbeCount = 0;
    searchIntervalMicros = FIRST_SEARCH_INTERVAL_MICROS;
  }
}
