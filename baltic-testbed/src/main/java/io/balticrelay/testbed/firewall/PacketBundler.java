package io.balticrelay.testbed.firewall;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.socket.DatagramPacket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The format between two firewalls: a marker, then packets, each after its delay and its length.
 * The delay is the packet's time on the sender's access link, which the receiver waits for. A burst
 * to one recipient shares datagrams as far as the real network's MTU allows. The format counts as
 * no bytes (journal/link-emulation.md).
 */
final class PacketBundler {
  /** No packet of the transport starts with this byte. */
  private static final byte MARKER = 0x3F;

  private static final int PACKET_HEADER_BYTES = Integer.BYTES + Short.BYTES;
  private static final int MAX_DELAY_MICROS = 60_000_000;

  /** Takes ownership of one packet of a bundle. */
  interface PacketConsumer {
    void acceptPacket(DatagramPacket packet, int delayMicros);
  }

  private record DelayedPacket(DatagramPacket packet, int delayMicros) {}

  private final List<DelayedPacket> pendingPackets = new ArrayList<>();
  private final ByteBufAllocator allocator;
  private final int maxBundleBytes;
  private final Consumer<DatagramPacket> sender;
  private int bundleBytes = 1;

  PacketBundler(ByteBufAllocator allocator, int maxBundleBytes, Consumer<DatagramPacket> sender) {
    this.allocator = allocator;
    this.maxBundleBytes = maxBundleBytes;
    this.sender = sender;
  }

  /** Takes ownership of {@code packet}. */
  void addPacket(DatagramPacket packet, int delayMicros) {
    int packetBytes = PACKET_HEADER_BYTES + packet.content().readableBytes();
    if (!pendingPackets.isEmpty()
        && (bundleBytes + packetBytes > maxBundleBytes
            || !packet.recipient().equals(pendingPackets.get(0).packet().recipient()))) {
      sendBundle();
    }
    pendingPackets.add(new DelayedPacket(packet, delayMicros));
    bundleBytes += packetBytes;
  }

  /** Sends the pending packets, if there are any. */
  void sendBundle() {
    if (pendingPackets.isEmpty()) {
      return;
    }
    ByteBuf content = allocator.directBuffer(bundleBytes).writeByte(MARKER);
    DatagramPacket bundle = pendingPackets.get(0).packet().replace(content);
    for (DelayedPacket pending : pendingPackets) {
      ByteBuf bytes = pending.packet().content();
      content.writeInt(pending.delayMicros()).writeShort(bytes.readableBytes()).writeBytes(bytes);
      bytes.release();
    }
    pendingPackets.clear();
    bundleBytes = 1;
    sender.accept(bundle);
  }

  static boolean isBundle(ByteBuf content) {
    return content.isReadable() && content.getByte(content.readerIndex()) == MARKER;
  }

  /** Takes ownership of {@code bundle}, and drops a malformed remainder. */
  static void splitBundle(DatagramPacket bundle, PacketConsumer consumer) {
    ByteBuf content = bundle.content().skipBytes(1);
    while (content.readableBytes() > PACKET_HEADER_BYTES) {
      int delayMicros = content.readInt();
      int length = content.readUnsignedShort();
      if (delayMicros < 0 || delayMicros > MAX_DELAY_MICROS || !content.isReadable(length)) {
        break;
      }
      consumer.acceptPacket(bundle.replace(content.readRetainedSlice(length)), delayMicros);
    }
    bundle.release();
  }
}
