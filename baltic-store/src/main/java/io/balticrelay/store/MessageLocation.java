package io.balticrelay.store;

/**
 * Where a message is stored.
 *
 * @param position the position of its record's body in the log, or {@link #DAMAGED}
 * @param index its index among the record's messages
 * @param isSigned whether it is the record's last message, whose signature the record holds
 */
record MessageLocation(
    long position,
    int bodyBytes,
    int index,
    boolean isSigned,
    int payloadBytes,
    int payloadChecksum,
    long postId) {
  static final long DAMAGED = -1;

  boolean isDamaged() {
    return position == DAMAGED;
  }

  MessageLocation toDamaged() {
    return new MessageLocation(
        DAMAGED, bodyBytes, index, isSigned, payloadBytes, payloadChecksum, postId);
  }
}
