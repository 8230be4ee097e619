package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The application's view of a channel: its durable messages, by offset. Thread-safe. Reads block on
 * the disk. One descriptor stays open between them.
 */
public final class ChannelReader {
  private final Disk disk;
  private final SegmentDirectory directory;
  private final LongConsumer damageHandler;
  private volatile Snapshot snapshot = new Snapshot(new MessageSlots(), 0);

  // Guarded by this. Opening the segment would be most of the cost of reading one live message.
  private @Nullable RecordReader idleReader;
  private boolean isClosed;

  ChannelReader(Disk disk, SegmentDirectory directory, LongConsumer damageHandler) {
    this.disk = disk;
    this.directory = directory;
    this.damageHandler = damageHandler;
  }

  /** Returns the number of durable messages, which is the last offset. */
  public long getMessageCount() {
    return snapshot.messageCount();
  }

  /**
   * Reads consecutive messages after {@code afterOffset}. The first may exceed {@code
   * maxPayloadBytes}. The result ends before a damaged message, and so may be empty although more
   * messages exist; the delivery listener runs when peers have supplied it again.
   *
   * @throws StoreException if a segment cannot be opened
   */
  public List<StoredMessage> read(long afterOffset, int maxCount, int maxPayloadBytes) {
    if (afterOffset < 0) {
      throw new IllegalArgumentException("afterOffset must not be negative, got " + afterOffset);
    }
    try {
      RecordReader reader = takeIdleReader();
      boolean isReusable = false;
      try {
        List<StoredMessage> messages = new ArrayList<>();
        isReusable = readMessages(reader, afterOffset, maxCount, maxPayloadBytes, messages);
        return messages;
      } finally {
        if (!isReusable || !offerIdleReader(reader)) {
          reader.close();
        }
      }
    } catch (IOException e) {
      throw Disk.createFailure("read messages", directory.getPath(), e);
    }
  }

  /**
   * Returns whether the message at {@code offset} is the post {@code postId} of {@code author}. For
   * a damaged message, only the post id is compared.
   */
  public boolean hasMessage(long offset, MemberId author, long postId) {
    Snapshot visible = snapshot;
    if (offset < 1
        || offset > visible.messageCount()
        || visible.slots().getLocation((int) offset - 1).postId() != postId) {
      return false;
    }
    List<StoredMessage> messages = read(offset - 1, 1, 0);
    return messages.isEmpty() || messages.get(0).author().equals(author);
  }

  /**
   * Returns a hash of the authors, post ids and payloads of the messages up to {@code offset}, or 0
   * for offset 0. It depends neither on their order nor on damage.
   *
   * @throws IllegalArgumentException unless {@code offset} is from 0 to the message count
   */
  public int getPrefixHash(long offset) {
    Snapshot visible = snapshot;
    if (offset < 0 || offset > visible.messageCount()) {
      throw new IllegalArgumentException(
          "offset must be from 0 to " + visible.messageCount() + ", got " + offset);
    }
    return visible.slots().getPrefixHash((int) offset);
  }

  /** Makes the first {@code messageCount} delivered messages of {@code slots} visible. */
  void publishMessages(MessageSlots slots, int messageCount) {
    snapshot = new Snapshot(slots, messageCount);
  }

  /** Releases the descriptor that is kept between reads. Later reads keep none. */
  synchronized void close() throws IOException {
    isClosed = true;
    takeIdleReader().close();
  }

  /** Adds the messages to {@code target}. Returns false if it has stopped at a damaged one. */
  private boolean readMessages(
      RecordReader reader,
      long afterOffset,
      int maxCount,
      int maxPayloadBytes,
      List<StoredMessage> target)
      throws IOException {
    Snapshot visible = snapshot;
    RecordCursor cursor = new RecordCursor(reader);
    long payloadBytes = 0;
    for (long slot = afterOffset;
        slot < visible.messageCount() && target.size() < maxCount;
        slot++) {
      MessageLocation location = visible.slots().getLocation((int) slot);
      // A result that ended inside a record would make the next call read that record again.
      int nextBytes = location.index() == 0 ? location.bodyBytes() : location.payloadBytes();
      if (payloadBytes + nextBytes > maxPayloadBytes && !target.isEmpty()) {
        break;
      }
      payloadBytes += location.payloadBytes();
      RecordBody body = cursor.readRecord(location);
      if (body == null) {
        damageHandler.accept(location.position());
        return false;
      }
      MessageRange range = body.range();
      Post post = range.posts().get(location.index());
      long sequence = range.firstSequence() + location.index();
      target.add(new StoredMessage(slot + 1, range.author(), sequence, post.id(), post.payload()));
    }
    return true;
  }

  private synchronized RecordReader takeIdleReader() {
    RecordReader reader = idleReader;
    idleReader = null;
    return reader != null ? reader : new RecordReader(disk, directory, 1);
  }

  private synchronized boolean offerIdleReader(RecordReader reader) {
    if (isClosed || idleReader != null) {
      return false;
    }
    idleReader = reader;
    return true;
  }

  private record Snapshot(MessageSlots slots, int messageCount) {}
}
