package io.balticrelay.protocol.port;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.PrefixIndex;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One channel's messages. The log holds a message only with its predecessors, back to the feed's
 * first message or to a {@link FeedFloor}, and with its dependencies in this channel. An author's
 * messages form a chain, or a tree if the author has reused a sequence number. The application sees
 * them in append order, without those whose post id and payload are already in their feed, pruned
 * or not. It compares them only in a forked feed, and where the header marks a possible repeat.
 */
public interface ChannelLog {
  /** The limit on one feed's branches, which bounds what a faulty author can cost. */
  int MAX_BRANCH_COUNT = 256;

  /** Returns a snapshot of the version vector, in unsigned order of the authors. */
  default List<FeedPosition> getHeads() {
    return getHeads(0, -1);
  }

  /** Returns the heads of an inclusive range of author ids that consists of one binary prefix. */
  List<FeedPosition> getHeads(long fromAuthor, long toAuthor);

  /** Returns the heads of one feed, in the order in which this log began their branches. */
  List<FeedPosition> getHeads(MemberId author);

  /** Returns the held ends of branches that have left the vector, below a pruned floor. */
  default List<FeedPosition> getSupersededHeads() {
    return List.of();
  }

  /** Summarizes {@link #getHeads(long, long)} by {@link FeedPosition#getFingerprint}. */
  SetSummary summarizeHeads(long fromAuthor, long toAuthor);

  /**
   * Returns the feeds' highest floors that are above all their heads. Comparisons treat them as
   * heads, so that a peer learns of a feed of which no message is left.
   */
  PrefixIndex<FeedPosition> getFloorEnds();

  /** Returns the sum of {@link FeedPosition#getFingerprint} over the heads and the floor ends. */
  default long getVectorHash() {
    return summarizeHeads(0, -1).hash() + getFloorEnds().summarizeItems().hash();
  }

  /** Returns the hash of {@code head}, which is in the current vector. */
  Hash getHeadHash(FeedPosition head);

  /** Returns whether the log holds the message. It holds none at or below a floor. */
  boolean contains(FeedPosition position);

  /** Returns whether two held messages of one feed are known to be on the same branch. */
  default boolean areOnOneBranch(FeedPosition first, FeedPosition second) {
    return countBranches(first.author()) <= 1;
  }

  /** Returns the credential of {@code author}, or null if the log has no message or floor of it. */
  @Nullable Credential getCredential(MemberId author);

  /**
   * Returns an upper bound on the timestamps of the messages and floors of {@code author}, or
   * {@link Long#MAX_VALUE} if none is known.
   */
  default long getMaxTimestamp(MemberId author) {
    return Long.MAX_VALUE;
  }

  /** Returns the timestamp and clock of the header with the highest clock, even if it is pruned. */
  @Nullable MessageHeader getNewestHeader();

  /**
   * Returns the highest clock in the log's first record with an offset, or 0 if that is pruned.
   *
   * @throws StoreException if a read fails
   */
  default long getFirstClock() {
    return 0;
  }

  /** Appends, atomically, those messages of {@code range} that the log lacks. */
  AppendResult appendRange(VerifiedRange range);

  /** Returns the number of the feed's branches, of which each floor has begun one. */
  int countBranches(MemberId author);

  /** Returns whether the log holds a message of {@code author}, or has pruned or lost one. */
  default boolean hasHeldMessages(MemberId author) {
    return countBranches(author) > 0;
  }

  /**
   * Makes later appends hide the messages below each excluded floor that {@code isHiddenFloor}
   * accepts. Hidden messages are served to peers, and have no offsets.
   */
  default void setHiddenFloorTest(Predicate<FeedFloor> isHiddenFloor) {}

  /**
   * Makes {@link #deliverHiddenMessages} stop at a merge of a missing branch that {@code isAwaited}
   * accepts.
   */
  default void setAwaitedBranchTest(BiPredicate<MemberId, Dependency> isAwaited) {}

  /** Returns whether {@link #deliverHiddenMessages} has work left, or a read has failed. */
  default boolean hasHiddenMessages(long sinceMillis) {
    return false;
  }

  /**
   * Gives offsets to one record of the hidden branches that {@code sinceMillis} does not wholly
   * exclude. Returns false if it has found none that is readable.
   */
  default boolean deliverHiddenMessages(long sinceMillis) {
    return false;
  }

  /** Returns whether the feed has fewer than {@link #MAX_BRANCH_COUNT} branches. */
  default boolean canAddBranch(MemberId author) {
    return countBranches(author) < MAX_BRANCH_COUNT;
  }

