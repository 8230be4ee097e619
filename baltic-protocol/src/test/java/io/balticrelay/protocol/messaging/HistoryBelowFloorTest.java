package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.retention.FloorRequest;
import io.balticrelay.protocol.retention.FloorResponse;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages, branches and receipts below a floor, where forks, restores and pruning meet. */
class HistoryBelowFloorTest extends RetentionFleet {
  @Test
  void savesRestoredPostBelowFloorOfPeersOnly() {
    setRetention(1, 7);
    Post post = fleet.createPost(10);
    author.service.postMessage(CHANNEL, post, failure -> {});
    Post draft = author.store.getPendingPosts(CHANNEL).get(0);
    postMessages(3);
    List<VerifiedRange> ranges = author.getLog().getRanges();
    skipDays(8);
    author.restartWithEmptyDisk();
    FakeFleet.storeRanges(List.of(author), ranges);
    author.store.addPost(CHANNEL, draft);
    author.restartProcess();

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(10_000);

    assertThat(author.getHolders(post.id())).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsFloorOfOnePeerWhenAnotherHasItsOldMessages(boolean isExcluded) {
    List<VerifiedRange> oldRanges = postOldMessages(isExcluded);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, isExcluded ? getWallTimeMillis() - DAY_MILLIS : 0);
    List<Long> recentIds = postMessages(2);
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(10_000);
    FakeDevice lateHolder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(lateHolder), oldRanges);

