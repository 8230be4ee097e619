package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import io.balticrelay.store.file.UnreadableFileException;
import io.balticrelay.store.index.ChannelIndex;
import io.balticrelay.store.index.IndexDamagedException;
import io.balticrelay.store.index.IndexView;
import io.balticrelay.store.index.RecordReader;
import io.balticrelay.store.index.Tombstones;
import io.balticrelay.store.log.DiskChannelLog;
import io.balticrelay.store.log.HistoryPage;
import io.balticrelay.store.log.HistoryReader;
import io.balticrelay.store.log.OpenLog;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.LogPrefix;
import io.balticrelay.store.record.Placement;
import io.balticrelay.store.record.RecentRecords;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.row.RowCursor;
import io.balticrelay.store.row.Rows.PostRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The application's view of a channel: its durable messages. Thread-safe. Its methods block on the
 * disk, and throw {@link StoreException} if a file cannot be read.
 */
public final class ChannelReader {
  /** The result of a search for a message that is not durable here. */
  public static final long ABSENT = -1;

  /** The result of a search for a message that is pruned or excluded. */
  public static final long BELOW_FLOOR = 0;

  /** The result of a search for a message that repeats a pruned post, and so has no offset. */
  public static final long REPEAT_OF_PRUNED = -2;

  private final StoreContext context;
  private final Supplier<DiskChannelLog> logSupplier;

  ChannelReader(StoreContext context, Supplier<DiskChannelLog> logSupplier) {
    this.context = context;
    this.logSupplier = logSupplier;
  }

  /** Returns the last offset, which counts pruned messages and gaps too. */
  public long getMessageCount() {
    return logSupplier.get().getOpenLog().getDurableEnd().lastOffset();
  }

  /** Returns what {@link #getMessageCount} was when the log was opened. */
  public long getInitialMessageCount() {
    return logSupplier.get().getInitialOffset();
  }

  /**
   * Returns whether a read has failed on a damaged index. The delivery listener runs once that is
   * rebuilt.
   */
  public static boolean isIndexDamage(StoreException failure) {
    return failure.getCause() instanceof IndexDamagedException;
  }

  /** Returns the last pruned offset, or 0. */
  public long getFloorOffset() {
    return logSupplier.get().getOpenLog().getIndex().getView().getFloor().lastOffset();
  }

  /**
   * Reads consecutive messages after {@code afterOffset}. The first may exceed {@code
   * maxPayloadBytes}. The result ends before a gap or a damaged message, and so may be empty
   * although more messages exist; the delivery listener runs when peers have supplied it again.
   *
   * @throws PrunedOffsetException if {@code afterOffset} is below {@link #getFloorOffset}
   */
  public List<StoredMessage> read(long afterOffset, int maxCount, int maxPayloadBytes) {
    if (afterOffset < 0) {
      throw new IllegalArgumentException("afterOffset must not be negative, got " + afterOffset);
    }
    return readLog(
        (log, end, records) -> {
          requireUnprunedOffset(records.getView(), afterOffset);
          long count = Math.min(maxCount, end.lastOffset() - afterOffset);
          ByteBuffer buffer = context.recentRecords().acquireBuffer();
          try {
            return readMessages(log, records, buffer, afterOffset, count, maxPayloadBytes);
          } finally {
            context.recentRecords().releaseBuffer(buffer);
          }
        });
  }

  /**
   * Returns whether {@code offset} has no message, and stands for messages that peers had pruned
   * before this device could fetch or repair them.
   */
  public boolean isGap(long offset) {
    return readLog((log, end, records) -> isGap(log, end, records, offset));
  }

  /**
   * Returns false if the index proves that no gap lies after {@code afterOffset}. It reads no
   * record, and at most {@code maxCount} offsets; later ones count as free of gaps.
   */
  public boolean mayHaveGapAfter(long afterOffset, int maxCount) {
    return readLog(
        (log, end, records) -> {
          if (afterOffset < records.getView().getFloor().lastOffset() || mayHaveUnindexedGap()) {
            return true;
          }
          long lastOffset = Math.min(end.lastOffset(), afterOffset + maxCount);
          RowCursor rows = records.getView().scanOffsets(afterOffset + 1);
          // Only a floor gives an offset to a gap.
          for (long offset = afterOffset + 1;
              offset <= lastOffset && log.getIndex().mayHaveFloors(); ) {
            long[] row = rows.readRow();
            Extent extent = row == null ? null : new Extent(row);
            if (extent == null || (offset <= extent.getLastOffset() && extent.isGap(offset))) {
              return true;
            }
            offset = Math.max(offset, extent.getLastOffset() + 1);
          }
          return false;
        });
  }

