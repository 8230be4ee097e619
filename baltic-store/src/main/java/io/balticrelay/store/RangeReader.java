package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.ChannelLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Assembles signed ranges of one branch from the log's records. */
final class RangeReader {
  private final MessageSlots slots;
  private final MemberId author;
  private final Branch branch;
  private final RecordCursor cursor;
  private final LongConsumer damageHandler;

  /** Reads from the chain that ends in {@code branch}, and reports damaged positions. */
  RangeReader(
      MessageSlots slots,
      MemberId author,
      Branch branch,
      RecordReader reader,
      LongConsumer damageHandler) {
    this.slots = slots;
    this.author = author;
    this.branch = branch;
    this.cursor = new RecordCursor(reader);
    this.damageHandler = damageHandler;
  }

  /** Returns the hash of the message at {@code sequence}, or null if its record is damaged. */
  @Nullable Hash readHash(long sequence) throws IOException {
    if (sequence == branch.getLastSequence()) {
      return branch.getLastHash();
    }
    MessageLocation location = getLocation(sequence);
    RecordBody body = readRecord(sequence, location);
    return body == null ? null : body.getHash(location.index());
  }

  /** Implements {@link ChannelLog#readRange} for the head at {@code headSequence}. */
  @Nullable MessageRange readRange(
      long headSequence, long firstSequence, long lastSequence, int maxPayloadBytes)
      throws IOException {
    MessageLocation first = getLocation(firstSequence);
    RecordBody firstBody = readRecord(firstSequence, first);
    if (firstBody == null) {
      return null;
    }
    long endSequence = findSignedEnd(headSequence, firstSequence, lastSequence, maxPayloadBytes);
    List<Post> posts = new ArrayList<>();
    MessageRange lastRecord = firstBody.range();
    if (endSequence < firstSequence) {
      // The chain has no signature in reach. The first record's own end authenticates its prefix.
      posts.addAll(lastRecord.posts().subList(first.index(), lastRecord.posts().size()));
    }
    for (long sequence = firstSequence; sequence <= endSequence; sequence++) {
      MessageLocation location = getLocation(sequence);
      RecordBody body = readRecord(sequence, location);
      if (body == null) {
        return null;
      }
      lastRecord = body.range();
      posts.add(lastRecord.posts().get(location.index()));
    }
    return new MessageRange(
        lastRecord.author(),
        firstSequence,
        firstBody.getHash(first.index() - 1),
        firstSequence == 1 ? firstBody.range().credential() : null,
        posts,
        lastRecord.signature());
  }

  /** Returns the signed message at which the range ends, or 0 if the format's limits allow none. */
  private long findSignedEnd(
      long headSequence, long firstSequence, long lastSequence, int maxPayloadBytes) {
    long maxSequence = Math.min(headSequence, firstSequence + MessageRange.MAX_MESSAGE_COUNT - 1);
    long endSequence = 0;
    int payloadBytes = 0;
    for (long sequence = firstSequence; sequence <= maxSequence; sequence++) {
      MessageLocation location = getLocation(sequence);
      payloadBytes += location.payloadBytes();
      boolean isBeyondRequest = sequence > lastSequence || payloadBytes > maxPayloadBytes;
      if (payloadBytes > MessageRange.MAX_PAYLOAD_BYTES || (isBeyondRequest && endSequence > 0)) {
        break;
      }
      if (location.isSigned()) {
        endSequence = sequence;
      }
    }
    return endSequence;
  }

  private MessageLocation getLocation(long sequence) {
    return slots.getLocation(branch.getSlot(sequence));
  }

  private @Nullable RecordBody readRecord(long sequence, MessageLocation location)
      throws IOException {
    RecordBody body = cursor.readRecord(location);
    if (body == null
        || !body.range().author().equals(author)
        || body.range().firstSequence() + location.index() != sequence) {
      damageHandler.accept(location.position());
      return null;
    }
    return body;
  }
}