    fleet.linkDevices(phone, lateHolder);
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
  }

  @Test
  void appendsNoPushedRangeBelowItsFloor() {
    VerifiedRange oldest = postOldMessages(true).get(0);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis() - DAY_MILLIS);
    fleet.linkToAll(phone, laptops);
    List<Long> recentIds = postMessages(2);

    author.findLink(phone).sendFrame(new GossipFrame(CHANNEL, oldest.range(), oldest.getEnd(), 1));
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
  }

  @Test
  void newFollowerTakesPrunedFloorOnlyWithThePolicyAndWithoutGap() {
    long sinceMillis = getWallTimeMillis();
    List<Long> recentIds = createPrunedHistory();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(1, 10));
    phone.service.setSince(CHANNEL, sinceMillis);

    fleet.linkToAll(phone, laptops);
    phone.links.forEach(link -> link.reverse.filter = HistoryBelowFloorTest::removePolicy);
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getFloors(author.id)).isEmpty();

    phone.links.forEach(link -> link.reverse.filter = frame -> frame);
    fleet.advanceTime(40_000);

    assertThat(phone.getLog().getPostIds()).containsAll(recentIds);
    assertThat(phone.getLog().gapCount).isZero();
  }

  @Test
  void takesPrunedFloorOnlyWithThePolicyAndMarksItAsGap() {
    long sinceMillis = getWallTimeMillis();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    createPrunedHistory();
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(1, 10));
    phone.service.setSince(CHANNEL, sinceMillis);

    fleet.linkToAll(phone, laptops);
    phone.links.forEach(link -> link.reverse.filter = HistoryBelowFloorTest::removePolicy);
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getFloors(author.id)).isEmpty();

    phone.links.forEach(link -> link.reverse.filter = frame -> frame);
    fleet.advanceTime(40_000);

    assertThat(phone.getLog().gapCount).isEqualTo(1);
  }

  private static Frame removePolicy(Frame frame) {
    if (frame instanceof FloorResponse response) {
      return new FloorResponse(CHANNEL, response.id(), response.answers(), null);
    }
    return frame instanceof SetStepFrame.Statements ? null : frame;
  }

  @Test
  void fetchesMessageThatDependsOnShorterPrunedBranch() {
    setRetention(1, 7);
    List<Long> recentIds = createMergedFork(1, 3);
    skipDays(3);

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(15_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
  }

  /** Returns messages of eight days ago, which retention has ended unless {@code areKept}. */
  private List<VerifiedRange> postOldMessages(boolean areKept) {
    setRetention(1, areKept ? 30 : 7);
    postMessages(3);
    List<VerifiedRange> ranges = author.getLog().getRanges();
    skipDays(8);
    return ranges;
  }

  @Test
  void endsPollInTimeDespiteRoundTripOfLongPause() {
    setRetention(1, 7);
    for (FakeLink link : author.links) {
      link.roundTripMillis = 86_400_000;
      link.filter = frame -> frame instanceof FloorRequest ? null : frame;
    }

    long postId = author.postMessage();
    fleet.advanceTime(12_000);

    assertThat(author.getLog().getPostIds()).containsExactly(postId);
  }

  @Test
  void fetchesUntimedBranchBelowFloorOfSince() {
    postMessages(3);
    skipDays(1);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis());
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    List<VerifiedRange> untimed = fleet.extendFeed(author.authenticator, null, 1, 10);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(holder), untimed);
    fleet.linkDevices(phone, holder);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().contains(untimed.get(0).getEnd())).isTrue();
  }

  @Test
  void replacesRevokedHolderOfPrunedPost() {
    setRetention(1, 7);
    long postId = postMessages(1).get(0);
    skipDays(8);
    FakeDevice replacement = fleet.addFollower(DeviceClass.LAPTOP);
    fleet.linkToAll(replacement, laptops);
    laptops.get(1).disconnect();
    author.revokedMembers.add(laptops.get(1).id);
    assertThat(author.getHolders(postId)).isEmpty();

    fleet.advanceTime(15_000);

    assertThat(author.getHolders(postId)).hasSize(3).contains(replacement.id);
  }

  @Test
  void marksLoweredFloorAsGapIfNothingFollowedTheHigherOne() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    skipDays(1);
    setRetention(1, 7);
    postMessages(2);
    laptops.get(2).getLog().pruneBefore(laptops.get(2).getLog().getAppendPosition());
    postMessages(2);
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(1, 10));
    laptops.get(1).getLog().pruneBefore(laptops.get(1).getLog().getAppendPosition());
    phone.service.requestFloor(author.id, new Dependency(CHANNEL, 4, 0));
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().gapCount).isEqualTo(1);

    fleet.linkDevices(phone, laptops.get(2));
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
    assertThat(phone.getLog().gapCount).isEqualTo(2);
  }

  @Test
  void newFollowerMarksOnlyTheLoweredFloorAsGap() {
    setRetention(1, 7);
    postMessages(2);
    laptops.get(2).getLog().pruneBefore(laptops.get(2).getLog().getAppendPosition());
    postMessages(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(1, 10));
    laptops.get(1).getLog().pruneBefore(laptops.get(1).getLog().getAppendPosition());
    phone.service.requestFloor(author.id, new Dependency(CHANNEL, 4, 0));
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getFloors(author.id)).hasSize(1);
    assertThat(phone.getLog().gapCount).isZero();

    fleet.linkDevices(phone, laptops.get(2));
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
    assertThat(phone.getLog().gapCount).isEqualTo(1);
  }

  @Test
  void pollsForNoFloorIfOtherStatementsBringNoPolicy() {
    List<Long> postIds = postMessages(1);
    author
        .service
        .getStatements(CHANNEL)
        .addStatement(
            Statement.sign(author.authenticator, CHANNEL, "name", 0, 1, ByteString.EMPTY));
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(500);

    assertThat(phone.links)
        .flatMap(link -> link.sentFrames)
        .noneMatch(FloorRequest.class::isInstance);
    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void namesOwnFeedThatThisDeviceHasPruned() {
    ChannelId otherChannel = ChannelId.fromName("other");
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    author.service.followChannel(otherChannel);

    author.service.postMessage(otherChannel, fleet.createPost(10), failure -> {});

    assertThat(author.store.getPendingPosts(otherChannel).get(0).header().dependencies())
        .extracting(Dependency::sequence)
        .containsExactly(3L);
  }

  @Test
  void namesNoDroppedRetryAfterItsFeedIsPruned() {
    ChannelId otherChannel = ChannelId.fromName("other");
    setRetention(1, 7);
    Post post = fleet.createPost(10);
    author.service.postMessage(CHANNEL, post, failure -> {});
    int originalTag = author.store.getPendingPosts(CHANNEL).get(0).getTag();
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    author.service.followChannel(otherChannel);
    author.service.postMessage(CHANNEL, post, failure -> {});
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(10_000);
    skipDays(1);
    skipDays(8);

    author.service.postMessage(otherChannel, fleet.createPost(10), failure -> {});

    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(author.store.getPendingPosts(otherChannel).get(0).header().dependencies())
        .extracting(Dependency::tag)
        .containsExactly(originalTag);
  }

  @Test
  void fetchesBranchThatForksAtItsFloor() {
    VerifiedRange prefix = fleet.extendFeed(author.authenticator, null, 7, 10).get(0);
    FeedFloor floor =
        new FeedFloor(author.authenticator.getCredential(), 7, prefix.getLastHash(), 1);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    phone.getLog().addFloor(floor, false);
    holder.getLog().addFloor(floor, false);
    FakeFleet.storeRanges(
        List.of(phone), fleet.extendFeed(author.authenticator, prefix, 2, 10_001));
    List<VerifiedRange> branch = fleet.extendFeed(author.authenticator, prefix, 4, 10_001);
    FakeFleet.storeRanges(List.of(holder), branch);

    fleet.linkDevices(phone, holder);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().contains(branch.get(3).getEnd())).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"3, 3, 3", "30, 30, 5", "30, 32, 40", "1, 1, 20"})
  void fetchesBranchThatForksAboveFloorOfItsHolder(int floorSequence, int forkSequence, int count) {
    List<VerifiedRange> prefix = fleet.extendFeed(author.authenticator, null, forkSequence, 10_001);
    VerifiedRange last = prefix.get(forkSequence - 1);
    List<VerifiedRange> branch = fleet.extendFeed(author.authenticator, last, count + 1, 10_001);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(phone, holder), prefix);
    FakeFleet.storeRanges(
        List.of(phone), fleet.extendFeed(author.authenticator, last, count, 10_001));
    FakeFleet.storeRanges(List.of(holder), branch);
    holder.getLog().pruneBefore(floorSequence);

    fleet.linkDevices(phone, holder);
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().contains(branch.get(count).getEnd())).isTrue();
    assertThat(phone.getLog().getFloors(author.id)).isEmpty();
  }

  @Test
  void resumesNoHeldBranchBelowItsFloor() {
    List<VerifiedRange> oldRanges = postOldMessages(false);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), oldRanges.subList(0, 1));
    fleet.linkToAll(phone, laptops);
    postMessages(2);
    List<Long> postIds = phone.getLog().getPostIds();
    VerifiedRange late = oldRanges.get(1);

    author.findLink(phone).sendFrame(new GossipFrame(CHANNEL, late.range(), late.getEnd(), 1));
    fleet.advanceTime(10_000);

    assertThat(phone.getLog().getPostIds()).hasSize(3).isEqualTo(postIds);
  }

  @Test
  void marksFloorOfAnotherBranchAsGap() {
    List<Long> recentIds = createPrunedHistory();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), fleet.extendFeed(author.authenticator, null, 3, 10));

    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(20_000);

    assertThat(phone.getLog().getPostIds()).containsAll(recentIds);
    assertThat(phone.getLog().gapCount).isEqualTo(1);
  }

  @Test
  void dropsResponseThatWasRequestedBeforeItsFloor() {
    List<VerifiedRange> oldRanges = postOldMessages(false);
    postMessages(2);
    FakeDevice lateHolder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(lateHolder), oldRanges);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(phone), oldRanges.subList(0, 1));
    fleet.linkDevices(phone, lateHolder);
    List<Frame> responses = new ArrayList<>();
    FakeLink slowLink = lateHolder.findLink(phone);
    slowLink.filter =
        frame -> frame instanceof ResponseFrame && responses.add(frame) ? null : frame;
    fleet.advanceTime(300);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_500);
    List<Long> postIds = phone.getLog().getPostIds();

    slowLink.filter = frame -> frame;
    responses.forEach(slowLink::sendFrame);
    fleet.advanceTime(10_000);

    assertThat(responses).isNotEmpty();
    assertThat(phone.getLog().getPostIds()).hasSize(3).isEqualTo(postIds);
  }

  @Test
  void signsPostWhileItsOwnQueryForDependencyIsUnanswered() {
    setRetention(1, 7);
    postMessages(1);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof FloorRequest ? null : frame);
    author.service.requestFloor(author.id, new Dependency(CHANNEL, 2, 0));
    fleet.advanceTime(2_000);

    long postId = author.postMessage();
    fleet.advanceTime(2_000);

    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void releasesLostDraftWhileItsOwnStreamAsksForIt() {
    ChannelId otherChannel = ChannelId.fromName("other");
    laptops.forEach(laptop -> laptop.service.followChannel(otherChannel));
    setRetention(1, 7);
    postMessages(1);
    for (FakeLink link : author.links) {
      link.filter = frame -> ((ChannelFrame) frame).channel().equals(CHANNEL) ? null : frame;
    }
    author.postMessage();
    author.service.postMessage(otherChannel, fleet.createPost(10), failure -> {});
    Dependency lost =
        author.store.getPendingPosts(otherChannel).get(0).header().dependencies().get(0);
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    author.service.followChannel(otherChannel);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(5_000);
    author.postMessage();

    for (int index = 0; index < 140; index++) {
      author.service.requestFloor(author.id, lost);
      fleet.advanceTime(500);
    }

    assertThat(laptops.get(1).service.findRelease(author.id, lost)).isEqualTo(1);
  }
}
