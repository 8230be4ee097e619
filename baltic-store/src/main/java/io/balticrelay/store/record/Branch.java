package io.balticrelay.store.record;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.ChannelLog.DamagedSpan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive messages of a feed, from its first message, from a fork or from a floor. */
public final class Branch {
  /** The number of words in {@link #writeTo}. */
  public static final int WORD_COUNT = 20;

  private static final int HASH_WORD_COUNT = Hash.BYTES / Long.BYTES;

  // The flags' word. Its lowest bit is unused: format 3 set it below a floor of any reason.
  private static final int TIMESTAMP_SHIFT = 2;
  private static final long TIMESTAMP_MASK = (1L << 55) - 1;
  private static final long REASON_REVERSED_FLAG = 1L << 57;
  private static final int KIND_SHIFT = 58;
  private static final int REASON_SHIFT = 60;
  private static final long SUPERSEDED_FLAG = 1L << 62;

  private static final long MIGRATED_FLAG = 1L << 63;

  private final int index;
  private final long firstSequence;

  /** A position in the log's record that began the branch. */
  private final long startPosition;

  /** The branch that has the predecessor of the first message, or {@link Placement#NO_BRANCH}. */
  private int parent;

  private long lastSequence;
  private Hash lastHash = Hash.ZERO;
  private long maxTimestamp;

  /** Whether a pruned floor above its end has removed the branch from the vector. */
  private boolean isSuperseded;

  /** Whether readers must be told of the floor at which the branch began. */
  private boolean isAfterGap;

  /**
   * Whether the floor at which the branch began was of format 3, and became pruned without a gap.
   */
  private boolean isFloorMigrated;

  // The last message that is pruned, or else the floor at which the branch began; 0 for neither.
  private long floorSequence;
  private Hash floorHash = Hash.ZERO;
  private long floorClock;

  /** Negative in rows that were written without it. It shares a word with the flags. */
  private long floorTimestamp = -1;

  /** The hash of the floor at which the branch began, which pruning does not change. */
  private Hash originHash = Hash.ZERO;

  /** The reason of the floor at which the branch began. */
  private FeedFloor.Reason originReason = FeedFloor.Reason.UNKNOWN;

  /** Whether that floor was added as pruned and is now excluded, or the reverse. */
  private boolean isReasonReversed;

  // Not stored, because each start checks the damaged segments.
  private @Nullable BitSet lostMessages;

  /** The last message that is intact with all its predecessors, or -1 if the parent's is not. */
  private long lastIntactSequence;

  private Kind kind = Kind.NORMAL;

  /** For whom a branch holds its messages. */
  public enum Kind {
    NORMAL(0),
    /** Only for peers: the application has excluded the messages, and they have no offsets. */
    HIDDEN(1),
    /** Only for readers: it gives offsets to the messages of a hidden branch. */
    COPY(2);

    final int code;

    Kind(int code) {
      this.code = code;
    }

    static Kind fromCode(int code) {
      return code == HIDDEN.code ? HIDDEN : code == COPY.code ? COPY : NORMAL;
    }
  }

  /** Creates an empty branch. */
  public Branch(int index, int parent, long firstSequence, long startPosition, long maxTimestamp) {
    this.index = index;
    this.parent = parent;
    this.firstSequence = firstSequence;
    this.startPosition = startPosition;
    this.maxTimestamp = maxTimestamp;
    lastSequence = firstSequence - 1;
  }

  /** Reads the words of {@code row} from {@code start}. */
  public static Branch readFrom(int index, long[] row, int start) {
    int word = start;
    Branch branch = new Branch(index, (int) row[word++], row[word++], row[word++], row[word++]);
    branch.lastSequence = row[word++];
    long flags = row[word++];
    branch.isSuperseded = (flags & SUPERSEDED_FLAG) != 0;
    branch.originReason = FeedFloor.Reason.fromCode((int) (flags >>> REASON_SHIFT) & 3);
    branch.kind = Kind.fromCode((int) (flags >>> KIND_SHIFT) & 3);
    branch.isReasonReversed = (flags & REASON_REVERSED_FLAG) != 0;
    branch.isAfterGap = (flags & 2) != 0;
    branch.isFloorMigrated = (flags & MIGRATED_FLAG) != 0;
    branch.floorTimestamp = ((flags >>> TIMESTAMP_SHIFT) & TIMESTAMP_MASK) - 1;
    branch.floorSequence = row[word++];
    branch.floorClock = row[word++];
    branch.lastHash = readHash(row, word);
    branch.floorHash = readHash(row, word + HASH_WORD_COUNT);
    branch.originHash = readHash(row, word + 2 * HASH_WORD_COUNT);
    return branch;
  }

