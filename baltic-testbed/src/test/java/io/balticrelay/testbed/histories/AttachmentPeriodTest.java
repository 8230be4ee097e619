package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** When the retention period of an attachment starts. */
class AttachmentPeriodTest extends AttachmentHoldersFixture {
  @Test
  void periodStartsAtTheReceiptAfterACachedCopy() throws IOException {
    startDevices(4);
    enableRetention();
    List<Device> holders = listBystanders(List.of());
    setMetered(holders, true);
    String reference = putContent(createContent(PHOTO_BYTES));
    holders.forEach(holder -> getContent(holder, reference));
    restartAfterHours(0, holders);

    restartAfterHours(23, world.devices);
    setMetered(holders, false);
    awaitHolders(reference);
    restartAfterHours(2, world.devices);

    assertThat(listPinningDevices()).isEqualTo(holders);
    restartAfterHours(25, world.devices);
    assertThat(listPinningDevices()).isEmpty();
  }

  @Test
  void periodStartsAgainWhenALateHolderCompletesTheSave() throws IOException {
    startDevices(4);
    enableRetention();
    Device late = world.devices.get(3);
    late.closeProcess();
    String reference = putContent(createContent(PHOTO_BYTES));
    runUntil(() -> listPinningDevices().size() == 2);
    restartAfterHours(0, world.devices.subList(0, 3));

    restartAfterHours(23, world.devices);
    awaitHolders(reference);
    restartAfterHours(2, world.devices);

    assertThat(listPinningDevices()).hasSize(3);
  }

  @Test
  void downtimeCountsAfterAFirstRunWithAnUnconfirmedClock() throws IOException {
    startDevices(4);
    enableRetention();
    awaitHolders(putContent(createContent(PHOTO_BYTES)));
    restartAfterHours(0, world.devices.subList(0, 2));
    restartAfterHours(0, world.devices);

    restartAfterHours(48, world.devices);

    assertThat(listPinningDevices()).isEmpty();
  }

  @Test
  void holderThatReturnsAfterThePeriodDoesNotReplaceARevokedOne() throws IOException {
    startDevices(6);
    enableRetention();
    Device revoked = awaitHolders(putContent(createContent(PHOTO_BYTES))).get(0);
    world.runFor(5_000);
    restartAfterHours(0, listBystanders(List.of()));
    revokeDevice(revoked);
    world.runFor(1_000);

    restartAfterHours(48, listBystanders(List.of(revoked)));

    assertThat(listPinningDevices()).isEmpty();
  }

  @Test
  void authorRetiresAfterItsDeletedAttachmentHasExpired() throws IOException {
    startDevices(6);
    enableRetention();
    String reference = putContent(createContent(PHOTO_BYTES));
    Device revoked = awaitHolders(reference).get(0);
    deleteCopy(author, reference);
    author.closeProcess();
    revokeDevice(revoked);
    List<Device> members = listBystanders(List.of(revoked));
    restartAfterHours(0, members);
    restartAfterHours(48, members);
    assertThat(listPinningDevices()).isEmpty();

    author.bringOnline();
    world.runFor(60_000);

    assertThat(world.awaitResult(getAttachments(author).getSummary()).unsavedCount()).isZero();
    retireDevice(author);
  }
}
