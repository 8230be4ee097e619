package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recruiting replicas, their quota, and retired holders. */
class ReplicaTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);

  @Test
  void retiredHolderFetchesNothingButRestoresItsMessagesWhenSuccessorsLoseThem() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    fleet.linkToAll(author, laptops);
    long postId = laptops.get(0).postMessage();
    fleet.advanceTime(1_000);
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(30_000);
    laptops.get(0).postMessage();
    author.restartProcess();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(30_000);
    assertThat(author.getCounter("archives_served")).isEqualTo(laptops.size());
    assertThat(author.getDescriptor().channels()).isEmpty();
    assertThat(author.getLog().getPostIds()).containsExactly(postId);

    laptops.forEach(FakeDevice::disconnect);
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(author, follower);
    fleet.advanceTime(15_000);

    assertThat(follower.getLog().getPostIds()).containsExactly(postId);
  }

  @Test
  void archiveOfBusyChannelIsVisitedOnceByEachNeighbor() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    fleet.linkToAll(author, laptops);
    laptops.get(0).postMessage();
    fleet.advanceTime(1_000);
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(30_000);
    author.restartProcess();
    fleet.linkToAll(author, laptops);

    for (int index = 0; index < 40; index++) {
      FakeDevice poster = fleet.addFollower(DeviceClass.PHONE);
      fleet.linkToAll(poster, laptops);
      poster.postMessage();
      fleet.advanceTime(250);
      fleet.linkDevices(poster, author);
      fleet.advanceTime(250);
    }

    assertThat(author.getCounter("archives_served")).isEqualTo(laptops.size() + 40);
    assertThat(author.getLog().getMessageCount()).isEqualTo(1);
  }

  @Test
  void archiveIsAdvertisedAndBecomesReplicaWhenSuccessorsAreGone() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(author, laptops);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    author.postMessage();
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).isEmpty();

    laptops.forEach(FakeDevice::disconnect);
    assertThat(author.archivedChannels).containsExactly(CHANNEL);
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(author, follower);
    follower.postMessage();
    fleet.advanceTime(30_000);

    assertThat(author.getDescriptor().channels()).containsExactly(CHANNEL);
  }

  @Test
  void recruitsFewReplicasWhenNoAcknowledgementGetsThrough() {
    List<FakeDevice> laptops = fleet.addMesh(6);
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(2_000);
    laptops.forEach(laptop -> author.findLink(laptop).close());
    fleet.linkToAll(author, fleet.addBystanders(40, DeviceClass.LAPTOP));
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
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).isEmpty();

    laptops.forEach(FakeDevice::restartWithEmptyDisk);
    for (FakeDevice laptop : laptops) {
      laptop.service.followChannel(CHANNEL);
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
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(60_000);
    assertThat(author.getDescriptor().channels()).isEmpty();

    FeedPosition lostPosition = feeds.set(lostFeedIndex, fleet.createFeed(5, 10)).get(0).getEnd();
    laptops.forEach(FakeDevice::restartWithEmptyDisk);
    feeds.forEach(feed -> FakeFleet.storeRanges(laptops, feed));
    for (FakeDevice laptop : laptops) {
      laptop.service.followChannel(CHANNEL);
      fleet.linkToAll(laptop, laptops);
    }
    fleet.linkDevices(author, laptops.get(0));
    fleet.advanceTime(30_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().contains(lostPosition));
  }

  @Test
  void recruitsReplicasOfWhichOneSufficesAfterRestart() {
    List<FakeDevice> bystanders = fleet.addBystanders(4, DeviceClass.PHONE);
    fleet.linkToAll(author, bystanders);
    long postId = author.postMessage();
    fleet.advanceTime(3_000);
    assertThat(author.getHolders(postId)).hasSize(3);
    FakeDevice holder =
        bystanders.stream().filter(d -> author.getHolders(postId).contains(d.id)).findFirst().get();

    fleet.devices.forEach(FakeDevice::disconnect);
    holder.restartProcess();
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(follower, holder);
    fleet.advanceTime(1_000);

    assertThat(follower.getLog().getPostIds()).containsExactly(postId);
  }

  @Test
  void carriesMessageThroughCompleteTurnoverOfReplicas() {
    List<FakeDevice> laptops = fleet.addBystanders(10, DeviceClass.LAPTOP);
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

  @ParameterizedTest
  @ValueSource(ints = {100, 900, 3_000})
  void replicaServesItsCopyAfterPowerLossAlthoughItAcknowledgedNothing(int powerLossMillis) {
    FakeFleet.storeRanges(List.of(author), fleet.createFeed(20, 100));
    FakeDevice replica = fleet.addDevice(DeviceClass.LAPTOP);
    fleet.linkDevices(author, replica);
    fleet.advanceTime(2_000);
    author
        .findLink(replica)
        .sendFrame(new RecruitFrame(CHANNEL, 2_000, RecruitFrame.Kind.AVAILABILITY));
    fleet.advanceTime(powerLossMillis);
    author.disconnect();

    replica.store.dropUnsyncedStates();
    replica.restartProcess();
    FakeDevice follower = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(replica, follower);
    fleet.advanceTime(1_000);

    assertThat(follower.getLog().getMessageCount()).isEqualTo(20);
  }

  @Test
  void refusesToReplicateBeyondQuota() {
    FakeDevice bystander = fleet.addDevice(DeviceClass.PHONE);
    fleet.linkDevices(author, bystander);

    author
        .links
        .get(0)
        .sendFrame(new RecruitFrame(CHANNEL, 1L << 30, RecruitFrame.Kind.AVAILABILITY));
    fleet.advanceTime(100);

    assertThat(bystander.getDescriptor().channels()).isEmpty();
  }

  @Test
  void countsArchivedLogsTowardsQuota() {
    FakeDevice bystander = fleet.addDevice(DeviceClass.PHONE);
    ByteBuffer payload = ByteBuffer.allocate(Post.MAX_PAYLOAD_BYTES);
    VerifiedRange last = null;
    for (int sequence = 1; sequence <= 1024; sequence++) {
      Hash previousHash = last == null ? Hash.ZERO : last.getLastHash();
      last =
          author.authenticator.signPosts(
              sequence, previousHash, List.of(new Post(sequence, payload)));
      for (int index = 0; index < 4; index++) {
        bystander.store.openLog(new ChannelId(index)).appendRange(last);
      }
    }
    bystander.restartProcess();
    fleet.linkDevices(author, bystander);

    author.links.get(0).sendFrame(new RecruitFrame(CHANNEL, 1_000, RecruitFrame.Kind.AVAILABILITY));
    fleet.advanceTime(100);

    assertThat(bystander.getDescriptor().channels()).isEmpty();
    assertThat(bystander.archivedChannels).hasSize(4);
  }

  @Test
  void boundsReplicasOfOneMemberAndStillAcceptsAnother() {
    FakeDevice bystander = fleet.addDevice(DeviceClass.PHONE);
    FakeDevice faulty = fleet.addDevice(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(author), fleet.createFeed(1, 10));
    fleet.linkToAll(bystander, List.of(faulty, author));
    for (int index = 0; index < 2_000; index++) {
      faulty
          .links
          .get(0)
          .sendFrame(new RecruitFrame(new ChannelId(index), 0, RecruitFrame.Kind.AVAILABILITY));
    }
    fleet.advanceTime(2_000);
    assertThat(bystander.getDescriptor().channels()).hasSize(16);

    author.links.get(0).sendFrame(new RecruitFrame(CHANNEL, 10, RecruitFrame.Kind.AVAILABILITY));
    fleet.advanceTime(2_000);
    assertThat(bystander.getDescriptor().channels()).hasSize(16).contains(CHANNEL);

    fleet.advanceTime(60_000);
    assertThat(bystander.getDescriptor().channels()).containsExactly(CHANNEL);
  }

  @Test
  void archivesReplicasOfAbandonedChannel() {
    List<FakeDevice> laptops = fleet.addBystanders(6, DeviceClass.LAPTOP);
    fleet.linkToAll(author, laptops);
    author.postMessage();
    fleet.advanceTime(3_000);
    author.disconnect();

    fleet.advanceTime(2 * 3_600_000);

    assertThat(laptops).allMatch(laptop -> laptop.getDescriptor().channels().isEmpty());
    assertThat(laptops).filteredOn(laptop -> laptop.archivedChannels.contains(CHANNEL)).hasSize(3);
  }
}
