package io.balticrelay.cli.http;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the API's connections so that slow clients cannot lock others out. Only a connection with
 * an authorized request in progress is protected; of the others, the oldest is closed for a new
 * one. Confined to the server's event loop.
 */
final class ConnectionLimiter {
  static final int MAX_REQUEST_COUNT = 512;

  /** Exceeds {@link #MAX_REQUEST_COUNT}, so that {@code /healthz} and refusals can be answered. */
  static final int MAX_CONNECTION_COUNT = MAX_REQUEST_COUNT + 256;

  private final Set<Channel> evictableConnections = new LinkedHashSet<>();
  private final Set<Channel> protectedConnections = new HashSet<>();

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the close.
  void addConnection(Channel connection) {
    if (evictableConnections.size() + protectedConnections.size() >= MAX_CONNECTION_COUNT) {
      Channel oldest = evictableConnections.iterator().next();
      evictableConnections.remove(oldest);
      oldest.close();
    }
    evictableConnections.add(connection);
    connection
        .closeFuture()
        .addListener(
            closed -> {
              evictableConnections.remove(connection);
              protectedConnections.remove(connection);
            });
  }

  /** Protects {@code connection} until {@link #finishRequest}. Returns false at the limit. */
  boolean tryStartRequest(Channel connection) {
    return protectedConnections.size() < MAX_REQUEST_COUNT
        && evictableConnections.remove(connection)
        && protectedConnections.add(connection);
  }

  void finishRequest(Channel connection) {
    if (protectedConnections.remove(connection) || evictableConnections.remove(connection)) {
      evictableConnections.add(connection);
    }
  }
}
