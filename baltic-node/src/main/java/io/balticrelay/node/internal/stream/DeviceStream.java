package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.node.internal.state.FollowedChannels;
import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.node.internal.stream.MessageSource.Batch;
import io.balticrelay.node.internal.stream.MessageSource.Remainder;
import io.balticrelay.protocol.delivery.StreamMerger;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.PrunedOffsetException;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.StoredMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves all followed channels as one stream that keeps each author's order. Its order is extended
 * only when a reader reaches the end, so it costs nothing while nobody reads. Thread-safe.
 */
public final class DeviceStream {
  /** Stands for a channel's unreadable floor, and exceeds every real one. */
  private static final long UNKNOWN_FLOOR_OFFSET = 1L << 40;

  private static final int GAP_SEARCH_STEP_COUNT = 4096;

  private final Path directory;
  private final StoreStreams streams;
  private final Predicate<ChannelId> isCache;
  private final FollowedChannels followedChannels;
  private final MessageFactory messageFactory;
  private final Random random;

  /** Read once, so that a reader opens no archive again and is not told of its prunings. */
  private final Map<ChannelId, Long> unfollowedFloorOffsets = new ConcurrentHashMap<>();

  /** Null until the log is opened, or is known not to exist. */
  private volatile @Nullable Map<ChannelId, Long> heldCounts;

  // Guarded by this.
  private final DeviceStreamFiles files;
  private @Nullable DeviceStreamLog openLog;
  private boolean isClosed;

  public DeviceStream(
      Path directory,
      StoreStreams streams,
      Predicate<ChannelId> isCache,
      FollowedChannels followedChannels,
      MessageFactory messageFactory,
      Random random) {
    this.directory = directory;
    this.streams = streams;
    files =
        streams.isFileSystemReadOnly()
            ? new MemoryStreamFiles(Runtime.getRuntime().maxMemory() / 8)
            : new DeviceStreamFiles();
    this.isCache = isCache;
    this.followedChannels = followedChannels;
    this.messageFactory = messageFactory;
    this.random = random;
    heldCounts = Files.exists(directory) ? null : Map.of();
  }

  /** Returns the source of one subscription. */
  MessageSource createSource(StreamStart streamStart) {
    ReaderState state = new ReaderState();
    return new MessageSource() {
      @Override
      public Batch readBatch(
          Cursor cursor, int maxCount, int maxPayloadBytes, boolean includesBackfill) {
        state.includesBackfill = includesBackfill;
        return DeviceStream.this.readBatch(streamStart, state, cursor, maxCount, maxPayloadBytes);
      }

      @Override
      public boolean mayEndAtGap(Cursor cursor) {
        return mayHaveGapAfter(cursor.offset());
      }
    };
  }

  private Batch readBatch(
      StreamStart streamStart,
      ReaderState state,
      Cursor cursor,
      int maxCount,
      int maxPayloadBytes) {
    try {
      Selection selection = useLog((log, names) -> selectRecords(log, names, cursor, maxCount));
      state.isAtStart = (state.isAtStart || cursor.isStart()) && streamStart.beginRead();
      if (state.isAtStart) {
        state.startPrunedCount = countPrunedMessages(selection);
        state.historyEnds = streams.getLastOffsets(selection.names().keySet());
      }
      Batch batch = readMessages(cursor, state, selection, maxPayloadBytes);
      state.isAtStart &= batch.messages().isEmpty();
      if (batch.remainder() != Remainder.AVAILABLE) {
        streams.getScannedMessages().clear();
      }
      return batch;
    } catch (PrunedOffsetException e) {
      return new Batch(List.of(), cursor, Remainder.AVAILABLE); // A floor has just moved.
    } catch (BalticException e) {
      if (e.getReason() != Reason.DAMAGED) {
        throw e;
      }
      return new Batch(List.of(), cursor, Remainder.DAMAGED);
    }
  }

