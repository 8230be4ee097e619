package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.replication.Acknowledgement;
import io.balticrelay.protocol.retention.FloorRequest;
import io.balticrelay.protocol.retention.FloorResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The floors that new, restored and long-absent devices take from their peers. */
class FloorNegotiatorTest extends RetentionFleet {
  @Test
  void longAbsentDeviceBecomesCurrentAndNobodyFetchesItsOldMessages() {
    FakeDevice phone = addLinkedPhone();
    postMessages(3);
    phone.disconnect();
    List<Long> recentIds = createPrunedHistory();
    long fetchedCount = author.getCounter("fetched_messages");

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getPostIds()).containsAll(recentIds);
    assertThat(fleet.devices).allMatch(device -> device.getStatus().isCaughtUp());
    assertThat(author.getCounter("fetched_messages")).isEqualTo(fetchedCount);
  }

  @Test
  void appendsPreviewedMessagesOnceTheirFloorIsAdded() {
    FakeDevice phone = addLinkedPhone();
    postMessages(3);
    phone.disconnect();
    List<Long> recentIds = createPrunedHistory();

    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getPostIds()).containsAll(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void newDeviceStartsAtFloorAlthoughOnePeerStillHasEverything() {
    FakeDevice latecomer = fleet.addFollower(DeviceClass.LAPTOP);
    setRetention(1, 7);
    postMessages(3);
    skipDays(5);
    fleet.linkToAll(latecomer, laptops);
    List<Long> recentIds = postMessages(2);
    skipDays(3);
    assertThat(latecomer.getLog().getMessageCount()).isEqualTo(5);

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, List.of(latecomer, laptops.get(1), laptops.get(2)));
    fleet.advanceTime(1_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onePeerCannotRaiseFloor(boolean isOnlyPeerAtFirst) {
    setRetention(1, 7);
    postMessages(3);
    FakeDevice faulty = laptops.get(1);
    faulty.getLog().pruneBefore(faulty.getLog().getAppendPosition());
    postMessages(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(phone, faulty);
    fleet.advanceTime(isOnlyPeerAtFirst ? 10_000 : 0);
    fleet.linkDevices(phone, laptops.get(2));
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversNewPostsOfAuthorWhoseWholeFeedWasPruned(boolean isDiskEmptied) {
    setRetention(1, 7);
    postMessages(5);
    skipDays(8);
    FakeDevice absent = laptops.get(3);
    absent.disconnect();
    laptops.set(3, fleet.addFollower(DeviceClass.LAPTOP));
    if (isDiskEmptied) {
      author.restartWithEmptyDisk();
    } else {
      author.restartProcess();
    }
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);

    List<Long> newIds = postMessages(2);
    fleet.linkToAll(absent, laptops);
    fleet.advanceTime(3_000);

    assertThat(newIds).allMatch(id -> author.getHolders(id).size() == 3);
    assertThat(fleet.devices).allMatch(device -> device.getLog().getPostIds().equals(newIds));
  }

  @Test
  void startsWithRecentHistoryAndExtendsItLater() {
    List<Long> oldestIds = postMessages(3);
    laptops.get(1).postMessage();
    skipDays(10);
    long monthMillis = getWallTimeMillis();
    List<Long> olderIds = postMessages(3);
    skipDays(10);
    long dayMillis = getWallTimeMillis();
    List<Long> recentIds = postMessages(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, dayMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();

    phone.service.setSince(CHANNEL, monthMillis);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    fleet.advanceTime(1_000);
    assertThat(phone.getLog().getPostIds()).hasSize(5).containsSequence(olderIds);

    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_000);
    assertThat(phone.getLog().getPostIds()).hasSize(9).containsSequence(oldestIds);
    assertThat(phone.getLog().getHeads()).isEqualTo(author.getLog().getHeads());
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void acknowledgesOnlyFeedsOfWhichItExcludesNothing() {
    postMessages(3);
    skipDays(10);
    laptops.remove(3).disconnect();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis());
    fleet.linkToAll(phone, laptops);

    long excludedFeedId = author.postMessage();
    long wholeFeedId = laptops.get(1).postMessage();
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getPostIds()).containsExactlyInAnyOrder(excludedFeedId, wholeFeedId);
    assertThat(author.getHolders(excludedFeedId)).isEmpty();
    assertThat(laptops.get(1).getHolders(wholeFeedId)).contains(phone.id);

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(3_000);
    assertThat(author.getHolders(excludedFeedId)).contains(phone.id);
  }

  @Test
  void floorsOfDevicesThatExcludeHistoryDoNotCountAsPruned() {
    setRetention(1, 30);
    postMessages(3);
    skipDays(10);
    List<FakeDevice> peers = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      peers.add(fleet.addFollower(DeviceClass.PHONE));
      peers.get(index).service.setSince(CHANNEL, getWallTimeMillis());
      fleet.linkToAll(peers.get(index), laptops);
    }
    postMessages(2);
    peers.add(laptops.get(1));

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, peers);
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
  }

  @Test
  void findsFloorOfAwaitedDependencyOnlyIfItIsPruned() {
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    FakeDevice phone = addLinkedPhone();
    phone.service.requestFloor(author.id, new Dependency(CHANNEL, 4, 0));
    fleet.advanceTime(3_000);
    assertThat(phone.getLog().getFloors(author.id)).noneMatch(floor -> floor.sequence() >= 4);

    phone.service.requestFloor(author.id, new Dependency(CHANNEL, 3, 0));
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getFloors(author.id))
        .singleElement()
        .matches(floor -> floor.sequence() == 3);
  }

  @Test
  void becomesCurrentAlthoughPeerKeepsAnnouncingUnknownFeeds() {
    setRetention(1, 7);
    postMessages(3);
    FakeDevice phone = addLinkedPhone();
    FakeLink faultyLink = laptops.get(1).findLink(phone);
    faultyLink.filter = frame -> frame instanceof FloorResponse ? null : frame;

    for (int second = 0; second < 40; second++) {
      faultyLink.sendFrame(
          new IHaveFrame(CHANNEL, List.of(new FeedPosition(new MemberId(second), 9, 1, 1)), 0));
      fleet.advanceTime(1_000);
      assertThat(second < 20 || phone.getStatus().isCaughtUp()).isTrue();
    }

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
  }

  @Test
  void staysUnknownUntilOnlyPeerAnswersItsPoll() {
    setRetention(1, 7);
    postMessages(3);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, author);
    author.findLink(phone).filter = frame -> frame instanceof FloorResponse ? null : frame;
    for (int second = 0; second < 30; second++) {
      fleet.advanceTime(1_000);
      assertThat(phone.getStatus().isCaughtUp()).isFalse();
    }

    author.findLink(phone).filter = frame -> frame;
    fleet.advanceTime(7_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void fetchesMessageThatDependsOnPrunedBranch() {
    setRetention(1, 7);
    List<Long> recentIds = createMergedFork(5, 1);
    assertThat(author.getLog().getHeads()).hasSize(2);
    skipDays(3);

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    recentIds.addAll(postMessages(1));

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredAuthorContinuesAfterItsPrunedMessages(boolean keepsFirstMessage) {
    setRetention(1, 7);
    author.wallClockOffsetMillis = 1000 * DAY_MILLIS;
    postMessages(5);
    List<VerifiedRange> backup = author.getLog().getRanges().subList(0, keepsFirstMessage ? 1 : 0);
    skipDays(8);
    author.wallClockOffsetMillis = 0;
    author.restartWithEmptyDisk();
    FakeFleet.storeRanges(List.of(author), backup);
    author.service.followChannel(CHANNEL);

    long postId = author.postMessage();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    assertThat(author.getLog().findOwnPost(postId).sequence()).isEqualTo(6);
    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().contains(postId));
  }

  @Test
  void erasesEvidenceOfBacklogThatRetentionHasEnded() {
    setRetention(1, 7);
    FakeFleet.storeRanges(laptops, fleet.createFeed(5_000, 1024));
    FakeDevice phone = addLinkedPhone();
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 100);
    fleet.advanceTime(3_000);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    skipDays(1);
    skipDays(8);
    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void savesPostsThatHoldersHavePrunedWhileTheirAuthorWasAway() {
    setRetention(1, 7);
    author.links.forEach(
        link -> link.reverse.filter = frame -> frame instanceof Acknowledgement ? null : frame);
    author.getLog().isUnsaved = postId -> author.store.isPending(CHANNEL, postId);
    List<Long> postIds = postMessages(3);
    author.restartProcess();
    skipDays(8);
    assertThat(laptops.get(1).getLog().getMessageCount()).isZero();

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(5_000);

    assertThat(postIds).allMatch(postId -> author.getHolders(postId).size() == 3);
  }

  @Test
  void extendsHistoryFromPeerThatWasNotInFirstPoll() {
    postMessages(3);
    skipDays(10);
    List<FakeDevice> phones = new ArrayList<>();
    while (phones.size() < 5) {
      FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
      phone.service.setSince(CHANNEL, getWallTimeMillis());
      fleet.linkToAll(phone, phones);
      fleet.linkDevices(phone, author);
      phones.add(phone);
    }
    fleet.advanceTime(5_000);
    FakeDevice extending = phones.get(4);

    extending.service.setSince(CHANNEL, 0);
    fleet.advanceTime(5_000);

    assertThat(extending.getLog().getMessageCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void savesUnsavedPostBelowOwnFloorOnlyIfPeersHaveHadIt(boolean isPrunedByPeers) {
    setRetention(1, 7);
    Post post = fleet.createPost(10);
    author.service.postMessage(CHANNEL, post, failure -> {});
    Post draft = author.store.getPendingPosts(CHANNEL).get(0);
    postMessages(3);
    List<VerifiedRange> backup = author.getLog().getRanges().subList(0, 1);
    skipDays(8);
    author.restartWithEmptyDisk();
    long postId = post.id();
    if (isPrunedByPeers) {
      FakeFleet.storeRanges(List.of(author), backup);
      author.store.addPost(CHANNEL, draft);
      author.restartProcess();
      author.service.followChannel(CHANNEL);
    } else {
      author.service.followChannel(CHANNEL);
      fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
      postId = postMessages(1).get(0);
      author.disconnect();
      author.postMessage();
    }

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(15_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(laptops.get(1).getLog().getPostIds().contains(postId)).isEqualTo(!isPrunedByPeers);
  }

  @Test
  void namesDraftOfRestoredAuthorAsAboveItsPrunedMessages() {
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    author.restartWithEmptyDisk();
    ChannelId otherChannel = ChannelId.fromName("other");
    author.service.followChannel(CHANNEL);
    author.service.followChannel(otherChannel);

    author.postMessage();
    author.service.postMessage(otherChannel, fleet.createPost(10), failure -> {});

    MessageHeader header = author.store.getPendingPosts(otherChannel).get(0).header();
    FeedFloor floor = laptops.get(1).getLog().getFloors(author.id).get(0);
    assertThat(HeaderExtension.getDependencies(header))
        .singleElement()
        .matches(dependency -> dependency.sequence() == 1 && !dependency.isBelow(floor));
  }

  @Test
  void pollsForOwnFloorAgainAfterLosingAllPolledPeers() {
    setRetention(1, 7);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof FloorRequest ? null : frame);
    long postId = author.postMessage();
    fleet.advanceTime(100);
    author.disconnect();
    fleet.advanceTime(6_000);

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    assertThat(author.findLink(laptops.get(1)).sentFrames)
        .hasAtLeastOneElementOfType(FloorRequest.class);
    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void marksPrunedMessagesWithoutTimestampAsGapDespiteSince() {
    setRetention(1, 7);
    FakeAuthenticator oldAuthor = FakeAuthenticator.createForIndex(99, fleet.scheduler);
    List<VerifiedRange> untimed = fleet.extendFeed(oldAuthor, null, 3, 10);
    FakeFleet.storeRanges(laptops, untimed);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    skipDays(1);
    skipDays(8);
    fleet.linkToAll(phone, laptops);
    phone.service.setSince(CHANNEL, getWallTimeMillis());
    postMessages(1);

    FakeFleet.storeRanges(laptops, fleet.extendFeed(oldAuthor, untimed.get(0), 1, 10));
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().gapCount).isEqualTo(1);
  }

  @Test
  void marksGapInLogWhoseOnlyMessagesHadNoHeaderAndArePruned() {
    FakeDevice phone = fleet.addDevice(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(1, 10));
    phone.getLog().pruneBefore(phone.getLog().getAppendPosition());
    createPrunedHistory();

    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().gapCount).isEqualTo(1);
  }

  @Test
  void onePeerCannotRaiseOwnFloor() {
    setRetention(1, 7);
    postMessages(3);
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);
    FeedFloor forged =
        new FeedFloor(author.authenticator.getCredential(), 99, Hash.ZERO, MessageHeader.MAX_CLOCK);
    laptops.get(1).findLink(author).filter =
        frame ->
            frame instanceof FloorResponse response
                ? new FloorResponse(
                    CHANNEL,
                    response.id(),
                    List.of(
                        new FloorResponse.Answer(
                            false, 0, 0, forged.withReason(FeedFloor.Reason.PRUNED), false, 0)),
                    response.proof())
                : frame;

    long postId = postMessages(1).get(0);

    assertThat(author.getLog().findOwnPost(postId).sequence()).isEqualTo(4);
  }

  @Test
  void postsAlthoughNoPeerAnswersPollForOwnFloor() {
    setRetention(1, 7);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof FloorRequest ? null : frame);

    long postId = author.postMessage();
    fleet.advanceTime(7_000);

    assertThat(author.getLog().findOwnPost(postId)).isNotNull();
  }

  @Test
  void marksOneGapForAllFeedsUnlessPruningPrecedesFollow() {
    FakeDevice absent = addLinkedPhone();
    setRetention(1, 7);
    postMessages(1);
    absent.disconnect();
    laptops.get(1).postMessage();
    postMessages(3);
    skipDays(8);
    postMessages(2);
    FakeDevice newcomer = addLinkedPhone();
    fleet.advanceTime(3_000);
    long previousMessageCount = absent.getLog().getMessageCount();
    fleet.linkToAll(absent, laptops);
    laptops.get(1).postMessage();
    fleet.advanceTime(5_000);

    assertThat(absent.getLog().gapCount).isEqualTo(1);
    // One gap covers both feeds only if it precedes the later messages of both.
    assertThat((long) absent.getLog().messageCountAtGap).isEqualTo(previousMessageCount);
    assertThat(absent.getLog().getOpenFloors()).hasSize(2);
    assertThat(absent.getLog().getMessageCount()).isEqualTo(previousMessageCount + 3);
    assertThat(newcomer.getLog().getMessageCount()).isEqualTo(3);
    assertThat(newcomer.getLog().gapCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludesNoRecentMessageOfAuthorWithSlowClock(boolean isAuthorOnlySource) {
    skipDays(100);
    author.wallClockOffsetMillis = -3 * DAY_MILLIS;
    postMessages(2);
    skipDays(10);
    long sinceMillis = getWallTimeMillis() - DAY_MILLIS;
    List<Long> recentIds = postMessages(3);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkToAll(phone, isAuthorOnlySource ? List.of(author) : laptops);
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
  }
}