  /** Most branches have no floor, and share {@link Hash#ZERO}. */
  private static Hash readHash(long[] row, int start) {
    return (row[start] | row[start + 1] | row[start + 2] | row[start + 3]) == 0
        ? Hash.ZERO
        : new Hash(row[start], row[start + 1], row[start + 2], row[start + 3]);
  }

  /** Writes {@link #WORD_COUNT} words to {@code row}, from {@code start}. */
  public void writeTo(long[] row, int start) {
    int word = start;
    row[word++] = parent;
    row[word++] = firstSequence;
    row[word++] = startPosition;
    row[word++] = maxTimestamp;
    row[word++] = lastSequence;
    row[word++] =
        (isSuperseded ? SUPERSEDED_FLAG : 0)
            | (isReasonReversed ? REASON_REVERSED_FLAG : 0)
            | (isFloorMigrated ? MIGRATED_FLAG : 0)
            | ((long) originReason.code << REASON_SHIFT)
            | ((long) kind.code << KIND_SHIFT)
            | ((floorTimestamp + 1) << TIMESTAMP_SHIFT)
            | (isAfterGap ? 2 : 0);
    row[word++] = floorSequence;
    row[word++] = floorClock;
    for (Hash hash : new Hash[] {lastHash, floorHash, originHash}) {
      row[word++] = hash.word0();
      row[word++] = hash.word1();
      row[word++] = hash.word2();
      row[word++] = hash.word3();
    }
  }

  public int getIndex() {
    return index;
  }

  public Kind getKind() {
    return kind;
  }

  public void setKind(Kind kind) {
    this.kind = kind;
  }

  public int getParent() {
    return parent;
  }

  public void setParent(int parent) {
    this.parent = parent;
  }