  /** Extends the order as the reads would, but examines only its records. */
  private boolean mayHaveGapAfter(long offset) {
    for (long count = offset; count < offset + MessageSource.MAX_GAP_SEARCH_COUNT; ) {
      long after = count;
      Selection selection =
          useLog(
              (log, names) -> selectRecordsAfter(log, names, after, GAP_SEARCH_STEP_COUNT, false));
      Map<ChannelId, Long> floorOffsets = new HashMap<>();
      for (ChannelId channel : selection.names().keySet()) {
        if (streams.getReader(channel).mayHaveUnindexedGap()) {
          return true;
        }
        floorOffsets.put(channel, streams.getFloorOffset(channel));
      }
      for (IndexRecord record : selection.records()) {
        Long floorOffset = floorOffsets.get(record.channel());
        if (floorOffset != null
            && (record.isGap()
                || (record.flags() & IndexRecord.REPORTED_FLAG) != 0
                || record.offset() <= floorOffset)) {
          return true;
        }
      }
      if (selection.after() != after || selection.remainder() != Remainder.AVAILABLE) {
        return selection.after() != after;
      }
      count += selection.records().size();
    }
    return false;
  }

  void invalidateChannel(ChannelId channel) {
    streams.invalidateChannel(channel);
  }

  /** Returns the count after the last step of the merge. Never blocks. */
  public long getHeldCount(ChannelId channel) {
    Map<ChannelId, Long> counts = heldCounts;
    return counts == null ? 0 : counts.getOrDefault(channel, 0L);
  }

  boolean mayHoldMessages() {
    Map<ChannelId, Long> counts = heldCounts;
    return counts == null || !counts.isEmpty();
  }

  /** Merges until no message is held, the channels have no more, or a reader takes over. */
  void refreshHeldCounts(BooleanSupplier hasActiveReader) {
    boolean isIdle = useLog((log, names) -> false);
    while (!isIdle && mayHoldMessages() && !hasActiveReader.getAsBoolean()) {
      isIdle = useLog((log, names) -> log.extendOrder().isIdle());
    }
  }

  /** Delivers the held messages of {@code author}, or of all authors if it is null. */
  void releaseMessages(@Nullable MemberId author) {
    mergeUntilIdle(merger -> merger.releaseMessages(author));
    mergeUntilIdle(merger -> {});
  }

  private void mergeUntilIdle(Consumer<StreamMerger> idleAction) {
    boolean isDone = false;
    while (!isDone) {
      isDone =
          useLog(
              (log, names) -> {
                boolean isIdle = log.extendOrder().isIdle();
                if (isIdle) {
                  idleAction.accept(log.getMerger());
                }
                return isIdle;
              });
    }
  }

  synchronized void close() {
    try {
      if (openLog != null) {
        openLog.writeCheckpointIfBehind(1);
      }
    } catch (IOException e) {
      throw createFailure(e);
    } finally {
      isClosed = true;
      if (openLog != null) {
        openLog.getIndex().close();
      }
    }
  }

  private Selection selectRecords(
      DeviceStreamLog log, Map<ChannelId, String> names, Cursor cursor, int maxCount)
      throws IOException {
    DeviceStreamIndex index = log.getIndex();
    if (cursor.offset() == 0 && !cursor.isStart() && index.getFloor() > 0) {
      throw createFloorException(cursor, names);
    }
    boolean hasSkipped =
        (cursor.offset() > 0 || cursor.prefixHash() != 0) && checkCursor(log, names, cursor);
    streams.getScannedMessages().startRecording();
    try {
      return selectRecordsAfter(log, names, cursor.offset(), maxCount, hasSkipped);
    } finally {
      streams.getScannedMessages().stopRecording();
    }
  }

