package io.balticrelay.store.index;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.Placement;
import io.balticrelay.store.record.RecordHeader;
import io.balticrelay.store.row.Rows.PostRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides where messages belong in one feed. Short hashes and checksums from the index only select
 * candidates; identity is decided by the hashes and payloads in the records. The exceptions are a
 * damaged candidate, and the replay of store format 2, whose offsets must not change.
 */
public final class FeedMatcher {
  /** Bounds the size of a header. */
  private static final int MAX_KNOWN_BRANCH_COUNT = 16;

  private final Feed feed;
  private final RecordReader records;
  private final IndexView.FeedCursor extents;

  public FeedMatcher(Feed feed, RecordReader records) {
    this.feed = feed;
    this.records = records;
    this.extents = records.getView().new FeedCursor(feed.getAuthor().value());
  }

  /** The outcome of an append, and for {@link AppendResult#APPENDED} the record to write. */
  public record AppendPlan(
      AppendResult result, VerifiedRange range, @Nullable RecordHeader header) {}

  /** What an append has for its placements, and a replay of store format 2 lacks. */
  private record Append(
      VerifiedRange verified,
      Tombstones tombstones,
      boolean hasRetention,
      Predicate<FeedFloor> isHiddenFloor,
      ArrivalClassifier classifier) {}

  /**
   * With {@code hasRetention}, the author may have pruned messages that this log still holds.
   * {@code isHiddenFloor} is the value of {@link ChannelLog#setHiddenFloorTest}.
   */
  public AppendPlan planAppend(
      ChannelId channel,
      VerifiedRange verified,
      Tombstones tombstones,
      boolean hasRetention,
      Predicate<FeedFloor> isHiddenFloor)
      throws IOException {
    int skippedCount = countSkippedMessages(verified);
    if (skippedCount == verified.hashes().size()) {
      return new AppendPlan(AppendResult.DUPLICATE, verified, null);
    }
    VerifiedRange missing = verified.removePrefix(skippedCount);
    MessageRange range = missing.range();
    Branch previous = findAttachment(range.firstSequence() - 1, range.previousHash());
    if ((previous == null && range.firstSequence() > 1)
        || !hasDependencies(channel, range.posts().get(0))) {
      return new AppendPlan(AppendResult.MISSING_PREDECESSOR, missing, null);
    }
    RecordHeader header =
        RecordHeader.fromRange(
            missing, previous == null ? Placement.NO_BRANCH : previous.getIndex());
    int branchCount =
        placeMessages(
            header,
            previous,
            new Append(
                missing,
                tombstones,
                hasRetention,
                isHiddenFloor,
                new ArrivalClassifier(channel, feed, records)));
    boolean isAnyWithheld = withholdPossibleRepeats(header, range, tombstones, hasRetention);
    return branchCount > Math.max(feed.getBranches().size(), ChannelLog.MAX_BRANCH_COUNT)
        ? new AppendPlan(AppendResult.TOO_MANY_BRANCHES, missing, null)
        : new AppendPlan(
            AppendResult.APPENDED,
            missing,
            isAnyWithheld
                    || (tombstones.hasDroppedRows() && followsBackfill(header, previous))
                    || (Placement.getArrival(header.placements()[0]) != Arrival.BACKFILL
                        && mergesUnheldBranch(channel, range.posts().get(0), previous))
                ? header.withGap()
                : header);
  }

  /**
   * Returns whether a message of {@code header} is beside a floor, and its predecessor is backfill.
   * The latter was taken for that floor's ancestor, but may be on the side branch too.
   */
  private boolean followsBackfill(RecordHeader header, @Nullable Branch previous)
      throws IOException {
    long previousSequence = header.firstSequence() - 1;
    boolean isAfterBackfill = false;
    if (previous != null && previous.isAvailable(previousSequence)) {
      Extent extent =
          records
              .getView()
              .getExtent(feed.getAuthor().value(), previous.getIndex(), previousSequence);
      isAfterBackfill = extent.getArrival() == Arrival.BACKFILL;
    }
    for (int placement : header.placements()) {
      Arrival arrival = Placement.getArrival(placement);
      if (isAfterBackfill && arrival == Arrival.RECOVERED) {
        return true;
      }
      isAfterBackfill =
          Placement.isRepeated(placement) ? isAfterBackfill : arrival == Arrival.BACKFILL;
    }
    return false;
  }

