package io.balticrelay.node.internal.stream;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.internal.roster.PrivateChannelNames;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.PrunedOffsetException;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One subscription's view of a channel's stream. */
final class ChannelSource implements MessageSource {
  private final String name;
  private final Supplier<ChannelReader> readerSupplier;
  private final BooleanSupplier isCache;
  private final MessageFactory messageFactory;
  private final ServedOffsets servedOffsets;
  private final Consumer<ChannelReader> startCheck;
  private final StreamStart streamStart;
  private final UnreadableMessages unreadableMessages;

  /** The offset that has passed the start check, or -1. Its cursor may lack a prefix hash. */
  private long startOffset = -1;

  /** The prefix hash at that offset, unless it was pruned. */
  private @Nullable Integer startHash;

  /**
   * For a reader from offset 0, the last offset at its first read. It skips leading gaps to there.
   */
  private long historyEnd;

  /** {@code startCheck} runs before each read, until it has passed once. */
  ChannelSource(
      String name,
      Supplier<ChannelReader> readerSupplier,
      BooleanSupplier isCache,
      MessageFactory messageFactory,
      ServedOffsets servedOffsets,
      Consumer<ChannelReader> startCheck,
      StreamStart streamStart,
      UnreadableMessages unreadableMessages) {
    this.unreadableMessages = unreadableMessages;
    this.streamStart = streamStart;
    this.name = name;
    this.readerSupplier = readerSupplier;
    this.isCache = isCache;
    this.messageFactory = messageFactory;
    this.servedOffsets = servedOffsets;
    this.startCheck = startCheck;
  }

  /** A recovery can replace the log at any time, so this follows the read. */
  private void requirePrefix(ChannelReader reader, Cursor cursor) {
    Integer expectedHash =
        cursor.offset() == startOffset && cursor.prefixHash() == 0
            ? startHash
            : Integer.valueOf(cursor.prefixHash());
    if (expectedHash != null && !reader.hasPrefix(cursor.offset(), expectedHash)) {
      throw MessageSource.createMismatchException(
          "the stream up to offset " + cursor.offset() + " is not the one that was read");
    } else if (cursor.prefixHash() != 0 && reader.isPrefixDropped(cursor.offset())) {
      throw MessageSource.createUncheckedCursorException(cursor);
    }
  }

  /**
   * Returns the cursor after the overdue messages of {@code batch} that directly follow {@code
   * first}.
   */
  private Cursor findOverdueEnd(List<StoredMessage> batch, StoredMessage first) {
    int index = (int) (first.offset() - batch.get(0).offset());
    while (index + 1 < batch.size() && messageFactory.isOverdue(name, batch.get(index + 1))) {
      index++;
    }
    return new Cursor(batch.get(index).offset(), batch.get(index).prefixHash());
  }

  /** Only decryption can tell whether a private channel's messages are readable. */
  @Override
  public boolean mayEndAtGap(Cursor cursor) {
    return PrivateChannelNames.isPrivate(name)
        || readerSupplier.get().mayHaveGapAfter(cursor.offset(), MAX_GAP_SEARCH_COUNT);
  }

  /** Offset 0 stands for the oldest message that retention has kept. */
  @Override
  public Batch readBatch(
      Cursor cursor, int maxCount, int maxPayloadBytes, boolean includesBackfill) {
    ChannelReader reader = readerSupplier.get();
    List<Message> messages = new ArrayList<>();
    Cursor end = cursor;
    boolean hadMore;
    boolean isAtStart = cursor.isStart() && streamStart.beginRead();
    historyEnd = isAtStart ? reader.getMessageCount() : historyEnd;
    try {
      long afterOffset = Math.max(cursor.offset(), reader.getFloorOffset());
      if (startOffset < 0) {
        startCheck.accept(reader);
        startHash = cursor.offset() == afterOffset ? reader.getPrefixHash(afterOffset) : null;
        startOffset = cursor.offset();
      }
      hadMore = afterOffset < reader.getMessageCount();
      List<StoredMessage> stored =
          cursor.offset() == afterOffset
              ? reader.read(afterOffset, maxCount, maxPayloadBytes)
              : List.of();
      requirePrefix(reader, cursor);
      boolean isGapNext = cursor.offset() == afterOffset;
      if (stored.isEmpty() && hadMore && reader.isGap(afterOffset + 1)) {
        afterOffset = reader.findGapEnd(afterOffset + 1);
      }
      if (afterOffset > cursor.offset()) {
        Cursor resumeCursor = new Cursor(afterOffset, reader.getPrefixHash(afterOffset));
        boolean isOldLeadingGap =
            isGapNext && afterOffset <= historyEnd && reader.isLeadingGap(afterOffset);
        if (!isAtStart && !isOldLeadingGap) {
          throw MessageSource.createPrunedException(cursor, resumeCursor, isCache.getAsBoolean());
        }
        return new Batch(messages, resumeCursor, Remainder.AVAILABLE);
      }
      if (!stored.isEmpty()
          && reader.followsUnmarkedGap(stored.get(0))
          && !cursor.isGapMarked()
          && !(historyEnd > 0 && afterOffset == reader.getFloorOffset())) {
        throw MessageSource.createPrunedException(
            cursor,
            new Cursor(afterOffset, reader.getPrefixHash(afterOffset)).markGap(),
            isCache.getAsBoolean());
      }
      servedOffsets.recordMessages(name, stored);
      for (StoredMessage message : stored) {
        Cursor next = new Cursor(message.offset(), message.prefixHash());
        if ((includesBackfill || message.arrival() != Arrival.BACKFILL)
            && !messageFactory.addMessage(messages, name, message, next, false)) {
          if (!messages.isEmpty()) {
            return new Batch(messages, end, Remainder.AVAILABLE);
          }
          messageFactory.checkOverdueMessage(name, message, findOverdueEnd(stored, message));
          unreadableMessages.checkMessage(name, reader, message);
          return new Batch(
              messages,
              end,
              unreadableMessages.isStateUnavailable(name) ? Remainder.DAMAGED : Remainder.NONE);
        }
        end = next;
      }
    } catch (PrunedOffsetException e) {
      return new Batch(List.of(), cursor, Remainder.AVAILABLE); // The floor has just moved.
    }
    if (end.offset() == cursor.offset()) {
      return new Batch(messages, cursor, hadMore ? Remainder.DAMAGED : Remainder.NONE);
    }
    return new Batch(
        messages,
        end,
        end.offset() < reader.getMessageCount() ? Remainder.AVAILABLE : Remainder.NONE);
  }
}
