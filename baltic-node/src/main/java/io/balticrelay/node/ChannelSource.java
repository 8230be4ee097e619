package io.balticrelay.node;

import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.PrunedOffsetException;
import io.balticrelay.store.StoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One subscription's view of a channel's stream. */
final class ChannelSource implements MessageSource {
  private final String name;
  private final Supplier<ChannelReader> readerSupplier;
  private final MessageFactory messageFactory;
  private Consumer<ChannelReader> startCheck;

  /**
   * For a reader from offset 0, the last offset at its first read. It skips leading gaps to there.
   */
  private long historyEnd;

  /** {@code startCheck} runs before each read, until it has passed once. */
  ChannelSource(
      String name,
      Supplier<ChannelReader> readerSupplier,
      MessageFactory messageFactory,
      Consumer<ChannelReader> startCheck) {
    this.name = name;
    this.readerSupplier = readerSupplier;
    this.messageFactory = messageFactory;
    this.startCheck = startCheck;
  }

  /** Offset 0 stands for the oldest message that retention has kept. */
  @Override
  public Batch readBatch(Cursor cursor, int maxCount, int maxPayloadBytes) {
    ChannelReader reader = readerSupplier.get();
    List<Message> messages = new ArrayList<>();
    Cursor end = cursor;
    boolean hadMore;
    historyEnd = cursor.offset() == 0 ? reader.getMessageCount() : historyEnd;
    try {
      long afterOffset = Math.max(cursor.offset(), reader.getFloorOffset());
      startCheck.accept(reader);
      startCheck = checkedReader -> {};
      hadMore = afterOffset < reader.getMessageCount();
      List<StoredMessage> stored =
          cursor.offset() == afterOffset
              ? reader.read(afterOffset, maxCount, maxPayloadBytes)
              : List.of();
      boolean isGapNext = cursor.offset() == afterOffset;
      if (stored.isEmpty() && hadMore && reader.isGap(afterOffset + 1)) {
        afterOffset = reader.findGapEnd(afterOffset + 1);
      }
      if (afterOffset > cursor.offset()) {
        Cursor resumeCursor = new Cursor(afterOffset, reader.getPrefixHash(afterOffset));
        boolean isOldLeadingGap =
            isGapNext && afterOffset <= historyEnd && reader.isLeadingGap(afterOffset);
        if (cursor.offset() > 0 && !isOldLeadingGap) {
          throw MessageSource.createPrunedException(cursor, resumeCursor);
        }
        return new Batch(messages, resumeCursor, Remainder.AVAILABLE);
      }
      for (StoredMessage message : stored) {
        if (!messageFactory.addMessage(messages, name, message)) {
          return new Batch(messages, end, Remainder.NONE);
        }
        end = new Cursor(message.offset(), message.prefixHash());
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
