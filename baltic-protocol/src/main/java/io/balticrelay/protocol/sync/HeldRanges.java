package io.balticrelay.protocol.sync;

/** Bounds the memory of a device's ranges that wait for a gap before them to be filled. */
final class HeldRanges {
  private static final int MAX_BYTES = 8 * 1024 * 1024;

  private long byteCount;

  /** Holds {@code incoming}, or drops it if there is no room; it is then requested again. */
  void addRange(MissingFeed feed, IncomingRange incoming) {
    if (byteCount < MAX_BYTES
        && feed.heldRanges.putIfAbsent(incoming.range.firstSequence(), incoming) == null) {
      byteCount += incoming.getRetainedBytes();
    }
  }

  void removeRange(MissingFeed feed, IncomingRange incoming) {
    if (feed.heldRanges.remove(incoming.range.firstSequence(), incoming)) {
      byteCount -= incoming.getRetainedBytes();
    }
  }

  void clearFeed(MissingFeed feed) {
    for (IncomingRange incoming : feed.heldRanges.values()) {
      byteCount -= incoming.getRetainedBytes();
    }
    feed.heldRanges.clear();
  }

  /** Returns whether there is room for {@code requestedBytes} and a request that skips ahead. */
  boolean hasRoomForSplit(int requestedBytes) {
    return byteCount + requestedBytes < MAX_BYTES;
  }
}
