package io.balticrelay.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.ChannelLog.AppendResult;
import io.balticrelay.protocol.port.ChannelLog.TombstoneResult;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.ReadStatus;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The behavior that every {@link ChannelLog} shares, so that a result on a fake or simulated log
 * holds on a disk too. In these tests, a post's timestamp and clock equal its id.
 */
public abstract class ChannelLogContract {
  protected static final Credential CREDENTIAL = new Credential(new byte[32], new byte[64]);
  protected static final MemberId AUTHOR = CREDENTIAL.getMemberId();
  private static final int PAYLOAD_BYTES = 10;

  /** Returns the log under test, which starts empty and whose owner is not {@link #AUTHOR}. */
  protected abstract ChannelLog getLog();

  /** Syncs the log, and runs its pending work and callbacks. */
  protected abstract void finishPendingWork();

  /** Called with each range when its author creates it. */
  protected void onRangeCreated(VerifiedRange range) {}

  @Test
  void startsEmpty() {
    assertThat(getLog().getHeads()).isEmpty();
    assertThat(getLog().getVectorHash()).isZero();
    assertThat(getLog().getMessageCount()).isZero();
    assertThat(getLog().getCredential(AUTHOR)).isNull();
    assertThat(getLog().getNewestHeader()).isNull();
    assertThat(getLog().hasHeldMessages(AUTHOR)).isFalse();
  }

  @Test
  void appendsOnlyAfterThePredecessorAndOnlyOnce() {
    VerifiedRange first = createRange(null, 1, 2);
    VerifiedRange second = createRange(first, 3);

    assertThat(getLog().appendRange(second)).isEqualTo(AppendResult.MISSING_PREDECESSOR);
    appendRanges(first, second);
    assertThat(getLog().appendRange(first)).isEqualTo(AppendResult.DUPLICATE);

    assertThat(getLog().getHeads()).containsExactly(second.getEnd());
    assertThat(getLog().getHeadHash(second.getEnd())).isEqualTo(second.getLastHash());
    assertThat(getLog().getVectorHash()).isEqualTo(second.getEnd().getFingerprint());
    assertThat(getLog().contains(first.getEnd())).isTrue();
    assertThat(getLog().getMessageCount()).isEqualTo(3);
    assertThat(getLog().getPayloadBytes()).isEqualTo(3 * PAYLOAD_BYTES);
    assertThat(getLog().getNewestHeader().clock()).isEqualTo(3);
    assertThat(getLog().getCredential(AUTHOR).getMemberId()).isEqualTo(AUTHOR);
  }

