package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Applies the random histories' check of a retirement to real stores, in a rare situation. */
class RetirementHistoryTest extends RetentionFixture {
  private final ModelChannel channel = new ModelChannel(CHANNEL, null);

  @Test
  void retirementCopiesPostsBelowAFloorFromPeers() throws IOException {
    startDevices(8);
    world.channels.add(channel);
    List<Device> followers = getDevices(0, 1, 2, 3);
    Device holder = world.devices.get(4);
    getDevices(5, 6, 7).forEach(Device::closeProcess);
    getDevices(0, 1, 2, 3, 4)
        .forEach(device -> device.application.followChannel(channel, FetchPriority.NORMAL, 0));
    ModelPost kept = submitPost();
    holder.closeProcess();
    submitPost();
    changePolicy(1);
    skipDays(3);
    followers.forEach(Device::bringOnline);
    world.runFor(PRUNING_MILLIS);
    assertThat(world.devices)
        .filteredOn(device -> hasText(device, kept.label))
        .containsOnly(holder);
    changePolicy(0);
    submitPost();
    world.devices.forEach(Device::bringOnline);
    world.runFor(PRUNING_MILLIS);

    boolean isRetired = new RetirementSteps(world).retireDevice(holder);

    assertThat(world.violations).isEmpty();
    assertThat(isRetired).isTrue();
  }

  private ModelPost submitPost() {
    ModelPost post = world.addPost(author, channel, "post#" + world.posts.size() + " text");
    world.awaitResult(author.application.submitPosts(List.of(post)));
    world.runFor(10_000);
    return post;
  }

  private void changePolicy(int dayCount) {
    channel.recordPolicy(dayCount);
    setRetention(author, dayCount);
  }
}
