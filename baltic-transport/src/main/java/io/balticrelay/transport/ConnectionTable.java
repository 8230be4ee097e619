package io.balticrelay.transport;

import io.balticrelay.transport.packet.Packet;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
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

  /** While all slots are in use, a host with more handshakes yields one to a host with fewer. */
  private static final int GUARANTEED_HANDSHAKE_COUNT = 16;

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

  /**
   * Tells whether an unknown peer at {@code host} may start a handshake. May end a stalled one, or
   * one of the host that has the most, to make room.
   */
  boolean admitInbound(InetAddress host, long nowMicros) {
    if (inboundCount >= MAX_INBOUND_COUNT) {
      return false;
    }
    if (inboundHandshakes.size() < MAX_INBOUND_HANDSHAKE_COUNT) {
      return true;
    }
    PacedConnection evicted = inboundHandshakes.iterator().next();
    if (nowMicros - evicted.startMicros < MIN_HANDSHAKE_MICROS) {
      evicted = findExcessHandshake(host);
    }
    if (evicted == null) {
      return false;
    }
    evicted.failConnection("a newer handshake needs its slot");
    inboundHandshakes.remove(evicted);
    return true;
  }

  /** Returns the newest handshake of the host that has the most, if it must yield, or null. */
  private @Nullable PacedConnection findExcessHandshake(InetAddress requester) {
    Map<InetAddress, Integer> countsByHost = new HashMap<>();
    PacedConnection excess = null;
    int maxCount = GUARANTEED_HANDSHAKE_COUNT;
    for (PacedConnection handshake : inboundHandshakes) {
      int count = countsByHost.merge(handshake.getRemoteAddress().getAddress(), 1, Integer::sum);
      if (count > maxCount) {
        maxCount = count;
        excess = handshake;
      }
    }
    return maxCount > countsByHost.getOrDefault(requester, 0) + 1 ? excess : null;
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