  @Test
  void appendsTheNewSuffixOfAnOverlappingRange() {
    VerifiedRange prefix = createRange(null, 1, 2);
    VerifiedRange whole = createRange(null, 1, 2, 3, 4);

    appendRanges(prefix, whole);

    assertThat(getLog().getMessageCount()).isEqualTo(4);
    assertThat(readPostIds(whole.getEnd(), 1, 4, 1000)).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void keepsBothBranchesOfAFork() {
    VerifiedRange prefix = createRange(null, 1);
    VerifiedRange left = createRange(prefix, 2, 3);
    VerifiedRange right = createRange(prefix, 4);

    appendRanges(prefix, left, right);

    assertThat(getLog().getHeads(AUTHOR)).containsExactly(left.getEnd(), right.getEnd());
    assertThat(getLog().countBranches(AUTHOR)).isEqualTo(2);
    assertThat(readPostIds(left.getEnd(), 1, 3, 1000)).containsExactly(1L, 2L, 3L);
    assertThat(readPostIds(right.getEnd(), 1, 2, 1000)).containsExactly(1L, 4L);
    assertThat(getLog().findMessage(AUTHOR, 1, Post.computeTag(4, 4))).isEqualTo(right.getEnd());
    assertThat(getLog().findMessage(AUTHOR, 3, Post.computeTag(4, 4))).isNull();
  }

  @Test
  void findsTheFloorOfEachChain() {
    VerifiedRange missing = createRange(null, 1, 2);
    VerifiedRange successor = createRange(missing, 3);
    VerifiedRange fork = createRange(null, 4, 5, 6, 7);
    getLog()
        .addFloor(
            new FeedFloor(CREDENTIAL, 2, missing.getLastHash(), 2)
                .withReason(FeedFloor.Reason.PRUNED),
            false);
    appendRanges(successor, fork);

    assertThat(getLog().findChainFloor(successor.getEnd()).getPosition())
        .isEqualTo(missing.getEnd());
    assertThat(getLog().findChainFloor(fork.getEnd())).isNull();
    assertThat(getLog().findChainFloor(missing.getEnd())).isNull();
  }

  @Test
  void endsEachReadAtAStoredSignature() {
    VerifiedRange first = createRange(null, 1, 2, 3);
    VerifiedRange second = createRange(first, 4, 5);
    appendRanges(first, second);
    FeedPosition head = second.getEnd();

    assertThat(readPostIds(head, 2, 4, 1000)).containsExactly(2L, 3L);
    assertThat(readPostIds(head, 1, 2, 1000)).containsExactly(1L, 2L, 3L);
    assertThat(readPostIds(head, 1, 5, 4 * PAYLOAD_BYTES)).hasSize(3);
    assertThat(readPostIds(head, 1, 5, 5 * PAYLOAD_BYTES)).hasSize(5);
  }

  @Test
  void reportsAnUnknownHeadAsNotFound() {
    VerifiedRange held = createRange(null, 1);
    appendRanges(held);

    assertThat(readStatus(held.getEnd(), 1)).isEqualTo(ReadStatus.OK);
    assertThat(readStatus(createRange(held, 2).getEnd(), 1)).isEqualTo(ReadStatus.NOT_FOUND);
  }

  @Test
  void findsTheNewestMessagesAcrossBranches() {
    VerifiedRange oldest = createRange(null, 1);
    VerifiedRange newest = createRange(oldest, 9);
    VerifiedRange middle = createRange(oldest, 5);
    appendRanges(oldest, newest, middle);

    List<FeedPosition> positions =
        awaitResult(callback -> getLog().findNewestMessages(null, 2, Long.MAX_VALUE, callback));

    assertThat(positions).containsExactly(newest.getEnd(), middle.getEnd());
  }

  @Test
  void attachesToAnExcludedFloorAndRemovesItWhenTheHistoryArrives() {
    VerifiedRange history = createRange(null, 1, 2);
    VerifiedRange recent = createRange(history, 3);
    FeedFloor floor =
        new FeedFloor(CREDENTIAL, 2, history.getLastHash(), 2, 2, FeedFloor.Reason.EXCLUDED);

    assertThat(getLog().addFloor(floor, false)).isTrue();
    assertThat(getLog().getVectorHash()).isEqualTo(history.getEnd().getFingerprint());
    appendRanges(recent);
    assertThat(getLog().contains(history.getEnd())).isFalse();
    assertThat(getLog().getOpenFloors())
        .extracting(FeedFloor::getPosition)
        .containsExactly(history.getEnd());

    appendRanges(history);
    assertThat(getLog().getFloors(AUTHOR)).isEmpty();
    assertThat(getLog().getHeads()).containsExactly(recent.getEnd());
    assertThat(readPostIds(recent.getEnd(), 1, 3, 1000)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void replacesPrunedMessagesWithAFloorAndDoesNotStoreThemAgain() {
    VerifiedRange expired = createRange(null, 1, 2);
    appendRanges(expired);

    getLog().pruneBefore(getLog().getAppendPosition());
    finishPendingWork();

    assertThat(getLog().getMessageCount()).isZero();
    assertThat(getLog().getHeads()).isEmpty();
    assertThat(getLog().getFloors(AUTHOR))
        .allMatch(FeedFloor::isPruned)
        .extracting(FeedFloor::getPosition)
        .containsExactly(expired.getEnd());
    assertThat(getLog().getVectorHash()).isEqualTo(expired.getEnd().getFingerprint());
    assertThat(
            getLog().findTombstone(expired.getEnd(), expired.range().posts().get(1).hashContent()))
        .isEqualTo(TombstoneResult.PRUNED);
    assertThat(getLog().appendRange(expired)).isEqualTo(AppendResult.DUPLICATE);

    VerifiedRange successor = createRange(expired, 4);
    appendRanges(successor);
    assertThat(readStatus(successor.getEnd(), 1)).isEqualTo(ReadStatus.PRUNED);
    assertThat(readStatus(successor.getEnd(), 3)).isEqualTo(ReadStatus.OK);
  }

  @Test
  void prunesNoMessageThatWasAppendedAtOrAfterThePosition() {
    VerifiedRange expired = createRange(null, 1, 2);
    VerifiedRange retained = createRange(expired, 3);
    appendRanges(expired);
    long position = getLog().getAppendPosition();
    appendRanges(retained);

    getLog().pruneBefore(position);
    finishPendingWork();

    assertThat(readPostIds(retained.getEnd(), 3, 3, 1000)).containsExactly(3L);
  }

  @Test
  void refusesABranchBeyondTheLimitButExtendsAnExistingOne() {
    VerifiedRange last = null;
    for (int postId = 1; postId <= ChannelLog.MAX_BRANCH_COUNT; postId++) {
      last = createRange(null, postId);
      assertThat(getLog().appendRange(last)).isEqualTo(AppendResult.APPENDED);
    }

    assertThat(getLog().appendRange(createRange(null, 1000)))
        .isEqualTo(AppendResult.TOO_MANY_BRANCHES);
    appendRanges(createRange(last, 1001));
  }

  /** Creates the successors of {@code previous}, or the start of a feed if it is null. */
  private VerifiedRange createRange(VerifiedRange previous, long... postIds) {
    Hash previousHash = previous == null ? Hash.ZERO : previous.getLastHash();
    List<Post> posts = new ArrayList<>();
    List<Hash> hashes = new ArrayList<>();
    long word = previousHash.word0();
    for (long postId : postIds) {
      posts.add(
          new Post(
              postId,
              new MessageHeader(postId, postId, List.of()),
              ByteBuffer.allocate(PAYLOAD_BYTES)));
      word = Identifiers.mixBits(word + postId);
      hashes.add(new Hash(word, ~word, word + 1, word - 1));
    }
    MessageRange range =
        new MessageRange(
            AUTHOR,
            previous == null ? 1 : previous.getEnd().sequence() + 1,
            previousHash,
            previous == null ? CREDENTIAL : null,
            posts,
            new byte[Credential.SIGNATURE_BYTES]);
    VerifiedRange verified = new VerifiedRange(range, hashes);
    onRangeCreated(verified);
    return verified;
  }

  private void appendRanges(VerifiedRange... ranges) {
    for (VerifiedRange range : ranges) {
      assertThat(getLog().appendRange(range)).isEqualTo(AppendResult.APPENDED);
    }
    finishPendingWork();
  }

  private List<Long> readPostIds(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    return getLog().readRange(head, firstSequence, lastSequence, maxPayloadBytes).posts().stream()
        .map(Post::id)
        .toList();
  }

  private ReadStatus readStatus(FeedPosition head, long firstSequence) {
    List<RangeQuery> queries = List.of(new RangeQuery(head, firstSequence, head.sequence()));
    List<RangeResult> results =
        awaitResult(callback -> getLog().readRanges(queries, Integer.MAX_VALUE, callback));
    return results.get(0).status();
  }

  /** Also checks that the callback runs once, and not during the call. */
  private <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    assertThat(results).isEmpty();
    finishPendingWork();
    assertThat(results).hasSize(1);
    return results.get(0);
  }
}
