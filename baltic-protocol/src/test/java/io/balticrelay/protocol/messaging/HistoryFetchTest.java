package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.retention.FloorResponse;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The fetch of the history below a floor. */
class HistoryFetchTest extends RetentionFleet {
  private static final int BULK_BYTES_PER_MILLI = 5;

  @Test
  void fetchesHistoryBelowLoweredSinceFromAllHoldersAtOnce() {
    List<Long> oldIds = new ArrayList<>();
    while (oldIds.size() < 2_000) {
      oldIds.add(author.postMessage());
      fleet.advanceTime(20);
    }
    fleet.advanceTime(2_000);
    skipDays(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis() - DAY_MILLIS);
    fleet.linkToAll(phone, laptops);
    List<Long> expectedIds = postMessages(1);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = BULK_BYTES_PER_MILLI);

    phone.service.setSince(CHANNEL, 0);
    long singleSourceMillis = 0;
    for (VerifiedRange range : author.getLog().getRanges()) {
      singleSourceMillis += WireWriter.encodeValue(range.range()::writeTo).length;
    }
    fleet.advanceTime(singleSourceMillis / BULK_BYTES_PER_MILLI / 2);

    expectedIds.addAll(oldIds);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @Test
  void deliversLivePostAfterGapOnceHolderOfItsHistoryHasFailed() {
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice phone = startStalledFetch(holder);
    long postId = author.postMessage();
    fleet.advanceTime(2_000);

    holder.disconnect();
    fleet.advanceTime(25_000);

    assertThat(phone.getLog().getPostIds()).containsExactly(postId);
    assertThat(phone.getLog().deferredGapCount).isEqualTo(1);
  }

