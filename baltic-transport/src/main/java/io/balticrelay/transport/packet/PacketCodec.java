package io.balticrelay.transport.packet;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Converts packets to datagrams and back. Handshake packets have QUIC's version-independent long
 * header (RFC 8999), so a peer of another version, earlier releases included, answers with a
 * refusal.
 */
@SuppressWarnings("EnumOrdinal") // The order of Step is part of the format.
public final class PacketCodec {
  static final byte DATA_TYPE = 0x40;
  static final byte BULK_TYPE = 0x41;
  static final int LONG_HEADER_BYTES = 23;

  private static final byte PUNCH_TYPE = 0x02;
  private static final int PUNCH_PADDING_BITS = 24;
  private static final byte ECHO_TYPE = 0x03;
  private static final byte TUNNEL_TYPE = 0x04;
  private static final byte BINDING_TYPE = 0x05;
  private static final int LONG_HEADER_TYPE = 0xC0;

  /** "BLT5" in ASCII. */
  private static final int VERSION = 0x424C5435;

  private static final int NEGOTIATION_VERSION = 0;
  private static final HandshakePacket.Step[] STEPS = HandshakePacket.Step.values();

  private static final EchoPacket.Step[] ECHO_STEPS = EchoPacket.Step.values();

  private final byte[] sealedBytes = new byte[Packet.MAX_BYTES];

  /** Appends {@link Packet#getByteCount} bytes. A {@link DataPacket} must be sealed first. */
  public static ByteBuf encodePacket(Packet packet, ByteBuf target) {
    if (packet instanceof SealedPacket sealed) {
      return target.writeBytes(sealed.bytes(), 0, sealed.length());
    } else if (packet instanceof PunchPacket) {
      return target
          .writeByte(PUNCH_TYPE)
          .writeLong(ConnectionIds.compressId(packet.receiverId()) << PUNCH_PADDING_BITS);
    } else if (packet instanceof BindingPacket binding) {
      return target
          .writeByte(BINDING_TYPE)
          .writeLong(ConnectionIds.compressId(packet.receiverId()) << PUNCH_PADDING_BITS)
          .writeShort(binding.port())
          .writeInt(binding.hostHash());
    } else if (packet instanceof TunnelPacket outer) {
      long idBits = ConnectionIds.compressId(packet.receiverId());
      target
          .writeByte(TUNNEL_TYPE)
          .writeByte((int) (idBits >>> Integer.SIZE))
          .writeInt((int) idBits);
      return encodePacket(outer.content(), target);
    } else if (packet instanceof EchoPacket echo) {
      return target
          .writeByte(ECHO_TYPE)
          .writeByte(echo.step().ordinal())
          .writeShort(echo.requestedCount())
          .writeZero(packet.getByteCount() - EchoPacket.HEADER_BYTES);
    } else if (packet instanceof VersionPacket) {
      return writeLongHeader(packet, NEGOTIATION_VERSION, target).writeInt(VERSION);
    }
    HandshakePacket handshake = (HandshakePacket) packet;
    return writeLongHeader(packet, VERSION, target)
        .writeByte(handshake.step().ordinal())
        .writeLong(handshake.token())
        .writeInt(handshake.timeMicros())
        .writeInt(handshake.echoMicros())
        .writeByte(handshake.fragmentIndex())
        .writeByte(handshake.fragmentCount())
        .writeLong(handshake.tag())
        .writeShort(handshake.fragment().length)
        .writeBytes(handshake.fragment())
        .writeZero(
            packet.getByteCount() - HandshakePacket.HEADER_BYTES - handshake.fragment().length);
  }

  private static ByteBuf writeLongHeader(Packet packet, int version, ByteBuf target) {
    return target
        .writeByte(LONG_HEADER_TYPE)
        .writeInt(version)
        .writeByte(Long.BYTES)
        .writeLong(packet.receiverId())
        .writeByte(Long.BYTES)
        .writeLong(ConnectionIds.toPeerId(packet.receiverId()));
  }

  /** Returns null for an invalid datagram. The result is valid until the next call. */
  public @Nullable Packet decodePacket(ByteBuf source) {
    int length = source.readableBytes();
    if (length >= EchoPacket.HEADER_BYTES && source.getByte(source.readerIndex()) == ECHO_TYPE) {
      int stepIndex = source.skipBytes(1).readUnsignedByte();
      return stepIndex < ECHO_STEPS.length
          ? new EchoPacket(ECHO_STEPS[stepIndex], source.readUnsignedShort())
          : null;
    }
    long receiverId = ConnectionIds.readReceiverId(source);
    if (receiverId == ConnectionIds.INVALID || length > Packet.MAX_BYTES) {
      return null;
    }
    byte type = source.getByte(source.readerIndex());
    if (type == DATA_TYPE || type == BULK_TYPE) {
      source.readBytes(sealedBytes, 0, length);
      return length > DataPacket.HEADER_BYTES + DataPacket.TAG_BYTES
          ? new SealedPacket(receiverId, sealedBytes, length)
          : null;
    } else if (type == TUNNEL_TYPE) {
      Packet content = decodePacket(source.skipBytes(TunnelPacket.HEADER_BYTES));
      return content == null ? null : new TunnelPacket(receiverId, content);
    } else if (type == BINDING_TYPE && length == BindingPacket.BYTES) {
      source.skipBytes(1 + Long.BYTES);
      return new BindingPacket(receiverId, source.readUnsignedShort(), source.readInt());
    } else if (type >= 0) {
      return type == PUNCH_TYPE ? new PunchPacket(receiverId) : null;
    }
    int version = source.getInt(source.readerIndex() + 1);
    if (version == VERSION) {
      return length < HandshakePacket.HEADER_BYTES ? null : decodeHandshake(receiverId, source);
    }
    boolean isRefusal = version == NEGOTIATION_VERSION;
    return isRefusal || length >= Packet.BASE_BYTES
        ? new VersionPacket(receiverId, isRefusal)
        : null;
  }

  private static @Nullable Packet decodeHandshake(long receiverId, ByteBuf source) {
    int length = source.readableBytes();
    int stepIndex = source.skipBytes(LONG_HEADER_BYTES).readUnsignedByte();
    long token = source.readLong();
    int timeMicros = source.readInt();
    int echoMicros = source.readInt();
    int fragmentIndex = source.readUnsignedByte();
    int fragmentCount = source.readUnsignedByte();
    long tag = source.readLong();
    int fragmentBytes = source.readUnsignedShort();
    if (stepIndex >= STEPS.length
        || fragmentIndex >= fragmentCount
        || fragmentCount > HandshakePacket.MAX_FRAGMENT_COUNT
        || fragmentBytes > Math.min(source.readableBytes(), HandshakePacket.MAX_FRAGMENT_BYTES)) {
      return null;
    }
    byte[] fragment = new byte[fragmentBytes];
    source.readBytes(fragment);
    Packet packet =
        new HandshakePacket(
            receiverId,
            STEPS[stepIndex],
            token,
            timeMicros,
            echoMicros,
            fragmentIndex,
            fragmentCount,
            tag,
            fragment);
    return packet.getByteCount() == length ? packet : null;
  }
}