  /**
   * Returns whether lost messages, or floors that commit d823aec wrote, may interrupt the stream.
   */
  public boolean mayHaveUnindexedGap() {
    ChannelIndex index = logSupplier.get().getOpenLog().getIndex();
    return index.hasUnmarkedGap() || !index.getDamagedFeedLengths().isEmpty();
  }

  /** Returns whether the gap at {@code offset} precedes all that the log has had of its feeds. */
  public boolean isLeadingGap(long offset) {
    return readLog((log, end, records) -> isLeadingGap(log, records, offset));
  }

  /**
   * Returns the last of the consecutive gaps from {@code offset} that are all leading or all not.
   */
  public long findGapEnd(long offset) {
    return readLog(
        (log, end, records) -> {
          boolean isLeading = isLeadingGap(log, records, offset);
          long lastOffset = offset;
          while (isGap(log, end, records, lastOffset + 1)
              && isLeadingGap(log, records, lastOffset + 1) == isLeading) {
            lastOffset++;
          }
          return lastOffset;
        });
  }

  private boolean isGap(OpenLog log, LogPrefix end, RecordReader records, long offset)
      throws IOException {
    if (offset <= records.getView().getFloor().lastOffset() || offset > end.lastOffset()) {
      return false;
    }
    Extent extent = records.getView().getExtentAt(offset);
    long sequence = extent.getSequence(offset);
    return extent.isGap(offset)
        || (isIrreparable(log, extent, sequence)
            && new HistoryReader(log, records).findRepeat(extent, sequence) == null);
  }

  private boolean isIrreparable(OpenLog log, Extent extent, long sequence) throws IOException {
    return logSupplier.get().isForgotten(new MemberId(extent.getAuthor()), sequence)
        ? log.getIndex().isLostOrPruned(extent, sequence)
        : log.getIndex().isLostBelowFloor(extent, sequence);
  }

  private static boolean isLeadingGap(OpenLog log, RecordReader records, long offset)
      throws IOException {
    if (offset <= records.getView().getFloor().lastOffset()) {
      return false;
    }
    Extent extent = records.getView().getExtentAt(offset);
    return extent.isGap(offset)
        ? log.getIndex().isLeadingGap(extent)
        : log.getIndex().isLostFromStart(extent, extent.getSequence(offset));
  }

  /**
   * Returns whether the predecessor of message {@code sequence} is pruned, or was absent when that
   * was appended.
   */
  public boolean followsFloor(MemberId author, long sequence) {
    return readLog(
        (log, end, records) ->
            log.getIndex().mayHaveFloors()
                && log.getIndex().copyFeed(author).getBranches().stream()
                    .anyMatch(branch -> branch.getFloorSequence() == sequence - 1));
  }

  /** Returns whether {@link #followsFloor} holds for a message after {@code sequence + 1}. */
  public boolean hasFloorAbove(MemberId author, long sequence) {
    return readLog(
        (log, end, records) ->
            log.getIndex().copyFeed(author).getBranches().stream()
                .anyMatch(branch -> branch.getFloorSequence() > sequence));
  }

  /**
   * Returns whether messages that peers had pruned precede {@code message} without an offset, as in
   * logs that commit d823aec wrote. {@link #read} returns such a message only as its first.
   */
  public boolean followsUnmarkedGap(StoredMessage message) {
    return followsUnmarkedGap(logSupplier.get().getOpenLog(), message.author(), message.sequence());
  }

  private static boolean followsUnmarkedGap(OpenLog log, MemberId author, long sequence) {
    return log.getIndex().followsUnmarkedGap(author, sequence)
        && log.getRetentionProof().length > 0;
  }

  /** What the index knows of a message without a read of its record. */
  public record IndexedMessage(MemberId author, long sequence, int prefixHash, Arrival arrival) {}

  /** Returns null unless a message, which may be damaged, has {@code offset}. */
  public @Nullable IndexedMessage findIndexedMessage(long offset) {
    return readLog(
            (log, end, records) -> {
              IndexView view = records.getView();
              Extent extent =
                  offset <= view.getFloor().lastOffset() || offset > end.lastOffset()
                      ? null
                      : view.getExtentAt(offset);
              return extent == null || extent.isGap(offset)
                  ? Optional.<IndexedMessage>empty()
                  : Optional.of(
                      new IndexedMessage(
                          new MemberId(extent.getAuthor()),
                          extent.getSequence(offset),
                          view.getPrefixHash(offset),
                          extent.getArrival()));
            })
        .orElse(null);
  }