  /**
   * Reads from the chain that leads to {@code head}, starting at {@code firstSequence}, and blocks
   * on the disk. The range ends at a message whose signature is stored (the end of an appended
   * range): the last such one within {@code lastSequence}, {@code maxPayloadBytes} and the limits
   * of {@link MessageRange}, or else the first one beyond them. It has the credential if it starts
   * directly above a floor.
   *
   * @return null for any failure
   */
  @Nullable MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes);

  /**
   * Answers {@code queries} in order, off the protocol thread, with ranges as of {@link
   * #readRange}. It stops after the range that reaches {@code maxEncodedBytes}, so the last result
   * may be partial, and later queries have none.
   *
   * @param callback runs later on the protocol thread
   */
  void readRanges(
      List<RangeQuery> queries, int maxEncodedBytes, Consumer<List<RangeResult>> callback);

  /** Reads one post, or returns null, as {@link #readRange} does. */
  default @Nullable Post readPost(FeedPosition position) {
    MessageRange range = readRange(position, position.sequence(), position.sequence(), 0);
    return range == null ? null : range.posts().get(0);
  }

  /**
   * Returns the position of this device's own post {@code postId}, or null.
   *
   * @throws StoreException if a read fails, since a wrong null would duplicate the post
   */
  @Nullable FeedPosition findOwnPost(long postId);

  /**
   * Returns whether an own post with the id {@code postId} has a tombstone.
   *
   * @throws StoreException if a read fails
   */
  default boolean hasPrunedOwnId(long postId) {
    return false;
  }

  /** Like {@link #hasPrunedOwnId}, but also compares the content. */
  default boolean hasPrunedOwnPost(Post post) {
    return false;
  }

  /** Returns whether the own message that {@code named} names has a readable tombstone. */
  default boolean hasPrunedOwnMessage(Dependency named) {
    return false;
  }

  /**
   * Returns {@link HeaderExtension#encodeRepeatMarks} for an own {@code post} that the log does not
   * hold, on the branch that ends at {@code head}.
   *
   * @throws StoreException if a read fails
   */
  default ByteString findRepeatMarks(Post post, @Nullable FeedPosition head) {
    return ByteString.EMPTY;
  }

  /** Returns, for each feed with damaged messages, the end of its longest branch that has one. */
  default Map<MemberId, Long> getDamagedFeedLengths() {
    return Map.of();
  }

  /** Consecutive messages of one feed that are damaged. */
  record DamagedSpan(MemberId author, long firstSequence, long lastSequence) {
    public boolean contains(DamagedSpan other) {
      return author.equals(other.author)
          && firstSequence <= other.firstSequence
          && other.lastSequence <= lastSequence;
    }
  }

  /** Returns the messages that the store has found damaged, and that no peer has repaired. */
  default List<DamagedSpan> getDamagedSpans() {
    return List.of();
  }

  /** Makes the damaged messages in {@code spans} gaps for readers, until the log is closed. */
  default void setForgottenSpans(List<DamagedSpan> spans) {}

  /** Returns the first message from {@code minSequence} on any branch with {@link Post#getTag}. */
  @Nullable FeedPosition findMessage(MemberId author, long minSequence, int tag);

  /** Returns whether {@link #findMessage} has a result. It need not read that message. */
  default boolean containsMessage(MemberId author, long minSequence, int tag) {
    return findMessage(author, minSequence, tag) != null;
  }

  /**
   * Finds the last {@code maxCount} messages that precede {@code before} in conversation order,
   * newest first. It stops after the one with which {@link Post#getMaxMessageBytes} sums to {@code
   * maxBytes}.
   *
   * @param callback runs later on the protocol thread, with null after a failed read
   */
  void findNewestMessages(
      @Nullable ConversationPosition before,
      int maxCount,
      long maxBytes,
      Consumer<@Nullable List<FeedPosition>> callback);

  /**
   * Finds the time at which the last {@code messageCount} messages in conversation order begin, or
   * 0 if the log has no more than those.
   *
   * @param callback runs later on the protocol thread, with 0 after a failed read
   */
  default void findRecentTimestamp(long messageCount, LongConsumer callback) {
    callback.accept(MessageHeader.MAX_CLOCK);
  }

  /** Returns the floors of a feed, at most one for each branch, also if no message is left. */
  List<FeedFloor> getFloors(MemberId author);

  /**
   * Returns the floor at which the held chain to {@code position} starts. Returns null if that is
   * the feed's first message, or if the log does not hold {@code position}.
   *
   * @throws StoreException if a read fails
   */
  @Nullable FeedFloor findChainFloor(FeedPosition position);

  /**
   * Returns the floors of all feeds that {@link #addFloor} has added and pruning has not raised.
   */
  List<FeedFloor> getOpenFloors();

  /**
   * Returns whether the log has pruned the message at {@code position}.
   *
   * @param contentHash the {@link Post#hashContent} of that message
   */
  TombstoneResult findTombstone(FeedPosition position, long contentHash);

  /** Returns whether the sequence number of {@code position} is at most that of a floor. */
  default boolean isBelowFloor(FeedPosition position) {
    for (FeedFloor floor : getFloors(position.author())) {
      if (position.sequence() <= floor.sequence()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Lets the successors of {@code floor} be appended, unless the log holds that message, or changes
   * the reason of an open floor. It deletes nothing, and the floor disappears when an append
   * reaches it. Below a pruned floor, heads leave the vector until they are extended, and older
   * messages that are appended do not reach the application.
   *
   * @param isGap whether the application must be told of missing messages before it gets later ones
   * @param isGapDeferred for a floor without a known successor: a reader from the start is told
   *     only before the first one, and not by the gap of {@code isGap}
   * @return false if the feed has {@link #MAX_BRANCH_COUNT} branches
   */
  boolean addFloor(FeedFloor floor, boolean isGap, boolean isGapDeferred);

  default boolean addFloor(FeedFloor floor, boolean isGap) {
    return addFloor(floor, isGap, false);
  }

  /**
   * Finds a late message on the chain to {@code head} such that it and all held messages before it
   * have timestamps below {@code sinceMillis}, and were appended before {@link #getAppendPosition}
   * was {@code endPosition}; or else the chain's floor. A message without a timestamp is below no
   * {@code sinceMillis} but {@link Long#MAX_VALUE}.
   *
   * @param callback runs later on the protocol thread, with null if there is neither
   */
  void findFloor(
      FeedPosition head,
      long sinceMillis,
      long endPosition,
      Consumer<@Nullable FeedFloor> callback);

  /** Returns the number of messages and gaps that the log has given to the application. */
  long getLastOffset();

  /** Returns an upper bound on the {@link #getAppendPosition} of all deleted messages. */
  default long getFloorPosition() {
    return getAppendPosition();
  }

  /** Returns a value that grows with each append, across restarts and pruning. */
  long getAppendPosition();

  /**
   * Returns a hash of the delivered messages in the records before {@code position}. It tells a log
   * from one that has reached that position with other messages.
   *
   * @throws StoreException if a read fails; the log's end needs none
   */
  default int hashMessagesBefore(long position) {
    return 0;
  }

  /**
   * Deletes messages that were appended before {@link #getAppendPosition} was {@code position}, and
   * no others. It stops before an own post that is not yet saved, and removes the other copies of
   * saved ones. It may finish later, and may leave some to a later call with a higher position.
   */
  void pruneBefore(long position);

  /**
   * Applies {@link #pruneBefore} so that the channel's files take at most {@code maxBytes}. The log
   * must be a {@link MessageStore#markCache cache}. Repeated calls are cheap.
   */
  default void evictMessages(long maxBytes) {}

  /** Returns whether {@link #pruneBefore} has yet to finish. */
  default boolean isPruning() {
    return false;
  }

  /**
   * Keeps {@code proof}, an encoded retention policy, with the log's floors, so that it outlasts
   * the channel's state. It is durable before a later pruning deletes a message.
   */
  void storeRetentionProof(byte[] proof);

  /** Returns the last value of {@link #storeRetentionProof}, or an empty array. */
  byte[] getRetentionProof();

  /**
   * Returns the length that a feed has once its damaged messages are repaired, or 0 without any.
   */
  default long getDamagedFeedLength(MemberId author) {
    return 0;
  }

  /** Returns the number of held messages. */
  long getMessageCount();

  /** Returns the sum of the held payloads' sizes. */
  long getPayloadBytes();

  /** The outcome of {@link #findTombstone}. */
  enum TombstoneResult {
    PRUNED,
    /** The log has held the feed from its start, and that message was not part of it. */
    NEVER_HELD,
    UNKNOWN
  }

  /** The outcome of an append. */
  enum AppendResult {
    /** At least one message was new. */
    APPENDED,
    /** The log holds the last message, or has it as a floor. */
    DUPLICATE,
    /**
     * The log lacks the message that {@link MessageRange#previousHash} names, or a dependency of
     * the first new message in this channel that is above all floors.
     */
    MISSING_PREDECESSOR,
    /** The range would start a branch beyond {@link #MAX_BRANCH_COUNT}. */
    TOO_MANY_BRANCHES
  }
}
