package io.balticrelay.transport;

import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.transport.packet.Packet;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What {@link PacedTransport} needs from its host: a clock, timers and sockets. All calls in both
 * directions happen on one thread, and no method calls the transport back before it returns.
 */
public interface Network {
  /** Beyond this backlog a TCP connection drops packets, as a router does. */
  int MAX_TCP_QUEUE_BYTES = 512 << 10;

  /** A UDP socket or a TCP connection. It may lose any packet. */
  interface Socket {
    /** Queues {@code packet} until {@link Network#flushSockets}. TCP ignores {@code recipient}. */
    void sendPacket(Packet packet, InetSocketAddress recipient);

    boolean isTcp();

    /** Sends the queued packets, and closes the socket. */
    void close();
  }

  /** Returns monotonic microseconds from an arbitrary, non-negative origin. */
  long getTimeMicros();

  /** Runs {@code task} once after {@code delayMicros}. */
  Scheduler.Cancellable scheduleTask(long delayMicros, Runnable task);

  /** Runs {@code task} after the current event. */
  void deferTask(Runnable task);

  /** Returns the UDP socket at the device's listening port. */
  Socket getMainSocket();

  /** Opens a UDP socket at an unused port. Returns null if the system refuses. */
  @Nullable Socket openUdpSocket();

  /**
   * Starts a TCP connection, or returns null if the system refuses. {@link
   * PacedTransport#onSocketClosed} reports its failure or end.
   */
  @Nullable Socket connectTcp(InetSocketAddress address);

  /** Transmits what the sockets have queued. */
  void flushSockets();

  List<InetSocketAddress> getLocalAddresses();

  boolean isOnLink(InetAddress address);

  /** Tells whether {@code address} is neither on a LAN of this device nor on the device itself. */
  default boolean isDistant(InetAddress address) {
    return !address.isLoopbackAddress() && !isOnLink(address);
  }

  /** Returns false if the device has no address of the family of {@code address}. */
  boolean canReach(InetAddress address);

  /** Returns the largest IP packet that is worth probing. */
  int getMtuBytes();
}
