package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;

/** A verified range from a peer, on its way to the log. */
public record IncomingRange(
    ChannelPeer sender, VerifiedRange verified, int hopCount, Origin origin) {
  /** An estimate of the heap that a message occupies besides its payload. */
  private static final int MESSAGE_OBJECT_BYTES = 192;

  /** How a range arrived. */
  public enum Origin {
    PUSH,
    REPAIR,
    CATCH_UP,
    PREVIEW
  }

  /** Returns whether the range is part of a broadcast, and so is forwarded along the tree. */
  public boolean isLive() {
    return origin == Origin.PUSH || origin == Origin.REPAIR;
  }

  MessageRange getRange() {
    return verified.range();
  }

  static int estimateHeapBytes(MessageRange range) {
    int byteCount = MESSAGE_OBJECT_BYTES;
    for (Post post : range.posts()) {
      byteCount += MESSAGE_OBJECT_BYTES + post.getHeaderBytes() + post.payload().remaining();
    }
    return byteCount;
  }
}
