package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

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
}