  /**
   * Changes the placements of the posts that a cache may have delivered, but has no tombstone of. A
   * post that its author has signed as a repeat gets no offset. If the author could not know, the
   * post becomes backfill.
   *
   * @return whether a post has become backfill, so that a gap must precede the record
   */
  private boolean withholdPossibleRepeats(
      RecordHeader header, MessageRange range, Tombstones tombstones, boolean hasRetention)
      throws IOException {
    long lostMillis = findLostTombstoneMillis(header, tombstones);
    if (!tombstones.hasDroppedRows() && lostMillis < 0) {
      return false;
    }
    // Only a message that the log has had can be the original of a duplicate.
    boolean mayRepeat = mayRepeatWithoutFork(range, hasRetention, findLowestSequence());
    List<Integer> sideBranchEnds =
        feed.listSideBranchEnds(
            new FeedPosition(feed.getAuthor(), range.firstSequence() - 1, range.previousHash()));
    boolean isAnyWithheld = false;
    for (int index = 0; index < header.getCount(); index++) {
      Post post = range.posts().get(index);
      int placement = header.placements()[index];
      int branch = Placement.getBranch(placement);
      if (Placement.isRepeated(placement)
          || Placement.getArrival(placement) == Arrival.BACKFILL
          || (branch < feed.getBranches().size()
              && feed.getBranches().get(branch).hasSequence(range.firstSequence() + index))
          || (!mayRepeat
              && HeaderExtension.getKnownBranchEnds(post.header()).containsAll(sideBranchEnds))
          || (header.timestamps()[index] > lostMillis
              && !PostCopies.mayHaveDroppedTombstone(tombstones, feed.getAuthor(), post))) {
        continue;
      }
      boolean isRepeat = HeaderExtension.isRepeat(post.header());
      isAnyWithheld |= !isRepeat;
      header.placements()[index] =
          Placement.encodePlacement(
              branch,
              Placement.isFloor(placement),
              isRepeat,
              Placement.getKind(placement),
              isRepeat ? Placement.getArrival(placement) : Arrival.BACKFILL);
    }
    return isAnyWithheld;
  }

  /**
   * Returns the timestamp up to which own messages were pruned, if {@code header} starts no later
   * and their tombstones may be lost; or else -1. A restored outbox can have their drafts.
   */
  private long findLostTombstoneMillis(RecordHeader header, Tombstones tombstones)
      throws IOException {
    long prunedMillis = -1;
    for (Branch branch : feed.getBranches()) {
      prunedMillis =
          branch.isPruned() ? Math.max(prunedMillis, branch.getFloorTimestamp()) : prunedMillis;
    }
    return header.timestamps()[0] <= prunedMillis
            && tombstones.isOwn(feed.getAuthor())
            && tombstones.mayLackOwnPost(records.getView().getFloor().lastOffset())
        ? prunedMillis
        : -1;
  }

  /**
   * Prepares a stored header, and fills in the placements of format 2.
   *
   * @return the branch of its predecessor, {@link Placement#NO_BRANCH} if it needs none, or null if
   *     the record does not fit the feed, as after the loss of an earlier header in both its files
   */
  @Nullable Integer planReplay(RecordHeader header) throws IOException {
    long previousSequence = header.firstSequence() - 1;
    Branch previous = null;
    for (Branch branch : feed.getBranches()) {
      if (previous == null
          && (header.format() == 2 || branch.getIndex() == header.previousBranch())
          && hasShortHash(branch, previousSequence, header.previousShortHash())) {
        previous = branch;
      }
    }
    boolean isValid =
        (previous != null || previousSequence == 0)
            && (header.format() == 2
                ? placeMessages(header, previous, null) <= Placement.MAX_BRANCH_COUNT
                : hasValidPlacements(header, previous));
    return !isValid
        ? null
        : Integer.valueOf(previous == null ? Placement.NO_BRANCH : previous.getIndex());
  }

