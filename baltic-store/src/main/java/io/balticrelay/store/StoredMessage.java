package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A durable message, as the application sees it.
 *
 * @param offset its index in this device's delivery order of the channel, from 1
 * @param header null in message format 1
 * @param payload a view of a buffer that it may share with other messages of the same read
 * @param shortHash the last component of its {@link ConversationPosition}
 * @param prefixHash the {@link ChannelReader#getPrefixHash} of its offset
 */
public record StoredMessage(
    long offset,
    MemberId author,
    long sequence,
    long postId,
    @Nullable MessageHeader header,
    ByteBuffer payload,
    int shortHash,
    int prefixHash) {
  /** Messages without a clock keep the order in which this device delivered them. */
  public ConversationPosition getConversationPosition() {
    return header == null || header.clock() == 0
        ? new ConversationPosition(0, offset, author, sequence, shortHash)
        : ConversationPosition.of(author, sequence, header, shortHash);
  }

  public Post toPost() {
    return new Post(postId, header, payload);
  }

  /** Returns a copy that does not keep the buffer of its whole record alive. */
  StoredMessage copyPayload() {
    byte[] bytes = new byte[payload.remaining()];
    payload.duplicate().get(bytes);
    return new StoredMessage(
        offset, author, sequence, postId, header, ByteBuffer.wrap(bytes), shortHash, prefixHash);
  }
}
