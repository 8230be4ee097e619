package io.balticrelay.protocol.port;

import io.balticrelay.protocol.wire.Frame;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * Connections over one datagram socket. The protocol sets all timeouts: an attempt continues, and a
 * silent connection stays open for at least 30 s, until {@link Connection#close}.
 */
public interface Transport {
  /** Sets the receiver of all events. Called once, before any other method. */
  void setListener(Listener listener);

  /** Returns the addresses of the local socket, without wildcards. */
  List<InetSocketAddress> getLocalAddresses();

  /** Opens a signaling connection, without a ticket, to whichever member has {@code address}. */
  Connection dialContact(InetSocketAddress address);

  /**
   * Punches towards the ticket's peer, and dials it or accepts one connection from it. Both ends
   * call this. A connection that presents an unknown or used nonce, or that authenticates as
   * another member, is refused.
   */
  Connection openLink(Ticket ticket);

  /**
   * Forwards packets between the two ends of the ticket with {@code nonce}, within the transport's
   * byte budget, until they fall silent.
   *
   * @return false if the relay has no capacity left
   */
  boolean openRelay(long nonce);

  /** Stops forwarding the packets of every link that {@link #openRelay} has opened. */
  void closeRelays();

  /** Receives events on the protocol thread, never from within a call to the transport. */
  interface Listener {
    /**
     * Reports an established connection, before any of its frames. A connection that neither {@link
     * Transport#dialContact} nor {@link Transport#openLink} returned is an inbound signaling one.
     */
    void onConnected(Connection connection);

    void onFrame(Connection connection, Frame frame);

    /** Reports that the peer closed the connection, that it failed, or that a frame was invalid. */
    void onClosed(Connection connection);
  }
}