  public List<FeedFloor> getFloors(MemberId author) {
    return logSupplier.get().getFloors(author);
  }

  /**
   * Reads the messages that precede {@code before} in conversation order, or the newest if it is
   * null. The first may exceed {@code maxPayloadBytes}.
   */
  public HistoryPage readHistory(
      @Nullable ConversationPosition before, int maxCount, int maxPayloadBytes) {
    if (maxCount < 1) {
      throw new IllegalArgumentException("maxCount must be positive, got " + maxCount);
    }
    return readLog(
        (log, end, records) ->
            new HistoryReader(log, records).readPage(before, maxCount, maxPayloadBytes));
  }

  /**
   * Like {@link #readHistory}, and applies {@link #hasDeliveredPost} to {@code candidates} in the
   * same view of the index, so that no append or eviction falls between the two.
   */
  public ComparedPage compareHistory(
      @Nullable ConversationPosition before,
      int maxCount,
      int maxPayloadBytes,
      List<StoredMessage> candidates) {
    return readLog(
        (log, end, records) -> {
          List<StoredMessage> delivered = new ArrayList<>();
          for (StoredMessage candidate : candidates) {
            if (hasDeliveredPost(records.getView(), end, candidate.author(), candidate.postId())) {
              delivered.add(candidate);
            }
          }
          return new ComparedPage(
              new HistoryReader(log, records).readPage(before, maxCount, maxPayloadBytes),
              delivered);
        });
  }

  /** A page, and the candidates whose posts the log had when the page was read. */
  public record ComparedPage(HistoryPage page, List<StoredMessage> deliveredCandidates) {}

  /**
   * Returns whether the message at {@code offset} is the post {@code postId} of {@code author}. For
   * a damaged or pruned message, only half of the post id is compared, if the log still has that.
   */
  public boolean hasMessage(long offset, MemberId author, long postId) {
    return readLog(
        (log, end, records) -> {
          if (offset <= 0 || offset > end.lastOffset()) {
            return false;
          } else if (offset <= records.getView().getFloor().lastOffset()) {
            Tombstones.Entry entry = log.getTombstones().findEntry(offset);
            return entry == null || entry.shortPostId() == (int) postId;
          }
          Extent extent = records.getView().getExtentAt(offset);
          long sequence = extent.getSequence(offset);
          if (extent.isGap(offset)
              || extent.getAuthor() != author.value()
              || !extent.mayHavePostId(sequence, postId)) {
            return false;
          }
          RecordReader.Message message = records.readMessage(extent, sequence);
          return message == null || message.getPost().id() == postId;
        });
  }

  /**
   * Returns a hash of the authors, post ids and payloads of the messages up to {@code offset}, or 0
   * for offset 0. It depends neither on their order, nor on damage, nor on pruning. Each gap adds a
   * random term, so no other log has the hash of an offset from there on.
   *
   * @throws IllegalArgumentException unless {@code offset} is from 0 to the message count
   * @throws PrunedOffsetException if {@code offset} is below {@link #getFloorOffset}
   */
  public int getPrefixHash(long offset) {
    return readLog(
        (log, end, records) -> {
          if (offset < 0 || offset > end.lastOffset()) {
            throw new IllegalArgumentException(
                "offset must be from 0 to " + end.lastOffset() + ", got " + offset);
          }
          requireUnprunedOffset(records.getView(), offset);
          return offset == end.lastOffset()
              ? end.prefixHash()
              : records.getView().getPrefixHash(offset);
        });
  }

  /**
   * Returns false if {@code offset} is not assigned, or if its prefix hash is known to be another.
   * That covers pruned offsets too.
   */
  public boolean hasPrefix(long offset, int prefixHash) {
    return readLog(
        (log, end, records) -> {
          if (offset <= 0 || offset > end.lastOffset()) {
            return offset == 0 && prefixHash == 0;
          } else if (offset < records.getView().getFloor().lastOffset()) {
            Tombstones.Entry entry = log.getTombstones().findEntry(offset);
            return entry == null || entry.prefixHash() == prefixHash;
          }
          return prefixHash
              == (offset == end.lastOffset()
                  ? end.prefixHash()
                  : records.getView().getPrefixHash(offset));
        });
  }

