package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A post that opens a channel before the retry of a failed opening applies its options too. */
class ChannelOptionsAfterReadErrorTest {
  private static final int DEVICE_COUNT = 5;
  private static final int SETTLE_MILLIS = 600_000;
  private static final int READ_ERROR_MILLIS = 2_000;

  private final ModelChannel channel = new ModelChannel("crew", null);
  private World world;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    world.channels.add(channel);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postFetchesNoExcludedMessage(boolean isPaused) {
    Device reader = world.devices.get(DEVICE_COUNT - 1);
    world.devices.forEach(
        device -> device.application.followChannel(channel, FetchPriority.NORMAL, 0));
    postMessage(reader);
    reader.setDisconnected(true);
    ModelPost excluded = postMessage(world.devices.get(0));
    reader.application.followChannel(
        channel,
        isPaused ? FetchPriority.PAUSED : FetchPriority.NORMAL,
        isPaused ? 0 : world.getTimeMillis());
    reader.closeProcess();
    reader.hasDiskFault = true;
    reader.isUnreadable = path -> path.getParent().getFileName().toString().startsWith("channel-");
    reader.bringOnline();
    world.runFor(READ_ERROR_MILLIS);
    reader.isUnreadable = path -> false;

    ModelPost own = postMessage(reader);

    reader.application.endDiskFault();
    StreamReader stream = reader.application.getReader(channel);
    stream.readToEnd();
    world.runFor(READ_ERROR_MILLIS);
    assertThat(stream.deliveredPosts.stream()).contains(own.index).doesNotContain(excluded.index);
    assertThat(world.violations).isEmpty();
  }

  private ModelPost postMessage(Device author) {
    ModelPost post = world.addPost(author, channel, "post#" + world.posts.size());
    world.awaitResult(author.application.submitPosts(List.of(post)));
    world.runFor(SETTLE_MILLIS);
    return post;
  }
}
