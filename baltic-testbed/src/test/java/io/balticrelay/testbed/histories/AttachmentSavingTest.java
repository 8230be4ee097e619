package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.attachment.AttachmentStatus;
import io.balticrelay.protocol.attachment.PinResponse;
import io.balticrelay.protocol.attachment.Receipt;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Search;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.workload.AccessLink;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How attachments get their holders, and keep them. */
class AttachmentSavingTest extends AttachmentFixture {
  @Test
  void authorCountsItsCopyOnceAReadErrorHasEnded() throws IOException {
    startDevices(5);
    author.hasDiskFault = true;
    author.isUnreadable = path -> path.toString().contains("attachments");
    String reference = putContent(createContent(PHOTO_BYTES));
    world.runFor(3_000);

    author.isUnreadable = path -> false;
    world.runFor(1_000);

    assertThat(getStatus(author, reference).storedBytes()).isEqualTo(PHOTO_BYTES);
  }

  @Test
  void savesWithOneUploadAndWithoutPlaintextOnAnyDisk() throws IOException {
    startDevices(8);
    byte[] content = "secret ".repeat(300_000).getBytes(StandardCharsets.UTF_8);
    long initialBytes = author.host.getSentBytes();

    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);

    assertThat(reference).matches("[A-Za-z0-9_-]{1,256}");
    assertThat(holders).hasSize(3).doesNotHaveDuplicates().doesNotContain(author);
    assertThat((double) (author.host.getSentBytes() - initialBytes))
        .isLessThan(1.2 * content.length);
    for (Device holder : holders) {
      assertThat(listFiles(holder)).singleElement().asString().endsWith(".pinned");
      assertThat(Files.readString(listFiles(holder).get(0), StandardCharsets.ISO_8859_1))
          .doesNotContain("secret");
      assertRefused(
          () -> world.awaitResult(getAttachments(holder).deleteAttachment(reference)),
          Reason.PINNED);
    }
  }

  @Test
  void savesOfflinePutAfterAKillAndRemembersTheHolders() throws IOException {
    startDevices(6);
    author.setDisconnected(true);
    String reference = putContent(createContent(PHOTO_BYTES));
    assertThat(world.awaitResult(getAttachments(author).getSummary()).unsavedCount()).isEqualTo(1);
    assertThat(world.awaitResult(author.getNode().getStatus()).unconfirmedChannels())
        .containsExactly(ChannelId.fromName(CHANNEL));

    author.killProcess();
    author.startProcess(false);
    List<Device> holders = awaitHolders(reference);
    world.runFor(1_000);
    author.killProcess();
    author.startProcess(true);

    assertThat(getStatus(author, reference).holders()).map(world::getDevice).isEqualTo(holders);
  }

  @Test
  void replacesHoldersThatDieDuringTheUpload() throws IOException {
    startDevices(9);
    String reference = putContent(createContent(4_000_000));
    world.runFor(1_500);
    List<Device> chain =
        listBystanders(List.of()).stream()
            .filter(device -> getStatus(device, reference).storedBytes() > 0)
            .toList();
    assertThat(chain).isNotEmpty();
    assertThat(getStatus(author, reference).isSaved()).isFalse();

    for (Device device : chain) {
      device.killProcess();
    }

    assertThat(awaitHolders(reference)).hasSize(3).doesNotContainAnyElementsOf(chain);
  }

  @Test
  void waitsWhileMeteredAndFullDevicesLeaveTooFewHolders() throws IOException {
    startDevices(5, builder -> builder.setAttachmentQuota(2 * PHOTO_BYTES, 0));
    Device metered = world.devices.get(3);
    world.awaitResult(metered.getNode().setMetered(true));
    String first = putContent(createContent(PHOTO_BYTES));
    assertThat(awaitHolders(first)).doesNotContain(metered);

    String second = putContent(createContent(PHOTO_BYTES));
    String third = putContent(createContent(1_000));

    assertThat(awaitHolders(third)).hasSize(3);
    world.runFor(60_000);
    assertThat(getStatus(author, second).isSaved()).isFalse();
    assertThat(listFiles(metered)).isEmpty();
    assertThat(listFiles(world.devices.get(4))).hasSize(2);
  }

  @Test
  void limitedFollowersAreNoHolders() throws IOException {
    startDevices(5);
    List<ChannelOptions> options =
        List.of(
            ChannelOptions.DEFAULT.withMaxBytes(ChannelOptions.MIN_MAX_BYTES),
            ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND));
    for (int index = 0; index < options.size(); index++) {
      world.awaitResult(
          world.devices.get(index).getNode().followChannel(CHANNEL, options.get(index)));
    }

    String reference = putContent(createContent(PHOTO_BYTES));
    world.runFor(60_000);

    assertThat(world.devices)
        .map(device -> getStatus(device, reference).storedBytes() > 0)
        .containsExactly(false, false, true, true, true);
  }

  @Test
  void countsNoHolderWhoseCopyIsDamaged() throws IOException {
    startDevices(4);
    String reference = putContent(createContent(PHOTO_BYTES));
    List<Device> holders = awaitHolders(reference);
    author.killProcess();
    Files.delete(author.directory.resolve("store/state"));
    damageChunk(author, 4);
    for (Device holder : holders) {
      damageChunk(holder, 4);
    }

    author.startProcess(false);
    world.runFor(90_000);

    assertThat(getStatus(author, reference).isSaved()).isFalse();
    damageChunk(author, 4); // Restores the byte.
    author.killProcess();
    author.startProcess(false);
    assertThat(awaitHolders(reference)).hasSize(3);
  }

  @Test
  void countsNoReceiptWithAnotherMembersSignature() throws IOException {
    startDevices(4);
    for (Device device : listBystanders(List.of())) {
      world.frameRewriters.put(
          device, frame -> frame instanceof PinResponse response ? forgeReceipts(response) : frame);
    }

    String reference = putContent(createContent(PHOTO_BYTES));
    world.runFor(30_000);

    assertThat(getStatus(author, reference).isSaved()).isFalse();
  }

  private PinResponse forgeReceipts(PinResponse response) {
    ByteString signature = ByteString.copyFrom(new byte[Credential.SIGNATURE_BYTES]);
    return new PinResponse(
        response.id(),
        0,
        0,
        listBystanders(List.of()).stream()
            .map(device -> new Receipt(device.credential, signature))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void deletesSavedAttachmentsOnlyAfterTheRetentionPeriod(int dayCount) throws IOException {
    startDevices(5);
    for (Device device : world.devices) {
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    String reference = putContent(createContent(PHOTO_BYTES));
    getContent(listBystanders(awaitHolders(reference)).get(0), reference);
    world.awaitResult(
        author
            .getNode()
            .applyRetention(
                CHANNEL, RetentionPolicies.signPolicy(world.authority, CHANNEL, dayCount, 1)));
    world.runFor(60_000);
    // A step of every clock is no holding time.
    world.devices.forEach(device -> device.setClockError(TimeUnit.DAYS.toMillis(10)));
    world.runFor(60_000);
    assertThat(world.devices)
        .allMatch(device -> getStatus(device, reference).storedBytes() == PHOTO_BYTES);

    for (Device device : world.devices) {
      device.killProcess();
    }
    world.runFor(TimeUnit.DAYS.toMillis(2));
    world.devices.forEach(Device::bringOnline);
    world.runFor(60_000);

    for (Device device : world.devices) {
      assertThat(listFiles(device)).hasSize(dayCount == 1 ? 0 : 1);
    }
  }

  @Test
  void replacesARevokedHolder() throws IOException {
    startDevices(7);
    String reference = putContent(createContent(PHOTO_BYTES));
    Device revoked = awaitHolders(reference).get(0);

    world.awaitResult(author.getNode().applyRevocation(world.authority.signRevocation(revoked.id)));
    world.runFor(30_000);

    long pinnedCount = 0;
    for (Device device : listBystanders(List.of(revoked))) {
      pinnedCount += listFiles(device).size();
    }
    assertThat(pinnedCount).isEqualTo(3);
    assertThat(getStatus(author, reference).holders()).hasSize(3).doesNotContain(revoked.id);
  }

  @Test
  void replacesARevokedHolderAfterTheAuthorHasDeletedItsCopy() throws IOException {
    startDevices(7);
    String reference = putContent(createContent(PHOTO_BYTES));
    Device revoked = awaitHolders(reference).get(0);
    world.awaitResult(getAttachments(author).deleteAttachment(reference));
    world.runFor(1_000);
    author.killProcess();
    author.startProcess(false);

    world.awaitResult(author.getNode().applyRevocation(world.authority.signRevocation(revoked.id)));
    world.runFor(10_000);

    assertThat(listPinningDevices()).filteredOn(device -> device != revoked).hasSize(3);
    assertThat(listFiles(author)).isEmpty();
    assertThat(getStatus(author, reference).isOwn()).isFalse();
    assertThat(world.awaitResult(getAttachments(author).getSummary()).unsavedCount()).isZero();
  }

  private List<Device> listPinningDevices() {
    return world.devices.stream()
        .filter(Device::isRunning)
        .filter(device -> world.awaitResult(getAttachments(device).getSummary()).pinnedBytes() > 0)
        .toList();
  }

  @Test
  void limitedHolderDeletesItsCopyOnlyAfterThreeOthersHavePinnedIt() throws IOException {
    startDevices(7);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    Device limited = holders.get(0);
    for (Device device : List.of(author, holders.get(1), holders.get(2))) {
      device.killProcess();
    }
    Device absent = world.drawElement(listBystanders(holders), device -> !device.isContact());
    absent.killProcess();

    world.awaitResult(
        limited
            .getNode()
            .followChannel(
                CHANNEL, ChannelOptions.DEFAULT.withMaxBytes(ChannelOptions.MIN_MAX_BYTES)));
    world.runFor(30_000);
    assertThat(listPinningDevices()).contains(limited);

    absent.bringOnline();
    runUntil(() -> !listPinningDevices().contains(limited));
    assertThat(listPinningDevices()).hasSize(3);
    assertThat(getContent(limited, reference)).isEqualTo(content);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void authorThatHasPinnedItsAttachmentKeepsItAsOwn(boolean isStateLost) throws IOException {
    startDevices(4);
    String reference = putContent(createContent(PHOTO_BYTES));
    Device limited = awaitHolders(reference).get(0);
    ChannelOptions onDemand = ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND);
    world.awaitResult(limited.getNode().followChannel(CHANNEL, onDemand));
    runUntil(() -> getStatus(limited, reference).storedBytes() == 0);
    assertThat(listPinningDevices()).contains(author);

    if (isStateLost) {
      world.awaitResult(
          limited
              .getNode()
              .followChannel(CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.NORMAL)));
      author.closeProcess();
      Files.delete(author.directory.resolve("store/state"));
      author.bringOnline();
    } else {
      // Only two other members can pin it, so the author's handover does not end.
      world.awaitResult(author.getNode().followChannel(CHANNEL, onDemand));
    }
    world.runFor(90_000);

    AttachmentStatus status = getStatus(author, reference);
    assertThat(status.isSaved()).isTrue();
    assertThat(status.storedBytes()).isEqualTo(PHOTO_BYTES);
    // The handover has counted this copy.
    assertRefused(
        () -> world.awaitResult(getAttachments(author).deleteAttachment(reference)), Reason.PINNED);
  }

  /**
   * The author alone follows the channel. With {@code lastDayCount}, it replaces a one-day policy.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void holdersWithoutTheLogDeleteByTheLatestPolicy(int lastDayCount) throws IOException {
    startDevices(6);
    awaitHolders(putContent(createContent(PHOTO_BYTES)));
    applyRetention(1, 1);
    restartDevicesAfter(0);
    restartDevicesAfter(TimeUnit.HOURS.toMillis(12));
    assertThat(listPinningDevices()).hasSize(3);

    applyRetention(lastDayCount, 2);
    restartDevicesAfter(TimeUnit.DAYS.toMillis(1));

    assertThat(listPinningDevices()).hasSize(lastDayCount == 1 ? 0 : 3);
  }

  @Test
  void holdersWithoutTheLogIgnoreAReplacedPolicy() throws IOException {
    startDevices(6);
    awaitHolders(putContent(createContent(PHOTO_BYTES)));
    applyRetention(1, 1);
    restartDevicesAfter(0);
    author.writeBackup();
    applyRetention(0, 2);
    restartDevicesAfter(0);

    author.killProcess();
    author.replaceStore(true);
    author.bringOnline();
    restartDevicesAfter(TimeUnit.DAYS.toMillis(2));

    assertThat(listPinningDevices()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatHasJustReturnedSuppliesNoStalePolicy(boolean isArchive) throws IOException {
    Device stale = extendRetentionWithoutOneMember(isArchive);

    // The holders ask from 15 s to 25 s after their start.
    listBystanders(List.of(stale)).forEach(Device::bringOnline);
    world.runFor(21_000);
    stale.bringOnline();
    world.runFor(4_000);
    author.bringOnline();
    world.runFor(60_000);

    assertThat(listPinningDevices()).hasSize(3);
  }

  @Test
  void memberWhoseDiscoveryIsIncompleteSuppliesNoStalePolicy() throws IOException {
    Device stale = extendRetentionWithoutOneMember(false);
    // A refusal in a channel that nobody carries has no effect, and so stands for a lost search.
    Frame ignored = new RecruitFrame(ChannelId.fromName("other"), 0, RecruitFrame.Kind.REFUSAL);
    world.frameRewriters.put(stale, frame -> frame instanceof Search ? ignored : frame);

    listBystanders(List.of()).forEach(Device::bringOnline);
    world.runFor(26_000);
    world.frameRewriters.clear();
    author.bringOnline();
    world.runFor(60_000);

    assertThat(listPinningDevices()).hasSize(3);
  }

  /**
   * Stops all devices for longer than the first period. Returns a member with the log that has only
   * that policy. No holder has the log, and only the author has the extension.
   */
  private Device extendRetentionWithoutOneMember(boolean isArchive) throws IOException {
    startDevices(6);
    Device stale = listBystanders(awaitHolders(putContent(createContent(PHOTO_BYTES)))).get(0);
    // The author would recruit the holders for its policy. This refusal has no effect.
    Frame ignored = new RecruitFrame(ChannelId.fromName("other"), 0, RecruitFrame.Kind.REFUSAL);
    world.frameRewriters.put(author, frame -> frame instanceof RecruitFrame ? ignored : frame);
    world.awaitResult(stale.getNode().followChannel(CHANNEL));
    applyRetention(1, 1);
    world.runFor(10_000);
    if (isArchive) {
      world.awaitResult(stale.getNode().unfollowChannel(CHANNEL));
    }
    restartDevicesAfter(0);
    stale.closeProcess();
    applyRetention(30, 2);
    world.devices.stream().filter(Device::hasProcess).forEach(Device::closeProcess);
    world.frameRewriters.clear();
    world.runFor(TimeUnit.DAYS.toMillis(2));
    return stale;
  }

  private void applyRetention(int dayCount, long version) {
    String policy = RetentionPolicies.signPolicy(world.authority, CHANNEL, dayCount, version);
    world.awaitResult(author.getNode().applyRetention(CHANNEL, policy));
  }

  /** Each device prunes soon after its start. */
  private void restartDevicesAfter(long durationMillis) throws IOException {
    for (Device device : world.devices) {
      device.killProcess();
    }
    world.runFor(durationMillis);
    world.devices.forEach(Device::bringOnline);
    world.runFor(60_000);
  }

  @Test
  void retirementHandsOverPinnedAttachments() throws IOException {
    startDevices(8);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    Device retiring = holders.get(0);
    for (Device device : List.of(author, holders.get(1), holders.get(2))) {
      device.killProcess();
    }
    retiring.setDisconnected(true);
    world.awaitResult(retiring.getNode().startRetirement());
    assertThat(world.awaitResult(retiring.getNode().getStatus()).unconfirmedChannels())
        .isNotEmpty();

    retiring.setDisconnected(false);
    runUntil(
        () -> world.awaitResult(retiring.getNode().getStatus()).unconfirmedChannels().isEmpty());
    retiring.killProcess();

    assertThat(listBystanders(holders))
        .filteredOn(device -> getStatus(device, reference).storedBytes() == PHOTO_BYTES)
        .hasSize(3);
    assertThat(getContent(listBystanders(holders).get(0), reference)).isEqualTo(content);
  }

  @Test
  void deletionCancelsAnUnsavedAttachment() throws IOException {
    startDevices(5);
    author.setDisconnected(true);
    String reference = putContent(createContent(PHOTO_BYTES));
    CompletableFuture<List<MemberId>> saved = getAttachments(author).awaitSaved(reference);

    world.awaitResult(getAttachments(author).deleteAttachment(reference));
    author.setDisconnected(false);
    world.runFor(10_000);

    assertRefused(() -> world.awaitResult(saved), Reason.UNKNOWN_ATTACHMENT);
    for (Device device : world.devices) {
      assertThat(listFiles(device)).isEmpty();
    }
  }

  @Test
  void savesAndDeliversTextBehindAPhotoOnASlowUplink() throws IOException {
    startDevices(6);
    for (Device device : world.devices) {
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    author.host.setLink(new AccessLink(20, 1, 10, 0));
    world.runFor(20_000);
    String reference = putContent(createContent(3_000_000));
    author.getNode().postMessage(CHANNEL, reference.getBytes(StandardCharsets.UTF_8));
    Subscription stream = world.devices.get(5).getNode().subscribeAll(Cursor.START);
    Cursor cursor = Cursor.START;

    for (int postCount = 1; postCount <= 10; postCount++) {
      CompletableFuture<?> saved = author.getNode().postMessage(CHANNEL, new byte[100]).saved();
      world.runFor(1_500);
      assertThat(saved).isCompleted();
      List<Message> messages = world.awaitResult(stream.readAvailable(cursor));
      assertThat(messages).isNotEmpty();
      assertThat(messages.get(messages.size() - 1).sequence()).isEqualTo(1 + postCount);
      cursor = messages.get(messages.size() - 1).cursor();
    }

    assertThat(getStatus(author, reference).isSaved()).isFalse();
    assertThat(awaitHolders(reference)).hasSize(3);
  }
}
