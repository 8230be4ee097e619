package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavingTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);

  private List<FakeDevice> addBystanders(int count, DeviceClass deviceClass) {
    List<FakeDevice> bystanders = new ArrayList<>();
    while (bystanders.size() < count) {
      FakeDevice device = fleet.addDevice(deviceClass);
      fleet.linkToAll(device, bystanders);
      bystanders.add(device);
    }
    return bystanders;
  }

  private static List<MemberId> getIds(List<FakeDevice> devices) {
    return devices.stream().map(device -> device.id).toList();
  }

  @Test
  void savesOnlyWhenThreeOthersHaveSynced() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    laptops.get(2).store.isSyncFailing = true;

    long postId = author.postMessage();
    fleet.advanceTime(5_000);
    assertThat(author.getHolders(postId)).isEmpty();
    laptops.get(2).store.isSyncFailing = false;
    fleet.advanceTime(2_000);

    assertThat(author.getHolders(postId)).containsExactlyInAnyOrderElementsOf(getIds(laptops));
    assertThat(author.getHolders(postId + 1)).isNull();
  }

  @Test
  void asksOtherPeersWhenHoldersAreSilentOrFull() {
    List<FakeDevice> laptops = fleet.addMesh(5);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);
    laptops.get(0).findLink(author).filter = frame -> null;
    laptops.get(1).store.isDiskFull = true;

    long postId = author.postMessage();
    fleet.advanceTime(300);

    assertThat(author.getHolders(postId))
        .containsExactlyInAnyOrderElementsOf(getIds(laptops.subList(2, 5)));
  }

  @Test
  void forgetsAcknowledgementOfHolderThatLeft() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops.subList(0, 2));
    long postId = author.postMessage();
    fleet.advanceTime(1_000);

    laptops.get(0).restartWithEmptyDisk();
    fleet.linkDevices(author, laptops.get(2));
    fleet.advanceTime(3_000);

    assertThat(author.getHolders(postId)).isEmpty();
  }

  @Test
  void savesOfflinePostsAfterRestartWithoutFollowing() {
    List<Long> postIds = new ArrayList<>();
    while (postIds.size() < 1_500) {
      postIds.add(author.postMessage());
    }
    fleet.advanceTime(20_000);
    assertThat(author.getLog().getMessageCount()).isZero();

    author.restart();
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    assertThat(postIds).allMatch(postId -> author.getHolders(postId).size() == 3);
    assertThat(laptops.get(0).getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void fetchesOwnFeedBeforePostingFromEmptyDisk() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 100, 100));

    long postId = author.postMessage();
    fleet.advanceTime(1_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(laptops.get(0).getLog().getHeads())
        .singleElement()
        .matches(head -> head.sequence() == 101);
  }

  @Test
  void publishesRepeatedPostIdOnce() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    Post post = fleet.createPost(10);
    List<StoreException> results = new ArrayList<>();
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      author.restartWithEmptyDisk();
      author.service.follow(CHANNEL);
      fleet.linkToAll(author, laptops);
      author.service.post(CHANNEL, post, results::add);
      author.service.post(CHANNEL, post, results::add);
      fleet.advanceTime(1_000);
      author.service.post(CHANNEL, post, results::add);
      fleet.advanceTime(1_000);
      assertThat(author.getHolders(post.id())).hasSize(3);
    }

    assertThat(results).hasSize(6).containsOnlyNulls();
    assertThat(laptops.get(0).getLog().getPostIds()).containsExactly(post.id());
  }

  @Test
  void publishesOtherPayloadWhoseIdIsReusedAfterLossOfDisk() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    for (int payloadBytes = 1; payloadBytes <= 2; payloadBytes++) {
      author.restartWithEmptyDisk();
      author.service.follow(CHANNEL);
      author.service.post(CHANNEL, new Post(7, ByteBuffer.allocate(payloadBytes)), failure -> {});
      fleet.linkToAll(author, laptops);
      fleet.advanceTime(1_000);
    }

    assertThat(author.getHolders(7)).hasSize(3);
    assertThat(laptops.get(0).getLog().getPayloadBytes()).isEqualTo(1 + 2);
  }

  @Test
  void retiredHolderFetchesNothingButRestoresItsMessagesWhenSuccessorsLoseThem() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    fleet.linkToAll(author, laptops);
    long postId = laptops.get(0).postMessage();
    fleet.advanceTime(1_000);
    author.service.unfollow(CHANNEL);
    fleet.advanceTime(30_000);
    laptops.get(0).postMessage();
    author.restart();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(30_000);
    assertThat(author.getCounter("replicas_retired")).isEqualTo(1);
    assertThat(author.getLog().getPostIds()).containsExactly(postId);

    laptops.forEach(FakeDevice::disconnect);
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(author, follower);
    fleet.advanceTime(15_000);

    assertThat(follower.getLog().getPostIds()).containsExactly(postId);
  }

  @Test
  void retiredHolderThatStaysOnlineBecomesReplicaWhenSuccessorsAreGone() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    author.postMessage();
    author.service.unfollow(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).isEmpty();

    laptops.forEach(FakeDevice::disconnect);
    fleet.advanceTime(30_000);

    assertThat(author.getDescriptor().channels()).containsExactly(CHANNEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsPostsUntilOwnMessagesThatDamageHasTakenAreBack(boolean isRestartedWithPost) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    author.postMessage();
    fleet.advanceTime(1_000);
    author.disconnect();
    if (isRestartedWithPost) {
      author.postMessage();
      fleet.advanceTime(100);
      author.restart();
      author.service.follow(CHANNEL);
    }
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);

    fleet.linkToAll(author, addBystanders(3, DeviceClass.LAPTOP));
    long postId = author.postMessage();
    fleet.advanceTime(60_000);
    assertThat(author.getLog().getMessageCount()).isZero();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(author.getLog().getHeads())
        .singleElement()
        .matches(head -> head.sequence() == (isRestartedWithPost ? 3 : 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForDamagedOwnMessagesAcrossRestartAndWithoutTimeout(boolean isDiskFullAtFirst) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    long firstPostId = author.postMessage();
    fleet.advanceTime(1_000);
    author.disconnect();
    author.store.isDiskFull = isDiskFullAtFirst;
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);
    author.store.isDiskFull = false;
    fleet.advanceTime(2_000);

    author.restart();
    author.service.follow(CHANNEL);
    fleet.linkToAll(author, addBystanders(3, DeviceClass.LAPTOP));
    long secondPostId = author.postMessage();
    fleet.advanceTime(600_000);
    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(author.getCounter("own_feed_losses")).isEqualTo(1);

    fleet.linkToAll(author, laptops);
    fleet.advanceTime(1_000);
    assertThat(author.getHolders(secondPostId)).hasSize(3);
    assertThat(author.getLog().getPostIds()).containsExactly(firstPostId, secondPostId);
  }

  @Test
  void noticesOwnMessagesThatWereLostWhileItWasStopped() {
    fleet.linkToAll(author, fleet.addMesh(3));
    author.postMessage();
    fleet.advanceTime(3_000);
    author.disconnect();
    author.getLog().truncateRanges(0);
    author.restart();

    author.service.follow(CHANNEL);
    fleet.linkToAll(author, addBystanders(3, DeviceClass.LAPTOP));
    author.postMessage();
    fleet.advanceTime(60_000);

    assertThat(author.getLog().getMessageCount()).isZero();
  }

  @Test
  void remembersOwnMessagesThatItHadNoTimeToFetch() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 14, 100));
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(25);
    author.disconnect();

    fleet.linkToAll(author, addBystanders(3, DeviceClass.LAPTOP));
    author.postMessage();
    fleet.advanceTime(30_000);

    assertThat(author.getLog().getMessageCount()).isZero();
  }

  @Test
  void keepsPostsInOrderOnItsOwnBranchAfterFork() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 14, 100));
    fleet.linkToAll(author, addBystanders(3, DeviceClass.LAPTOP));
    author.postMessage();
    fleet.advanceTime(3_000);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    for (int index = 0; index < 2; index++) {
      author.postMessage();
      fleet.advanceTime(1_000);
    }

    assertThat(laptops.get(0).getLog().getHeads())
        .extracting(FeedPosition::sequence)
        .containsExactly(14L, 3L);

    author.disconnect();
    author.getLog().truncateRanges(0);
    author.store.damageListener.accept(CHANNEL);
    FakeFleet.storeRanges(List.of(author), laptops.get(0).getLog().getRanges().subList(0, 2));
    author.postMessage();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(3_000);

    assertThat(laptops.get(0).getLog().getHeads())
        .as("after damage, and a refetch that began with the other branch")
        .extracting(FeedPosition::sequence)
        .containsExactly(14L, 4L);
  }

  @Test
  void recruitsFewReplicasWhenNoAcknowledgementGetsThrough() {
    List<FakeDevice> laptops = fleet.addMesh(6);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(2_000);
    laptops.forEach(laptop -> author.findLink(laptop).close());
    fleet.linkToAll(author, addBystanders(40, DeviceClass.LAPTOP));
    author.links.forEach(link -> link.reverse.filter = frame -> null);

    author.postMessage();
    fleet.advanceTime(120_000);

    int recruitCount =
        author.links.stream().mapToInt(link -> link.getSentFrames(RecruitFrame.class).size()).sum();
    assertThat(recruitCount).isBetween(3, 10);
  }

  @Test
  void retiredHolderThatStaysLinkedRestoresNeighborsWhoseDisksWereEmptied() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    fleet.linkToAll(author, laptops);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    long postId = laptops.get(0).postMessage();
    author.service.unfollow(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).isEmpty();

    laptops.forEach(FakeDevice::restartWithEmptyDisk);
    for (FakeDevice laptop : laptops) {
      laptop.service.follow(CHANNEL);
      fleet.linkToAll(laptop, laptops);
    }
    fleet.linkDevices(author, laptops.get(0));
    fleet.advanceTime(15_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(List.of(postId)));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 17, 38, 59})
  void retiredHolderRestoresOneLostFeedThatNewMessagesOutnumber(int lostFeedIndex) {
    List<FakeDevice> laptops = fleet.addMesh(3);
    List<List<VerifiedRange>> feeds =
        Stream.generate(() -> fleet.createFeed(1, 10)).limit(60).collect(Collectors.toList());
    feeds.forEach(feed -> FakeFleet.storeRanges(List.of(author), feed));
    fleet.linkToAll(author, laptops);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    author.service.unfollow(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).isEmpty();

    FeedPosition lostPosition = feeds.set(lostFeedIndex, fleet.createFeed(5, 10)).get(0).getEnd();
    laptops.forEach(FakeDevice::restartWithEmptyDisk);
    feeds.forEach(feed -> FakeFleet.storeRanges(laptops, feed));
    for (FakeDevice laptop : laptops) {
      laptop.service.follow(CHANNEL);
      fleet.linkToAll(laptop, laptops);
    }
    fleet.linkDevices(author, laptops.get(0));
    fleet.advanceTime(30_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().contains(lostPosition));
  }

  @Test
  void reportsFullDiskAndUnfollowedChannelToPoster() {
    List<StoreException> results = new ArrayList<>();
    author.store.isDiskFull = true;
    author.service.post(CHANNEL, fleet.createPost(10), results::add);
    fleet.advanceTime(100);
    assertThat(results).singleElement().matches(StoreException::isDiskFull);

    author.service.unfollow(CHANNEL);
    assertThatThrownBy(author::postMessage).hasMessageContaining("not followed");
  }

  @Test
  void recruitsReplicasOfWhichOneSufficesAfterRestart() {
    List<FakeDevice> bystanders = addBystanders(4, DeviceClass.PHONE);
    fleet.linkToAll(author, bystanders);
    long postId = author.postMessage();
    fleet.advanceTime(3_000);
    assertThat(author.getHolders(postId)).hasSize(3);
    FakeDevice holder =
        bystanders.stream().filter(d -> author.getHolders(postId).contains(d.id)).findFirst().get();

    fleet.devices.forEach(FakeDevice::disconnect);
    holder.restart();
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(follower, holder);
    fleet.advanceTime(1_000);

    assertThat(follower.getLog().getPostIds()).containsExactly(postId);
  }

  @Test
  void carriesMessageThroughCompleteTurnoverOfReplicas() {
    List<FakeDevice> laptops = addBystanders(10, DeviceClass.LAPTOP);
    fleet.linkToAll(author, laptops);
    long postId = author.postMessage();
    fleet.advanceTime(3_000);
    author.disconnect();

    for (FakeDevice laptop : List.copyOf(laptops)) {
      if (author.getHolders(postId).contains(laptop.id)) {
        laptop.disconnect();
        laptops.remove(laptop);
        fleet.advanceTime(40_000);
      }
    }
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(follower, laptops);
    fleet.advanceTime(1_000);

    assertThat(laptops).hasSize(7);
    assertThat(follower.getLog().getPostIds()).containsExactly(postId);
  }

  @Test
  void refusesToReplicateBeyondQuota() {
    FakeDevice bystander = fleet.addDevice(DeviceClass.PHONE);
    fleet.linkDevices(author, bystander);

    author.links.get(0).send(new RecruitFrame(CHANNEL, 1L << 30));
    fleet.advanceTime(100);

    assertThat(bystander.getDescriptor().channels()).isEmpty();
  }

  @Test
  void carriesUnfollowedChannelUntilThreeOthersHoldIt() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(List.of(author), fleet.createFeed(30, 10));
    author.service.unfollow(CHANNEL);

    fleet.linkToAll(author, laptops.subList(0, 2));
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).containsExactly(CHANNEL);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(30_000);

    assertThat(author.getDescriptor().channels()).isEmpty();
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 30);
    assertThat(laptops.get(0).getStatus().lazyPeers()).doesNotContain(author.id);
    author.restart();
    assertThat(author.getDescriptor().channels()).isEmpty();
  }

  @Test
  void keepsThreeCarriersWhenAllFollowersUnfollowAtOnce() {
    List<FakeDevice> laptops = fleet.addMesh(6);
    laptops.get(0).postMessage();
    fleet.advanceTime(1_000);

    laptops.forEach(laptop -> laptop.service.unfollow(CHANNEL));
    fleet.advanceTime(120_000);

    assertThat(laptops.stream().filter(d -> d.getDescriptor().carries(CHANNEL))).hasSize(3);
  }
}