  /** Returns whether this is a cache that has dropped tombstones. */
  public boolean hasDroppedTombstones() {
    return logSupplier.get().getOpenLog().getTombstones().hasDroppedRows();
  }

  /** Returns whether a cache has dropped the tombstone by which {@link #hasPrefix} decides. */
  public boolean isPrefixDropped(long offset) {
    return hasDroppedTombstones()
        && offset > 0
        && offset < getFloorOffset()
        && readLog((log, end, records) -> log.getTombstones().findEntry(offset) == null);
  }

  /**
   * Finds the first message of {@code author} from {@code minSequence} with {@link Post#getTag}.
   *
   * @return the offset of its post or {@link #REPEAT_OF_PRUNED}, which for a repeat follows the
   *     offset of its last delivered predecessor, since the two may be on different branches; or
   *     else {@link #BELOW_FLOOR} if {@code minSequence} is at most a floor of the feed, or {@link
   *     #ABSENT}
   */
  public List<Long> findOffsets(MemberId author, long minSequence, int tag) {
    return readLog(
        (log, end, records) -> {
          IndexView view = records.getView();
          Extent first = null;
          long firstSequence = Long.MAX_VALUE;
          boolean isBelowFloor = false;
          for (Branch branch : log.getIndex().copyFeed(author).getBranches()) {
            isBelowFloor |= isBelowDurableFloor(branch, minSequence, end.position());
            long sequence =
                view.findTag(
                    author.value(),
                    branch.getIndex(),
                    Math.max(minSequence, branch.getFirstHeldSequence()),
                    Math.min(firstSequence - 1, branch.getLastSequence()),
                    tag);
            if (sequence > 0) {
              firstSequence = sequence;
              first = view.getExtent(author.value(), branch.getIndex(), sequence);
            }
          }
          if (first == null || first.getPosition() >= end.position()) {
            return List.of(first == null && isBelowFloor ? BELOW_FLOOR : ABSENT);
          }
          long offset = new HistoryReader(log, records).findDeliveredOffset(first, firstSequence);
          if (offset == 0) {
            return List.of(REPEAT_OF_PRUNED);
          }
          Extent previous = first;
          while (previous != null && !previous.isDelivered()) {
            firstSequence = previous.getFirstSequence() - 1;
            previous = findPreviousExtent(log, view, previous);
          }
          return first.isDelivered() || previous == null
              ? List.of(offset)
              : List.of(previous.getOffset(firstSequence), offset);
        });
  }

  /** Returns whether a branch has a repeat with {@code tag} at exactly {@code sequence}. */
  public boolean isRepeat(MemberId author, long sequence, int tag) {
    return readLog(
        (log, end, records) -> {
          IndexView view = records.getView();
          for (Branch branch : log.getIndex().copyFeed(author).getBranches()) {
            if (branch.hasSequence(sequence)
                && view.findTag(author.value(), branch.getIndex(), sequence, sequence, tag) > 0
                && !view.getExtent(author.value(), branch.getIndex(), sequence).isDelivered()) {
              return true;
            }
          }
          return false;
        });
  }

  /**
   * Returns the extent that has the predecessor of the first message of {@code extent}, or null.
   */
  private static @Nullable Extent findPreviousExtent(OpenLog log, IndexView view, Extent extent)
      throws IOException {
    List<Branch> branches = log.getIndex().copyFeed(new MemberId(extent.getAuthor())).getBranches();
    long sequence = extent.getFirstSequence() - 1;
    Branch branch = branches.get(extent.getBranch());
    while (branch.getFirstSequence() > sequence && branch.getParent() != Placement.NO_BRANCH) {
      branch = branches.get(branch.getParent());
    }
    return branch.hasSequence(sequence) && branch.getKind() != Branch.Kind.HIDDEN
        ? view.getExtent(extent.getAuthor(), branch.getIndex(), sequence)
        : null;
  }

  /**
   * Returns, by offset, the repeats that directly precede each of {@code messages} on its branch. A
   * repeat has no offset, so its successor must wait in its stead.
   *
   * @param messages a result of {@link #read}
   */
  public Map<Long, List<Repeat>> findRepeats(List<StoredMessage> messages) {
    return readLog(
        (log, end, records) -> {
          Map<Long, List<Repeat>> repeats = new HashMap<>();
          Map<MemberId, Boolean> isForkedByAuthor = new HashMap<>();
          for (StoredMessage message : messages) {
            MemberId author = message.author();
            if (!isForkedByAuthor.containsKey(author)) {
              isForkedByAuthor.put(author, log.getIndex().isForked(author));
            }
            boolean mayFollowRepeat =
                !log.getReadPositions().recordMessage(message)
                    || isForkedByAuthor.getOrDefault(author, true);
            if (mayFollowRepeat && message.offset() > records.getView().getFloor().lastOffset()) {
              repeats.put(message.offset(), readRepeats(log, records, message.offset()));
            }
          }
          return repeats;
        });
  }

