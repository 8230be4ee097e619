package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import org.jspecify.annotations.Nullable;

/** A range from a peer, on its way through verification to the log. */
public final class IncomingRange {
  final ChannelPeer sender;
  final MessageRange range;
  final int hopCount;
  final Origin origin;
  final @Nullable Piece piece;
  @Nullable VerifiedRange verified;
  boolean isVerifying;

  /** How a range arrived. */
  public enum Origin {
    PUSH,
    REPAIR,
    CATCH_UP
  }

  IncomingRange(
      ChannelPeer sender, MessageRange range, int hopCount, Origin origin, @Nullable Piece piece) {
    this.sender = sender;
    this.range = range;
    this.hopCount = hopCount;
    this.origin = origin;
    this.piece = piece;
  }

  public ChannelPeer getSender() {
    return sender;
  }

  public int getHopCount() {
    return hopCount;
  }

  public Origin getOrigin() {
    return origin;
  }

  /** Returns an estimate of the memory that the range occupies. */
  int getRetainedBytes() {
    return range.getPayloadBytes() + 128 * (range.posts().size() + 2);
  }
}
