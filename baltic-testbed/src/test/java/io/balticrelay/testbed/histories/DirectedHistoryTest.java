package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that random histories have found, as fixed steps under the same model. */
class DirectedHistoryTest {
  private static final int DEVICE_COUNT = 6;

  private final ModelChannel channel = new ModelChannel("crew", null);
  private World world;
  private Device author;
  private Device reader;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    world.channels.add(channel);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    followEverywhere(channel);
    author = world.devices.get(2);
    reader = world.devices.get(3);
    applyRetention(channel);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void restoredDraftIsNotDeliveredAgainAfterItsPruning() throws IOException {
    author.setDisconnected(true);
    postMessage(channel);
    author.writeBackup();
    checkPromises();
    skipTwoDays();

    author.killProcess();
    author.replaceStore(true);

    checkPromises();
    assertThat(author.store.unsavedPosts.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryIsNotDeliveredAgainAfterItsPruning(boolean isStoreLost) throws IOException {
    ModelPost post = postMessage(channel);
    checkPromises();
    skipTwoDays();
    if (isStoreLost) {
      author.killProcess();
      author.replaceStore(false);
      author.bringOnline();
    }

    world.awaitResult(author.application.submitPosts(List.of(post)));

    checkPromises();
  }

  @Test
  void reAddedMemberStopsWaitingForPrunedPrivatePost() throws IOException {
    Device administrator = world.devices.get(0);
    ModelChannel secret =
        new ModelChannel(
            world.awaitResult(administrator.getNode().createPrivateChannel("hr")), administrator);
    world.channels.add(secret);
    followEverywhere(secret);
    administrator.getFollowing(secret).isMember = true;
    administrator.getFollowing(secret).wasAdded = true;
    Operations operations = new Operations(world);
    world
        .devices
        .subList(1, DEVICE_COUNT)
        .forEach(each -> operations.setMember(secret, each, true));
    operations.setMember(secret, reader, false);
    applyRetention(secret);
    postMessage(channel);
    checkPromises();
    reader.closeProcess();
    postMessage(secret);
    checkPromises();
    skipTwoDays();

    operations.setMember(secret, reader, true);
    world.runFor(5_000);
    ModelPost post = postMessage(channel);

    checkPromises();
    assertThat(reader.application.deviceReader.deliveredPosts.get(post.index)).isTrue();
  }

  private void followEverywhere(ModelChannel followed) {
    world.devices.forEach(
        device -> device.application.followChannel(followed, FetchPriority.NORMAL, 0));
  }

  private void applyRetention(ModelChannel target) {
    target.recordPolicy(1);
    String policy = RetentionPolicies.signPolicy(world.authority, target.name, 1, 1);
    world.awaitResult(author.getNode().applyRetention(target.name, policy));
    world.runFor(30_000);
  }

  private ModelPost postMessage(ModelChannel target) {
    String prefix = target.isPrivate() ? Operations.PRIVATE_LABEL_PREFIX : "post#";
    ModelPost post = world.addPost(author, target, prefix + world.posts.size() + " text");
    world.awaitResult(author.application.submitPosts(List.of(post)));
    return post;
  }

  /** Freezes all processes meanwhile, and lets them prune. */
  private void skipTwoDays() throws IOException {
    world.devices.forEach(device -> device.freezeProcess(false));
    world.runFor(TimeUnit.DAYS.toMillis(2));
    checkPromises();
    assertThat(world.awaitResult(reader.getNode().getStatus()).channels().values())
        .allMatch(progress -> progress.floorOffset() == progress.messageCount());
  }

  private void checkPromises() throws IOException {
    new QuietPeriod(world, world.devices).runChecks();
    assertThat(world.violations).isEmpty();
  }
}
