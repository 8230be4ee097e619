package io.balticrelay.transport;

import io.balticrelay.transport.packet.EchoPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The TCP connections of a device. All paths to one address share one, so that a contact can serve
 * many devices. Random loss limits the rate of each TCP connection, so a transfer opens further
 * ones, its stripes, and sends its packets on them in turn. The peer or the relay answers where the
 * newest packet came from, so the acknowledgements spread a download too.
 */
final class TcpPool {
  /** Beyond this many connections, optional ones aside, joins are refused with a retry delay. */
  static final int CAPACITY = 1024;

  /** The peers' stripes and comparisons with UDP. So many lossy stripes fill a relay. */
  private static final int MAX_OPTIONAL_COUNT = 256;

  /** A connection that has been silent for longer may have died with a change of network. */
  private static final long MAX_REUSE_SILENCE_MICROS = 5_000_000;

  static final long BULK_IDLE_MICROS = 3_000_000;

  /** With 2% loss and a round trip of 220 ms, each carries 0.45 Mbit/s. */
  private static final int MAX_STRIPE_COUNT = 24;

  /** The bulk data that justifies one more handshake. */
  private static final int BYTES_PER_STRIPE = 8 << 10;

  /** The further connections to one address. */
  private static final class StripeSet {
    final List<Network.Socket> sockets = new ArrayList<>();
    int nextIndex;
    long bulkBytes;
    long usedMicros;
    boolean isRefused;
  }

  private static final class SocketState {
    boolean isOutbound;
    boolean isOptional;
    boolean hasReceived;
    long activityMicros;
  }

  private final PacedTransport transport;
  private final Map<Network.Socket, SocketState> states = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Network.Socket> sharedSockets = new HashMap<>();
  private final Map<InetSocketAddress, StripeSet> stripeSets = new HashMap<>();
  private int optionalCount;

  TcpPool(PacedTransport transport) {
    this.transport = transport;
  }

  Network.@Nullable Socket getSharedSocket(InetSocketAddress address, long nowMicros) {
    Network.Socket socket = sharedSockets.get(address);
    SocketState state = states.get(socket);
    if (state == null || nowMicros - state.activityMicros > MAX_REUSE_SILENCE_MICROS) {
      socket = openSocket(address, nowMicros);
      if (socket != null) {
        sharedSockets.put(address, socket);
      }
    }
    return socket;
  }

  /** Opens a connection, which closes once it is silent and no path uses it. */
  Network.@Nullable Socket openSocket(InetSocketAddress address, long nowMicros) {
    Network.Socket socket = transport.network.connectTcp(address);
    if (socket != null) {
      recordActivity(socket, false, nowMicros);
      states.computeIfAbsent(socket, key -> new SocketState()).isOutbound = true;
    }
    return socket;
  }

  /** Counts bulk data to or from {@code address}, and opens the stripes that it justifies. */
  void recordBulkData(InetSocketAddress address, int byteCount, long nowMicros) {
    StripeSet stripes = stripeSets.computeIfAbsent(address, key -> new StripeSet());
    stripes.usedMicros = nowMicros;
    stripes.bulkBytes += byteCount;
    if (stripes.bulkBytes < BYTES_PER_STRIPE || stripes.isRefused) {
      return;
    }
    stripes.bulkBytes = 0;
    // TCP wins many races at a busy relay. The stripes of those links would exhaust the relay's
    // MAX_OPTIONAL_COUNT, which the devices without UDP need.
    if (transport.udpMonitor.isUdpWorking()) {
      return;
    }
    int stripeCount = 0;
    for (StripeSet other : stripeSets.values()) {
      stripeCount += other.sockets.size();
    }
    // An address that is used later than the others still gets half of its share.
    if (stripeCount < MAX_STRIPE_COUNT
        || stripes.sockets.size() < MAX_STRIPE_COUNT / 2 / stripeSets.size()) {
      Network.Socket opened = openSocket(address, nowMicros);
      if (opened != null) {
        stripes.sockets.add(opened);
        transport.sendPacket(new EchoPacket(EchoPacket.Step.REQUEST, 0), opened, address);
      }
    }
  }

