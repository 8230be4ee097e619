package io.balticrelay.testbed.firewall;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.socket.DatagramPacket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The format between two firewalls: a marker, a {@link Route}, then packets, each after its delay
 * and its length. The delay is the packet's time on the sender's access link, which the receiver
 * waits for. The low 32 bits of the sender's clock follow, which release 0.2.0 omits and ignores. A
 * burst to one recipient shares datagrams as far as the real network's MTU allows. The format
 * counts as no bytes (journal/decisions/link-emulation.md).
 */
final class PacketBundler {
  /** No packet of the transport starts with this byte. */
  private static final byte MARKER = 0x3F;

  private static final int BUNDLE_HEADER_BYTES = 1 + Integer.BYTES + 2 * Short.BYTES;
  private static final int PACKET_HEADER_BYTES = Integer.BYTES + Short.BYTES;
  private static final int CLOCK_BYTES = Integer.BYTES;
  private static final int MAX_DELAY_MICROS = 60_000_000;

  /**
   * The addresses that the two nodes see.
   *
   * @param sourceAddress an IPv4 address, or 0 for the real sender's address and port
   * @param destinationPort 0 for the real recipient's port
   */
  record Route(int sourceAddress, int sourcePort, int destinationPort) {
    static final Route REAL = new Route(0, 0, 0);

    /** The record's own {@code equals} would cost start-up time. */
    boolean isSameAs(Route other) {
      return sourceAddress == other.sourceAddress
          && sourcePort == other.sourcePort
          && destinationPort == other.destinationPort;
    }
  }

  private record DelayedPacket(DatagramPacket packet, int delayMicros) {}

  private final List<DelayedPacket> pendingPackets = new ArrayList<>();
  private final ByteBufAllocator allocator;
  private final int maxBundleBytes;
  private final Consumer<DatagramPacket> sender;
  private Route route = Route.REAL;
  private int bundleBytes = BUNDLE_HEADER_BYTES + CLOCK_BYTES;

  PacketBundler(ByteBufAllocator allocator, int maxBundleBytes, Consumer<DatagramPacket> sender) {
    this.allocator = allocator;
    this.maxBundleBytes = maxBundleBytes;
    this.sender = sender;
  }

  /** Takes ownership of {@code packet}. */
  void addPacket(DatagramPacket packet, Route packetRoute, int delayMicros) {
    int packetBytes = PACKET_HEADER_BYTES + packet.content().readableBytes();
    if (!pendingPackets.isEmpty()
        && (bundleBytes + packetBytes > maxBundleBytes
            || !packetRoute.isSameAs(route)
            || !packet.recipient().equals(pendingPackets.get(0).packet().recipient()))) {
      sendBundle();
    }
    pendingPackets.add(new DelayedPacket(packet, delayMicros));
    bundleBytes += packetBytes;
    route = packetRoute;
  }

  /** Sends the pending packets, if there are any. */
  void sendBundle() {
    if (pendingPackets.isEmpty()) {
      return;
    }
    ByteBuf content = allocator.directBuffer(bundleBytes).writeByte(MARKER);
    content
        .writeInt(route.sourceAddress())
        .writeShort(route.sourcePort())
        .writeShort(route.destinationPort());
    DatagramPacket bundle = pendingPackets.get(0).packet().replace(content);
    for (DelayedPacket pending : pendingPackets) {
      ByteBuf bytes = pending.packet().content();
      content.writeInt(pending.delayMicros()).writeShort(bytes.readableBytes()).writeBytes(bytes);
      bytes.release();
    }
    content.writeInt((int) (System.nanoTime() / 1000));
    pendingPackets.clear();
    bundleBytes = BUNDLE_HEADER_BYTES + CLOCK_BYTES;
    sender.accept(bundle);
  }

  static boolean isBundle(ByteBuf content) {
    return content.isReadable(BUNDLE_HEADER_BYTES)
        && content.getByte(content.readerIndex()) == MARKER;
  }

  static Route readRoute(ByteBuf bundle) {
    long bits = bundle.getLong(bundle.readerIndex() + 1);
    return new Route((int) (bits >> Integer.SIZE), (int) bits >>> Short.SIZE, (int) bits & 0xFFFF);
  }

  /** Reads the packets of {@code bundle} up to a malformed one, and retains it for each. */
  static List<LinkPacket> readPackets(DatagramPacket bundle) {
    List<LinkPacket> packets = new ArrayList<>();
    ByteBuf content = bundle.content().skipBytes(BUNDLE_HEADER_BYTES);
    while (content.readableBytes() > PACKET_HEADER_BYTES) {
      int delayMicros = content.readInt();
      int length = content.readUnsignedShort();
      if (delayMicros < 0 || delayMicros > MAX_DELAY_MICROS || !content.isReadable(length)) {
        break;
      }
      packets.add(new LinkPacket(bundle.retain(), content.readerIndex(), length, delayMicros));
      content.skipBytes(length);
    }
    return packets;
  }

  /** Tells whether the sender's clock follows the packets that have been read. */
  static boolean hasClock(ByteBuf remainder) {
    return remainder.readableBytes() == CLOCK_BYTES;
  }
}
