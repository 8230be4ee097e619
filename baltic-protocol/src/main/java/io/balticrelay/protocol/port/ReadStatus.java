package io.balticrelay.protocol.port;

/** The outcome of a {@link RangeQuery}. */
public enum ReadStatus {
  OK,
  /** The log holds the messages, but a transient failure has prevented the read. */
  RETRY,
  /** The log lacks the head, or the messages are damaged. */
  NOT_FOUND,
  /** The messages are at or below a floor of the feed. */
  PRUNED
}