  /** Returns the next working stripe to {@code address}, or null in the shared one's turn. */
  Network.@Nullable Socket selectStripe(InetSocketAddress address, long nowMicros) {
    StripeSet stripes = stripeSets.get(address);
    if (stripes == null) {
      return null;
    }
    stripes.usedMicros = nowMicros;
    while (stripes.nextIndex < stripes.sockets.size()) {
      Network.Socket socket = stripes.sockets.get(stripes.nextIndex++);
      if (Objects.requireNonNull(states.get(socket)).hasReceived) {
        return socket;
      }
    }
    stripes.nextIndex = 0;
    return null;
  }

  /**
   * Returns whether {@code path} has moved. Its former connections stay open until the next sweep,
   * by which the peer has seen the move.
   */
  boolean moveToSharedSocket(Path path, long nowMicros) {
    InetSocketAddress address = path.candidate.address();
    boolean hasMoved = path.isStriped;
    if (path.isStriped) {
      path.isStriped = false;
      recordBulkData(address, 0, nowMicros);
    }
    Network.Socket shared = sharedSockets.get(address);
    SocketState state = states.get(shared);
    SocketState former = states.get(path.socket);
    if (state != null && state.hasReceived && former != null && !former.equals(state)) {
      former.activityMicros = nowMicros;
      path.socket = shared;
      hasMoved = true;
    }
    return hasMoved;
  }

  void recordActivity(Network.Socket socket, boolean isPacket, long nowMicros) {
    SocketState state = states.computeIfAbsent(socket, key -> new SocketState());
    state.activityMicros = nowMicros;
    state.hasReceived |= isPacket;
  }

  /** A peer that has closed a stripe gets no further one during the transfer. */
  void removeSocket(Network.Socket socket) {
    SocketState state = states.remove(socket);
    optionalCount -= state != null && state.isOptional ? 1 : 0;
    sharedSockets.values().remove(socket);
    for (StripeSet stripes : stripeSets.values()) {
      stripes.isRefused |= stripes.sockets.remove(socket);
    }
  }

  void closeSocket(Network.Socket socket) {
    removeSocket(socket);
    socket.close();
  }

  boolean isEmpty() {
    return states.isEmpty();
  }

  boolean hasCapacity() {
    return states.size() - optionalCount <= CAPACITY;
  }

  /** Accepts {@code socket} as a stripe or for a comparison, or closes it and returns false. */
  boolean admitOptionalSocket(Network.Socket socket) {
    SocketState state = Objects.requireNonNull(states.get(socket));
    if (!state.isOptional && optionalCount == MAX_OPTIONAL_COUNT) {
      closeSocket(socket);
      return false;
    }
    optionalCount += state.isOptional ? 0 : 1;
    state.isOptional = true;
    return true;
  }

  /** Closes the silent connections: the unused outbound ones soon, the others after the timeout. */
  void closeSilentSockets(Collection<Path> usedPaths, long timeoutMicros, long nowMicros) {
    Set<Network.Socket> usedSockets = new HashSet<>();
    for (Path path : usedPaths) {
      usedSockets.add(path.socket);
      // A path can move to the shared connection only while that is open.
      usedSockets.add(sharedSockets.get(path.candidate.address()));
    }
    stripeSets.values().removeIf(stripes -> nowMicros - stripes.usedMicros > BULK_IDLE_MICROS);
    stripeSets.values().forEach(stripes -> usedSockets.addAll(stripes.sockets));
    for (Map.Entry<Network.Socket, SocketState> entry : new ArrayList<>(states.entrySet())) {
      boolean isUnused = entry.getValue().isOutbound && !usedSockets.contains(entry.getKey());
      if (nowMicros - entry.getValue().activityMicros
          > (isUnused ? BULK_IDLE_MICROS : timeoutMicros)) {
        closeSocket(entry.getKey());
      }
    }
  }
}