  @Test
  void keepsHistoryBeforeLivePostIfItsHolderLinksAgain() {
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice phone = startStalledFetch(holder);
    List<Long> expectedIds = new ArrayList<>(holder.getLog().getPostIds());
    holder.disconnect();
    expectedIds.add(author.postMessage());
    fleet.linkDevices(phone, laptops.get(3));
    fleet.advanceTime(8_000);

    fleet.linkDevices(phone, holder);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "2, false", "1, false", "2, true"})
  void fetchesNoPrunedMessageAgainIfOneHolderCannotReadIt(int holderCount, boolean hasWrongTimes) {
    setRetention(1, 7);
    postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    postMessages(3);
    skipDays(8);
    List<FakeDevice> holders = new ArrayList<>();
    while (holders.size() < holderCount) {
      holders.add(fleet.addFollower(DeviceClass.LAPTOP));
    }
    FakeFleet.storeRanges(holders, oldRanges);
    FakeDevice follower = laptops.get(1);
    long position = follower.getLog().getAppendPosition();
    long timeMillis = hasWrongTimes ? getWallTimeMillis() : MessageHeader.MAX_CLOCK;
    FloorResponse.Answer unreadAnswer =
        new FloorResponse.Answer(true, timeMillis, timeMillis, null, false, 0);

    follower.disconnect();
    fleet.linkToAll(follower, holders);
    holders.get(0).findLink(follower).filter =
        frame ->
            frame instanceof FloorResponse response
                ? new FloorResponse(
                    CHANNEL,
                    response.id(),
                    response.answers().stream()
                        .map(answer -> answer.isHeld() ? unreadAnswer : answer)
                        .toList(),
                    response.proof())
                : frame;
    fleet.advanceTime(10_000);

    assertThat(follower.getLog().getAppendPosition()).isEqualTo(position);
  }

  @Test
  void fetchesNoPrunedMessageAgainIfPeerPrunesWhileItAnswers() {
    setRetention(1, 7);
    postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    postMessages(3);
    skipDays(8);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice pruningPeer = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(holder, pruningPeer), oldRanges);
    pruningPeer.getLog().floorSearchHook = () -> pruningPeer.getLog().pruneBefore(Long.MAX_VALUE);
    FakeDevice follower = laptops.get(1);
    long position = follower.getLog().getAppendPosition();

    follower.disconnect();
    fleet.linkToAll(follower, List.of(holder, pruningPeer));
    fleet.advanceTime(10_000);

    assertThat(pruningPeer.getLog().getFloors(author.id)).isNotEmpty();
    assertThat(follower.getLog().getAppendPosition()).isEqualTo(position);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForSecondVoteOnFloorOfAuthorWhoseClockIsAhead(boolean isHolderLinked) {
    setRetention(1, 7);
    fleet.wallClockOffsetMillis = 10 * DAY_MILLIS;
    fleet.advanceTime(20_000);
    List<Long> oldIds = postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    fleet.wallClockOffsetMillis = 0;
    skipDays(8);
    List<Long> expectedIds = postMessages(2);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(holder), oldRanges);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(5_000);
    if (isHolderLinked) {
      fleet.linkDevices(phone, holder);
      expectedIds.addAll(0, oldIds);
    }
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "2, true"})
  void appendsPostThatMergesPrunedBranchWhileItHoldsTheOther(int sideCount, boolean hasHolder) {
    setRetention(1, 7);
    List<Long> expectedIds = postMessages(3);
    List<VerifiedRange> mainRanges = author.getLog().getRanges();
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    List<Long> sideIds = postMessages(sideCount);
    author.disconnect();
    fleet.linkToAll(author, laptops);
    laptops.get(3).getLog().isPruningEnabled = !hasHolder;
    fleet.advanceTime(20_000);
    skipDays(1);
    skipDays(8);
    assertThat(author.getLog().getMessageCount()).isZero();
    expectedIds.addAll(hasHolder ? sideIds : List.of());
    expectedIds.addAll(postMessages(2));
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), mainRanges);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
    assertThat(phone.getLog().gapCount).isEqualTo(hasHolder ? 0 : 1);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesFloorOfOnePeerDuringDownloadOnlyIfSourceHasFailed(boolean hasSourceFailed) {
    assertFloorIsTakenOnlyAfterFailure(hasSourceFailed, 8, 0);
  }

  /** One response needs 40 s at 40 kbit/s. */
  @Test
  void takesNoFloorOfOnePeerWhileAResponseArrivesSlowly() {
    assertFloorIsTakenOnlyAfterFailure(false, 40, 5_000);
  }

  @Test
  @ExpectedFailure(
      bug = "a response below 16 kbit/s does not keep its source's offer",
      failurePattern = "expected: .1L, 2L, 3L, 4L, 5L")
  void takesNoFloorOfOnePeerWhileAResponseArrivesAt8KbitPerSecond() {
    assertFloorIsTakenOnlyAfterFailure(false, 120, 1_000);
  }

  private void assertFloorIsTakenOnlyAfterFailure(
      boolean hasSourceFailed, int delaySeconds, int bytesPerSecond) {
    setRetention(1, 7);
    List<Long> expectedIds = postMessages(5);
    List<VerifiedRange> ranges = author.getLog().getRanges();
    skipDays(8);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(holder), ranges);
    FakeFleet.storeRanges(List.of(phone), ranges.subList(0, 1));
    fleet.linkDevices(phone, holder);
    List<Frame> responses = new ArrayList<>();
    FakeLink link = holder.findLink(phone);
    link.filter =
        frame ->
            (frame instanceof ResponseFrame || frame instanceof FloorResponse)
                    && responses.add(frame)
                ? null
                : frame;
    fleet.advanceTime(1_000);

    fleet.linkDevices(phone, laptops.get(1));
    for (int second = 0; second < delaySeconds; second++) {
      link.reverse.pendingBulkBytes += bytesPerSecond;
      fleet.advanceTime(1_000);
    }
    link.reverse.pendingBulkBytes = 0;
    if (!hasSourceFailed) {
      link.filter = frame -> frame;
      responses.forEach(link::sendFrame);
    }
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds())
        .isEqualTo(hasSourceFailed ? expectedIds.subList(0, 1) : expectedIds);
    assertThat(phone.getLog().getFloors(author.id)).hasSize(hasSourceFailed ? 1 : 0);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void keepsOrderOfUntimedPostsThatLateHolderHasReceivedRecently() {
    List<VerifiedRange> untimed = fleet.extendFeed(author.authenticator, null, 3, 10);
    setRetention(1, 7);
    FakeFleet.storeRanges(laptops, untimed);
    skipDays(1);
    skipDays(8);
    postMessages(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(60_000);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(holder), untimed);

    fleet.linkDevices(phone, holder);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getStreamedIds()).containsExactly(4L, 5L);
    assertThat(phone.getLog().getBackfillIds()).containsExactly(1L, 2L, 3L);
    assertThat(phone.getLog().getBackfillIds()).hasSize(3).isSorted();
  }

  @Test
  void fetchesShorterBranchBeforePostThatContinuesPrunedOne() {
    setRetention(1, 7);
    postMessages(3);
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    List<Long> expectedIds = postMessages(1);
    List<VerifiedRange> shortRanges = author.getLog().getRanges();
    author.disconnect();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);
    skipDays(1);
    skipDays(8);
    expectedIds.addAll(postMessages(1));
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    author.getLog().getFloors(author.id).stream()
        .filter(floor -> floor.sequence() == 3)
        .forEach(floor -> holder.getLog().addFloor(floor, false));
    FakeFleet.storeRanges(List.of(holder), shortRanges);
    fleet.linkDevices(holder, author);
    fleet.advanceTime(20_000);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(phone, holder);
    fleet.advanceTime(60_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "4, 0", "1, 30", "4, 30"})
  void fetchesCoveredBranchBeforeItsMergeAfterLoweredSince(int holderCount, int retentionDays) {
    if (retentionDays > 0) {
      setRetention(1, retentionDays);
    }
    long mergeId = createMergedFork(2, 3).get(3);
    FakeDevice phone = addPhoneThatExcludesHistory(laptops.subList(0, holderCount));

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).hasSize(6).endsWith(mergeId);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void fetchesSlowCoveredBranchBeforeItsMergeAfterLoweredSince(int holderCount) {
    for (int count = 0; count < 20; count++) {
      author.service.postMessage(CHANNEL, fleet.createPost(64_000), failure -> {});
      fleet.advanceTime(500);
    }
    long mergeId = createMergedFork(1, 22).get(22);
    FakeDevice phone = addPhoneThatExcludesHistory(laptops.subList(0, holderCount));
    phone.links.forEach(link -> link.reverse.bulkBytesPerMilli = 24);
    phone.links.forEach(link -> link.reverse.isEachResponseLimited = true);

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(180_000);

    assertThat(phone.getLog().getPostIds()).hasSize(44).endsWith(mergeId);
  }

  @Test
  void fetchesForkIfEachResponseArrivesAfterItsTimeout() {
    createMergedFork(1_000, 1_001);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(phone, author);
    author.findLink(phone).bulkBytesPerMilli = BULK_BYTES_PER_MILLI;
    author.findLink(phone).isEachResponseLimited = true;
    fleet.advanceTime(600_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(2_002);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void holdsMergeAfterLoweredSinceUntilOperatorForgetsTheCoveredBranch() {
    List<Long> mainIds = createMergedFork(2, 3);
    FakeDevice phone = addPhoneThatExcludesHistory(List.of(author));
    author.findLink(phone).filter = frame -> frame instanceof SetStepFrame ? null : frame;

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(120_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(mainIds.subList(0, 3));
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    phone.service.forgetBacklog(CHANNEL);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(mainIds);
  }

  @Test
  void holdsMergeAfterLoweredSinceWhileItsHolderLacksTheCoveredBranch() {
    List<Long> mainIds = createMergedFork(2, 3);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    holder
        .getLog()
        .addFloor(
            addPhoneThatExcludesHistory(List.of(author)).getLog().getFloors(author.id).get(0),
            false);
    FakeFleet.storeRanges(
        List.of(holder),
        author.getLog().getRanges().stream()
            .filter(verified -> mainIds.contains(verified.range().posts().get(0).id()))
            .toList());
    assertThat(holder.getLog().getPostIds()).isEqualTo(mainIds);
    fleet.advanceTime(20_000);
    FakeDevice phone = addPhoneThatExcludesHistory(List.of(holder));

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(600_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(mainIds.subList(0, 3));
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkDevices(phone, author);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).hasSize(6).endsWith(mainIds.get(3));
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void holdsMergeButNoLivePostAfterLoweredSinceUntilTheCoveredBranchIsSent() {
    List<Long> mainIds = createMergedFork(2, 3);
    long sideId = laptops.get(1).getLog().getPostIds().get(0);
    FakeDevice phone = addPhoneThatExcludesHistory(List.of(author));
    author.findLink(phone).filter =
        frame ->
            frame instanceof ResponseFrame response
                    && response.ranges().stream()
                        .anyMatch(range -> range.posts().get(0).id() == sideId)
                ? ResponseFrame.createRefusal(
                    CHANNEL, response.requestId(), ResponseFrame.Status.RETRY, 1_000)
                : frame;

    phone.service.setSince(CHANNEL, 0);
    long liveId = author.postMessage();
    fleet.advanceTime(2_000);
    assertThat(phone.getLog().getPostIds()).contains(liveId);
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().getPostIds())
        .containsAll(mainIds.subList(0, 3))
        .doesNotContain(sideId, mainIds.get(3));

    author.findLink(phone).filter = frame -> frame;
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().getPostIds()).hasSize(7).endsWith(mainIds.get(3));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void fetchesMergeAfterLoweredSinceIfTheCoveredBranchIsPruned(int sideCount) {
    setRetention(1, 9);
    List<Long> mainIds = createMergedFork(sideCount, 3);
    FakeDevice phone = addPhoneThatExcludesHistory(laptops.subList(1, 4));
    skipDays(3);

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(mainIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesHistoryOnlyBelowMessageWithCompleteFrontier(boolean isFrontierComplete) {
    skipDays(1);
    VerifiedRange last = null;
    List<Long> postIds = new ArrayList<>();
    for (int sequence = 1; sequence <= 2; sequence++) {
      MessageHeader header =
          HeaderExtension.setFrontier(
              new MessageHeader(getWallTimeMillis(), getWallTimeMillis(), List.of()),
              List.of(),
              List.of(),
              isFrontierComplete);
      Post post = fleet.createPost(10).withHeader(header);
      last =
          author.authenticator.signPosts(
              sequence, last == null ? Hash.ZERO : last.getLastHash(), List.of(post));
      postIds.add(post.id());
      FakeFleet.storeRanges(laptops, List.of(last));
      skipMillis(3_600_000);
      skipDays(2);
    }
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis() - 3 * DAY_MILLIS);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds())
        .isEqualTo(postIds.subList(isFrontierComplete ? 1 : 0, 2));
  }

  private FakeDevice addPhoneThatExcludesHistory(List<FakeDevice> holders) {
    skipDays(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis() - DAY_MILLIS);
    fleet.linkToAll(phone, holders);
    fleet.advanceTime(30_000);
    assertThat(phone.getLog().getPostIds()).isEmpty();
    return phone;
  }

  @Test
  void keepsOrderOfAuthorWhoseClockIsAheadIfSecondVoteIsLate() {
    setRetention(1, 7);
    fleet.wallClockOffsetMillis = 10 * DAY_MILLIS;
    fleet.advanceTime(20_000);
    postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    fleet.wallClockOffsetMillis = 0;
    skipDays(8);
    List<Long> newIds = postMessages(2);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(holder), oldRanges);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(20_000);
    fleet.linkDevices(phone, holder);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getStreamedIds()).isEqualTo(newIds);
    assertThat(phone.getLog().getBackfillIds()).containsExactly(1L, 2L, 3L);
    assertThat(phone.getLog().getBackfillIds()).hasSize(3).isSorted();
  }

  /** Returns a follower that has requested from {@code holder} what its other peers have pruned. */
  private FakeDevice startStalledFetch(FakeDevice holder) {
    setRetention(1, 7);
    postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    skipDays(8);
    setRetention(2, 30);
    FakeFleet.storeRanges(List.of(holder), oldRanges);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops.subList(0, 3));
    fleet.advanceTime(200_000);
    fleet.linkDevices(phone, holder);
    holder.findLink(phone).filter = frame -> frame instanceof ResponseFrame ? null : frame;
    fleet.advanceTime(3_000);
    return phone;
  }
}