  private Selection selectRecordsAfter(
      DeviceStreamLog log,
      Map<ChannelId, String> names,
      long offset,
      int maxCount,
      boolean hasSkipped)
      throws IOException {
    DeviceStreamIndex index = log.getIndex();
    Remainder remainder = Remainder.AVAILABLE;
    // Without a cursor's check, the order may have been reset below the offset.
    long after = Math.min(Math.max(offset, index.getFloor()), index.getRecordCount());
    if (after == index.getRecordCount()) {
      StreamMerger.Step step = log.extendOrder();
      if (step.isIdle()) {
        remainder =
            step.hasDamage() || !streams.getUnopenedChannels().isEmpty()
                ? Remainder.DAMAGED
                : Remainder.NONE;
      }
    }
    List<IndexRecord> records = index.readRecords(after, maxCount);
    if (after + records.size() < index.getRecordCount()) {
      remainder = Remainder.AVAILABLE;
      if (records.isEmpty()) {
        log.resetOrder("record " + (after + 1) + " is damaged");
      }
    }
    for (IndexRecord record : records) {
      if (!names.containsKey(record.channel())) {
        log.markSkipped(record.channel());
      }
    }
    return new Selection(
        after,
        records,
        names,
        log.getMerger().getScannedChannels(),
        hasSkipped,
        log.getSkipSalt(),
        remainder);
  }

  /** Throws unless {@code cursor} is valid. Returns whether its reader has skipped a record. */
  private boolean checkCursor(DeviceStreamLog log, Map<ChannelId, String> names, Cursor cursor)
      throws IOException {
    DeviceStreamIndex index = log.getIndex();
    boolean isPruned = cursor.offset() > 0 && cursor.offset() <= index.getFloor();
    Integer hash = isPruned ? index.readPrunedHash(cursor.offset()) : null;
    if (!isPruned && cursor.offset() > 0) {
      List<IndexRecord> records = index.readRecords(cursor.offset() - 1, 1);
      hash = records.isEmpty() ? null : records.get(0).streamHash();
      if (hash != null
          && records.get(0).isDropped()
          && hash != cursor.prefixHash()
          && !log.isValidSalt(hash ^ cursor.prefixHash())) {
        throw MessageSource.createUncheckedCursorException(cursor);
      }
    }
    int salt = hash == null ? 0 : hash ^ cursor.prefixHash();
    if ((hash == null && !isPruned) || (salt != 0 && !log.isValidSalt(salt))) {
      throw MessageSource.createMismatchException(
          "the device stream up to cursor " + cursor + " is not the one that was read");
    } else if (hash == null) {
      throw MessageSource.createUncheckedCursorException(cursor);
    } else if (isPruned && cursor.offset() < index.getFloor()) {
      throw createFloorException(cursor, names);
    }
    return salt != 0;
  }

