package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Subscription;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A private channel is not confirmed while a key or a statement depends on the device. */
class PrivateRetirementTest {
  private static final int DEVICE_COUNT = 6;
  private static final int SETTLE_MILLIS = 60_000;

  private World world;
  private Device creator;
  private Device member;
  private Device newcomer;
  private String channel;

  @BeforeEach
  void createChannel(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT + 1, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    creator = world.devices.get(2);
    member = world.devices.get(3);
    newcomer = world.devices.get(4);
    channel = world.awaitResult(creator.getNode().createPrivateChannel("hr"));
    addMember(member);
    followChannel(member);
    world.awaitResult(creator.getNode().postMessage(channel, new byte[1]).saved());
    world.runFor(SETTLE_MILLIS);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastKeyHolderWaitsForMemberThatHasNotFollowed(boolean isUnfollowed) throws IOException {
    newcomer = new Device(world, DEVICE_COUNT);
    world.devices.add(newcomer);
    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, newcomer.id));
    world.runFor(SETTLE_MILLIS);
    assertThat(isConfirmed(creator)).isTrue();
    retireDevice(member);
    assertThat(isConfirmed(creator)).isFalse();
    if (isUnfollowed) {
      world.awaitResult(creator.getNode().unfollowChannel(channel));
      creator.closeProcess();
      creator.bringOnline();
    }
    world.awaitResult(creator.getNode().startRetirement());
    world.runFor(SETTLE_MILLIS);
    assertThat(isConfirmed(creator)).isFalse();

    newcomer.bringOnline();
    world.awaitResult(newcomer.getNode().followChannel(channel));
    retireDevice(creator);

    assertNewcomerReadsPost();
  }

  @Test
  void waitsForGrantThatFollowsRosterCheck() throws IOException {
    retireDevice(member);
    creator.closeProcess();
    followChannel(newcomer);
    creator.bringOnline();
    addMember(newcomer);

    retireDevice(creator);

    assertNewcomerReadsPost();
  }

  @Test
  void laterRemovalNeedsNewAcknowledgements() throws IOException {
    awaitRetirement(creator);
    creator.setDisconnected(true);
    world.awaitResult(creator.getNode().removeChannelMember(channel, member.id));
    assertThat(isConfirmed(creator)).isFalse();

    creator.setDisconnected(false);
    retireDevice(creator);

    assertThat(world.awaitResult(member.getNode().getChannelMembers(channel)).members())
        .containsExactly(creator.id);
  }

  private boolean isConfirmed(Device device) {
    return world.awaitResult(device.getNode().getStatus()).unconfirmedChannels().isEmpty();
  }

  private void awaitRetirement(Device device) {
    world.awaitResult(device.getNode().startRetirement());
    for (int elapsedMillis = 0; !isConfirmed(device); elapsedMillis += 250) {
      assertThat(elapsedMillis).isLessThan(SETTLE_MILLIS);
      world.runFor(250);
    }
  }

  private void retireDevice(Device device) throws IOException {
    awaitRetirement(device);
    device.killProcess();
    world.runFor(SETTLE_MILLIS);
  }

  private void addMember(Device device) {
    world.awaitResult(creator.getNode().addChannelMember(channel, device.id));
  }

  private void followChannel(Device device) {
    world.awaitResult(device.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
  }

  private void assertNewcomerReadsPost() {
    try (Subscription stream = newcomer.getNode().subscribe(channel, Cursor.START)) {
      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
    }
  }
}