  /**
   * Returns the branch on which {@code position} is available and readable, or null.
   *
   * @param isVerified whether the log has just written or read that message. In a feed with one
   *     branch, no other message can have replaced it, so the index suffices.
   */
  public @Nullable Branch findAvailableBranch(FeedPosition position, boolean isVerified)
      throws IOException {
    long sequence = position.sequence();
    for (Branch branch : feed.getBranches()) {
      if (branch.isAvailable(sequence)
          && hasShortHash(branch, sequence, (int) (position.hashHigh() >>> Integer.SIZE))) {
        if (isVerified && feed.getBranches().size() == 1) {
          return branch;
        }
        Hash hash = records.readHash(feed.getAuthor(), branch, sequence);
        if (hash != null && position.equals(new FeedPosition(feed.getAuthor(), sequence, hash))) {
          return branch;
        }
      }
    }
    return null;
  }

  /** Implements {@link ChannelLog#findMessage}, up to {@code maxSequence}. */
  public @Nullable FeedPosition findMessage(long minSequence, long maxSequence, int tag)
      throws IOException {
    FeedPosition first = null;
    for (Branch branch : feed.getBranches()) {
      long sequence =
          findTag(branch, minSequence, first == null ? maxSequence : first.sequence() - 1, tag);
      Hash hash = sequence == 0 ? null : records.readHash(feed.getAuthor(), branch, sequence);
      first = hash == null ? first : new FeedPosition(feed.getAuthor(), sequence, hash);
    }
    return first;
  }

  /** Implements {@link ChannelLog#containsMessage} with the index alone. */
  public boolean containsMessage(long minSequence, int tag) throws IOException {
    for (Branch branch : feed.getBranches()) {
      if (findTag(branch, minSequence, Long.MAX_VALUE, tag) > 0) {
        return true;
      }
    }
    return false;
  }

  private long findTag(Branch branch, long minSequence, long maxSequence, int tag)
      throws IOException {
    return records
        .getView()
        .findTag(
            feed.getAuthor().value(),
            branch.getIndex(),
            Math.max(minSequence, branch.getFirstHeldSequence()),
            Math.min(maxSequence, branch.getLastIntactSequence()),
            tag);
  }

  /** Returns the available message with {@code postId} and the highest sequence number, or null. */
  public @Nullable FeedPosition findPost(long postId) throws IOException {
    FeedPosition position = null;
    for (PostRow post : findAvailablePosts(postId)) {
      if (position == null || post.sequence() >= position.sequence()) {
        Branch branch = feed.getBranches().get(post.branch());
        Hash hash = records.readHash(feed.getAuthor(), branch, post.sequence());
        if (hash == null) {
          throw new IOException("the record of own message " + post.sequence() + " is damaged");
        }
        position = new FeedPosition(feed.getAuthor(), post.sequence(), hash);
      }
    }
    return position;
  }

  /** Returns the sequence number of {@link #findPost}, or 0. It reads no record. */
  public long findPostSequence(long postId) throws IOException {
    long sequence = 0;
    for (PostRow post : findAvailablePosts(postId)) {
      sequence = Math.max(sequence, post.sequence());
    }
    return sequence;
  }

  private List<PostRow> findAvailablePosts(long postId) throws IOException {
    if (feed.getBranches().isEmpty()) {
      return List.of();
    }
    List<PostRow> posts = records.getView().findPosts(feed.getAuthor().value(), postId, postId);
    posts.removeIf(post -> !feed.getBranches().get(post.branch()).isAvailable(post.sequence()));
    return posts;
  }

  /**
   * Returns the length of the prefix that the feed holds, or that is below a floor and cannot
   * attach.
   */
  private int countSkippedMessages(VerifiedRange verified) throws IOException {
    MessageRange range = verified.range();
    long previousSequence = range.firstSequence() - 1;
    int count = feed.getBranches().isEmpty() ? 0 : verified.hashes().size();
    while (count > 0
        && findAttachment(previousSequence + count, verified.hashes().get(count - 1)) == null) {
      count--;
    }
    if (count == 0 || feed.getBranches().stream().noneMatch(Branch::hasOpenFloor)) {
      return count;
    }
    // The prefix may have gaps. One is filled if it attaches, and if it ends at an open floor.
    int skippedCount = 0;
    boolean isAttached =
        previousSequence == 0 || findAttachment(previousSequence, range.previousHash()) != null;
    boolean isInGap = false;
    for (int length = 1; length <= count; length++) {
      long sequence = previousSequence + length;
      Branch branch = findAttachment(sequence, verified.hashes().get(length - 1));
      if (branch != null) {
        boolean isKept =
            branch.isAvailable(sequence)
                ? !isInGap && skippedCount < length - 1
                : isAttached && branch.hasOpenFloor();
        skippedCount = isKept ? skippedCount : length;
        isAttached = true;
      }
      isInGap = branch == null;
    }
    return skippedCount;
  }

