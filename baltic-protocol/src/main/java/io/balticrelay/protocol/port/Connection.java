package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;

/** An encrypted connection to a member whose credential the transport has verified. */
public interface Connection {
  /** Returns the authenticated peer. Valid from {@link Transport.Listener#onConnected}. */
  MemberId getPeer();

  /** Returns the source address of the peer's packets; for a relayed link, the relay's. */
  InetSocketAddress getRemoteAddress();

  /** Queues {@code frame} on its lane. Never blocks; does nothing on a closed connection. */
  void sendFrame(Frame frame);

  /** Returns the bytes that {@code lane} has queued but not yet put on the wire. */
  long getQueuedBytes(Lane lane);

  /** Returns the smoothed round-trip time, which includes queueing delay in the network. */
  int getRoundTripMillis();

  /**
   * Closes the connection, or abandons the attempt. Control frames that are already queued are
   * still sent, without guarantee. The listener receives no further event for this connection.
   */
  void close();
}
