package io.balticrelay.protocol.message;

import io.balticrelay.protocol.identity.Credential;

/**
 * The last message of a branch that a log does not hold, because it was pruned or excluded. Its
 * successors attach to it.
 *
 * @param clock the message's {@link MessageHeader#clock}, or 0 in message format 1
 * @param timestampMillis the message's timestamp, or an upper bound on it
 */
public record FeedFloor(
    Credential credential, long sequence, Hash hash, long clock, long timestampMillis) {
  /** Creates a floor whose {@code clock} is a bound on its timestamp too. */
  public FeedFloor(Credential credential, long sequence, Hash hash, long clock) {
    this(credential, sequence, hash, clock, clock);
  }

  public FeedPosition getPosition() {
    return new FeedPosition(credential.getMemberId(), sequence, hash);
  }

  /**
   * Returns whether a message with these times can precede this floor. Otherwise it is on another
   * branch. Other authors can advance a clock, but not a timestamp.
   */
  public boolean coversTimes(long messageClock, long messageTimestampMillis) {
    return messageClock <= clock && messageTimestampMillis <= timestampMillis;
  }
}
