package io.balticrelay.store;

/** Retention has deleted the next messages of a reader. */
public final class PrunedOffsetException extends RuntimeException {
  private static final long serialVersionUID = 1;

  PrunedOffsetException(long offset, long floorOffset) {
    super(
        "retention has deleted the messages up to offset "
            + floorOffset
            + ", so no read can start after offset "
            + offset);
  }
}
