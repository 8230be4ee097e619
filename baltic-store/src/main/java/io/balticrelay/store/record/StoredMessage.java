package io.balticrelay.store.record;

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
 * @param payload a whole array that the reader owns
 * @param shortHash the last component of its {@link ConversationPosition}
 * @param prefixHash the {@code ChannelReader.getPrefixHash} of its offset
 */
public record StoredMessage(
    long offset,
    MemberId author,
    long sequence,
    long postId,
    @Nullable MessageHeader header,
    ByteBuffer payload,
    int shortHash,
    int prefixHash,
    Arrival arrival) {
  /** Messages without a clock keep the order in which this device delivered them. */
  public ConversationPosition getConversationPosition() {
    return header == null || header.clock() == 0
        ? new ConversationPosition(0, offset, author, sequence, shortHash)
        : ConversationPosition.of(author, sequence, header, shortHash);
  }

  public Post toPost() {
    return new Post(postId, header, payload);
  }
}
