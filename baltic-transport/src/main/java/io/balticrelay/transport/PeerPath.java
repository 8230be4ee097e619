package io.balticrelay.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and follows the real address of one connection's peer.
 *
 * <p>Until the peer's first QUIC packet, the dialer sends its Initial, and the acceptor a punch, to
 * every candidate. Both keep their first flight and repeat it unchanged, since QUIC itself waits a
 * second before it has a round-trip sample.
 */
final class PeerPath {
  private static final int MAX_CANDIDATE_COUNT = 12;
  private static final int MAX_FLIGHT_PACKET_COUNT = 3;
  private static final int MAX_PROMPTED_REPEAT_COUNT = 32;

  private final PacketSender sender;
  private final long localId;
  private final boolean isRelayed;
  private final List<InetSocketAddress> candidates = new ArrayList<>();
  private final List<byte[]> firstFlight = new ArrayList<>();
  private @Nullable InetSocketAddress address;
  private boolean isEstablished;
  private int promptedRepeatCount;

  /** If {@code isRelayed}, the only candidate is the relay, and the address never changes. */
  PeerPath(
      PacketSender sender, long localId, List<InetSocketAddress> candidates, boolean isRelayed) {
    this.sender = sender;
    this.localId = localId;
    this.isRelayed = isRelayed;
    candidates.forEach(this::addCandidate);
  }

  /** Returns the source of the peer's packets, or before the first one the likeliest candidate. */
  InetSocketAddress getAddress() {
    if (address != null) {
      return address;
    }
    return candidates.isEmpty() ? new InetSocketAddress(0) : candidates.get(0);
  }

  boolean isCurrentAddress(InetSocketAddress source) {
    return source.equals(address);
  }

  boolean acceptsSource(InetSocketAddress source) {
    return !isRelayed || address == null || source.equals(address);
  }

  /** Follows the peer to {@code source}, from which QUIC accepted a new packet. */
  void setAddress(InetSocketAddress source) {
    address = source;
  }

  void markEstablished() {
    isEstablished = true;
    firstFlight.clear();
  }

  /** Takes ownership of a packet that QUIC produced. */
  void sendPacket(ByteBuf packet) {
    if (!isEstablished
        && firstFlight.size() < MAX_FLIGHT_PACKET_COUNT
        && ConnectionIds.hasLongHeader(packet)) {
      firstFlight.add(ByteBufUtil.getBytes(packet));
    }
    if (address != null) {
      sender.sendPacket(packet, address);
      return;
    }
    for (InetSocketAddress candidate : candidates) {
      sender.sendPacket(packet.retainedDuplicate(), candidate);
    }
    packet.release();
  }

  /** Repeats the dialer's Initial or the acceptor's punch. */
  void probeCandidates() {
    if (ConnectionIds.isAcceptor(localId) && address != null) {
      return;
    }
    for (InetSocketAddress candidate : address == null ? candidates : List.of(address)) {
      if (ConnectionIds.isAcceptor(localId)) {
        sender.sendPunch(ConnectionIds.toPeerId(localId), candidate);
      } else {
        repeatFirstFlight(candidate);
      }
    }
  }

  /** A punch shows that the path from {@code source} is open, perhaps at an unexpected port. */
  void onPunch(InetSocketAddress source) {
    if (address == null && !ConnectionIds.isAcceptor(localId)) {
      if (!isRelayed) {
        addCandidate(source);
      }
      repeatOnPrompt(source);
    }
  }

  /** A repeated Initial shows that the acceptor's first flight may be lost. */
  void onRepeatedInitial(InetSocketAddress source) {
    repeatOnPrompt(source);
  }

  private void repeatOnPrompt(InetSocketAddress source) {
    if (promptedRepeatCount < MAX_PROMPTED_REPEAT_COUNT) {
      promptedRepeatCount++;
      repeatFirstFlight(source);
    }
  }

  private void repeatFirstFlight(InetSocketAddress recipient) {
    for (byte[] packet : firstFlight) {
      sender.sendPacket(Unpooled.wrappedBuffer(packet), recipient);
    }
  }

  private void addCandidate(InetSocketAddress candidate) {
    if (candidates.size() < MAX_CANDIDATE_COUNT && !candidates.contains(candidate)) {
      candidates.add(candidate);
    }
  }
}
