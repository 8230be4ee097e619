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
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on a close.
final class ConnectionLimiter {
  static final int MAX_REQUEST_COUNT = 512;

  /** Exceeds {@link #MAX_REQUEST_COUNT}, so that {@code /healthz} and refusals can be answered. */
  static final int MAX_CONNECTION_COUNT = MAX_REQUEST_COUNT + 256;

  private final Set<Channel> evictableConnections = new LinkedHashSet<>();
  private final Set<Channel> protectedConnections = new HashSet<>();

  /** The protected connections whose clients may have gone: a close looks like a half-close. */
  private final Set<Channel> halfClosedConnections = new LinkedHashSet<>();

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
              halfClosedConnections.remove(connection);
            });
  }

  /** Protects {@code connection} until {@link #finishRequest}. Returns false at the limit. */
  boolean tryStartRequest(Channel connection) {
    if (protectedConnections.size() >= MAX_REQUEST_COUNT && !halfClosedConnections.isEmpty()) {
      Channel oldest = halfClosedConnections.iterator().next();
      halfClosedConnections.remove(oldest);
      protectedConnections.remove(oldest);
      oldest.close();
    }
    return protectedConnections.size() < MAX_REQUEST_COUNT
        && evictableConnections.remove(connection)
        && protectedConnections.add(connection);
  }

  /** Lets a new request replace that of {@code connection} at the limit. */
  void onInputShutdown(Channel connection) {
    if (protectedConnections.contains(connection)) {
      halfClosedConnections.add(connection);
    }
  }

  void finishRequest(Channel connection) {
    halfClosedConnections.remove(connection);
    if (protectedConnections.remove(connection) || evictableConnections.remove(connection)) {
      evictableConnections.add(connection);
    }
  }
}