  /** Implements {@link ChannelLog#findRepeatMarks} for the own feed. */
  public ByteString findRepeatMarks(Post post, @Nullable FeedPosition head, Tombstones tombstones)
      throws IOException {
    long prunedLength = feed.getPrunedLength();
    long uncheckedLength =
        prunedLength == 0
            ? 0
            : tombstones.findLostOwnLength(records.getView().getFloor().lastOffset(), prunedLength);
    for (Branch branch : feed.getBranches()) {
      if (branch.isDetached()) {
        uncheckedLength = Math.max(uncheckedLength, branch.getFirstSequence() - 1);
      }
    }
    boolean isRepeat = PostCopies.hasTombstone(tombstones, feed.getAuthor(), post);
    List<Integer> branchEnds = head == null ? List.of() : feed.listSideBranchEnds(head);
    ByteString marks =
        HeaderExtension.encodeRepeatMarks(
            uncheckedLength > 0,
            isRepeat,
            branchEnds.subList(0, Math.min(branchEnds.size(), MAX_KNOWN_BRANCH_COUNT)));
    return uncheckedLength == 0 || isRepeat
        ? marks
        : marks.concat(HeaderExtension.encodeUncheckedLength(uncheckedLength));
  }

  /** Returns the branch on which the message is available or is the floor, or null. */
  @Nullable Branch findAttachment(long sequence, Hash hash) throws IOException {
    for (int index = 0; index < feed.getBranches().size(); index++) {
      Branch branch = feed.getBranches().get(index);
      if (branch.isAvailable(sequence)
          ? hasHash(branch, sequence, hash)
          : sequence == branch.getFloorSequence()
              && branch.hasFloor()
              && hash.equals(branch.getFloorHash())) {
        return branch;
      }
    }
    return null;
  }

  /**
   * Returns the record that adds {@code floor} or changes its reason, or null if none is needed.
   */
  public @Nullable RecordHeader planFloor(FeedFloor floor, boolean isGap, boolean isGapDeferred)
      throws IOException {
    Branch attached = findAttachment(floor.sequence(), floor.hash());
    if (attached == null) {
      // Readers find the gaps among the lost messages at their own offsets.
      boolean wasHeld =
          findOwner(floor.sequence(), floor.hash().getShortHash(), floor.hash(), 0) != null;
      return RecordHeader.fromFloor(
          floor, Placement.NO_BRANCH, isGap && !wasHeld, isGapDeferred && !wasHeld);
    }
    return attached.hasOpenFloor()
            && attached.getFloorSequence() == floor.sequence()
            && floor.reason() != FeedFloor.Reason.UNKNOWN
            && floor.reason() != attached.getFloorReason()
        ? RecordHeader.fromFloor(
            floor, attached.getIndex(), isGap && attached.isEmpty(), isGapDeferred)
        : null;
  }

  /** Returns whether every message up to {@code sequence} is held or has a tombstone. */
  public boolean isHistoryKnown(long sequence, Tombstones tombstones) throws IOException {
    return !precedesDetachedBranch(sequence)
        && tombstones.isComplete(feed.getAuthor(), records.getView().getFloor().lastOffset());
  }

  /** A hidden branch stays hidden up to its floor, so that its copy delivers all in order. */
  private Branch.Kind selectKind(
      RecordHeader header,
      int index,
      Branch.@Nullable Kind previousKind,
      Predicate<FeedFloor> isHiddenFloor) {
    if (header.timestamps()[index] == 0 && previousKind != Branch.Kind.HIDDEN) {
      return Branch.Kind.NORMAL; // No since excludes a message without a timestamp.
    }
    Branch next =
        findNextFloor(
            header.firstSequence() + index, header.clocks()[index], header.timestamps()[index]);
    if (next == null && previousKind != Branch.Kind.NORMAL && isBelowClosedFloor(header, index)) {
      return Branch.Kind.HIDDEN;
    }
    return next != null
            && next.getFloorReason() != FeedFloor.Reason.PRUNED
            && (previousKind == Branch.Kind.HIDDEN || isHiddenFloor.test(feed.getFloor(next)))
        ? Branch.Kind.HIDDEN
        : Branch.Kind.NORMAL;
  }

