package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.internal.privacy.Plaintext;
import io.balticrelay.node.internal.privacy.PrivateChannels;
import io.balticrelay.node.internal.state.AuthorNames;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/** Creates the application's messages. Thread-safe. */
public final class MessageFactory {
  private final Predicate<MemberId> isRevoked;
  private final AuthorNames authorNames;
  private final PrivateChannels privateChannels;
  private final ServedOffsets servedOffsets;

  public MessageFactory(
      Predicate<MemberId> isRevoked,
      AuthorNames authorNames,
      PrivateChannels privateChannels,
      ServedOffsets servedOffsets) {
    this.servedOffsets = servedOffsets;
    this.privateChannels = privateChannels;
    this.authorNames = authorNames;
    this.isRevoked = isRevoked;
  }

  /** Records ascending {@code messages}, whose offsets and ids a reader may resume with. */
  void recordServedMessages(String channel, List<StoredMessage> messages) {
    servedOffsets.recordMessages(channel, messages);
  }

  /** Adds a message of a history page, and records it as served; see the other overload. */
  boolean addMessage(List<Message> output, String channel, StoredMessage stored) {
    if (stored.offset() > 0) {
      servedOffsets.recordMessages(channel, List.of(stored));
    }
    return addMessage(
        output, channel, stored, new Cursor(stored.offset(), stored.prefixHash()), false);
  }

  /**
   * Adds the message to {@code output}, unless it is invalid in its private channel.
   *
   * @param isOvertaken whether the device stream has delivered a successor in another channel
   * @return false if it cannot be decrypted yet, so that a stream must stop before it
   * @see #checkOverdueMessage
   */
  boolean addMessage(
      List<Message> output,
      String channel,
      StoredMessage stored,
      Cursor cursor,
      boolean isOvertaken) {
    Plaintext plaintext = privateChannels.openMessage(channel, stored);
    ByteBuffer payload = plaintext.payload();
    if (payload != null) {
      servedOffsets.recordOffset(channel, stored.offset());
      output.add(createMessage(channel, stored, cursor, payload, isOvertaken));
    }
    return !plaintext.isPending() && !plaintext.isOverdue();
  }

  boolean isOverdue(String channel, StoredMessage stored) {
    return privateChannels.isOverdue(channel, stored);
  }

  /** Throws {@link Reason#UNREADABLE} if the wait for the key of {@code stored} has timed out. */
  void checkOverdueMessage(String channel, StoredMessage stored, Cursor resumeCursor) {
    if (isOverdue(channel, stored)) {
      throw new BalticException(
          Reason.UNREADABLE,
          "the addition or the key of member "
              + stored.author()
              + " has not arrived, so its message at offset "
              + stored.offset()
              + " of channel '"
              + channel
              + "' is unreadable; retry later, or resume from cursor "
              + resumeCursor,
          resumeCursor);
    }
  }

  private Message createMessage(
      String channel,
      StoredMessage stored,
      Cursor cursor,
      ByteBuffer payload,
      boolean isOvertaken) {
    MessageHeader header = stored.header();
    return new Message(
        cursor,
        new MessageId(stored.author(), stored.postId()),
        stored.sequence(),
        payload,
        channel,
        stored.offset(),
        header == null ? null : header.timestampMillis(),
        isRevoked.test(stored.author()),
        authorNames.findName(stored.author()),
        isOvertaken
            || stored.arrival() == Arrival.BACKFILL
            || stored.arrival() == Arrival.REQUESTED);
  }
}
