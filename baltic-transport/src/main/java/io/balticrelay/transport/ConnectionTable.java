package io.balticrelay.transport;

import io.balticrelay.transport.packet.Packet;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open connections by id, the limits on their number, and the ids that have been used. */
final class ConnectionTable {
  static final int RETRY_HANDSHAKE_COUNT = 64;
  static final int MAX_INBOUND_HANDSHAKE_COUNT = 256;
  static final int MAX_INBOUND_COUNT = 2048;
  static final int MAX_REQUESTED_COUNT = 2048;

  private static final int MAX_TOMBSTONE_COUNT = 1024;
  private static final long MIN_HANDSHAKE_MICROS = 2_000_000;

  private final Map<Long, PacedConnection> connections = new LinkedHashMap<>();
  private final Set<PacedConnection> inboundHandshakes = new LinkedHashSet<>();
  private final RecentMap<Tombstone> tombstones = new RecentMap<>(MAX_TOMBSTONE_COUNT);
  private int inboundCount;

  /** What remains of a connection: its close, for a peer that lost it (RFC 9000, 10.2.1). */
  static final class Tombstone {
    private @Nullable Packet closePacket;
    private @Nullable InetSocketAddress peerAddress;
    private long packetCount;

    void setClosePacket(Packet packet, InetSocketAddress address) {
      closePacket = packet;
      peerAddress = address;
    }

    /** Returns the answer to the first, second, fourth, eighth ... packet from the peer. */
    @Nullable Packet answerPacket(InetSocketAddress source) {
      return source.equals(peerAddress) && Long.bitCount(++packetCount) == 1 ? closePacket : null;
    }
  }

  @Nullable PacedConnection getById(long localId) {
    return connections.get(localId);
  }

  @Nullable Tombstone getTombstone(long localId) {
    return tombstones.get(localId);
  }

  /** Returns a live view. */
  Collection<PacedConnection> getAll() {
    return connections.values();
  }

  /** Tells whether the protocol may open a connection with {@code localId}. */
  boolean admitRequested(long localId) {
    return connections.size() - inboundCount < MAX_REQUESTED_COUNT
        && !connections.containsKey(localId)
        && !tombstones.containsKey(localId);
  }

  /** Tells whether an unknown peer must prove its address before it may start a handshake. */
  boolean requiresRetry() {
    return inboundHandshakes.size() >= RETRY_HANDSHAKE_COUNT;
  }

  /** Tells whether an unknown peer may start a handshake. May end a stalled one to make room. */
  boolean admitInbound(long nowMicros) {
    if (inboundCount >= MAX_INBOUND_COUNT) {
      return false;
    }
    if (inboundHandshakes.size() < MAX_INBOUND_HANDSHAKE_COUNT) {
      return true;
    }
    PacedConnection oldest = inboundHandshakes.iterator().next();
    if (nowMicros - oldest.startMicros < MIN_HANDSHAKE_MICROS) {
      return false;
    }
    oldest.failConnection("a newer handshake needs its slot");
    inboundHandshakes.remove(oldest);
    return true;
  }

  void add(PacedConnection connection) {
    connections.put(connection.localId, connection);
    if (connection.isInboundSignaling()) {
      inboundCount++;
      inboundHandshakes.add(connection);
    }
  }

  void markEstablished(PacedConnection connection) {
    inboundHandshakes.remove(connection);
  }

  /** An unauthenticated dialer leaves no tombstone, so it cannot evict those of used tickets. */
  Tombstone remove(PacedConnection connection) {
    Tombstone tombstone = new Tombstone();
    if (connections.remove(connection.localId, connection)) {
      inboundHandshakes.remove(connection);
      inboundCount -= connection.isInboundSignaling() ? 1 : 0;
      if (connection.findPeer() != null) {
        tombstones.put(connection.localId, tombstone);
      }
    }
    return tombstone;
  }
}
