package io.balticrelay.protocol.port;

import io.balticrelay.protocol.wire.Frame;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connections to other members. The protocol sets all timeouts: an attempt continues, and a silent
 * connection stays open for at least 30 s, until {@link Connection#close}.
 */
public interface Transport {
  /** Sets the receiver of all events. Called once, before any other method. */
  void setListener(Listener listener);

  /** Returns the addresses of the local socket, without wildcards. */
  List<InetSocketAddress> getLocalAddresses();

  /** Returns the TCP port on which this device listens beside that of its UDP socket, or 0. */
  default int getExtraTcpPort() {
    return 0;
  }

  /** Returns the IP bytes that have arrived so far. */
  default long getReceivedBytes() {
    return 0;
  }

  /** Returns the IP bytes that have been sent so far. */
  default long getSentBytes() {
    return 0;
  }

  /** Tells whether {@code address} is in the prefix of a local interface other than loopback. */
  boolean isOnLink(InetAddress address);

  /** Tells whether {@code address} is neither on a LAN of this device nor on the device itself. */
  default boolean isDistant(InetAddress address) {
    return !address.isLoopbackAddress() && !isOnLink(address);
  }

  /**
   * Opens a signaling connection, without a ticket, to the first member that answers at one of
   * {@code candidates}. Here and in a ticket, all UDP candidates start at once. TCP candidates
   * start if those have not answered within a fraction of a second, or at once if one is listed
   * first.
   */
  Connection dialContact(List<Candidate> candidates);

  /**
   * Like {@link #dialContact(List)}, but sends only a few small packets until the contact answers
   * one, which then costs a round trip.
   */
  default Connection dialSilentContact(List<Candidate> candidates) {
    return dialContact(candidates);
  }

  /**
   * Opens a signaling connection from a new UDP socket, which closes with it. No NAT or firewall
   * has state for that socket, so success proves that {@code address} accepts unsolicited packets.
   */
  Connection dialFromFreshPort(InetSocketAddress address);

  /**
   * Creates a NAT mapping towards the public member at {@code server}, leaves it idle for {@code
   * idleMillis}, and reports once, on the protocol thread, whether the NAT has kept it.
   */
  default void testMapping(
      InetSocketAddress server, int idleMillis, Consumer<MappingState> resultListener) {}

  /**
   * Punches towards the ticket's peer, and dials it or accepts one connection from it. Both ends
   * call this. A connection that presents an unknown or used nonce, or that authenticates as
   * another member, is refused.
   */
  Connection openLink(Ticket ticket);

  /**
   * Starts the key exchange of the ticket {@code nonce}, and sends nothing.
   *
   * @param peerFlight the offerer's flight at the answerer, and empty at the offerer
   * @return null if {@code peerFlight} is invalid; the link then runs its whole handshake itself
   */
  @Nullable EarlyHandshake startHandshake(long nonce, byte[] peerFlight);

  /**
   * Forwards packets between the two ends of the ticket with {@code nonce}, within the transport's
   * byte budget, until they fall silent. Each end may use any address of this device, over UDP or
   * TCP, or a {@linkplain Connection#addTunnel tunnel}.
   *
   * @return false if the relay has no capacity left
   */
  boolean openRelay(long nonce);

  /** Stops forwarding the packets of every link that {@link #openRelay} has opened. */
  void closeRelays();

  /** Returns the address that has lately dialed in another version of the transport, or null. */
  @Nullable InetSocketAddress findIncompatibleDialer();

  /** Tells whether the transport uses only TCP beyond the LAN, because that is much faster. */
  boolean isUdpThrottled();

  /** Returns false if this device has so many TCP connections that no joiner should keep one. */
  boolean hasTcpCapacity();

  /** Returns the state of this device's uplink. */
  UplinkStatus getUplinkStatus();

  /**
   * Estimates the uplink's capacity even while it is idle, for about 6 kB a minute while it is
   * called every second. Returns bytes a second, or 0 during the first seconds.
   */
  long probeUplink();

  /** Returns the loss since the last call that is common to the packets of several peers. */
  int takeInboundLossPercent();

  /** Receives events on the protocol thread, never from within a call to the transport. */
  interface Listener {
    /**
     * Reports an established connection, before any of its frames. A connection that neither {@link
     * Transport#dialContact} nor {@link Transport#openLink} returned is an inbound signaling one.
     */
    void onConnected(Connection connection);

    void onFrame(Connection connection, Frame frame);

    /** Reports that {@link Connection#isWritable} has changed to true. */
    default void onWritable(Connection connection) {}

    /** Reports that {@link Connection#getPath} of an established connection has changed. */
    default void onPathChanged(Connection connection) {}

    /** Reports that the peer closed the connection, that it failed, or that a frame was invalid. */
    void onClosed(Connection connection);
  }
}
