package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.store.StoredMessage;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Creates the application's messages. Thread-safe. */
final class MessageFactory {
  private final Predicate<MemberId> isRevoked;
  private final AuthorNames authorNames;

  MessageFactory(Predicate<MemberId> isRevoked, AuthorNames authorNames) {
    this.authorNames = authorNames;
    this.isRevoked = isRevoked;
  }

  /** Returns a message with its cursor in the channel's stream. */
  Message createMessage(String channel, StoredMessage stored) {
    return createMessage(channel, stored, new Cursor(stored.offset(), stored.prefixHash()));
  }

  /** Copies the payload, which would otherwise keep the store's whole record in memory. */
  Message createMessage(String channel, StoredMessage stored, Cursor cursor) {
    byte[] payload = Message.copyBytes(stored.payload());
    MessageHeader header = stored.header();
    return new Message(
        cursor,
        new MessageId(stored.author(), stored.postId()),
        stored.sequence(),
        ByteBuffer.wrap(payload),
        channel,
        stored.offset(),
        header == null ? null : header.timestampMillis(),
        isRevoked.test(stored.author()),
        authorNames.findName(stored.author()));
  }
}
