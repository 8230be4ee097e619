package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.index.IndexView;
import io.balticrelay.store.index.RecordReader;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Copies of a cache's evicted messages that are newer than ones it keeps, for history pages only.
 * Segments are evicted in the order of arrival, and a catch-up completes the short feeds first. The
 * file is one block, and counts as empty if it is damaged. Thread-safe.
 */
final class EvictedMessages {
  private static final String FILE_NAME = "evicted-newest";

  /** Exceeds the fields of a copy besides its header and payload. */
  private static final int MESSAGE_OVERHEAD_BYTES = 64;

  private final StoreContext context;
  private final Path path;
  private volatile long maxBytes;
  private boolean isCancelled;

  EvictedMessages(StoreContext context, Path directory) {
    this.context = context;
    this.path = directory.resolve(FILE_NAME);
  }

  /** Sets the size of the copies that the next prunings leave. Retention leaves none. */
  void setMaxBytes(long maxBytes) {
    this.maxBytes = Math.min(maxBytes, Blocks.MAX_CONTENT_BYTES);
  }

  /**
   * Precedes the pruning of the records before {@code position}. A failure, as on a full disk,
   * loses the copies and must not prevent that.
   */
  synchronized void copyMessages(RecordReader records, long position) {
    try {
      if (!isCancelled) {
        writeMessages(selectCopies(records, position));
      }
    } catch (IOException e) {
      context.files().deleteFile(path);
    }
  }

  private Collection<StoredMessage> selectCopies(RecordReader records, long position)
      throws IOException {
    long limitBytes = maxBytes;
    long minClock = limitBytes == 0 ? Long.MAX_VALUE : findKeptClock(records.getView(), position);
    NavigableMap<ConversationPosition, StoredMessage> copies = new TreeMap<>();
    long byteCount = 0;
    if (minClock != Long.MAX_VALUE) {
      for (StoredMessage message : readMessages()) {
        byteCount += addCopy(copies, message, minClock);
      }
      RowCursor rows = records.getView().scanOffsets(records.getView().getFloor().lastOffset());
      for (long[] row = rows.readRow();
          row != null && Rows.getPosition(row) < position;
          row = rows.readRow()) {
        for (StoredMessage message : readNewerMessages(records, new Extent(row), minClock)) {
          byteCount += addCopy(copies, message, minClock);
        }
        byteCount = removeOldestCopies(copies, byteCount, limitBytes);
      }
      removeOldestCopies(copies, byteCount, limitBytes);
    }
    return copies.values();
  }

  /** Returns the clock of the first messages from {@code position}, or the maximum if none. */
  private static long findKeptClock(IndexView view, long position) throws IOException {
    RowCursor rows = view.scanOffsets(view.getFloor().lastOffset());
    for (long[] row = rows.readRow(); row != null; row = rows.readRow()) {
      Extent extent = new Extent(row);
      if (extent.getPosition() >= position && extent.getCount() > 0) {
        return extent.getMaxClock();
      }
    }
    return Long.MAX_VALUE;
  }

  private static List<StoredMessage> readNewerMessages(
      RecordReader records, Extent extent, long minClock) throws IOException {
    List<StoredMessage> messages = new ArrayList<>();
    for (long sequence = extent.getFirstSequence();
        extent.isDelivered()
            && extent.getMaxClock() > minClock
            && sequence <= extent.getLastSequence();
        sequence++) {
      RecordReader.Message message = records.readMessage(extent, sequence);
      if (message != null) {
        messages.add(
            message.toStoredMessage(
                extent.getOffset(sequence), extent.getPrefixHash(sequence), extent.getArrival()));
      }
    }
    return messages;
  }

  /** Returns the bytes that {@code copies} has gained. */
  private static int addCopy(
      NavigableMap<ConversationPosition, StoredMessage> copies,
      StoredMessage message,
      long minClock) {
    ConversationPosition position = message.getConversationPosition();
    return position.clock() > minClock && copies.put(position, message) == null
        ? countBytes(message)
        : 0;
  }