  /** A floor that hidden messages have closed still excludes the side branches that it covered. */
  private boolean isBelowClosedFloor(RecordHeader header, int index) {
    return feed.getBranches().stream()
        .anyMatch(
            branch ->
                branch.getParent() != Placement.NO_BRANCH
                    && feed.getBranches().get(branch.getParent()).getKind() == Branch.Kind.HIDDEN
                    && branch.getFloorReason() != FeedFloor.Reason.PRUNED
                    && header.firstSequence() + index <= branch.getFloorSequence()
                    && feed.getFloor(branch)
                        .coversTimes(header.clocks()[index], header.timestamps()[index]));
  }

  /** Returns the branch with the lowest floor that covers a message with these values, or null. */
  private @Nullable Branch findNextFloor(long sequence, long clock, long timestampMillis) {
    Branch next = null;
    for (Branch branch : feed.getBranches()) {
      if (branch.hasFloor()
          && sequence <= branch.getFloorSequence()
          && feed.getFloor(branch).coversTimes(clock, timestampMillis)
          && (next == null || branch.getFloorSequence() < next.getFloorSequence())) {
        next = branch;
      }
    }
    return next;
  }

  private boolean hasDependencies(ChannelId channel, Post post) throws IOException {
    for (Dependency dependency : findUnheldDependencies(channel, post)) {
      if (feed.getFloors().stream().noneMatch(floor -> dependency.sequence() <= floor.sequence())) {
        return false;
      }
    }
    return true;
  }

  /** Returns the heads of the branches that {@code post} merges, and that the log does not hold. */
  List<Dependency> findUnheldDependencies(ChannelId channel, Post post) throws IOException {
    MessageHeader header = post.header();
    if (header == null || !post.hasDependencyIn(channel)) {
      return List.of();
    }
    List<Dependency> unheld = new ArrayList<>();
    for (Dependency dependency : HeaderExtension.getDependencies(header)) {
      if (dependency.channel().equals(channel)
          && findMessage(dependency.sequence(), dependency.sequence(), dependency.tag()) == null) {
        unheld.add(dependency);
      }
    }
    return List.copyOf(unheld);
  }

  /** Returns whether {@code post} follows another branch that was pruned before the log had it. */
  private boolean mergesUnheldBranch(ChannelId channel, Post post, @Nullable Branch previous)
      throws IOException {
    for (Dependency dependency : findUnheldDependencies(channel, post)) {
      long sequence = dependency.sequence();
      Branch ancestor = previous;
      while (ancestor != null && ancestor.getFirstSequence() > sequence) {
        ancestor =
            ancestor.getParent() == Placement.NO_BRANCH
                ? null
                : feed.getBranches().get(ancestor.getParent());
      }
      boolean isPruned = false;
      boolean wasHeld = false;
      for (Branch branch : feed.getBranches()) {
        boolean isBelowFloor = sequence <= branch.getFloorSequence();
        isPruned |= isBelowFloor && (branch.isPruned() || branch.isGapPending());
        wasHeld |= isBelowFloor && branch != ancestor && branch.getFirstSequence() <= sequence;
      }
      if (isPruned && !wasHeld) {
        return true;
      }
    }
    return false;
  }

