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
    Credential credential,
    long sequence,
    Hash hash,
    long clock,
    long timestampMillis,
    Reason reason) {
  /** Why a log lacks the messages up to a floor. */
  public enum Reason {
    /** The floor's record is of store format 3, which has no reason. */
    UNKNOWN(0),
    /** This device has not fetched them, and peers may hold them. */
    EXCLUDED(1),
    /** Retention has ended them. */
    PRUNED(2);

    private static final Reason[] VALUES = values();

    /** The value in a store's records. */
    public final int code;

    Reason(int code) {
      this.code = code;
    }

    public static Reason fromCode(int code) {
      return VALUES[code];
    }
  }

  public FeedFloor(
      Credential credential, long sequence, Hash hash, long clock, long timestampMillis) {
    this(credential, sequence, hash, clock, timestampMillis, Reason.UNKNOWN);
  }

  /** Creates a floor whose {@code clock} is a bound on its timestamp too. */
  public FeedFloor(Credential credential, long sequence, Hash hash, long clock) {
    this(credential, sequence, hash, clock, clock);
  }

  public FeedFloor withReason(Reason newReason) {
    return new FeedFloor(credential, sequence, hash, clock, timestampMillis, newReason);
  }

  public boolean isPruned() {
    return reason == Reason.PRUNED;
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
