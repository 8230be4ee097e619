package io.balticrelay.protocol.port;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An encrypted connection to a member whose credential the transport has verified. */
public interface Connection {
  /** Why an attempt has not succeeded. */
  enum Failure {
    /** The address answers in another version of the transport, such as that of release 0.1.0. */
    VERSION_MISMATCH,
    /** The peer has no valid credential of this deployment, or is not the ticket's peer. */
    UNTRUSTED_PEER,
    /** Something other than a member answers over TCP, such as a captive portal. */
    INTERCEPTED,
    /** This device cannot send to any of the candidates. */
    NO_ROUTE,
    /** The peer does not accept this device's credential. */
    REFUSED
  }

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

  PathStatistics getPathStatistics();

  /**
   * Returns false while the lanes hold enough to keep the path busy for some tens of milliseconds.
   * {@link Transport.Listener#onWritable} follows. {@link #sendFrame} works regardless.
   */
  boolean isWritable();

  /** Makes the peer repeat a {@linkplain Frame#isPeriodic periodic frame} that was lost. */
  void sendPing();

  /** Sets the positive weight, by default 1, of the bulk lane on a saturated uplink. */
  void setBulkWeight(double weight);

  /** Returns the path in use; during an attempt, the first candidate. */
  Candidate getPath();

  /**
   * Races further paths for some seconds, during the attempt or later. The connection moves to one
   * that works if it is better than the current path, or if the current path has stopped working.
   */
  void addCandidates(List<Candidate> candidates);

  /**
   * Races the path of {@code carrier}, whose peer has opened a relay for this link. The link fails
   * if {@code carrier} closes while the link uses its path.
   */
  void addTunnel(Connection carrier);

  /** Returns whether another link has lately used this connection as its tunnel. */
  boolean isCarryingTunnel();

  /**
   * Starts the symmetric end's half of a birthday punch: sends to {@code conePeer} from many new
   * sockets. The connection moves if a probe of the peer reaches one. The transport bounds the
   * sockets, the rate and the duration, charges each socket to {@code lease}, and releases it.
   */
  void openPunchSockets(InetSocketAddress conePeer, MappingLease lease);

  /** Starts the cone end's half of a birthday punch: probes random ports of the peer's NAT. */
  void probePorts(InetAddress symmetricPeer, MappingLease lease);

  /** Returns what is known to prevent the attempt, while it lasts and after it closed, or null. */
  @Nullable Failure getFailure();

  /**
   * Closes the connection, or abandons the attempt. Control frames that are already queued are
   * still sent, without guarantee. The listener receives no further event for this connection.
   */
  void close();
}