  /**
   * Reads the payloads without the lock. It skips unfollowed channels, and the removed messages of
   * which the reader knows: those of its cursor, or those that were removed before its start.
   */
  private Batch readMessages(
      Cursor cursor, ReaderState state, Selection selection, int maxPayloadBytes) {
    List<IndexRecord> records = limitPayloadBytes(selection.records(), maxPayloadBytes);
    RecordedMessageReader storedMessages =
        new RecordedMessageReader(streams, messageFactory, records, selection.names());
    long prunedCount = cursor.getUnmarkedCount();
    List<Message> messages = new ArrayList<>();
    boolean hasSkipped = selection.hasSkipped();
    boolean isPruningKnown = false;
    boolean hasLostMessage = false;
    Cursor end = cursor;
    for (int index = 0; index < records.size(); index++) {
      IndexRecord record = records.get(index);
      StoredMessage stored = storedMessages.getMessage(index);
      String name = selection.names().get(record.channel());
      hasSkipped |= name == null;
      long offset = selection.after() + index + 1;
      int hash = record.streamHash() ^ (hasSkipped ? selection.skipSalt() : 0);
      if (stored == null && name != null) {
        boolean isPruned = record.offset() <= streams.getFloorOffset(record.channel());
        if (!isPruned && isRepairedGap(record)) {
          // The gap's position ignores the message's dependencies, so it cannot be delivered there.
          return useLog(
              (log, names) -> {
                if (log.getIndex().readRecords(offset - 1, 1).contains(record)) {
                  log.resetOrder(
                      "a forgotten message of channel " + record.channel() + " was repaired");
                }
                return new Batch(List.of(), cursor, Remainder.AVAILABLE);
              });
        }
        if (!isPruned && !isGap(record)) {
          // The read may have ended at a lost message that has become a gap since.
          return new Batch(messages, end, hasLostMessage ? Remainder.AVAILABLE : Remainder.DAMAGED);
        }
        hasLostMessage |= !isPruned && !record.isGap();
        if (isPruned && !isPruningKnown) {
          long count = countPrunedMessages(selection);
          isPruningKnown = count == prunedCount || count == state.startPrunedCount;
          prunedCount = count;
        }
        if (isPruned ? !isPruningKnown : !isGapSkipped(record, state, messages.isEmpty())) {
          if (!messages.isEmpty() || state.isAtStart) {
            return new Batch(messages, end, Remainder.AVAILABLE);
          }
          int lastIndex = isPruned ? index : findGapEnd(selection.records(), index);
          int lastHash =
              selection.records().get(lastIndex).streamHash()
                  ^ (hasSkipped ? selection.skipSalt() : 0);
          throw MessageSource.createPrunedException(
              cursor,
              new Cursor(
                  selection.after() + lastIndex + 1, lastHash, countPrunedMessages(selection)),
              isCache.test(record.channel()));
        }
      }
      if (stored != null && stored.prefixHash() != record.channelHash()) {
        return useLog(
            (log, names) -> {
              log.onChannelReplaced(record.channel());
              return new Batch(List.of(), cursor, Remainder.AVAILABLE);
            });
      }
      boolean isOvertaken = (record.flags() & IndexRecord.OVERTAKEN_FLAG) != 0;
      boolean isLate = (record.flags() & IndexRecord.LATE_FLAG) != 0;
      boolean isGapReported =
          (record.flags() & IndexRecord.REPORTED_FLAG) != 0
              && stored != null
              && !state.includesBackfill
              && record.offset() > state.historyEnds.getOrDefault(record.channel(), 0L);
      if ((storedMessages.followsUnmarkedGap(index) || isGapReported)
          && !(state.isAtStart && messages.isEmpty())) {
        if (index > 0) {
          return new Batch(messages, end, Remainder.AVAILABLE);
        } else if (!cursor.isGapMarked()) {
          throw MessageSource.createPrunedException(
              cursor, cursor.markGap(), isCache.test(record.channel()));
        }
      }
      Cursor next = new Cursor(offset, hash, prunedCount);
      if (stored != null
          && name != null
          && (state.includesBackfill || !(isOvertaken || stored.arrival() == Arrival.BACKFILL))
          && !messageFactory.addMessage(messages, name, stored, next, isOvertaken || isLate)) {
        if (messages.isEmpty()) {
          messageFactory.checkOverdueMessage(name, stored, next);
        }
        return new Batch(messages, end, messages.isEmpty() ? Remainder.NONE : Remainder.AVAILABLE);
      }
      end = next;
    }
    return new Batch(
        messages,
        end,
        records.size() < selection.records().size() ? Remainder.AVAILABLE : selection.remainder());
  }

  private boolean isRepairedGap(IndexRecord record) {
    ChannelReader reader = streams.getReader(record.channel());
    return record.isGap()
        && !reader.isGap(record.offset())
        && !reader.read(record.offset() - 1, 1, Integer.MAX_VALUE).isEmpty();
  }

  /** The records below the stream's floor are deleted, so any followed channel may be the cause. */
  private BalticException createFloorException(Cursor cursor, Map<ChannelId, String> names) {
    return MessageSource.createPrunedException(
        cursor, Cursor.START, names.keySet().stream().anyMatch(isCache));
  }

  private boolean isGap(IndexRecord record) {
    return record.isGap() || streams.getReader(record.channel()).isGap(record.offset());
  }

  /** Returns the last of the consecutive gaps of one channel from {@code index}. */
  private int findGapEnd(List<IndexRecord> records, int index) {
    int lastIndex = index;
    while (lastIndex + 1 < records.size()
        && records.get(lastIndex + 1).channel().equals(records.get(index).channel())
        && isGap(records.get(lastIndex + 1))) {
      lastIndex++;
    }
    return lastIndex;
  }

