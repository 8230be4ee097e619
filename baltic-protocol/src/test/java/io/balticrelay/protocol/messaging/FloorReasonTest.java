package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.reconciliation.FeedSpan;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.retention.FloorResponse;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device serves, acknowledges, fetches and claims, by the reason of each floor. */
class FloorReasonTest extends RetentionFleet {
  private long sinceMillis;

  @Test
  void servesHeldMessagesBelowFloorOfSince() {
    FakeDevice holder = addLinkedPhone();
    List<Long> heldIds = postMessages(2);
    holder.disconnect();
    FakeDevice peer = addSinceFollower();
    holder.service.setSince(CHANNEL, sinceMillis);
    fleet.linkDevices(holder, peer);
    fleet.advanceTime(10_000);
    assertThat(holder.getLog().getFloors(author.id)).hasSize(1);
    holder.disconnect();

    assertThat(addFollowerOf(holder).getLog().getPostIds()).isEqualTo(heldIds);
  }

  @Test
  void acknowledgesNothingAboveFloorOfSinceAfterLosingState() {
    FakeDevice phone = addSinceFollower();
    restartWithoutState(phone);
    phone.service.setSince(CHANNEL, sinceMillis);
    laptops.remove(3).disconnect();
    fleet.linkToAll(phone, laptops);

    long postId = author.postMessage();
    fleet.advanceTime(15_000);

    assertThat(phone.getLog().getPostIds()).contains(postId);
    assertThat(author.getHolders(postId)).isEmpty();
  }

  @Test
  void fetchesExcludedHistoryAfterLosingState() {
    FakeDevice phone = addSinceFollower();
    restartWithoutState(phone);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
  }

  @Test
  void servesMessagesAbovePrunedFloorAfterLosingState() {
    List<Long> recentIds = createPrunedHistory();
    restartWithoutState(laptops.get(1));

    assertThat(addFollowerOf(laptops.get(1)).getLog().getPostIds()).isEqualTo(recentIds);
  }

  @Test
  void servesMessagesAbovePrunedFloorDespiteOlderSince() {
    skipDays(1);
    sinceMillis = getWallTimeMillis();
    List<Long> recentIds = createPrunedHistory();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    phone.disconnect();

    assertThat(addFollowerOf(phone).getLog().getPostIds()).isEqualTo(recentIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesHistoryThatPeersPrunedAfterRetentionWasTurnedOff(boolean isHolderLate) {
    setRetention(1, 7);
    List<Long> postIds = postMessages(3);
    List<FakeDevice> stalePeers = laptops.subList(1, 4);
    author.disconnect();
    setRetention(getWallTimeMillis(), 0);
    skipDays(8);
    assertThat(stalePeers).allMatch(peer -> peer.getLog().getMessageCount() == 0);
    postIds.add(laptops.get(1).postMessage());

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, stalePeers);
    fleet.advanceTime(isHolderLate ? 20_000 : 0);
    fleet.linkDevices(phone, author);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).containsExactlyInAnyOrderElementsOf(postIds);
  }

  @Test
  void deliversNoEndedMessageAfterItsSuccessorOncePeriodIsExtended() {
    setRetention(1, 7);
    postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    skipDays(8);
    List<Long> recentIds = postMessages(2);
    setRetention(2, 30);
    FakeDevice phone = addFollowerOf(laptops.get(1));
    FakeDevice lateHolder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(lateHolder), oldRanges);

