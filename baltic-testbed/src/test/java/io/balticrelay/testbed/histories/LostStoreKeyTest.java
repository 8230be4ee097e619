package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Appointments;
import io.balticrelay.node.BalticNode;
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

/** A former follower of a private channel loses its store. Runs in virtual time. */
class LostStoreKeyTest {
  private static final int DEVICE_COUNT = 6;
  private static final int SETTLE_MILLIS = 90_000;

  private World world;
  private Device carrier;
  private Device creator;

  /** Has had no link, so no other device has its credential or can grant it a key. */
  private Device reader;

  private String channel;

  @BeforeEach
  void savePost(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.subList(0, DEVICE_COUNT - 1).forEach(Device::bringOnline);
    carrier = world.devices.get(0);
    creator = world.devices.get(2);
    reader = world.devices.get(DEVICE_COUNT - 1);
    channel = world.awaitResult(creator.getNode().createPrivateChannel("hr"));
    followChannel(carrier);
    world.awaitResult(creator.getNode().postMessage(channel, new byte[1]).saved());
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerFollowerGrantsTheKeyOfItsRosterFile(boolean isRestartedAgain) throws IOException {
    addReaderAndEraseCreatorStore();
    if (isRestartedAgain) {
      creator.closeProcess();
      creator.bringOnline();
      world.runFor(SETTLE_MILLIS);
    }

    followChannel(reader);

    assertThat(countReadableMessages()).isEqualTo(1);
    assertThat(world.awaitResult(creator.getNode().getStatus()).channels()).isEmpty();
  }

  @Test
  void retirementIsNotConfirmedWhileOnlyTheRosterFileHasTheKey() throws IOException {
    addReaderAndEraseCreatorStore();
    BalticNode node = creator.getNode();

    world.awaitResult(node.startRetirement());
    world.runFor(SETTLE_MILLIS);
    assertThat(world.awaitResult(node.getStatus()).unconfirmedChannels()).hasSize(1);

    followChannel(reader);
    assertThat(world.awaitResult(node.getStatus()).unconfirmedChannels()).isEmpty();
    assertThat(countReadableMessages()).isEqualTo(1);
  }

  @Test
  void replacedAdministratorGrantsNoKeyForTheAdditionInItsRosterFile() throws IOException {
    world.awaitResult(creator.getNode().addChannelMember(channel, carrier.id));
    world.runFor(SETTLE_MILLIS);
    creator.setDisconnected(true);
    followChannel(reader);
    BalticNode node = carrier.getNode();
    String appointment =
        Appointments.signAppointment(
            world.authority,
            channel,
            carrier.id,
            world.awaitResult(node.getChannelMembers(channel)));
    world.awaitResult(node.applyAppointment(channel, appointment));

    addReaderAndEraseCreatorStore();

    assertThat(countReadableMessages()).isZero();
  }

  private void addReaderAndEraseCreatorStore() throws IOException {
    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, reader.id));
    world.runFor(SETTLE_MILLIS);
    world.awaitResult(creator.getNode().unfollowChannel(channel));
    creator.closeProcess();
    creator.replaceStore(false);
    creator.bringOnline();
    world.runFor(SETTLE_MILLIS);
  }

  private void followChannel(Device device) {
    device.bringOnline();
    world.awaitResult(device.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
  }

  private int countReadableMessages() {
    try (Subscription stream = reader.getNode().subscribe(channel, Cursor.START)) {
      return world.awaitResult(stream.readAvailable()).size();
    }
  }
}
