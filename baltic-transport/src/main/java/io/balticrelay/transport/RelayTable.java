package io.balticrelay.transport;

import io.balticrelay.transport.packet.Chunk;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PunchPacket;
import io.balticrelay.transport.recovery.ReliableSender;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Forwards the packets of other members' links, which it cannot decrypt. */
final class RelayTable {
  static final int MAX_RELAY_COUNT = 512;
  static final long EXPIRY_MICROS = 30_000_000;

  /** Longer than a ticket lives. Many relays are opened for offers that are then refused. */
  static final long UNUSED_EXPIRY_MICROS = 15_000_000;

  /** 100 Mbit/s for all relayed links together. */
  private static final long NANOS_PER_BYTE = 80;

  private static final int BURST_BYTES = 2 << 20;
  private static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final long MAX_QUEUE_MICROS = 100_000;

  /** Bulk packets beyond this count are dropped while the queue is older than its limit. */
  private static final int MIN_QUEUED_COUNT = 4;

  private static final int MAX_QUEUED_COUNT = 512;

  private final Map<Long, Relay> relays = new LinkedHashMap<>();
  private final Network network;
  private final UplinkScheduler scheduler;
  private long queuedBytes;

  /** The time at which the budget will have paid for every byte forwarded so far. */
  private long paidUntilNanos;

  RelayTable(Network network, UplinkScheduler scheduler) {
    this.network = network;
    this.scheduler = scheduler;
  }

  /** Takes the ends' routes, where their packets arrived early. Returns false if full. */
  boolean openRelay(long dialerId, @Nullable Route dialer, @Nullable Route acceptor) {
    long nowMicros = network.getTimeMicros();
    relays.values().removeIf(relay -> relay.isExpired(nowMicros));
    if (relays.containsKey(dialerId)) {
      return true;
    }
    if (relays.size() >= MAX_RELAY_COUNT && !evictOldestUnused()) {
      return false;
    }
    Relay relay = new Relay(nowMicros);
    relay.toDialer.route = dialer;
    relay.toAcceptor.route = acceptor;
    relays.put(dialerId, relay);
    if (relay.isInUse()) {
      // Makes the dialer repeat the HELLO that was dropped.
      relay.toDialer.offerPacket(new PunchPacket(dialerId), nowMicros);
    }
    return true;
  }

  void closeRelays() {
    relays.clear();
  }

  private boolean evictOldestUnused() {
    for (Iterator<Relay> iterator = relays.values().iterator(); iterator.hasNext(); ) {
      if (!iterator.next().isInUse()) {
        iterator.remove();
        return true;
      }
    }
    return false;
  }

  /** Returns false if no relay is open for the packet's link. */
  boolean forwardPacket(Packet packet, Route source) {
    Relay relay = relays.get(ConnectionIds.toDialerId(packet.receiverId()));
    long nowMicros = network.getTimeMicros();
    if (relay == null || relay.isExpired(nowMicros)) {
      return false;
    }
    boolean isFromDialer = ConnectionIds.isAcceptor(packet.receiverId());
    (isFromDialer ? relay.toDialer : relay.toAcceptor).route = source;
    if (relay.isInUse()) {
      relay.lastPacketMicros = nowMicros;
      long debtNanos =
          Math.max(0, paidUntilNanos - 1000 * nowMicros) + packet.getByteCount() * NANOS_PER_BYTE;
      // Bulk packets leave a part of the budget to the others.
      if (debtNanos <= (packet.isBulk() ? BURST_BYTES * 7 / 8 : BURST_BYTES) * NANOS_PER_BYTE) {
        paidUntilNanos = 1000 * nowMicros + debtNanos;
        (isFromDialer ? relay.toAcceptor : relay.toDialer).offerPacket(packet, nowMicros);
      }
    }
    return true;
  }

  private final class Relay {
    final Direction toDialer = new Direction();
    final Direction toAcceptor = new Direction();
    long lastPacketMicros;

    Relay(long nowMicros) {
      lastPacketMicros = nowMicros;
    }

    /** Tells whether both ends have sent a packet. */
    boolean isInUse() {
      return toDialer.route != null && toAcceptor.route != null;
    }

    boolean isExpired(long nowMicros) {
      return nowMicros - lastPacketMicros > (isInUse() ? EXPIRY_MICROS : UNUSED_EXPIRY_MICROS);
    }
  }

  private record QueuedPacket(Packet packet, long arrivalMicros) {}

  /** The packets for one end. They keep their order, since the ends take reordering for loss. */
  private final class Direction extends UplinkScheduler.Flow {
    private final ArrayDeque<QueuedPacket> queue = new ArrayDeque<>(2);
    @Nullable Route route;

    void offerPacket(Packet packet, long nowMicros) {
      boolean isLate =
          packet.isBulk()
              && queue.size() >= MIN_QUEUED_COUNT
              && nowMicros - queue.element().arrivalMicros() > MAX_QUEUE_MICROS;
      if (queue.isEmpty()
          || (!isLate && queue.size() < MAX_QUEUED_COUNT && queuedBytes < MAX_QUEUED_BYTES)) {
        queue.add(new QueuedPacket(packet.retainPacket(), nowMicros));
        queuedBytes += packet.getByteCount();
        scheduler.requestTurn(this);
      }
    }

    @Override
    int getReadyLane(long nowMicros) {
      if (queue.isEmpty()) {
        return ReliableSender.NO_LANE;
      }
      return queue.element().packet().isBulk() ? Chunk.BULK_LANE : Chunk.LIVE_LANE;
    }

    @Override
    void sendBurst(int laneIndex, long maxBytes, long nowMicros) {
      Route target = Objects.requireNonNull(route);
      long sentBytes = 0;
      do {
        Packet packet = queue.remove().packet();
        sentBytes += packet.getByteCount();
        scheduler.chargePacket(packet.getByteCount(), false);
        target.socket().sendPacket(packet, target.address());
      } while (sentBytes < maxBytes && getReadyLane(nowMicros) == laneIndex);
      queuedBytes -= sentBytes;
    }
  }
}
