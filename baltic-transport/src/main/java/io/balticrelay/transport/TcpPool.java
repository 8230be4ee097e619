package io.balticrelay.transport;

import io.balticrelay.transport.packet.EchoPacket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The TCP connections of a device. All paths to one address share one, so that a contact can serve
 * many devices. Random loss limits the rate of each TCP connection, so a path gets one of its own
 * while it carries bulk data.
 */
final class TcpPool {
  /** Beyond this many connections, joins over TCP are refused with a retry delay. */
  static final int CAPACITY = 1024;

  /** Beyond this many, nobody gets a connection for bulk data or for a comparison with UDP. */
  private static final int OPTIONAL_CAPACITY = CAPACITY * 3 / 4;

  /** A connection that has been silent for longer may have died with a change of network. */
  private static final long MAX_REUSE_SILENCE_MICROS = 5_000_000;

  private static final long BULK_IDLE_MICROS = 3_000_000;
  private static final int MAX_BULK_SOCKET_COUNT = 12;

  private static final class SocketState {
    boolean isOutbound;
    boolean hasReceived;
    long activityMicros;
  }

  private final PacedTransport transport;
  private final Map<Network.Socket, SocketState> states = new LinkedHashMap<>();
  private final Map<InetSocketAddress, Network.Socket> sharedSockets = new HashMap<>();
  private final Map<Path, Network.Socket> bulkSockets = new HashMap<>();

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

  /**
   * Returns the working connection that suits the established outbound {@code path}, or null.
   *
   * @param bulkMicros when the path last carried bulk data
   */
  Network.@Nullable Socket selectSocket(Path path, long bulkMicros, long nowMicros) {
    InetSocketAddress address = path.candidate.address();
    if (nowMicros - bulkMicros > BULK_IDLE_MICROS) {
      bulkSockets.remove(path);
    } else if (!bulkSockets.containsKey(path) && bulkSockets.size() < MAX_BULK_SOCKET_COUNT) {
      Network.Socket opened = openSocket(address, nowMicros);
      if (opened != null) {
        bulkSockets.put(path, opened);
        transport.sendPacket(new EchoPacket(EchoPacket.Step.REQUEST, 0), opened, address);
      }
    }
    // The path's own connection replaces a shared one that has closed during a long transfer.
    if (!bulkSockets.containsKey(path)
        && !sharedSockets.containsKey(address)
        && path.socket != null) {
      sharedSockets.put(address, path.socket);
    }
    Network.Socket socket = bulkSockets.getOrDefault(path, sharedSockets.get(address));
    SocketState state = states.get(socket);
    if (state == null || !state.hasReceived) {
      return null;
    }
    // The former connection stays open until the peer has seen the move.
    SocketState former = states.get(path.socket);
    if (former != null && !former.equals(state)) {
      former.activityMicros = nowMicros;
    }
    return socket;
  }

  void recordActivity(Network.Socket socket, boolean isPacket, long nowMicros) {
    SocketState state = states.computeIfAbsent(socket, key -> new SocketState());
    state.activityMicros = nowMicros;
    state.hasReceived |= isPacket;
  }

  /** A path keeps the entry of its refused bulk connection, so that it opens no other. */
  void removeSocket(Network.Socket socket) {
    states.remove(socket);
    sharedSockets.values().remove(socket);
  }

  void closeSocket(Network.Socket socket) {
    removeSocket(socket);
    socket.close();
  }

  boolean isEmpty() {
    return states.isEmpty();
  }

  boolean hasCapacity() {
    return states.size() <= CAPACITY;
  }

  boolean hasOptionalCapacity() {
    return states.size() <= OPTIONAL_CAPACITY;
  }

  /** Closes the silent connections: the unused outbound ones soon, the others after the timeout. */
  void closeSilentSockets(Collection<Path> usedPaths, long timeoutMicros, long nowMicros) {
    Set<Network.Socket> usedSockets = new HashSet<>();
    for (Path path : usedPaths) {
      usedSockets.add(path.socket);
      // A path can return to the shared connection only while that is open.
      usedSockets.add(sharedSockets.get(path.candidate.address()));
    }
    bulkSockets.keySet().retainAll(new HashSet<>(usedPaths));
    for (Map.Entry<Network.Socket, SocketState> entry : new ArrayList<>(states.entrySet())) {
      boolean isUnused = entry.getValue().isOutbound && !usedSockets.contains(entry.getKey());
      if (nowMicros - entry.getValue().activityMicros
          > (isUnused ? BULK_IDLE_MICROS : timeoutMicros)) {
        closeSocket(entry.getKey());
      }
    }
  }
}
