package io.balticrelay.transport;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The TCP connections of a device. All paths to one address share an outbound connection. */
final class TcpPool {
  /** A connection that has been silent for longer may have died with a change of network. */
  private static final long MAX_REUSE_SILENCE_MICROS = 5_000_000;

  private final Network network;
  private final Map<InetSocketAddress, Network.Socket> outboundSockets = new HashMap<>();
  private final Map<Network.Socket, Long> activityMicros = new LinkedHashMap<>();

  TcpPool(Network network) {
    this.network = network;
  }

  Network.@Nullable Socket getSocket(InetSocketAddress address, long nowMicros) {
    Network.Socket socket = outboundSockets.get(address);
    if (socket == null
        || nowMicros - activityMicros.getOrDefault(socket, 0L) > MAX_REUSE_SILENCE_MICROS) {
      socket = network.connectTcp(address);
      if (socket != null) {
        outboundSockets.put(address, socket);
        recordActivity(socket, nowMicros);
      }
    }
    return socket;
  }

  void recordActivity(Network.Socket socket, long nowMicros) {
    activityMicros.put(socket, nowMicros);
  }

  void removeSocket(Network.Socket socket) {
    activityMicros.remove(socket);
    outboundSockets.values().remove(socket);
  }

  boolean isEmpty() {
    return activityMicros.isEmpty();
  }

  /** Closes the connections that have received nothing since {@code limitMicros}. */
  void closeSilentSockets(long limitMicros) {
    new LinkedHashMap<>(activityMicros)
        .forEach(
            (socket, timeMicros) -> {
              if (timeMicros < limitMicros) {
                removeSocket(socket);
                socket.close();
              }
            });
  }
}
