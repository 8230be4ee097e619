package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.RetentionPolicies;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whether a pruned copy counts as lost after a change of the retention policy. */
class AttachmentTombstoneTest extends AttachmentHoldersFixture {
  @ParameterizedTest
  @CsvSource({"0, true, 3", "30, true, 3", "1, true, 0", "0, false, 3", "1, false, 0"})
  void prunedCopiesAreReplacedOnlyUnderALongerPeriod(
      int dayCount, boolean holdersHaveLog, int expectedPinCount) throws IOException {
    startDevices(5);
    Device operator = world.devices.get(4);
    setMetered(List.of(operator), true);
    for (Device device : holdersHaveLog ? world.devices : List.of(operator)) {
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    applyPolicy(operator, 1, 1);
    String reference = putContent(createContent(PHOTO_BYTES));
    awaitHolders(reference);
    world.runFor(5_000);
    List<Device> members = listBystanders(List.of());
    restartAfterHours(0, members);
    restartAfterHours(48, members);
    assertThat(listPinningDevices()).isEmpty();
    applyPolicy(operator, 2, dayCount);

    author.bringOnline();
    world.runFor(120_000);

    assertThat(listPinningDevices())
        .hasSize(expectedPinCount)
        .containsAll(expectedPinCount == 0 ? List.of() : awaitHolders(reference));
  }

  private void applyPolicy(Device operator, int version, int dayCount) {
    String policy = RetentionPolicies.signPolicy(world.authority, CHANNEL, dayCount, version);
    world.awaitResult(operator.getNode().applyRetention(CHANNEL, policy));
    world.runFor(60_000);
  }
}
