package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.testbed.workload.AccessLink;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delivered header that names a missing saved post stays evidence. Runs in virtual time. */
class DurableEvidenceTest {
  private static final int DEVICE_COUNT = 7;
  private static final int SETTLE_MILLIS = 30_000;
  private static final String JOBS = "jobs";
  private static final String LAST_CHAT = "last";

  private World world;

  @BeforeEach
  void createDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @CsvSource({"20, false", "20, true", "1, true"})
  void evidenceSurvivesAStopRightAfterTheDelivery(int earlyChatCount, boolean losesPower)
      throws IOException {
    List<String> earlyChats = IntStream.range(0, earlyChatCount).mapToObj(i -> "chat" + i).toList();
    Device chatHolder = world.devices.get(0);
    Device staleHolder = world.devices.get(1);
    List<Device> laptops = world.devices.subList(2, 6);
    Device author = laptops.get(0);
    Device reader = world.devices.get(6);
    for (Device device : world.devices.subList(0, 6)) {
      device.bringOnline();
      followChannels(device, device == chatHolder ? List.of() : List.of(JOBS));
      followChannels(device, device == staleHolder ? List.of() : earlyChats);
      followChannels(device, device == staleHolder ? List.of() : List.of(LAST_CHAT));
    }
    world.runFor(SETTLE_MILLIS);
    postMessage(author, JOBS);
    world.runFor(SETTLE_MILLIS);
    staleHolder.closeProcess();
    earlyChats.forEach(chat -> postMessage(author, chat));
    world.runFor(5_000);
    chatHolder.setDisconnected(true);
    postMessage(author, JOBS);
    postMessage(author, LAST_CHAT);
    chatHolder.setDisconnected(false);
    waitForMessage(chatHolder, LAST_CHAT);
    laptops.forEach(Device::closeProcess);
    reader.startProcess(true);
    followChannels(reader, List.of(JOBS));
    followChannels(reader, earlyChats);
    world.awaitResult(
        reader
            .getNode()
            .followChannel(LAST_CHAT, ChannelOptions.DEFAULT.withPriority(FetchPriority.PAUSED)));
    reader.bringOnline();
    waitForMessage(reader, earlyChats.get(earlyChatCount - 1));

    world.awaitResult(
        reader
            .getNode()
            .followChannel(LAST_CHAT, ChannelOptions.DEFAULT.withPriority(FetchPriority.NORMAL)));
    waitForMessage(reader, LAST_CHAT);
    if (losesPower) {
      reader.losePower();
    } else {
      reader.killProcess();
    }
    chatHolder.closeProcess();
    staleHolder.bringOnline();
    reader.bringOnline();
    world.runFor(2 * SETTLE_MILLIS);

    assertThat(getProgress(reader, JOBS).messageCount()).isEqualTo(1);
    assertThat(getProgress(reader, JOBS).isCaughtUp()).isFalse();
  }

  @Test
  void firstShortConnectionIsEvidenceForAChannelThatIsFollowedLater() {
    Device chatHolder = world.devices.get(0);
    Device staleHolder = world.devices.get(1);
    List<Device> laptops = world.devices.subList(2, 6);
    Device reader = world.devices.get(6);
    for (Device device : world.devices.subList(0, 6)) {
      device.bringOnline();
      followChannels(device, device == chatHolder ? List.of() : List.of(JOBS));
      followChannels(device, List.of(LAST_CHAT));
    }
    world.runFor(SETTLE_MILLIS);
    staleHolder.closeProcess();
    postMessage(laptops.get(0), JOBS);
    postMessage(laptops.get(0), LAST_CHAT);
    waitForMessage(chatHolder, LAST_CHAT);
    laptops.forEach(Device::closeProcess);
    staleHolder.bringOnline();
    world.runFor(SETTLE_MILLIS);
    world.devices.forEach(device -> device.host.setLink(new AccessLink(1_000, 1_000, 1, 0)));
    reader.startProcess(true);
    followChannels(reader, List.of(LAST_CHAT));
    reader.setDisconnected(false);
    waitForMessage(reader, LAST_CHAT);
    reader.setDisconnected(true);

    followChannels(reader, List.of(JOBS));
    reader.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);

    assertThat(getProgress(reader, JOBS).messageCount()).isZero();
    assertThat(getProgress(reader, JOBS).isCaughtUp()).isFalse();
  }

  private void followChannels(Device device, List<String> channels) {
    channels.forEach(channel -> world.awaitResult(device.getNode().followChannel(channel)));
  }

  private void postMessage(Device author, String channel) {
    world.awaitResult(author.getNode().postMessage(channel, new byte[] {1}).saved());
  }

  private ChannelProgress getProgress(Device device, String channel) {
    return world.awaitResult(device.getNode().getStatus()).channels().get(channel);
  }

  private void waitForMessage(Device device, String channel) {
    for (int waitMillis = 0; getProgress(device, channel).messageCount() == 0; waitMillis++) {
      assertThat(waitMillis).isLessThan(4 * SETTLE_MILLIS);
      world.runFor(1);
    }
  }
}
