package io.balticrelay.transport.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which sent packets are delivered and which are lost (RFC 9002, section 6.1). Once a loss
 * proves spurious, only time counts, with a window that covers the reordering (RFC 8985).
 */
final class LossDetector {
  private static final int PACKET_THRESHOLD = 3;
  static final int MAX_REMEMBERED_LOSS_COUNT = 32;

  /** TCP repeats a segment within about this many probe timeouts, while other stripes deliver. */
  private static final int STRIPE_TIMEOUT_COUNT = 6;

  /** Receives each packet's fate, once. */
  interface Listener {
    void onDelivered(SentPacket packet, long nowMicros);

    void onLost(SentPacket packet, long nowMicros);
  }

  boolean isStriped;

  private final Listener listener;
  private final ArrayDeque<SentPacket> packets = new ArrayDeque<>(2);

  /** Unacknowledged packets below {@link #largestAcknowledged}, in ascending order. */
  private final List<SentPacket> overtakenPackets = new ArrayList<>();

  private final List<SentPacket> lostPackets = new ArrayList<>();
  private long largestAcknowledged = -1;
  private long reorderingMicros;

  LossDetector(Listener listener) {
    this.listener = listener;
  }

  void addPacket(SentPacket packet) {
    packets.add(packet);
  }

  int getPacketCount() {
    return packets.size() + overtakenPackets.size();
  }

  boolean hasUnacknowledgedChunks() {
    return !packets.isEmpty() && !packets.getLast().chunks.isEmpty();
  }

  /** Returns the oldest packet above the acknowledged ones, or null. */
  @Nullable SentPacket findOldestPacket() {
    return packets.peek();
  }

  /** Returns a copy of the packets that are neither acknowledged nor lost. */
  List<SentPacket> listOutstandingPackets() {
    List<SentPacket> outstanding = new ArrayList<>(overtakenPackets);
    outstanding.addAll(packets);
    return outstanding;
  }

  /** Returns the oldest packet of the most urgent lane that still has content, or null. */
  @Nullable SentPacket findPacketToRepeat() {
    SentPacket best = null;
    for (SentPacket packet : packets) {
      if (packet.isInFlight
          && !packet.chunks.isEmpty()
          && (best == null || packet.laneIndex < best.laneIndex)) {
        best = packet;
      }
    }
    return best;
  }

  /** Reports the delivered packets. Returns the highest one if it is the highest so far. */
  @Nullable SentPacket acknowledgePackets(long[] ranges, long nowMicros) {
    if (!overtakenPackets.isEmpty()) {
      overtakenPackets.removeIf(packet -> reportIfDelivered(packet, ranges, nowMicros));
    }
    // The highest number may be that of an untracked packet on a faster path, which proves no loss.
    SentPacket newest = null;
    for (SentPacket packet : packets) {
      if (packet.number > ranges[0]) {
        break;
      } else if (containsNumber(ranges, packet.number)) {
        newest = packet;
        largestAcknowledged = packet.number;
      }
    }
    while (!packets.isEmpty() && packets.element().number <= largestAcknowledged) {
      SentPacket packet = packets.remove();
      if (!reportIfDelivered(packet, ranges, nowMicros)) {
        overtakenPackets.add(packet);
      }
    }
    return newest;
  }

  private boolean reportIfDelivered(SentPacket packet, long[] ranges, long nowMicros) {
    boolean isDelivered = containsNumber(ranges, packet.number);
    if (isDelivered) {
      listener.onDelivered(packet, nowMicros);
    }
    return isDelivered;
  }

  static boolean containsNumber(long[] ranges, long number) {
    for (int index = 0; index < ranges.length && number <= ranges[index]; index += 2) {
      if (number >= ranges[index + 1]) {
        return true;
      }
    }
    return false;
  }

  /** Widens the reordering window for the lost packets in {@code ranges}, and counts them. */
  int detectSpuriousLosses(long[] ranges, RoundTripEstimator roundTrip, long nowMicros) {
    int spuriousCount = 0;
    for (int index = lostPackets.size() - 1; index >= 0; index--) {
      long ageMicros = nowMicros - lostPackets.get(index).sentMicros;
      if (containsNumber(ranges, lostPackets.get(index).number)) {
        long excessMicros = Math.max(1, ageMicros - roundTrip.getLossDelayMicros());
        reorderingMicros =
            Math.min(Math.max(reorderingMicros, excessMicros), roundTrip.getProbeTimeoutMicros());
        spuriousCount++;
        lostPackets.remove(index);
      } else if (ageMicros > 3 * roundTrip.getProbeTimeoutMicros()) {
        lostPackets.remove(index);
      }
    }
    return spuriousCount;
  }

  /** Reports the lost packets. Returns the time of the next check, or {@link Long#MAX_VALUE}. */
  long detectLosses(RoundTripEstimator roundTrip, long nowMicros) {
    long deadlineMicros = Long.MAX_VALUE;
    for (int index = overtakenPackets.size() - 1;
        index >= 0 && overtakenPackets.get(index).queueMicros < 0;
        index--) {
      overtakenPackets.get(index).queueMicros = roundTrip.getLatestOutboundQueueMicros();
    }
    long windowMicros =
        isStriped ? STRIPE_TIMEOUT_COUNT * roundTrip.getProbeTimeoutMicros() : reorderingMicros;
    int lostCount = 0;
    for (; lostCount < overtakenPackets.size(); lostCount++) {
      SentPacket packet = overtakenPackets.get(lostCount);
      long lossMicros = packet.sentMicros + roundTrip.getLossDelayMicros() + windowMicros;
      if (lossMicros > nowMicros
          && (windowMicros > 0 || largestAcknowledged - packet.number < PACKET_THRESHOLD)) {
        deadlineMicros = lossMicros;
        break;
      }
      listener.onLost(packet, nowMicros);
      if (lostPackets.size() < MAX_REMEMBERED_LOSS_COUNT) {
        lostPackets.add(packet);
      }
    }
    if (lostCount > 0) {
      overtakenPackets.subList(0, lostCount).clear();
    }
    return deadlineMicros;
  }

  /** Removes and returns every outstanding packet, because the connection has left their path. */
  List<SentPacket> takePackets() {
    List<SentPacket> outstanding = listOutstandingPackets();
    overtakenPackets.clear();
    packets.clear();
    lostPackets.clear();
    reorderingMicros = 0;
    return outstanding;
  }
}
