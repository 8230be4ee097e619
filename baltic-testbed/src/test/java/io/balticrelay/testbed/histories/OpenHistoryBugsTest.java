package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failures of random histories that have no fix, as fixed steps that no change of timing hides. */
class OpenHistoryBugsTest {
  private static final int DEVICE_COUNT = 6;

  private final ModelChannel prunedChannel = new ModelChannel("crew", null);
  private final ModelChannel namingChannel = new ModelChannel("news", null);
  private World world;
  private Device author;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    world.channels.addAll(List.of(prunedChannel, namingChannel));
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    author = world.devices.get(2);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  @ExpectedFailure(
      bug = "an author waits one more retention period for own posts whose every floor is lost",
      failurePattern = "but was: .\"unsaved\"=")
  void postIsSavedAfterTheLossOfEveryFloorOfItsFeed() throws IOException {
    postAfterErasing(/* keepsFloor= */ false);
  }

  @Test
  void postIsSavedAfterTheLossOfAllFloorsButOne() throws IOException {
    postAfterErasing(/* keepsFloor= */ true);
  }

  /** The last device keeps its store, with the post that names the pruned one. */
  private void postAfterErasing(boolean keepsFloor) throws IOException {
    List<Device> erasedDevices = world.devices.subList(0, DEVICE_COUNT - 1);
    for (Device device : world.devices) {
      device.application.followChannel(namingChannel, FetchPriority.NORMAL, 0);
      if (keepsFloor || erasedDevices.contains(device)) {
        device.application.followChannel(prunedChannel, FetchPriority.NORMAL, 0);
      }
    }
    prunedChannel.recordPolicy(1);
    applyRetention();
    postMessage(prunedChannel);
    postMessage(namingChannel);
    world.devices.forEach(device -> device.freezeProcess(false));
    world.runFor(TimeUnit.DAYS.toMillis(2));
    new QuietPeriod(world, world.devices).runChecks();
    for (Device device : erasedDevices) {
      device.killProcess();
      device.replaceStore(false);
    }
    erasedDevices.forEach(Device::bringOnline);
    applyRetention();

    postMessage(prunedChannel);

    new QuietPeriod(world, world.devices).runChecks();
    assertThat(world.violations).isEmpty();
  }

  private void applyRetention() {
    String policy = RetentionPolicies.signPolicy(world.authority, prunedChannel.name, 1, 1);
    world.awaitResult(author.getNode().applyRetention(prunedChannel.name, policy));
    world.runFor(30_000);
  }

  private void postMessage(ModelChannel channel) {
    ModelPost post = world.addPost(author, channel, "post#" + world.posts.size() + " text");
    world.awaitResult(author.application.submitPosts(List.of(post)));
    world.runFor(5_000);
  }
}