  private static List<Repeat> readRepeats(OpenLog log, RecordReader records, long offset)
      throws IOException {
    List<Repeat> repeats = new ArrayList<>();
    Extent extent = records.getView().getExtentAt(offset);
    while (!extent.isDelivered() || extent.getSequence(offset) == extent.getFirstSequence()) {
      long lastSequence = extent.getFirstSequence() - 1;
      extent = findPreviousExtent(log, records.getView(), extent);
      if (extent == null || extent.isDelivered()) {
        break;
      }
      for (long sequence = extent.getFirstSequence(); sequence <= lastSequence; sequence++) {
        RecordReader.Message repeat = records.readMessage(extent, sequence);
        if (repeat != null) {
          Post post = repeat.getPost();
          long postOffset = new HistoryReader(log, records).findDeliveredOffset(extent, sequence);
          repeats.add(new Repeat(sequence, post.getTag(), post.header(), postOffset));
        }
      }
    }
    return repeats;
  }

  /**
   * A message whose post the log has on another position too.
   *
   * @param postOffset the offset of that post, or 0 if it is pruned
   */
  public record Repeat(long sequence, int tag, @Nullable MessageHeader header, long postOffset) {}

  /**
   * Returns the highest offset of the posts at {@code sequence} on any branch, or else a result as
   * of {@link #findOffsets}.
   */
  public long findOffset(MemberId author, long sequence) {
    return readLog(
        (log, end, records) -> {
          long offset = ABSENT;
          for (Branch branch : log.getIndex().copyFeed(author).getBranches()) {
            if (branch.hasSequence(sequence)) {
              Extent extent =
                  records.getView().getExtent(author.value(), branch.getIndex(), sequence);
              if (extent.getPosition() < end.position()) {
                offset =
                    Math.max(
                        offset,
                        new HistoryReader(log, records).findDeliveredOffset(extent, sequence));
              }
            } else if (isBelowDurableFloor(branch, sequence, end.position())) {
              offset = Math.max(offset, BELOW_FLOOR);
            }
          }
          return offset;
        });
  }

  /** A floor counts once it is durable, and its gap has therefore reached the readers. */
  private static boolean isBelowDurableFloor(Branch branch, long sequence, long endPosition) {
    return branch.hasFloor()
        && sequence <= branch.getFloorSequence()
        && branch.getStartPosition() < endPosition;
  }

  /**
   * Returns the first offset of {@code author} after {@code afterOffset} that is not pruned, or
   * {@link #ABSENT}.
   */
  public long findNextOffset(MemberId author, long afterOffset) {
    return readLog(
        (log, end, records) -> {
          long next = Long.MAX_VALUE;
          for (Branch branch : log.getIndex().copyFeed(author).getBranches()) {
            Extent extent =
                records
                    .getView()
                    .findFirstExtent(
                        author.value(),
                        branch.getIndex(),
                        afterOffset,
                        other -> other.getLastOffset() > afterOffset);
            while (extent != null
                && !extent.isDelivered()
                && extent.getLastSequence() < branch.getLastSequence()) {
              extent =
                  records
                      .getView()
                      .getExtent(author.value(), branch.getIndex(), extent.getLastSequence() + 1);
            }
            if (extent != null && extent.isDelivered()) {
              next =
                  Math.min(
                      next, Math.max(afterOffset + 1, extent.getOffset(extent.getFirstSequence())));
            }
          }
          return next <= end.lastOffset() ? next : ABSENT;
        });
  }

  /**
   * Returns whether a durable message of {@code author} with an offset has {@code postId}. Only
   * then does {@link #readHistory} return that post.
   */
  public boolean hasDeliveredPost(MemberId author, long postId) {
    return readLog((log, end, records) -> hasDeliveredPost(records.getView(), end, author, postId));
  }

