package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.Appointments;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Six connected devices in virtual time, one of which has created a private channel. */
abstract class PrivateChannelFixture {
  static final int DEVICE_COUNT = 6;

  /** So many that most pairs of devices have no link. */
  static final int LARGE_DEVICE_COUNT = 24;

  /** Exceeds the timeouts of readers and of searches. */
  static final int SETTLE_MILLIS = 90_000;

  /** Less than the time online that a roster check requires. */
  static final int SHORT_CONNECTION_MILLIS = 5_000;

  World world;
  Device creator;
  Device member;
  Device newcomer;
  String channel;

  @BeforeEach
  void createChannel(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), LARGE_DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    creator = world.devices.get(2);
    member = world.devices.get(3);
    newcomer = world.devices.get(4);
    channel = world.awaitResult(creator.getNode().createPrivateChannel("hr"));
    world.runFor(SETTLE_MILLIS);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  /** Leaves {@code newcomer} as a former member whose public key the others have. */
  void saveSecretAfterARemoval() {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    saveText(creator, "secret");
  }

  /** Returns a device that has never had a link, so that no other has its credential. */
  Device enrollOfflineDevice() throws IOException {
    Device device = new Device(world, DEVICE_COUNT);
    world.devices.add(device);
    return device;
  }

  void appointAdministrator(Device device) {
    appointAdministrator(device, device);
  }

  /** Appoints {@code device} through the node of {@code applier}. */
  void appointAdministrator(Device applier, Device device) {
    BalticNode node = applier.getNode();
    String appointment =
        Appointments.signAppointment(
            world.authority,
            channel,
            device.id,
            world.awaitResult(node.getChannelMembers(channel)));
    world.awaitResult(node.applyAppointment(channel, appointment));
  }

  void addMember(Device device) {
    world.awaitResult(creator.getNode().addChannelMember(channel, device.id));
    world.runFor(SETTLE_MILLIS);
  }

  void followChannel(Device device) {
    world.awaitResult(device.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
  }

  PostReceipt postText(Device author, String text) {
    return author.getNode().postMessage(channel, text.getBytes(StandardCharsets.UTF_8));
  }

  void saveText(Device author, String text) {
    PostReceipt receipt = postText(author, text);
    world.runFor(SETTLE_MILLIS);
    assertThat(receipt.saved()).isCompleted();
  }

  List<String> readTexts(Device reader) {
    try (Subscription stream = reader.getNode().subscribe(channel, Cursor.START)) {
      return decodeTexts(world.awaitResult(stream.readAvailable()));
    }
  }

  static List<String> decodeTexts(List<Message> messages) {
    return messages.stream()
        .map(message -> new String(message.copyPayload(), StandardCharsets.UTF_8))
        .toList();
  }
}
