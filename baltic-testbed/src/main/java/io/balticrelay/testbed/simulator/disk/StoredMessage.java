package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import org.jspecify.annotations.Nullable;

/** One message, shared by all devices that hold it. Immutable. */
public final class StoredMessage {
  final Post post;
  final Hash hash;
  final FeedPosition position;

  final Branch branch;
  final int sequence;

  /** Unique in the channel. It depends on thread timing, so it only indexes bit sets. */
  final int bitIndex;

  /** The sum of the payload sizes of this message and its predecessors. */
  final long prefixPayloadBytes;

  StoredMessage(Branch branch, @Nullable StoredMessage parent, Post post, Hash hash, int bitIndex) {
    this.post = post;
    this.hash = hash;
    this.branch = branch;
    this.bitIndex = bitIndex;
    this.sequence = parent == null ? 1 : parent.sequence + 1;
    this.position = new FeedPosition(branch.feed.getAuthor(), sequence, hash);

    this.prefixPayloadBytes =
        (parent == null ? 0 : parent.prefixPayloadBytes) + post.payload().remaining();
  }

  public FeedPosition getPosition() {
    return position;
  }

  public Post getPost() {
    return post;
  }

  /** Returns the predecessor with {@code ancestorSequence}, or this message for its own. */
  StoredMessage getAncestor(long ancestorSequence) {
    return ancestorSequence == sequence ? this : branch.getMessage((int) ancestorSequence);
  }

  @Nullable StoredMessage getParent() {
    return sequence == 1 ? null : getAncestor(sequence - 1);
  }

  /** Returns whether {@code other} is this message or one of its predecessors. */
  boolean includesMessage(StoredMessage other) {
    return other.sequence <= sequence && getAncestor(other.sequence) == other;
  }

  ConversationPosition getConversationPosition() {
    return ConversationPosition.of(position.author(), sequence, post.header(), hash);
  }

  FeedFloor toFloor() {
    return new FeedFloor(branch.feed.credential, sequence, hash, getConversationPosition().clock());
  }
}
