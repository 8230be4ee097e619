package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Post;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Posts are saved whenever three reachable members have capacity. */
class RecruitingTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);

  private List<ChannelId> followChannels(int channelCount) {
    List<ChannelId> channels =
        IntStream.range(0, channelCount)
            .mapToObj(index -> ChannelId.fromName("job" + index))
            .toList();
    channels.forEach(author.service::followChannel);
    return channels;
  }

  private List<Runnable> postMessages(List<ChannelId> channels) {
    List<Runnable> savedAssertions = new ArrayList<>();
    for (ChannelId channel : channels) {
      Post post = fleet.createPost(10);
      author.service.postMessage(channel, post, failure -> {});
      savedAssertions.add(
          () -> assertThat(author.service.getHolders(channel, post.id())).hasSize(3));
    }
    return savedAssertions;
  }

  @Test
  void savesInManyChannelsThatHaveLostTheirLaptops() {
    List<ChannelId> channels = followChannels(12);
    List<FakeDevice> crew = fleet.addBystanders(5, DeviceClass.LAPTOP);
    crew.forEach(laptop -> channels.forEach(laptop.service::followChannel));
    fleet.linkToAll(author, crew);
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));
    fleet.advanceTime(10_000);
    crew.forEach(FakeDevice::disconnect);

    List<Runnable> savedAssertions = postMessages(channels);
    fleet.advanceTime(40_000);

    savedAssertions.forEach(Runnable::run);
  }

  @Test
  void recruitsPhonesBehindLaptopsThatRefuse() {
    List<FakeDevice> laptops = fleet.addBystanders(6, DeviceClass.LAPTOP);
    laptops.forEach(laptop -> laptop.store.isOpeningFailing = true);
    fleet.linkToAll(author, laptops);
    List<Runnable> savedAssertions = postMessages(followChannels(3));
    fleet.advanceTime(120_000);

    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.PHONE));
    fleet.advanceTime(10_000);

    savedAssertions.forEach(Runnable::run);
  }

  @Test
  void replicaAcknowledgesOnlyAfterItsOpeningCheck() {
    ChannelId channel = followChannels(1).get(0);
    List<FakeDevice> laptops = fleet.addBystanders(3, DeviceClass.LAPTOP);
    laptops.get(0).store.isOpeningCheckPending = true;
    fleet.linkToAll(author, laptops);
    Post post = fleet.createPost(10);
    author.service.postMessage(channel, post, failure -> {});
    fleet.advanceTime(14_000);
    assertThat(author.service.getHolders(channel, post.id())).hasSizeLessThan(3);

    laptops.get(0).store.isOpeningCheckPending = false;
    fleet.advanceTime(100);

    assertThat(author.service.getHolders(channel, post.id())).hasSize(3);
  }

  @Test
  void waitingPostDisplacesIdleReplica() {
    List<ChannelId> channels = followChannels(17);
    List<FakeDevice> phones = fleet.addBystanders(3, DeviceClass.PHONE);
    fleet.linkToAll(author, phones);

    List<Runnable> savedAssertions = postMessages(channels);
    fleet.advanceTime(60_000);

    savedAssertions.forEach(Runnable::run);
    assertThat(phones).allMatch(phone -> phone.getDescriptor().channels().size() == 16);
  }
}
