package io.balticrelay.transport;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The TCP connections of a device. The paths to one address share a few outbound ones. */
final class TcpPool {
  /** A connection that has been silent for longer may have died with a change of network. */
  private static final long MAX_REUSE_SILENCE_MICROS = 5_000_000;

  /** Random loss limits the rate of each TCP connection, and stalls all links in it. */
  private static final int STRIPE_COUNT = 8;

  private record Stripe(InetSocketAddress address, int index) {}

  private final Network network;
  private final Map<Stripe, Network.Socket> outboundSockets = new HashMap<>();
  private final Map<Network.Socket, Long> activityMicros = new LinkedHashMap<>();

  TcpPool(Network network) {
    this.network = network;
  }

  Network.@Nullable Socket getSocket(
      InetSocketAddress address, int connectionIndex, long nowMicros) {
    Stripe stripe = new Stripe(address, Math.floorMod(connectionIndex, STRIPE_COUNT));
    Network.Socket socket = outboundSockets.get(stripe);
    if (socket == null
        || nowMicros - activityMicros.getOrDefault(socket, 0L) > MAX_REUSE_SILENCE_MICROS) {
      socket = network.connectTcp(address);
      if (socket != null) {
        outboundSockets.put(stripe, socket);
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
