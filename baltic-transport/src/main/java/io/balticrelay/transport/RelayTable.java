package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Forwards the packets of other members' links, which it cannot decrypt. */
final class RelayTable {
  static final int MAX_RELAY_COUNT = 512;
  static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Longer than a ticket lives. Many relays are opened for offers that are then refused. */
  static final long UNUSED_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(15);

  static final int BURST_BYTES = 2 << 20;

  /** 100 Mbit/s for all relayed links together. */
  static final long NANOS_PER_BYTE = 80;

  private final LongObjectMap<Relay> relays = new LongObjectHashMap<>();
  private final PacketSender sender;
  private final LongSupplier nanoClock;

  /** The time at which the budget will have paid for every byte forwarded so far. */
  private long paidUntilNanos;

  RelayTable(PacketSender sender, LongSupplier nanoClock) {
    this.sender = sender;
    this.nanoClock = nanoClock;
    paidUntilNanos = nanoClock.getAsLong();
  }

  /** Takes the ends' addresses, where their packets arrived early. Returns false if full. */
  boolean openRelay(
      long dialerId, @Nullable InetSocketAddress dialer, @Nullable InetSocketAddress acceptor) {
    long now = nanoClock.getAsLong();
    relays.values().removeIf(relay -> relay.isExpired(now));
    if (relays.containsKey(dialerId)) {
      return true;
    }
    if (relays.size() >= MAX_RELAY_COUNT && !evictOldestUnused()) {
      return false;
    }
    relays.put(dialerId, new Relay(dialer, acceptor, now));
    if (dialer != null && acceptor != null) {
      sender.sendPunch(dialerId, dialer); // Makes it repeat the Initial that was dropped.
    }
    return true;
  }

  void closeRelays() {
    relays.clear();
  }

  private boolean evictOldestUnused() {
    Optional<Relay> oldest =
        relays.values().stream()
            .filter(relay -> !relay.isInUse())
            .min(Comparator.comparingLong(relay -> relay.lastPacketNanos));
    oldest.ifPresent(evicted -> relays.values().removeIf(evicted::equals));
    return oldest.isPresent();
  }

  /** Returns false if no relay is open for {@code receiverId}. Does not release the packet. */
  boolean forwardPacket(long receiverId, ByteBuf packet, InetSocketAddress source) {
    Relay relay = relays.get(ConnectionIds.toDialerId(receiverId));
    long now = nanoClock.getAsLong();
    if (relay == null || relay.isExpired(now)) {
      return false;
    }
    InetSocketAddress recipient;
    if (ConnectionIds.isAcceptor(receiverId)) {
      relay.dialer = source;
      recipient = relay.acceptor;
    } else {
      relay.acceptor = source;
      recipient = relay.dialer;
    }
    if (relay.isInUse()) {
      relay.lastPacketNanos = now;
    }
    long debtNanos = Math.max(0, paidUntilNanos - now) + packet.readableBytes() * NANOS_PER_BYTE;
    if (recipient != null && debtNanos <= BURST_BYTES * NANOS_PER_BYTE) {
      paidUntilNanos = now + debtNanos;
      sender.sendPacket(
          ByteBufAllocator.DEFAULT.directBuffer(packet.readableBytes()).writeBytes(packet),
          recipient);
    }
    return true;
  }

  private static final class Relay {
    @Nullable InetSocketAddress dialer;
    @Nullable InetSocketAddress acceptor;
    long lastPacketNanos;

    Relay(@Nullable InetSocketAddress dialer, @Nullable InetSocketAddress acceptor, long now) {
      this.dialer = dialer;
      this.acceptor = acceptor;
      lastPacketNanos = now;
    }

    /** Tells whether both ends have sent a packet. */
    boolean isInUse() {
      return dialer != null && acceptor != null;
    }

    boolean isExpired(long now) {
      return now - lastPacketNanos > (isInUse() ? EXPIRY_NANOS : UNUSED_EXPIRY_NANOS);
    }
  }
}
