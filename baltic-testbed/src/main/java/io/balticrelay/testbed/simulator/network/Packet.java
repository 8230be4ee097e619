package io.balticrelay.testbed.simulator.network;

import io.balticrelay.testbed.simulator.engine.Event;

/** One or more consecutive datagrams of a connection, which cross the network together. */
abstract class Packet extends Event {
  /** The largest IP packet: 1,350 bytes of QUIC, and the IPv4 and UDP headers. */
  static final int MAX_IP_BYTES = 1378;

  /** Identifies the connection: the ticket's nonce, or a number that the dialer chose. */
  final long connectionId;

  Host source;
  int sourcePort;
  Host destination;
  int destinationPort;
  int ipBytes;

  /** Whether the destination is a relay, which forwards the packet to the other end. */
  boolean isForRelay;

  boolean isFromDialer;

  /** Whether the packet has left the destination's downlink queue. */
  boolean hasCrossedDownlink;

  Packet(long connectionId, Host source, int ipBytes) {
    this.connectionId = connectionId;
    this.source = source;
    this.destination = source;
    this.ipBytes = ipBytes;
  }

  @Override
  protected void run() {
    destination.receivePacket(this);
  }

  /** Returns the number of datagrams that random loss can affect. */
  int getLossyDatagramCount() {
    return (ipBytes + MAX_IP_BYTES - 1) / MAX_IP_BYTES;
  }

  /** Runs on the destination, when the packet has reached its process. */
  abstract void deliverPacket(SimulatedTransport transport);

  /** Runs on {@code host}, where {@code lostBytes} of the packet were lost. */
  void onLost(Host host, int lostBytes) {}
}