  /**
   * Fills in the placements of {@code header}, and returns the resulting number of branches.
   *
   * @param append null to decide by short hashes and checksums, as format 2 did
   */
  private int placeMessages(RecordHeader header, @Nullable Branch previous, @Nullable Append append)
      throws IOException {
    VerifiedRange verified = append == null ? null : append.verified();
    Tombstones tombstones = append == null ? null : append.tombstones();
    Predicate<FeedFloor> isHiddenFloor = append == null ? unused -> false : append.isHiddenFloor();
    int branchCount = feed.getBranches().size();
    int branchIndex = previous == null ? Placement.NO_BRANCH : previous.getIndex();
    long branchEnd = previous == null ? -1 : previous.getLastSequence();
    boolean mayRepeat =
        append != null && mayRepeatWithoutFork(append.verified().range(), append.hasRetention(), 0);
    if (!mayRepeat
        && (branchCount == 0 || (branchCount == 1 && branchEnd == header.firstSequence() - 1))) {
      return 1; // The usual case. A new header's placements name the first branch.
    }
    boolean isForked = feed.isForked();
    boolean mayBeKnown = true;
    Branch.Kind branchKind = previous == null || previous.isEmpty() ? null : previous.getKind();
    FeedFloor floor =
        previous == null || !feed.hasLostMessages()
            ? null
            : feed.getChain(previous, previous.getLastSequence()).floor();
    long floorSequence = floor == null ? 0 : floor.sequence();
    boolean isHistoryKnown =
        tombstones != null
            && feed.getFloors().stream()
                .anyMatch(other -> other.sequence() >= header.firstSequence())
            && isHistoryKnown(header.firstSequence(), tombstones);
    for (int index = 0; index < header.getCount(); index++) {
      long sequence = header.firstSequence() + index;
      int shortHash = header.shortHashes()[index];
      Hash hash = verified == null ? null : verified.hashes().get(index);
      Branch owner = mayBeKnown ? findOwner(sequence, shortHash, hash, floorSequence) : null;
      if (owner != null) {
        branchIndex = owner.getIndex();
        branchEnd = owner.getLastSequence();
        header.placements()[index] = Placement.encodePlacement(branchIndex, false, false);
        branchKind = owner.getKind();
        continue;
      }
      Branch.Kind kind = selectKind(header, index, branchKind, isHiddenFloor);
      branchIndex =
          branchEnd == sequence - 1 && (branchKind == null || branchKind == kind)
              ? branchIndex
              : branchCount++;
      branchKind = kind;
      branchEnd = sequence;
      isForked |= feed.hasUsedSequence(sequence);
      Branch above = feed.findBranchAbove(sequence, shortHash);
      mayBeKnown = above != null && above.hasOpenFloor() && above.getFloorHash().equals(hash);
      Arrival arrival =
          append == null || hash == null || kind == Branch.Kind.HIDDEN
              ? Arrival.IN_ORDER
              : append.classifier().classifyMessage(header, index, hash, isHistoryKnown);
      // A pruned message returns as the prefix of a fork, and must not be delivered again.
      boolean isRepeated =
          (isForked || mayRepeat)
              && (isRepeated(header, index, verified)
                  || (verified != null
                      && tombstones != null
                      && PostCopies.hasTombstone(
                          tombstones, feed.getAuthor(), verified.range().posts().get(index))));
      header.placements()[index] =
          Placement.encodePlacement(branchIndex, mayBeKnown, isRepeated, kind, arrival);
    }
    return branchCount;
  }

  /** Returns the lowest sequence number that the log holds or has pruned, if it has any. */
  private long findLowestSequence() {
    return feed.getBranches().stream()
        .filter(branch -> !branch.isEmpty())
        .mapToLong(Branch::getFirstSequence)
        .min()
        .orElse(MessageHeader.MAX_CLOCK);
  }

  /**
   * Below a floor, a message may be the original of a repeat that the log already has.
   *
   * @param minSequence the lowest sequence number of an original that matters
   */
  private boolean mayRepeatWithoutFork(MessageRange range, boolean hasRetention, long minSequence)
      throws IOException {
    return hasPossibleRepeat(range.posts(), hasRetention, minSequence)
        || precedesDetachedBranch(range.firstSequence());
  }

  private boolean precedesDetachedBranch(long sequence) {
    for (int index = 0; index < feed.getBranches().size(); index++) {
      Branch branch = feed.getBranches().get(index);
      if (branch.isDetached() && sequence < branch.getFirstSequence()) {
        return true;
      }
    }
    return false;
  }

