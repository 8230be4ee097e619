package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.schema.AttachmentSchema.HoldingRecord;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An author or holder returns without a file, after the retention period, or upgraded. */
class AttachmentReturnTest extends AttachmentHoldersFixture {
  @Test
  void holderReportsTheLostFileOfAnOlderAttachment() throws IOException {
    startDevices(4);
    Device holder = awaitHolders(putContent(createContent(1_000))).get(0);
    Path lostFile = listFiles(holder).get(0);
    for (int index = 0; index < 100; index++) {
      awaitHolders(putContent(createContent(2_000)));
    }
    world.runFor(5_000);
    holder.closeProcess();
    Files.delete(lostFile);

    holder.bringOnline();
    world.runFor(30_000);

    assertThat(lostFile).exists();
  }

  @Test
  void authorWithAnUnreadableStateDoesNotReportASavedAttachmentAsStored() throws IOException {
    startDevices(4);
    String reference = putContent(createContent(1_000));
    awaitHolders(reference);
    author.closeProcess();
    author.hasDiskFault = true;
    author.isUnreadable = path -> path.endsWith("store/state");

    author.startProcess(true);

    assertThatThrownBy(() -> getStatus(author, reference))
        .isInstanceOf(StoreException.class)
        .hasMessageContaining("unreadable");
    assertThatThrownBy(() -> awaitHolders(reference)).isInstanceOf(StoreException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void returningAuthorReplacesARevokedHolderOnlyWithinThePeriod(boolean hasExpired)
      throws IOException {
    startDevices(6);
    enableRetention();
    Device revoked = awaitHolders(putContent(createContent(PHOTO_BYTES))).get(0);
    restartAfterHours(0, world.devices);
    author.closeProcess();
    revokeDevice(revoked);
    world.runFor(1_000);
    List<Device> members = listBystanders(List.of(revoked));
    // Metered holders leave the replacement to the author.
    List<Device> holders = listPinningDevices();
    setMetered(holders, true);
    members.forEach(Device::closeProcess);
    world.runFor((hasExpired ? 48 : 3) * 3_600_000L);
    members.forEach(Device::bringOnline);
    setMetered(holders, true);
    world.runFor(60_000);
    assertThat(listPinningDevices()).hasSize(hasExpired ? 0 : 2);

    author.bringOnline();
    world.runFor(25_000);

    assertThat(listPinningDevices()).hasSize(hasExpired ? 0 : 3);
    world.runFor(60_000);
    assertThat(listPinningDevices()).hasSize(hasExpired ? 0 : 3);
  }

  @Test
  void upgradedAuthorPrunesWhatItsHoldersHavePruned() throws IOException {
    saveUnderRetention();
    restartAfterHours(48, listBystanders(List.of()));
    assertThat(listPinningDevices()).isEmpty();
    downgradeRecords();

    restartAfterHours(0, world.devices);

    assertThat(listPinningDevices()).isEmpty();
    assertThat(listFiles(author)).isEmpty();
  }

  @Test
  void upgradeRestartsThePeriodOfAPinOnce() throws IOException {
    saveUnderRetention();
    downgradeRecords();

    restartAfterHours(12, world.devices);
    restartAfterHours(14, world.devices);

    assertThat(listPinningDevices()).hasSize(3);
    assertThat(listFiles(author)).isEmpty();
    restartAfterHours(12, world.devices);
    assertThat(listPinningDevices()).isEmpty();
  }

  @Test
  void upgradedHoldersReplaceRevokedOnesWithoutTheAuthor() throws IOException {
    startDevices(10);
    setMetered(world.devices.subList(0, World.CONTACT_COUNT), true);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    downgradeRecords();
    restartAfterHours(0, listBystanders(List.of()));
    world.runFor(60_000);
    assertThat(listPinningDevices()).containsExactlyInAnyOrderElementsOf(holders);

    for (Device holder : holders) {
      revokeDevice(holder);
      // The replacement outlasts a restart.
      world.runFor(3_000);
      restartAfterHours(0, world.devices.stream().filter(Device::isRunning).toList());
      world.runFor(60_000);

      assertThat(listPinningDevices()).hasSizeBetween(3, 5);
    }
    assertThat(getContent(listBystanders(holders).get(0), reference)).isEqualTo(content);
  }

  private void saveUnderRetention() throws IOException {
    startDevices(4);
    enableRetention();
    awaitHolders(putContent(createContent(PHOTO_BYTES)));
    restartAfterHours(0, world.devices);
  }

  /**
   * Stops all devices, and leaves the records of release 0.2.0: no tombstones, and no holder's
   * lists.
   */
  private void downgradeRecords() throws IOException {
    for (Device device : world.devices) {
      if (device.hasProcess()) {
        device.closeProcess();
      }
      Path directory = device.directory.resolve("store");
      try (DiskStore store = DiskStore.open(directory, device.id, Runnable::run, Runnable::run)) {
        StateStore state = store.getState();
        state.listKeys("attachment-expired/").forEach(state::removeValue);
        state.listKeys("attachment-holders/").forEach(state::removeValue);
        for (String key : state.listKeys("attachment-holding/")) {
          HoldingRecord record = HoldingRecord.parseFrom(state.readValue(key));
          state.writeValue(key, record.toBuilder().clearFollowsReceipts().build().toByteArray());
        }
        store.syncWrites(failure -> assertThat(failure).isNull());
      }
    }
  }
}