  /** Returns the remaining size of {@code copies}, which have {@code byteCount} bytes. */
  private static long removeOldestCopies(
      NavigableMap<ConversationPosition, StoredMessage> copies, long byteCount, long limitBytes) {
    long remainingBytes = byteCount;
    while (remainingBytes > limitBytes) {
      remainingBytes -= countBytes(copies.pollFirstEntry().getValue());
    }
    return remainingBytes;
  }

  private static int countBytes(StoredMessage message) {
    return MESSAGE_OVERHEAD_BYTES
        + Objects.requireNonNull(message.header()).getMaxEncodedBytes()
        + message.payload().remaining();
  }

  /**
   * Returns {@code page} with the copies that belong to it.
   *
   * @param floorOffset the last evicted offset when {@code page} was read
   */
  HistoryPage mergeCopies(
      HistoryPage page,
      long floorOffset,
      @Nullable ConversationPosition before,
      int maxCount,
      int maxPayloadBytes)
      throws IOException {
    List<StoredMessage> copies = floorOffset == 0 ? List.of() : readMessages();
    if (copies.isEmpty()) {
      return page;
    }
    NavigableMap<ConversationPosition, StoredMessage> candidates = new TreeMap<>();
    page.messages().forEach(message -> candidates.put(message.getConversationPosition(), message));
    ConversationPosition oldest =
        page.hasMore() && !candidates.isEmpty() ? candidates.firstKey() : null;
    for (StoredMessage copy : copies) {
      ConversationPosition position = copy.getConversationPosition();
      if (copy.offset() <= floorOffset
          && (before == null || position.compareTo(before) < 0)
          && (oldest == null || position.compareTo(oldest) > 0)) {
        candidates.putIfAbsent(position, copy);
      }
    }
    List<StoredMessage> messages = new ArrayList<>();
    long payloadBytes = 0;
    for (StoredMessage message : candidates.descendingMap().values()) {
      payloadBytes += message.payload().remaining();
      if (messages.size() == maxCount || (payloadBytes > maxPayloadBytes && !messages.isEmpty())) {
        return new HistoryPage(messages, true, page.hasDamage());
      }
      messages.add(message);
    }
    return new HistoryPage(messages, page.hasMore(), page.hasDamage());
  }

  /** Waits for the write in progress, and prevents further ones. */
  synchronized void cancelWrites() {
    isCancelled = true;
  }

  private synchronized List<StoredMessage> readMessages() throws IOException {
    if (!Files.exists(path)) {
      return List.of();
    }
    long fileBytes = Math.min(Files.size(path), Blocks.FRAME_BYTES + Blocks.MAX_CONTENT_BYTES);
    List<StoredMessage> messages =
        Blocks.decodeBlock(
            context.files().readBytes(path, 0, (int) fileBytes),
            reader -> reader.readList(Integer.MAX_VALUE, EvictedMessages::readMessage));
    return messages == null ? List.of() : messages;
  }

  private void writeMessages(Collection<StoredMessage> messages) throws IOException {
    if (!messages.isEmpty()) {
      byte[] block =
          Blocks.encodeBlock(writer -> writer.writeList(messages, EvictedMessages::writeMessage));
      context.replaceFile(path, output -> output.write(block));
      context.files().evictFiles(path);
    } else if (Files.exists(path)) {
      context.files().deleteFile(path);
    }
  }

  private static void writeMessage(StoredMessage message, WireWriter writer) {
    writer.writeVarint(message.offset());
    writer.writeLong(message.author().value());
    writer.writeVarint(message.sequence());
    writer.writeLong(message.postId());
    Objects.requireNonNull(message.header()).writeTo(writer);
    writer.writeBuffer(message.payload().duplicate());
    writer.writeInt(message.shortHash());
    writer.writeInt(message.prefixHash());
    writer.writeEnum(message.arrival());
  }

  private static StoredMessage readMessage(WireReader reader) {
    return new StoredMessage(
        reader.readVarint(),
        new MemberId(reader.readLong()),
        reader.readVarint(),
        reader.readLong(),
        MessageHeader.readFrom(reader),
        ByteBuffer.wrap(reader.readBytes(reader.readCount(Post.MAX_STORED_PAYLOAD_BYTES))),
        reader.readInt(),
        reader.readInt(),
        reader.readEnum(Arrival.values()));
  }
}
