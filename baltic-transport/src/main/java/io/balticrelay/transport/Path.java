package io.balticrelay.transport;

import io.balticrelay.protocol.port.Candidate;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** One way to a connection's peer, and the state of its validation. */
final class Path {
  final Candidate candidate;

  /** Lower is better. */
  final int rank;

  /** Null for a TCP candidate that has no connection. */
  Network.@Nullable Socket socket;

  /** Whether a packet revealed the path, and not the protocol. */
  boolean isLearned;

  /** Whether the packets use the stripes of {@link TcpPool} as well as {@link #socket}. */
  boolean isStriped;

  /** Whether this TCP candidate is probed only after the UDP candidates have had their rounds. */
  boolean isFallback;

  /** The secret that proves that the peer receives on this path. Never 0. */
  long challenge;

  // The path is probed between these times.
  long probeStartMicros;
  long probeEndMicros;

  int unansweredCount;
  long firstUnansweredMicros;

  Path(Candidate candidate, int rank, Network.@Nullable Socket socket, long challenge) {
    this.candidate = candidate;
    this.rank = rank;
    this.socket = socket;
    this.challenge = challenge;
  }

  boolean isInboundTcp() {
    return isLearned && candidate.isTcp();
  }

  boolean isOutboundTcp() {
    return !isLearned && candidate.isTcp();
  }

  /** A relay may still answer over an earlier TCP connection to the same address. */
  boolean matchesSource(Network.Socket sourceSocket, InetSocketAddress source) {
    return (candidate.isTcp() ? sourceSocket.isTcp() : sourceSocket.equals(socket))
        && candidate.address().equals(source);
  }
}