  public long getStartPosition() {
    return startPosition;
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  public long getLastSequence() {
    return lastSequence;
  }

  public Hash getLastHash() {
    return lastHash;
  }

  public long getMaxTimestamp() {
    return maxTimestamp;
  }

  public boolean isSuperseded() {
    return isSuperseded;
  }

  public void setSuperseded(boolean isSuperseded) {
    this.isSuperseded = isSuperseded;
  }

  public FeedFloor.Reason getFloorReason() {
    return isPruned() ? FeedFloor.Reason.PRUNED : originReason;
  }

  public void setOriginReason(FeedFloor.Reason originReason) {
    isReasonReversed ^=
        this.originReason != FeedFloor.Reason.UNKNOWN && this.originReason != originReason;
    this.originReason = originReason;
  }

  /** Returns whether retention, and not {@code since}, first caused the floor. */
  public boolean isFloorFromRetention() {
    return isPruned() || (originReason == FeedFloor.Reason.PRUNED) != isReasonReversed;
  }

  public boolean isEmpty() {
    return lastSequence < firstSequence;
  }

  public void setFloorMigrated(boolean isFloorMigrated) {
    this.isFloorMigrated = isFloorMigrated;
  }

  /** Returns whether the branch began at a floor of format 3 for which no offset is a gap. */
  public boolean isAfterUnmarkedFloor() {
    return hasOpenFloor()
        && !isAfterGap
        && (isFloorMigrated || originReason == FeedFloor.Reason.UNKNOWN);
  }

  public boolean isAfterGap() {
    return isAfterGap;
  }

  public void markAfterGap() {
    isAfterGap = true;
  }

  /** Returns whether the branch has no message yet, and its first will follow a gap. */
  public boolean isGapPending() {
    return isAfterGap && hasOpenFloor() && isEmpty();
  }

  /** Like {@link #isGapPending}, but also once messages without offsets have reached the floor. */
  public boolean isPrunedGapPending() {
    return isAfterGap && isEmpty() && originReason == FeedFloor.Reason.PRUNED;
  }

  /** Returns an upper bound on the timestamps of the pruned messages, or of the floor. */
  public long getFloorTimestamp() {
    return floorTimestamp >= 0 ? floorTimestamp : isPruned() ? maxTimestamp : floorClock;
  }

  public long getFloorSequence() {
    return floorSequence;
  }

  public Hash getFloorHash() {
    return floorHash;
  }

  public Hash getOriginHash() {
    return originHash;
  }

  public long getFloorClock() {
    return floorClock;
  }

  public boolean isPruned() {
    return floorSequence >= firstSequence;
  }

  /** Returns whether the branch starts at a floor that older messages can still reach. */
  public boolean hasOpenFloor() {
    return parent == Placement.NO_BRANCH && floorSequence > 0 && !isPruned();
  }

  /** Returns whether the log has never held the predecessor of the branch's first message. */
  public boolean isDetached() {
    return parent == Placement.NO_BRANCH && firstSequence > 1;
  }

  public boolean hasFloor() {
    return kind != Kind.COPY && (isPruned() || hasOpenFloor());
  }

  public void raiseFloor(long sequence, Hash hash, long clock, long timestamp) {
    floorTimestamp = timestamp;
    floorSequence = sequence;
    maxTimestamp = sequence < firstSequence ? Math.max(maxTimestamp, timestamp) : maxTimestamp;
    originHash = sequence < firstSequence ? hash : originHash;
    floorHash = sequence == lastSequence && sequence >= firstSequence ? lastHash : hash;
    floorClock = Math.max(floorClock, clock);
    if (lostMessages != null) {
      lostMessages.clear(0, (int) (sequence - firstSequence + 1));
    }
  }

  /** Forgets the messages above the floor. */
  public void truncateToFloor() {
    lastSequence = Math.max(floorSequence, firstSequence - 1);
    lastHash = floorHash;
  }

  public void extendTo(long sequence, Hash hash, long timestamp) {
    lastSequence = sequence;
    lastHash = hash;
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    isSuperseded = false;
  }

  /** Returns whether the index has the message, which may be damaged. */
  public boolean hasSequence(long sequence) {
    return sequence >= getFirstHeldSequence() && sequence <= lastSequence;
  }

  public long getFirstHeldSequence() {
    return Math.max(firstSequence, floorSequence + 1);
  }

  /** Returns whether the message is intact, together with all its held predecessors. */
  public boolean isAvailable(long sequence) {
    return sequence >= getFirstHeldSequence() && sequence <= lastIntactSequence;
  }

  public long getLastIntactSequence() {
    return lastIntactSequence;
  }

  public void updateAvailability(boolean isPredecessorIntact) {
    int lostIndex = lostMessages == null ? -1 : lostMessages.nextSetBit(0);
    long end = lostIndex < 0 ? lastSequence : firstSequence + lostIndex - 1;
    lastIntactSequence = kind != Kind.COPY && (isPredecessorIntact || isPruned()) ? end : -1;
  }

  public boolean hasLostMessages() {
    return lostMessages != null && !lostMessages.isEmpty();
  }

  public List<DamagedSpan> listLostSpans(MemberId author) {
    List<DamagedSpan> spans = new ArrayList<>();
    BitSet lost = lostMessages == null ? new BitSet(0) : lostMessages;
    for (int start = lost.nextSetBit(0), end; start >= 0; start = lost.nextSetBit(end)) {
      end = lost.nextClearBit(start);
      spans.add(new DamagedSpan(author, firstSequence + start, firstSequence + end - 1));
    }
    return spans;
  }

  /** Returns the first lost message from {@code minSequence}, or else the branch's next number. */
  public long findLostOrNextSequence(long minSequence) {
    int lostIndex =
        lostMessages == null
            ? -1
            : lostMessages.nextSetBit((int) Math.max(0, minSequence - firstSequence));
    return lostIndex < 0 ? lastSequence + 1 : firstSequence + lostIndex;
  }

  public boolean isLost(long sequence) {
    return lostMessages != null && lostMessages.get((int) (sequence - firstSequence));
  }

  /** Returns whether all held messages up to {@code sequence} are lost. */
  public boolean isLostUpTo(long sequence) {
    return lostMessages != null
        && lostMessages.nextClearBit((int) (getFirstHeldSequence() - firstSequence))
            > sequence - firstSequence;
  }

  public void setLost(long sequence, boolean isLost) {
    if (hasSequence(sequence)) {
      lostMessages = lostMessages == null ? new BitSet(0) : lostMessages;
      lostMessages.set((int) (sequence - firstSequence), isLost);
    }
  }
}