  /** A post of release 0.1.0 has no header to mark, and its retry may be unmarked. */
  private boolean hasPossibleRepeat(List<Post> posts, boolean hasRetention, long minSequence)
      throws IOException {
    for (int index = 0; index < posts.size(); index++) {
      MessageHeader header = posts.get(index).header();
      if (header == null
          ? hasRetention || !feed.getFloors().isEmpty()
          : ((HeaderExtension.isPossibleRepeat(header)
                  && HeaderExtension.getUncheckedLength(header) >= minSequence)
              || mayBeRetry(header, posts.get(0)))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the feed, or the range from {@code first}, may have the key of {@code header}
   * as an id.
   */
  private boolean mayBeRetry(MessageHeader header, Post first) throws IOException {
    long keyHash = header.keyEpoch() == 0 ? HeaderExtension.getKeyHash(header) : 0;
    return keyHash != 0
        && (first.header() == null
            || !records.getView().findPosts(feed.getAuthor().value(), keyHash, keyHash).isEmpty());
  }

  private boolean hasValidPlacements(RecordHeader header, @Nullable Branch previous)
      throws IOException {
    List<Branch> branches = feed.getBranches();
    int branchCount = branches.size();
    int previousIndex = previous == null ? Placement.NO_BRANCH : previous.getIndex();
    long branchEnd = previous == null ? -1 : previous.getLastSequence();
    for (int index = 0; index < header.getCount(); index++) {
      long sequence = header.firstSequence() + index;
      int branchIndex = Placement.getBranch(header.placements()[index]);
      Branch branch = branchIndex < branches.size() ? branches.get(branchIndex) : null;
      if (branchIndex == branchCount
          || (branchIndex == previousIndex && branchEnd == sequence - 1)) {
        branchCount = Math.max(branchCount, branchIndex + 1);
        branchEnd = sequence;
      } else if (branch != null
          && (sequence <= branch.getFloorSequence()
              || hasShortHash(branch, sequence, header.shortHashes()[index]))) {
        branchEnd = branch.getLastSequence();
      } else {
        return false;
      }
      previousIndex = branchIndex;
    }
    return true;
  }

  /** A post id that an author has reused for another payload names a message of its own. */
  boolean isRepeated(RecordHeader header, int index, @Nullable VerifiedRange verified)
      throws IOException {
    long postId = header.postIds()[index];
    long digest = header.getPayloadDigest(index);
    List<Post> posts = verified == null ? null : verified.range().posts();
    long alternateId = posts == null ? postId : PostCopies.getAlternateId(posts.get(index));
    for (int other = 0; other < index; other++) {
      if ((header.postIds()[other] == postId || header.postIds()[other] == alternateId)
          && (posts == null
              ? header.getPayloadDigest(other) == digest
              : posts.get(other).hasSameContent(posts.get(index)))) {
        return true;
      }
    }
    long author = feed.getAuthor().value();
    List<PostRow> candidates =
        posts == null
            ? records.getView().findPosts(author, postId, postId)
            : PostCopies.findCandidates(records.getView(), author, posts.get(index));
    for (PostRow other : candidates) {
      if (feed.getBranches().get(other.branch()).getKind() == Branch.Kind.HIDDEN) {
        continue;
      }
      RecordReader.Message copy = posts == null ? null : records.readMessage(other);
      if ((posts == null || copy == null)
          ? other.payloadDigest() == digest
          : copy.getPost().hasSameContent(posts.get(index))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the branch that holds the message, intact or not, unless that branch has lost a message
   * up to {@code floorSequence}.
   */
  private @Nullable Branch findOwner(
      long sequence, int shortHash, @Nullable Hash hash, long floorSequence) throws IOException {
    for (Branch branch : feed.getBranches()) {
      if (branch.hasSequence(sequence)
          && branch.getKind() != Branch.Kind.COPY
          && !feed.isLostBelow(branch, floorSequence)
          && (hash == null
              ? hasShortHash(branch, sequence, shortHash)
              : hasHash(branch, sequence, hash))) {
        return branch;
      }
    }
    return null;
  }

  private boolean hasHash(Branch branch, long sequence, Hash hash) throws IOException {
    if (!hasShortHash(branch, sequence, hash.getShortHash())) {
      return false;
    }
    Hash stored = records.readHash(feed.getAuthor(), branch, sequence);
    return stored == null || stored.equals(hash);
  }

  /** A message below a pruned branch's floor matches, since a replayed fork can start there. */
  boolean hasShortHash(Branch branch, long sequence, int shortHash) throws IOException {
    if (!branch.hasSequence(sequence)) {
      return sequence == branch.getFloorSequence()
          ? sequence > 0 && branch.getFloorHash().getShortHash() == shortHash
          : sequence >= branch.getFirstSequence() - 1
              && sequence > 0
              && sequence < branch.getFloorSequence();
    }
    return shortHash
        == (sequence == branch.getLastSequence()
            ? branch.getLastHash().getShortHash()
            : extents.getExtent(branch.getIndex(), sequence).getShortHash(sequence));
  }
}
