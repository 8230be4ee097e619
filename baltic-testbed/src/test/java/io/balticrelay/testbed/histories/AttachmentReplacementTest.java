package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.attachment.AvailabilityQuery;
import io.balticrelay.protocol.attachment.HolderList;
import io.balticrelay.protocol.attachment.HolderListFrame;
import io.balticrelay.protocol.identity.MemberId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the author and the holders of an attachment replace a lost holder. */
class AttachmentReplacementTest extends AttachmentHoldersFixture {
  @Test
  void deletionAfterARevocationDoesNotCancelTheReplacement() throws IOException {
    startDevices(6);
    String reference = putContent(createContent(PHOTO_BYTES));
    List<Device> holders = awaitHolders(reference);
    List<Device> spares = listBystanders(holders);
    setMetered(spares, true);
    setMetered(holders, true);
    revokeDevice(holders.get(0));
    world.runFor(5_000);

    deleteCopy(author, reference);
    setMetered(spares, false);

    runUntil(() -> listPinningDevices().size() == 3);
    assertThat(listFiles(author)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdersWithNewOrRestoredStoresPinEveryAttachmentAgain(boolean isRestored)
      throws IOException {
    startDevices(4);
    List<Device> holders = awaitHolders(putContent(createContent(1_000)));
    world.runFor(5_000);
    for (Device holder : holders) {
      holder.writeBackup();
    }
    for (int index = 1; index < 50; index++) {
      awaitHolders(putContent(createContent(1_000 + index)));
    }

    for (Device holder : holders) {
      holder.closeProcess();
      holder.replaceStore(isRestored);
      holder.bringOnline();
      world.runFor(30_000);

      assertThat(listFiles(holder))
          .hasSize(50)
          .allMatch(file -> file.toString().endsWith(".pinned"));
    }
  }

  @Test
  void holdersReplaceANewStoreWithoutTheAuthor() throws IOException {
    startDevices(4);
    List<Device> holders = awaitHolders(putContent(createContent(PHOTO_BYTES)));
    world.runFor(5_000);
    author.closeProcess();

    for (Device holder : holders) {
      holder.closeProcess();
      holder.replaceStore(false);
      holder.bringOnline();

      runUntil(() -> listPinningDevices().size() == 3);
      world.runFor(5_000);
    }
  }

  @Test
  void holdersReplaceEachRevokedHolderOnceWithoutTheAuthor() throws IOException {
    startDevices(9);
    byte[] content = createContent(PHOTO_BYTES);
    String reference = putContent(content);
    List<Device> holders = awaitHolders(reference);
    world.runFor(5_000);
    revokeDevice(author);

    for (Device holder : holders) {
      revokeDevice(holder);
      world.runFor(120_000);

      assertThat(listPinningDevices()).hasSize(3);
    }
    assertThat(getContent(listPinningDevices().get(0), reference)).isEqualTo(content);
  }

  @Test
  void authorReportsAndReplacesTheSuccessorsOfRetiredHolders() throws IOException {
    startDevices(11);
    setMetered(List.of(author), true);
    String reference = putContent(createContent(PHOTO_BYTES));
    for (Device holder : awaitHolders(reference)) {
      retireDevice(holder);
    }
    world.runFor(30_000);
    List<Device> successors = awaitHolders(reference);
    assertThat(listPinningDevices()).containsAll(successors);

    revokeDevice(successors.get(0));
    world.runFor(30_000);

    assertThat(listPinningDevices()).containsAll(awaitHolders(reference));
  }

  @Test
  void absentHolderIsNotReplaced() throws IOException {
    startDevices(6);
    List<Device> holders = awaitHolders(putContent(createContent(PHOTO_BYTES)));

    holders.get(0).closeProcess();
    world.runFor(300_000);
    holders.get(0).bringOnline();
    world.runFor(120_000);

    assertThat(listPinningDevices()).containsExactlyInAnyOrderElementsOf(holders);
  }

  @Test
  void expiredCopiesAreNotReplaced() throws IOException {
    startDevices(6);
    enableRetention();
    List<Device> holders = awaitHolders(putContent(createContent(PHOTO_BYTES)));
    Device late = holders.get(0);
    world.runFor(5_000);
    List<Device> others = world.devices.stream().filter(device -> device != late).toList();
    restartAfterHours(0, others);
    restartAfterHours(48, others);

    restartAfterHours(0, world.devices);
    world.runFor(120_000);

    assertThat(listPinningDevices()).containsExactly(late);
    restartAfterHours(48, world.devices);
    assertThat(listPinningDevices()).isEmpty();
  }

  @Test
  void holderThatIsRestoredAfterAnExpiryPinsALaterAttachmentAgain() throws IOException {
    startDevices(4);
    enableRetention();
    Device holder = awaitHolders(putContent(createContent(1_000))).get(0);
    restartAfterHours(0, world.devices);
    restartAfterHours(25, world.devices);
    assertThat(listPinningDevices()).isEmpty();
    holder.writeBackup();
    awaitHolders(putContent(createContent(2_000)));
    holder.closeProcess();
    holder.replaceStore(true);

    holder.bringOnline();

    runUntil(() -> listPinningDevices().contains(holder));
  }

  @Test
  void replacementsWithoutASourceDoNotDelayANewAttachment() throws IOException {
    startDevices(9);
    List<Device> holders =
        List.of(world.devices.get(3), world.devices.get(4), world.devices.get(5));
    setMetered(listBystanders(holders), true);
    for (int index = 0; index < 20; index++) {
      String reference = putContent(createContent(1_000 + index));
      awaitHolders(reference);
      deleteCopy(author, reference);
    }
    setMetered(listBystanders(holders), false);
    holders.forEach(Device::closeProcess);
    revokeDevice(holders.get(0));
    world.runFor(5_000);

    String reference = putContent(createContent(PHOTO_BYTES));
    world.runFor(5_000);

    assertThat(getStatus(author, reference).isSaved()).isTrue();
  }

  @Test
  void memberOutsideTheListCannotReplaceIt() throws IOException {
    startDevices(6);
    String reference = putContent(createContent(PHOTO_BYTES));
    List<Device> holders = awaitHolders(reference);
    Device faulty = listBystanders(holders).get(0);
    List<MemberId> claimedIds = List.of(faulty.id, new MemberId(1), new MemberId(2));
    HolderList list = new HolderList(1L << 40, author.id, claimedIds);
    AtomicInteger sentCount = new AtomicInteger();
    world.frameRewriters.put(
        faulty,
        frame -> {
          if (frame instanceof AvailabilityQuery query && sentCount.incrementAndGet() <= 10) {
            return new HolderListFrame(query.id(), HolderListFrame.Kind.UPDATE, list);
          }
          return frame;
        });

    getContent(faulty, reference);
    world.runFor(5_000);

    assertThat(sentCount).hasPositiveValue();
    assertThat(awaitHolders(reference)).isEqualTo(holders);
  }
}
