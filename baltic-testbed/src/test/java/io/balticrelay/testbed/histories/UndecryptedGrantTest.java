package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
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

/** The retirement of a replica that has a grant for its credential, but has never followed. */
class UndecryptedGrantTest {
  /** The author and three holders, so that {@link #recipient} is a replica. */
  private static final int INITIAL_DEVICE_COUNT = 4;

  private static final int SETTLE_MILLIS = 90_000;

  private World world;
  private Device creator;
  private Device recipient;
  private Device replacement;

  /** Has never been online, so no other device has its credential. */
  private Device newcomer;

  private String channel;

  @BeforeEach
  void createChannel(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), INITIAL_DEVICE_COUNT + 3, directory, null);
    for (int index = 0; index < INITIAL_DEVICE_COUNT + 2; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.subList(0, INITIAL_DEVICE_COUNT).forEach(Device::bringOnline);
    creator = world.devices.get(2);
    recipient = world.devices.get(3);
    replacement = world.devices.get(4);
    newcomer = world.devices.get(5);
    channel = world.awaitResult(creator.getNode().createPrivateChannel("hr"));
    world.awaitResult(creator.getNode().postMessage(channel, new byte[1]).saved());
    replacement.bringOnline();
    addMember(recipient);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastRecipientWaitsUntilItHasGrantedTheKey(boolean isRestarted) throws IOException {
    addNewcomerWithoutCredential();
    creator.killProcess();
    if (isRestarted) {
      recipient.closeProcess();
      recipient.bringOnline();
    }
    startRetirement();
    assertThat(isConfirmed()).isFalse();

    newcomer.bringOnline();
    followChannel(newcomer);
    assertThat(isConfirmed()).isFalse();
    followChannel(recipient);

    assertThat(isConfirmed()).isTrue();
    try (Subscription stream = newcomer.getNode().subscribe(channel, Cursor.START)) {
      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
    }
  }

  @Test
  void confirmsWhileCreatorIsHolder() {
    addNewcomerWithoutCredential();

    startRetirement();

    assertThat(isConfirmed()).isTrue();
  }

  @Test
  void confirmsIfEveryRemainingMemberHasGrant() throws IOException {
    addMember(world.devices.get(0)); // The creator knows the credential of each holder.
    addNewcomerWithoutCredential();
    removeMember(newcomer);
    creator.killProcess();

    startRetirement();

    assertThat(isConfirmed()).isTrue();
  }

  @Test
  void confirmsIfOtherMemberHasGrantOfLaterEpoch() throws IOException {
    addNewcomerWithoutCredential();
    newcomer.bringOnline();
    followChannel(newcomer);
    addMember(world.devices.get(0));
    removeMember(world.devices.get(0));
    world.awaitResult(creator.getNode().postMessage(channel, new byte[1]).saved());
    addMember(replacement);
    followChannel(replacement);
    creator.killProcess();
    newcomer.killProcess();
    world.awaitResult(replacement.getNode().unfollowChannel(channel));

    startRetirement();

    assertThat(isConfirmed()).isTrue();
  }

  @Test
  void confirmsAfterOwnRemoval() throws IOException {
    addNewcomerWithoutCredential();
    removeMember(recipient);
    creator.killProcess();

    startRetirement();

    assertThat(isConfirmed()).isTrue();
  }

  /** A device without the log does not know of its grant, so it must not have the only one. */
  @Test
  void newcomerReadsAfterTheLastRecipientWithoutLogHasRetired() throws IOException {
    Device device = new Device(world, world.devices.size());
    world.devices.add(device);
    device.bringOnline();
    world.runFor(SETTLE_MILLIS);
    addMember(device);
    assertThatThrownBy(() -> addMember(newcomer))
        .isInstanceOfSatisfying(
            BalticException.class,
            e -> assertThat(e.getReason()).isEqualTo(BalticException.Reason.KEY_UNAVAILABLE));
    world.awaitResult(creator.getNode().addChannelMember(channel, newcomer.credential));
    removeMember(recipient);
    recipient = device;
    world.awaitResult(recipient.getNode().startRetirement());

    creator.killProcess();
    world.runFor(SETTLE_MILLIS);

    recipient.killProcess();
    newcomer.bringOnline();
    followChannel(newcomer);

    try (Subscription stream = newcomer.getNode().subscribe(channel, Cursor.START)) {
      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
    }
  }

  private void addNewcomerWithoutCredential() {
    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, newcomer.id));
    world.runFor(SETTLE_MILLIS);
  }

  private boolean isConfirmed() {
    return world.awaitResult(recipient.getNode().getStatus()).unconfirmedChannels().isEmpty();
  }

  private void startRetirement() {
    world.awaitResult(recipient.getNode().startRetirement());
    world.runFor(SETTLE_MILLIS);
  }

  private void addMember(Device device) {
    world.awaitResult(creator.getNode().addChannelMember(channel, device.id));
    world.runFor(SETTLE_MILLIS);
  }

  private void removeMember(Device device) {
    world.awaitResult(creator.getNode().removeChannelMember(channel, device.id));
    world.runFor(SETTLE_MILLIS);
  }

  private void followChannel(Device device) {
    world.awaitResult(device.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
  }
}