  private static boolean hasDeliveredPost(
      IndexView view, LogPrefix end, MemberId author, long postId) throws IOException {
    for (PostRow row : view.findPosts(author.value(), postId, postId)) {
      if (row.position() < end.position()
          && view.getExtent(row.author(), row.branch(), row.sequence()).isDelivered()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether retention has removed {@code post} of {@code author} from this log. */
  public boolean hasPrunedPost(MemberId author, Post post) {
    return readLog((log, end, records) -> log.getTombstones().containsPost(author, post));
  }

  /** Returns whether pruned own posts have {@code keyHash}, and none of them {@code postId}. */
  public boolean hasPrunedKeyConflict(long keyHash, long postId) {
    return readLog((log, end, records) -> log.getTombstones().hasKeyConflict(keyHash, postId));
  }

  /** Returns the ids of this device's posts in the log, in an unsigned, inclusive range. */
  Set<Long> findOwnPostIds(long minPostId, long maxPostId) {
    return readLog(
        (log, end, records) -> {
          Set<Long> postIds = new TreeSet<>();
          records
              .getView()
              .findPosts(context.self().value(), minPostId, maxPostId)
              .forEach(post -> postIds.add(post.postId()));
          return postIds;
        });
  }

  private static List<StoredMessage> readMessages(
      OpenLog log,
      RecordReader records,
      ByteBuffer buffer,
      long afterOffset,
      long count,
      int maxPayloadBytes)
      throws IOException {
    List<StoredMessage> messages = new ArrayList<>();
    RowCursor rows = records.getView().scanOffsets(afterOffset + 1);
    long payloadBytes = 0;
    while (messages.size() < count) {
      long offset = afterOffset + messages.size() + 1;
      long[] row = rows.readRow();
      if (row == null) {
        throw new IndexDamagedException("the index lacks offset " + offset);
      }
      Extent extent = new Extent(row);
      if (offset <= extent.getLastOffset() && extent.isGap(offset)) {
        break;
      }
      if (!messages.isEmpty()
          && followsUnmarkedGap(log, new MemberId(extent.getAuthor()), extent.getFirstSequence())) {
        break;
      }
      // A result that ended inside a record would make the next call read that record again.
      if (payloadBytes + extent.getBodyBytes() > maxPayloadBytes && !messages.isEmpty()) {
        break;
      }
      long laterCount = afterOffset + count - extent.getLastOffset();
      RecordBody recent =
          laterCount < RecentRecords.MAX_TOTAL_MESSAGE_COUNT
              ? log.findRecentBody(extent.getPosition())
              : null;
      if (recent != null) {
        records.cacheBody(extent.getPosition(), recent);
      } else {
        // The later records are assumed to be like this one, with a header of half a body at most.
        long laterBytes =
            laterCount * extent.getBodyBytes() / Math.max(1, extent.getCount()) * 3 / 2;
        records.loadBody(extent, buffer, laterBytes);
      }
      for (; offset <= extent.getLastOffset() && messages.size() < count; offset++) {
        long sequence = extent.getSequence(offset);
        RecordReader.Message message;
        try {
          message = records.readMessage(extent, sequence);
        } catch (UnreadableFileException e) {
          return messages; // The check of the segment calls the delivery listener.
        }
        if (message == null) {
          message = new HistoryReader(log, records).findRepeat(extent, sequence);
        }
        if (message == null) {
          return messages;
        }
        payloadBytes += message.getPost().payload().remaining();
        if (payloadBytes > maxPayloadBytes && !messages.isEmpty()) {
          return messages;
        }
        messages.add(
            message.toStoredMessage(offset, extent.getPrefixHash(sequence), extent.getArrival()));
      }
    }
    return messages;
  }

  private static void requireUnprunedOffset(IndexView view, long offset) {
    if (offset < view.getFloor().lastOffset()) {
      throw new PrunedOffsetException(offset, view.getFloor().lastOffset());
    }
  }

  private <T> T readLog(LogOperation<T> operation) {
    while (true) {
      OpenLog log = logSupplier.get().getOpenLog();
      // Read before the view of the index, which therefore covers it.
      LogPrefix end = log.getDurableEnd();
      try {
        return Objects.requireNonNull(log.readIndex(records -> operation.apply(log, end, records)));
      } catch (IOException e) {
        if (log == logSupplier.get().getOpenLog()) {
          throw context.reportFailure("read messages", logSupplier.get().getDirectory(), e);
        } else if (log.isIndexDamaged() && e instanceof IndexDamagedException) {
          // The rebuild has ended, so the read is repeated, but the damage is still a disk fault.
          context.reportFailure("read messages", logSupplier.get().getDirectory(), e);
        }
      }
    }
  }

  private interface LogOperation<T> {
    T apply(OpenLog log, LogPrefix durableEnd, RecordReader records) throws IOException;
  }
}
