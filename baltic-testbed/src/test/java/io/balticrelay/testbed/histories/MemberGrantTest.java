package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.MemberRemoval;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.identity.Authority;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.testbed.fleet.FileTrees;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every member of a private channel has a grant, whether or not it has followed. */
class MemberGrantTest {
  private static final int DEVICE_COUNT = 6;

  /** So many that most pairs of devices have had no link. */
  private static final int LARGE_DEVICE_COUNT = 24;

  private static final int SETTLE_MILLIS = 60_000;

  private World world;
  private Device creator;
  private Device member;
  private Device phone;
  private String channel;

  @BeforeEach
  void createChannel(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), LARGE_DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      enrollDevice();
    }
    world.devices.forEach(Device::bringOnline);
    creator = world.devices.get(2);
    member = world.devices.get(3);
    phone = world.devices.get(4);
    world.runFor(SETTLE_MILLIS);
    phone.closeProcess();
    channel = world.awaitResult(creator.getNode().createPrivateChannel("direct"));
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void offlineRecipientReadsASavedPostFromOneHolder(int holderIndex) throws IOException {
    addMember(phone);
    Device holder = world.getDevice(saveText(creator, "first").get(holderIndex));
    for (Device device : world.devices) {
      if (device.hasProcess()) {
        device.killProcess();
      }
    }
    Device contact = world.devices.get(0);
    if (contact != holder) {
      contact.replaceStore(false);
      FileTrees.deleteTree(contact.directory.resolve("identity/private-channels"));
    }

    List.of(contact, holder).forEach(Device::bringOnline);

    assertThat(followAndReadTexts(phone)).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineMemberReadsAPostUnderARotatedKeyWithoutAnyOtherMember(boolean isCreatorAuthor)
      throws IOException {
    Device removed = world.devices.get(5);
    addMember(member);
    followAndReadTexts(member);
    addMember(removed);
    saveText(creator, "first");
    addMember(phone);
    world.awaitResult(creator.getNode().removeChannelMember(channel, removed.id));
    world.runFor(SETTLE_MILLIS);
    (isCreatorAuthor ? member : creator).killProcess();
    Device author = isCreatorAuthor ? creator : member;

    saveText(author, "second");
    author.killProcess();

    assertThat(followAndReadTexts(phone)).containsExactlyInAnyOrder("first", "second");
    assertThat(followAndReadTexts(removed)).isEmpty();
  }

  @Test
  void removedDeviceDecryptsNoGrantThatAnOfflineSignerHasNotWithdrawn() throws IOException {
    addMember(member);
    followAndReadTexts(member);
    addMember(phone);
    saveText(member, "first");
    member.killProcess();

    world.awaitResult(creator.getNode().removeChannelMember(channel, phone.id));

    assertThat(followAndReadTexts(phone)).isEmpty();
  }

  @Test
  void lookupFindsEveryConnectedDevice() throws IOException {
    while (world.devices.size() < LARGE_DEVICE_COUNT) {
      enrollDevice().bringOnline();
    }
    world.runFor(SETTLE_MILLIS);
    List<Device> added = world.devices.subList(DEVICE_COUNT, LARGE_DEVICE_COUNT);

    added.forEach(this::addMember);
    saveText(creator, "first");
    creator.killProcess();

    assertThat(followAndReadTexts(added.get(added.size() - 1))).containsExactly("first");
  }

  @Test
  void lookupWaitsForADeviceThatIsStillJoining() throws IOException {
    Device joiner = enrollDevice();
    CompletableFuture<Void> addition = creator.getNode().addChannelMember(channel, joiner.id);
    world.runFor(4_000);
    assertThat(addition).isNotDone();

    joiner.bringOnline();
    world.awaitResult(addition);

    assertThat(getMembers()).contains(joiner.id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnAdditionWithoutACredential(boolean isOffline) throws IOException {
    Device unknown = enrollDevice();
    creator.setDisconnected(isOffline);

    assertThatThrownBy(() -> addMember(unknown))
        .isInstanceOfSatisfying(
            BalticException.class,
            refusal ->
                assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.KEY_UNAVAILABLE));
    assertThat(getMembers()).containsExactly(creator.id);
  }

  @Test
  void refusesACredentialOfAnotherDeployment() {
    Credential foreign = Authority.fromSeed(-1).enrollDevice(DeviceClass.PHONE).getCredential();

    assertThatThrownBy(
            () -> world.awaitResult(creator.getNode().addChannelMember(channel, foreign)))
        .hasMessageContaining("has not signed");
    assertThat(getMembers()).containsExactly(creator.id);
  }

  /** The recipient cannot tell a late removal from the loss of the creator. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateRemovalReportsTheDisclosure(boolean isRestarted) {
    saveText(creator, "first");
    followAndReadTexts(member);
    creator.setDisconnected(true);
    addMember(member);
    creator.setDisconnected(false);
    world.runFor(5_000);
    creator.setDisconnected(true);
    if (isRestarted) {
      creator.closeProcess();
      creator.startProcess(true);
    }

    assertThat(removeMember(member).isKeyDisclosed()).isTrue();
    assertThat(removeMember(member).isKeyDisclosed()).as("a retry").isTrue();
    assertThat(followAndReadTexts(member)).containsExactly("first");
  }

  @Test
  void additionThatIsUndoneOfflineGrantsNoKey() {
    saveText(creator, "first");
    creator.setDisconnected(true);
    world.awaitResult(creator.getNode().addChannelMember(channel, phone.credential));

    assertThat(removeMember(phone).isKeyDisclosed()).as("the store may be a backup").isTrue();
    creator.setDisconnected(false);
    assertThat(followAndReadTexts(phone)).isEmpty();
  }

  private MemberRemoval removeMember(Device device) {
    return world.awaitResult(creator.getNode().removeChannelMember(channel, device.id));
  }

  private Device enrollDevice() throws IOException {
    Device device = new Device(world, world.devices.size());
    world.devices.add(device);
    return device;
  }

  private void addMember(Device device) {
    world.awaitResult(creator.getNode().addChannelMember(channel, device.id));
  }

  private List<MemberId> getMembers() {
    return world.awaitResult(creator.getNode().getChannelMembers(channel)).members();
  }

  /** Returns the holders at the instant at which the post is saved. */
  private List<MemberId> saveText(Device author, String text) {
    PostReceipt receipt =
        author.getNode().postMessage(channel, text.getBytes(StandardCharsets.UTF_8));
    return world.awaitResult(receipt.saved());
  }

  private List<String> followAndReadTexts(Device reader) {
    reader.bringOnline();
    world.awaitResult(reader.getNode().followChannel(channel));
    world.runFor(SETTLE_MILLIS);
    try (Subscription stream = reader.getNode().subscribe(channel, Cursor.START)) {
      return world.awaitResult(stream.readAvailable()).stream()
          .map(message -> new String(message.copyPayload(), StandardCharsets.UTF_8))
          .toList();
    }
  }
}
