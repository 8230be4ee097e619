package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What an author reports after its holders have changed while it was offline. */
class AttachmentAbsentAuthorTest extends AttachmentHoldersFixture {
  @Test
  void authorCollectsNewReceiptsAfterAllHoldersHaveRetired() throws IOException {
    startDevices(9);
    List<String> references = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      references.add(putContent(createContent(1_000 + index)));
      awaitHolders(references.get(index));
    }
    retireHoldersWithoutAuthor();

    author.bringOnline();
    world.runFor(60_000);

    for (String reference : references) {
      assertThat(listPinningDevices()).containsAll(awaitHolders(reference));
    }
  }

  @Test
  void listOfASuccessorDoesNotCountAsReceipts() throws IOException {
    startDevices(9);
    String reference = putContent(createContent(PHOTO_BYTES));
    awaitHolders(reference);
    retireHoldersWithoutAuthor();
    List<Device> successors = listPinningDevices();
    List<Device> runningDevices = world.devices.stream().filter(Device::isRunning).toList();
    setMetered(runningDevices.stream().filter(each -> !successors.contains(each)).toList(), true);
    successors.subList(2, successors.size()).forEach(Device::closeProcess);

    author.bringOnline();
    world.runFor(60_000);

    assertThat(getStatus(author, reference).isSaved()).isFalse();
  }

  private void retireHoldersWithoutAuthor() throws IOException {
    world.runFor(5_000);
    author.closeProcess();
    for (Device holder : listPinningDevices()) {
      retireDevice(holder);
      world.runFor(5_000);
    }
  }
}
