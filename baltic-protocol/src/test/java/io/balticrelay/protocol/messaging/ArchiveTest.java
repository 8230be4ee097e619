package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Former holders, which serve their logs without carrying the channels. */
class ArchiveTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice holder = fleet.addFollower(DeviceClass.PHONE);

  @Test
  void servesHundredUnfollowedChannelsOverOneLink() {
    FakeDevice reader = fleet.addDevice(DeviceClass.LAPTOP);
    List<ChannelId> channels = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      ChannelId channel = ChannelId.fromName("job" + index);
      channels.add(channel);
      fleet.createFeed(1, 10).forEach(holder.store.openLog(channel)::appendRange);
      holder.service.followChannel(channel);
      holder.service.unfollowChannel(channel);
      reader.service.followChannel(channel);
    }
    fleet.advanceTime(2_000);
    holder.restartProcess();

    fleet.linkDevices(holder, reader);
    fleet.advanceTime(1_000);

    assertThat(channels).allMatch(channel -> reader.store.openLog(channel).getMessageCount() == 1);
    assertThat(holder.getDescriptor().channels()).isEmpty();
    assertThat(holder.archivedChannels).containsExactlyInAnyOrderElementsOf(channels);
  }

  @Test
  void servesLogWithoutStateAndWithFullDisk() {
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(20, 10));
    holder.store.states.clear();
    holder.store.isDiskFull = true;
    holder.restartProcess();
    FakeDevice reader = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(holder, reader);
    fleet.advanceTime(1_000);

    assertThat(reader.getLog().getMessageCount()).isEqualTo(20);
  }

  @Test
  void servesLogAgainOnceItsMessagesAreReadable() {
    List<VerifiedRange> ranges = fleet.createFeed(20, 10);
    FakeFleet.storeRanges(List.of(holder), ranges);
    FakeLog log = holder.getLog();
    log.damagedFeedLengths.put(log.getHeads().get(0).author(), 20L);
    log.truncateRanges(0);
    holder.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(2_000);
    List<FakeDevice> laptops = fleet.addMesh(3);
    fleet.linkToAll(holder, laptops);
    fleet.advanceTime(60_000);
    assertThat(holder.archivedChannels).containsExactly(CHANNEL);

    log.damagedFeedLengths.clear();
    ranges.forEach(log::appendRange);
    fleet.advanceTime(5_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 20);
  }

  @Test
  void preventsForkOfRestoredAuthorThatIsLinkedToIt() {
    FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
    FakeFleet.storeRanges(List.of(holder), fleet.extendFeed(author.authenticator, null, 5, 10));
    holder.restartProcess();
    long postId = author.postMessage();

    fleet.linkDevices(author, holder);
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    fleet.advanceTime(5_000);

    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(author.getLog().getHeads()).singleElement().matches(head -> head.sequence() == 6);
  }

  @Test
  void servesShorterBranchOfForkedFeed() {
    FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
    List<FakeDevice> laptops = fleet.addMesh(3);
    FakeFleet.storeRanges(List.of(holder), fleet.extendFeed(author.authenticator, null, 5, 10));
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 10, 10));
    holder.restartProcess();

    fleet.linkDevices(holder, laptops.get(0));
    fleet.advanceTime(5_000);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 15);
  }

  @Test
  void sendsNothingOnceItsNeighborsHaveItsLog() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    FakeFleet.storeRanges(List.of(holder), fleet.createFeed(30, 10));
    holder.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(2_000);
    fleet.linkToAll(holder, laptops);
    fleet.advanceTime(10_000);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 30);
    holder.links.forEach(link -> link.sentFrames.clear());
    holder.links.forEach(link -> link.reverse.sentFrames.clear());

    laptops.get(0).postMessage();
    fleet.advanceTime(1_200_000);

    assertThat(holder.links)
        .allMatch(link -> link.sentFrames.isEmpty() && link.reverse.sentFrames.isEmpty());
    assertThat(holder.getDescriptor().channels()).isEmpty();
    assertThat(laptops.get(0).getStatus().lazyPeers()).doesNotContain(holder.id);
  }

  @Test
  void everyFormerFollowerServesAfterAllUnfollowAtOnce() {
    List<FakeDevice> laptops = fleet.addMesh(6);
    long postId = laptops.get(0).postMessage();
    fleet.advanceTime(1_000);
    laptops.forEach(laptop -> laptop.service.unfollowChannel(CHANNEL));
    fleet.advanceTime(120_000);

    for (FakeDevice laptop : laptops) {
      FakeDevice reader = fleet.addFollower(DeviceClass.PHONE);
      fleet.linkDevices(reader, laptop);
      fleet.advanceTime(1_000);
      assertThat(reader.getLog().getPostIds()).containsExactly(postId);
    }
  }
}
