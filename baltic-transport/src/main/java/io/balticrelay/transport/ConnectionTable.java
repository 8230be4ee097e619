package io.balticrelay.transport;

import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.collection.LongObjectMap;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The open connections, by id and by virtual address, and the limits on their number.
 *
 * <p>QUIC sees each peer at a constant virtual address, which encodes the connection's id and never
 * reaches the network. Candidates, relays and rebinding are thus the concern of {@link PeerPath}.
 */
final class ConnectionTable {
  static final int MAX_INBOUND_HANDSHAKE_COUNT = 256;
  static final int MAX_INBOUND_COUNT = 2048;
  static final int MAX_REQUESTED_COUNT = 2048;
  static final InetSocketAddress LOCAL_VIRTUAL_ADDRESS = toVirtualAddress(ConnectionIds.INVALID);

  private static final int MAX_USED_ID_COUNT = 1024;
  private static final long MIN_HANDSHAKE_NANOS = 2_000_000_000L;

  /** The discard-only IPv6 prefix 100::/64. */
  private static final long VIRTUAL_PREFIX = 0x0100_0000_0000_0000L;

  private final LongObjectMap<QuicConnection> connections = new LongObjectHashMap<>();
  private final Map<QuicConnection, Long> inboundHandshakeStartNanos = new LinkedHashMap<>();
  private final RecentMap<Boolean> usedIds = new RecentMap<>(MAX_USED_ID_COUNT);
  private final LongSupplier nanoClock;
  private int inboundCount;

  ConnectionTable(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  static InetSocketAddress toVirtualAddress(long localId) {
    byte[] host =
        ByteBuffer.allocate(2 * Long.BYTES).putLong(VIRTUAL_PREFIX).putLong(localId).array();
    try {
      return new InetSocketAddress(InetAddress.getByAddress(host), 1);
    } catch (UnknownHostException e) {
      throw new AssertionError("16 bytes are an IPv6 address", e);
    }
  }

  @Nullable QuicConnection getById(long localId) {
    return connections.get(localId);
  }

  @Nullable QuicConnection getByVirtualAddress(InetSocketAddress address) {
    return getById(ByteBuffer.wrap(address.getAddress().getAddress()).getLong(Long.BYTES));
  }

  List<QuicConnection> getAll() {
    return new ArrayList<>(connections.values());
  }

  /** Tells whether the protocol may open a connection with {@code localId}. */
  boolean admitRequested(long localId) {
    return connections.size() - inboundCount < MAX_REQUESTED_COUNT && !isUsed(localId);
  }

  /** Tells whether an unknown peer may start a handshake. May end a stalled one to make room. */
  boolean admitInbound(long localId) {
    if (inboundCount >= MAX_INBOUND_COUNT || isUsed(localId)) {
      return false;
    }
    if (inboundHandshakeStartNanos.size() < MAX_INBOUND_HANDSHAKE_COUNT) {
      return true;
    }
    Map.Entry<QuicConnection, Long> oldest =
        inboundHandshakeStartNanos.entrySet().iterator().next();
    if (nanoClock.getAsLong() - oldest.getValue() < MIN_HANDSHAKE_NANOS) {
      return false;
    }
    oldest.getKey().failConnection("a newer handshake needs its slot");
    inboundHandshakeStartNanos.remove(oldest.getKey());
    return true;
  }

  private boolean isUsed(long localId) {
    return connections.containsKey(localId) || usedIds.containsKey(localId);
  }

  void add(QuicConnection connection) {
    connections.put(connection.getLocalId(), connection);
    if (connection.isInboundSignaling()) {
      inboundCount++;
      inboundHandshakeStartNanos.put(connection, nanoClock.getAsLong());
    }
  }

  void markEstablished(QuicConnection connection) {
    inboundHandshakeStartNanos.remove(connection);
  }

  /** Does nothing for a connection that was never added. */
  void remove(QuicConnection connection) {
    if (connection.equals(getById(connection.getLocalId()))) {
      connections.remove(connection.getLocalId());
      usedIds.put(connection.getLocalId(), true);
      inboundHandshakeStartNanos.remove(connection);
      inboundCount -= connection.isInboundSignaling() ? 1 : 0;
    }
  }
}