  private boolean isGapSkipped(IndexRecord gap, ReaderState state, boolean isBatchEmpty) {
    return (state.isAtStart && isBatchEmpty)
        || (gap.offset() <= state.historyEnds.getOrDefault(gap.channel(), 0L)
            && streams.getReader(gap.channel()).isLeadingGap(gap.offset()));
  }

  /** An unfollow must not lower the count, or a later pruning could restore a reader's value. */
  private long countPrunedMessages(Selection selection) {
    long count = 0;
    for (ChannelId channel : selection.names().keySet()) {
      unfollowedFloorOffsets.remove(channel);
      count +=
          streams.getUnopenedChannels().contains(channel)
              ? UNKNOWN_FLOOR_OFFSET
              : streams.getFloorOffset(channel);
    }
    for (ChannelId channel : selection.scannedChannels()) {
      if (!selection.names().containsKey(channel)) {
        count += unfollowedFloorOffsets.computeIfAbsent(channel, this::readUnfollowedFloorOffset);
      }
    }
    return count;
  }

  private long readUnfollowedFloorOffset(ChannelId channel) {
    try {
      return streams.getFloorOffset(channel);
    } catch (StoreException e) {
      return UNKNOWN_FLOOR_OFFSET;
    }
  }

  private static List<IndexRecord> limitPayloadBytes(
      List<IndexRecord> records, int maxPayloadBytes) {
    long payloadBytes = 0;
    for (int index = 0; index < records.size(); index++) {
      payloadBytes += records.get(index).payloadBytes();
      if (payloadBytes > maxPayloadBytes) {
        return records.subList(0, Math.max(1, index));
      }
    }
    return records;
  }

  private synchronized <T> T useLog(LogAction<T> action) {
    if (isClosed) {
      throw ProtocolCalls.createClosedException();
    }
    DeviceStreamLog log = openLog;
    openLog = null;
    try {
      Map<ChannelId, String> names = followedChannels.getNames();
      streams.setStepNames(names);
      if (files.deleteUnreadableFiles(streams.getReadErrorTimeout()) && log != null) {
        log.getIndex().close();
        log = null;
      }
      log = log == null ? new DeviceStreamLog(directory, files, streams, isCache, random) : log;
      log.setChannels(names.keySet());
      T result = action.runAction(log, names);
      heldCounts = log.getMerger().countHeldMessages();
      openLog = log;
      return result;
    } catch (BalticException e) {
      if (e.getReason() == Reason.OFFSET_MISMATCH || e.getReason() == Reason.PRUNED) {
        openLog = log; // A refused cursor has changed nothing.
      }
      throw e;
    } catch (IOException e) {
      files.deleteUnreadableFiles(streams.getReadErrorTimeout()); // Starts the timeout.
      throw createFailure(e);
    } finally {
      if (openLog == null && log != null) {
        log.getIndex().close();
      }
    }
  }

  private StoreException createFailure(IOException cause) {
    return new StoreException(
        "cannot update the device stream in " + directory + ": " + cause,
        directory.toFile().exists() && directory.toFile().getUsableSpace() == 0,
        cause);
  }

  /** What a subscription that began at {@link Cursor#START} need not be told. */
  private static final class ReaderState {
    boolean includesBackfill;
    boolean isAtStart;
    long startPrunedCount;
    Map<ChannelId, Long> historyEnds = Map.of();
  }

  private interface LogAction<T> {
    /** {@code names} is the snapshot of the followed channels that {@code log} uses. */
    T runAction(DeviceStreamLog log, Map<ChannelId, String> names) throws IOException;
  }

  /** The records after number {@code after}, with the state that was valid for them. */
  private record Selection(
      long after,
      List<IndexRecord> records,
      Map<ChannelId, String> names,
      Set<ChannelId> scannedChannels,
      boolean hasSkipped,
      int skipSalt,
      Remainder remainder) {}
}
