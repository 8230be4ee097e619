package io.balticrelay.protocol.port;

/**
 * The start of a link's key exchange, whose first two flights travel in the offer and the answer. A
 * broker that changes them only makes the link fail.
 */
public interface EarlyHandshake {
  /** Returns this end's flight. */
  byte[] getFlight();

  /**
   * Lets the dialer's connection be established without a packet from the peer, on {@code
   * assumedPath}, one of its ticket's UDP candidates. It moves to the path of the peer's first
   * data.
   */
  void acceptReply(byte[] flight, Candidate assumedPath);

  /** Releases a handshake that no {@link Ticket} has taken. */
  void close();
}