    fleet.linkDevices(phone, lateHolder);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getStreamedIds()).isEqualTo(recentIds);
    assertThat(phone.getLog().getBackfillIds()).hasSize(3);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesBackdatedPostBelowFloorBeforeAcknowledgingIt(boolean haveHoldersHadFeed) {
    skipDays(100);
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    List<FakeDevice> holders = new ArrayList<>(laptops.subList(1, 4));
    if (!haveHoldersHadFeed) {
      postMessages(1);
      holders.replaceAll(this::addFollowerOf);
      holders.forEach(FakeDevice::disconnect);
    }
    author.restartWithEmptyDisk();
    author.wallClockOffsetMillis = -30 * DAY_MILLIS;
    author.service.followChannel(CHANNEL);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    long postId = postMessages(1).get(0);
    VerifiedRange range = author.getLog().getRanges().get(0);
    author.disconnect();

    fleet.linkToAll(author, holders);
    fleet.advanceTime(30_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(holders).allMatch(holder -> holder.getLog().contains(range.getEnd()));
  }

  @Test
  void staysBehindAfterLoweredSinceUntilPeerGainsHistory() {
    FakeDevice phone = addSinceFollower();
    FakeDevice peer = fleet.addFollower(DeviceClass.PHONE);
    peer.service.setSince(CHANNEL, sinceMillis);
    fleet.linkDevices(phone, peer);
    fleet.advanceTime(10_000);
    phone.service.setSince(CHANNEL, 0);
    peer.service.setSince(CHANNEL, 0);
    fleet.advanceTime(60_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkDevices(peer, author);
    fleet.advanceTime(15_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void clearsRequiredBackfillForOperatorAndStillFetchesIt() {
    FakeDevice phone = addSinceFollower();
    phone.service.setSince(CHANNEL, 0);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    phone.service.forgetBacklog(CHANNEL);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.PHONE));
    fleet.advanceTime(20_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();

    fleet.linkDevices(phone, author);
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
  }

  @Test
  void staysBehindWhileItsOnlyPeerHasExcludedStartOfFeed() {
    FakeDevice peer = addSinceFollower();
    FakeDevice phone = addFollowerOf(peer);
    fleet.advanceTime(600_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    peer.service.setSince(CHANNEL, 0);
    fleet.linkDevices(peer, author);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void resumesFetchBelowFloorAfterHeldMessages() {
    FakeDevice phone = addSinceFollower();
    FakeFleet.storeRanges(List.of(phone), author.getLog().getRanges().subList(0, 2));
    phone.service.setSince(CHANNEL, 0);

    fleet.linkDevices(phone, author);
    fleet.advanceTime(10_000);

    assertThat(listRequestedSpans(phone)).isNotEmpty().allMatch(span -> span.firstSequence() >= 3);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
  }

  @Test
  void resumesFetchBelowFloorAfterRestartedComparisons() {
    for (int index = 0; index < 200; index++) {
      author.service.postMessage(CHANNEL, fleet.createPost(10_000), failure -> {});
      fleet.advanceTime(100);
    }
    FakeDevice phone = addSinceFollower();
    fleet.linkDevices(phone, author);
    author.findLink(phone).bulkBytesPerMilli = 100;
    author.findLink(phone).isEachResponseLimited = true;
    phone.service.setSince(CHANNEL, 2);
    fleet.advanceTime(6_000);
    assertThat(phone.getLog().getMessageCount()).isBetween(3L, 150L);

    long heldCount = phone.getLog().getMessageCount() - 2;
    phone.findLink(author).sentFrames.clear();
    phone.service.setSince(CHANNEL, 1);
    fleet.advanceTime(60_000);

    assertThat(listRequestedSpans(phone).get(0).firstSequence()).isBetween(heldCount + 1, 200L);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(205);
  }

  @Test
  void fetchesUntimedHistoryBelowFloorOfEarlierBuild() {
    List<VerifiedRange> untimed = fleet.extendFeed(author.authenticator, null, 3, 10);
    FakeFleet.storeRanges(laptops, untimed);
    skipDays(1);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    Hash hash = untimed.get(0).getLastHash();
    phone.getLog().addFloor(new FeedFloor(author.authenticator.getCredential(), 3, hash, 0), false);
    phone.service.setSince(CHANNEL, getWallTimeMillis());

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
  }

  @Test
  void fetchesWholeFeedOnceSinceHasUsedHalfOfItsBranches() {
    postMessages(5);
    skipDays(2);
    sinceMillis = getWallTimeMillis() - DAY_MILLIS;
    postMessages(135);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    List<VerifiedRange> ranges = author.getLog().getRanges();
    for (int sequence = 138; sequence > 10; sequence--) {
      Hash hash = ranges.get(sequence - 1).getLastHash();
      phone
          .getLog()
          .addFloor(
              new FeedFloor(
                  author.authenticator.getCredential(), sequence, hash, getWallTimeMillis()),
              false);
    }
    FakeFleet.storeRanges(List.of(phone), ranges.subList(11, 140));

    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(140);
  }

  @Test
  void excludesNothingBySinceOfClockThatWasDaysAhead() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    sinceMillis = getWallTimeMillis() + 10 * DAY_MILLIS;
    phone.wallClockOffsetMillis = 10 * DAY_MILLIS;
    phone.service.setSince(CHANNEL, sinceMillis);
    phone.wallClockOffsetMillis = 0;
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    phone.service.setSince(CHANNEL, sinceMillis);
    List<Long> postIds = postMessages(3);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fetchesExcludedHistoryAsReplicaOnlyIfAuthorHasNoOtherHolder(boolean hasOtherNeighbor) {
    FakeDevice phone = addSinceFollower();
    restartAsReplica(phone);

    long postId = author.postMessage();
    fleet.advanceTime(5_000);
    assertThat(phone.getLog().getPostIds()).endsWith(postId);
    if (hasOtherNeighbor) {
      fleet.linkToAll(fleet.addDevice(DeviceClass.LAPTOP), laptops);
    }
    fleet.advanceTime(40_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(hasOtherNeighbor ? 3 : 6);
    assertThat(phone.getLog().getPostIds()).hasSize(3);
  }

  @Test
  void holdsHiddenHistoryAsThirdHolderAndDeliversItAfterLoweredSince() {
    FakeDevice phone = addSinceFollower();
    List<Long> expectedIds = new ArrayList<>(phone.getLog().getPostIds());
    laptops.remove(3).disconnect();
    fleet.linkToAll(phone, laptops);

    long postId = author.postMessage();
    fleet.advanceTime(30_000);

    expectedIds.add(postId);
    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);

    phone.disconnect();
    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(1_000);

    expectedIds.addAll(author.getLog().getPostIds().subList(0, 3));
    assertThat(phone.getLog().getPostIds()).isEqualTo(expectedIds);
  }

  @Test
  void fetchesNoExcludedHistoryWhileOtherHoldersSaveEachPost() {
    FakeDevice phone = addSinceFollower();
    fleet.linkToAll(phone, laptops);

    postMessages(100);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(102);
  }

  @Test
  void fetchesWhollyExcludedFeedAsReplicaBeforeItsNewPost() {
    List<Long> postIds = postMessages(3);
    skipDays(1);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis());
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    phone.disconnect();
    restartAsReplica(phone);

    postIds.add(author.postMessage());
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
    assertThat(author.getHolders(postIds.get(3))).contains(phone.id);
  }

  @Test
  void fetchesExcludedHistoryWhenReplicaFollowsWithoutSince() {
    FakeDevice phone = addSinceFollower();
    restartAsReplica(phone);
    author.postMessage();
    fleet.advanceTime(4_000);

    phone.service.followChannel(CHANNEL);
    fleet.advanceTime(4_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(6);
  }

  @Test
  void appendsNoLivePostBeforeHistoryThatHolderHasShownToBeRequired() {
    setRetention(1, 7);
    List<Long> postIds = postMessages(3);
    author.disconnect();
    setRetention(2, 30);
    skipDays(8);
    FakeDevice phone = addFollowerOf(laptops.get(1));
    fleet.linkDevices(phone, author);
    List<Frame> responses = new ArrayList<>();
    FakeLink link = author.findLink(phone);
    link.filter = frame -> frame instanceof ResponseFrame && responses.add(frame) ? null : frame;
    fleet.advanceTime(3_000);

    postIds.add(author.postMessage());
    fleet.advanceTime(1_000);
    link.filter = frame -> frame;
    responses.forEach(link::sendFrame);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void marksGapFirstAlthoughFirstPeerHasBeenAbsentToo() {
    List<FakeDevice> phones = List.of(addLinkedPhone(), addLinkedPhone());
    setRetention(1, 30);
    postMessages(1);
    phones.forEach(FakeDevice::disconnect);
    laptops.get(1).postMessage();
    fleet.advanceTime(1_000);
    setRetention(2, 7);
    skipDays(8);
    postMessages(1);
    FakeDevice phone = phones.get(0);
    fleet.linkDevices(phone, phones.get(1));
    fleet.advanceTime(5_000);

    fleet.linkDevices(phone, laptops.get(2));
    List<Frame> responses = new ArrayList<>();
    FakeLink link = laptops.get(2).findLink(phone);
    link.filter = frame -> frame instanceof FloorResponse && responses.add(frame) ? null : frame;
    fleet.advanceTime(1_000);
    link.filter = frame -> frame;
    responses.forEach(link::sendFrame);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().gapCount).isEqualTo(1);
    assertThat(phone.getLog().messageCountAtGap).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void learnsFloorOfFeedWithoutMessagesFromPeerThatNeverHadThem(boolean isPruned) {
    setRetention(1, isPruned ? 7 : 30);
    postMessages(3);
    skipDays(8);
    FakeDevice source = author;
    for (int index = 0; index < 2; index++) {
      FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
      phone.service.setSince(CHANNEL, isPruned ? 0 : getWallTimeMillis());
      fleet.linkDevices(phone, source);
      fleet.advanceTime(10_000);
      source = phone;
    }

    assertThat(source.getLog().getFloors(author.id))
        .extracting(FeedFloor::sequence)
        .containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void marksGapOfInactiveAuthorBeforeLaterMessageOfAnother(boolean isLogEmpty) {
    FakeDevice phone = addLinkedPhone();
    postMessages(isLogEmpty ? 0 : 1);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    laptops.get(1).postMessage();
    fleet.advanceTime(1_000);
    setRetention(1, 7);
    skipDays(8);
    long postId = postMessages(1).get(0);

    fleet.linkDevices(phone, laptops.get(2));
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).contains(postId);
    assertThat(phone.getLog().gapCount).isEqualTo(1);
    assertThat(phone.getLog().messageCountAtGap).isEqualTo(isLogEmpty ? 0 : 1);
  }

  @Test
  void waitsForHolderBeforeReusingSequenceThatItsPeerHasExcluded() {
    postMessages(3);
    skipDays(1);
    FakeDevice peer = fleet.addFollower(DeviceClass.PHONE);
    peer.service.setSince(CHANNEL, getWallTimeMillis());
    fleet.linkToAll(peer, laptops);
    fleet.advanceTime(10_000);
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    long postId = author.postMessage();

    fleet.linkDevices(author, peer);
    fleet.advanceTime(900);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(10_000);

    assertThat(author.getLog().findOwnPost(postId).sequence()).isEqualTo(4);
  }

  @Test
  void becomesCurrentAfterLastQueryHasLostItsAnnouncer() {
    setRetention(1, 7);
    FakeDevice phone = addLinkedPhone();
    FakeDevice announcer = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, announcer);
    FakeDevice holder = addFollowerOf(phone);
    List<VerifiedRange> feed = fleet.createFeed(3, 10);
    FakeFleet.storeRanges(List.of(holder), feed);
    holder.getLog().pruneBefore(holder.getLog().getAppendPosition());
    List<Frame> responses = new ArrayList<>();
    FakeLink link = holder.findLink(phone);
    // Without a status, no comparison brings the floor first.
    link.filter =
        frame ->
            frame instanceof StatusFrame || (frame instanceof FloorResponse && responses.add(frame))
                ? null
                : frame;
    laptops.forEach(FakeDevice::disconnect);
    phone.service.requestFloor(feed.get(0).range().author(), new Dependency(CHANNEL, 3, 0));
    fleet.advanceTime(1_500);
    assertThat(responses).hasSize(1);

    FeedPosition unknownHead = new FeedPosition(new MemberId(77), 9, 1, 1);
    announcer.findLink(phone).sendFrame(new IHaveFrame(CHANNEL, List.of(unknownHead), 0));
    fleet.advanceTime(100);
    announcer.disconnect();
    link.filter = frame -> frame;
    responses.forEach(link::sendFrame);
    fleet.advanceTime(30_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void fetchesNothingAgainThatItHasPrunedWhenLoweringHigherFloor() {
    setRetention(1, 7);
    postMessages(2);
    FakeDevice phone = addLinkedPhone();
    fleet.advanceTime(10_000);
    phone.disconnect();
    phone.getLog().pruneBefore(phone.getLog().getAppendPosition());
    List<Long> postIds = postMessages(2);
    laptops.get(1).getLog().pruneBefore(laptops.get(1).getLog().getAppendPosition());
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(10_000);

    fleet.linkDevices(phone, author);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
    assertThat(listRequestedSpans(phone)).allMatch(span -> span.firstSequence() >= 3);
  }

  @Test
  void asksHolderThatWasLinkedDuringPollThatAddedStaleFloor() {
    setRetention(1, 7);
    List<Long> postIds = postMessages(3);
    author.disconnect();
    setRetention(getWallTimeMillis(), 0);
    skipDays(8);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops.subList(1, 4));
    FakeLink slowLink = laptops.get(1).findLink(phone);
    slowLink.filter = frame -> frame instanceof FloorResponse ? null : frame;
    phone.service.applyRetention(
        CHANNEL, author.service.getStatements(CHANNEL).getItems(0, -1).get(0));
    fleet.advanceTime(3_000);

    fleet.linkDevices(phone, author);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void findsFloorOfAwaitedDependencyThatNoComparisonNames() {
    setRetention(1, 7);
    FakeDevice phone = addFollowerOf(author);
    author.findLink(phone).filter = frame -> frame instanceof FloorResponse ? frame : null;
    List<VerifiedRange> feed = fleet.createFeed(3, 10);
    MemberId feedAuthor = feed.get(0).range().author();
    FakeFleet.storeRanges(List.of(author), feed);
    author.getLog().pruneBefore(author.getLog().getAppendPosition());
    phone.service.requestFloor(feedAuthor, new Dependency(CHANNEL, 4, 0));
    fleet.advanceTime(3_000);
    assertThat(phone.getLog().getFloors(feedAuthor)).isEmpty();

    phone.service.requestFloor(feedAuthor, new Dependency(CHANNEL, 3, 0));
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getFloors(feedAuthor))
        .extracting(FeedFloor::sequence)
        .containsExactly(3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void defersGapOfKnownFeedUnlessPeersHaveSuccessor(boolean hasSuccessor) {
    FakeDevice phone = addLinkedPhone();
    postMessages(1);
    phone.disconnect();
    setRetention(1, 7);
    postMessages(2);
    skipDays(8);
    postMessages(hasSuccessor ? 1 : 0);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().gapCount).isEqualTo(1);
    assertThat(phone.getLog().deferredGapCount).isEqualTo(hasSuccessor ? 0 : 1);
  }

  @Test
  void namesNoPredecessorOfLostAndPrunedMessageAsFork() {
    setRetention(1, 7);
    postMessages(3);
    FakeLog log = author.getLog();
    VerifiedRange lost = log.getRanges().get(1);
    log.replaceLostMessage(
        new FeedFloor(
            author.authenticator.getCredential(),
            2,
            lost.getLastHash(),
            1,
            1,
            FeedFloor.Reason.PRUNED));
    laptops.subList(1, 4).forEach(laptop -> laptop.getLog().pruneBefore(2));

    long postId = author.postMessage();
    fleet.advanceTime(500);

    assertThat(log.readPost(log.findOwnPost(postId)).header().dependencies()).isEmpty();
  }

  @Test
  void marksNoGapForNewFollowerWhoseFloorIsRaisedBeforeFirstMessage() {
    List<Long> recentIds = createPrunedHistory();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    Hash hash = author.getLog().getRanges().get(0).getLastHash();
    phone
        .getLog()
        .addFloor(
            new FeedFloor(
                author.authenticator.getCredential(), 1, hash, 1, 1, FeedFloor.Reason.PRUNED),
            false);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getLog().gapCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void fetchesUntimedHistoryAfterSuccessorsAsBackfill(boolean isExpired, boolean isPeriodExtended) {
    List<VerifiedRange> untimed = fleet.extendFeed(author.authenticator, null, 3, 10);
    FakeDevice lateHolder = addLinkedPhone();
    setRetention(1, 7);
    FakeFleet.storeRanges(isExpired ? List.of(lateHolder) : List.of(), untimed);
    skipMillis(3_600_000);
    lateHolder.disconnect();
    FakeFleet.storeRanges(laptops, untimed);
    skipMillis(3_600_000);
    lateHolder.getLog().isPruningEnabled = false;
    skipDays(8);
    postMessages(2);
    FakeDevice phone = addFollowerOf(laptops.get(1));
    fleet.advanceTime(20_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(2);
    FakeFleet.storeRanges(isExpired ? List.of() : List.of(lateHolder), untimed);
    if (isPeriodExtended) {
      phone.disconnect();
      fleet.linkDevices(lateHolder, author);
      setRetention(2, 30);
    }

    fleet.linkDevices(phone, lateHolder);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getStreamedIds()).hasSize(2);
    assertThat(phone.getLog().getBackfillIds()).hasSize(3);
  }

  @Test
  void keepsOrderIfVersionOfPolicyThatTurnsRetentionOffIsNoTime() {
    setRetention(1, 7);
    postMessages(3);
    List<VerifiedRange> oldRanges = author.getLog().getRanges();
    skipDays(8);
    List<Long> recentIds = postMessages(2);
    setRetention(2, 0);
    FakeDevice phone = addFollowerOf(laptops.get(1));
    FakeDevice lateHolder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(lateHolder), oldRanges);

    fleet.linkDevices(phone, lateHolder);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getStreamedIds()).isEqualTo(recentIds);
    assertThat(phone.getLog().getBackfillIds()).hasSize(3);
  }

  @Test
  void marksGapInEmptyChannelThatEarlierReleaseHasFollowed() {
    FakeDevice phone = fleet.addDevice(DeviceClass.PHONE);
    phone.store.openLog(ChannelId.fromName("other")).appendRange(fleet.createFeed(1, 10).get(0));
    createPrunedHistory();

    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().gapCount).isEqualTo(1);
  }

  @Test
  void fetchesNoEvidenceAgainOfFeedThatOperatorHasForgotten() {
    FakeDevice peer = addSinceFollower();
    FakeDevice phone = addFollowerOf(peer);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    phone.service.forgetBacklog(CHANNEL);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkDevices(phone, peer);
    fleet.advanceTime(60_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  /** Returns an unlinked device that has excluded three messages and holds the next two. */
  private FakeDevice addSinceFollower() {
    postMessages(3);
    skipDays(2);
    sinceMillis = getWallTimeMillis() - DAY_MILLIS;
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, laptops);
    List<Long> recentIds = postMessages(2);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    phone.disconnect();
    return phone;
  }

  /** Leaves the author with two other followers, so that its next post recruits {@code device}. */
  private void restartAsReplica(FakeDevice device) {
    device.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(5_000);
    device.restartProcess();
    laptops.remove(3).disconnect();
    fleet.linkToAll(device, laptops);
  }

  private List<FeedSpan> listRequestedSpans(FakeDevice device) {
    return device.findLink(author).sentFrames.stream()
        .filter(RequestFrame.class::isInstance)
        .flatMap(frame -> ((RequestFrame) frame).spans().stream())
        .toList();
  }

  private FakeDevice addFollowerOf(FakeDevice peer) {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, peer);
    fleet.advanceTime(20_000);
    return phone;
  }

  private static void restartWithoutState(FakeDevice device) {
    StateStore state = device.store.getChannelState(CHANNEL);
    List.copyOf(state.listKeys("")).forEach(state::removeValue);
    device.restartProcess();
    device.service.followChannel(CHANNEL);
  }
}
