package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damaged messages keep a channel behind while their holders are offline. Runs in virtual time. */
class DamageEvidenceTest {
  private static final int DEVICE_COUNT = 5;
  private static final int SETTLE_MILLIS = 40_000;
  private static final String CHANNEL = "jobs";

  private World world;
  private Device device;
  private List<Device> holders;
  private Path segment;

  @BeforeEach
  void savePostAndStopHolders(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    for (Device follower : world.devices.subList(1, DEVICE_COUNT)) {
      world.awaitResult(follower.getNode().followChannel(CHANNEL));
    }
    device = world.devices.get(1);
    holders = world.devices.subList(2, DEVICE_COUNT);
    world.runFor(SETTLE_MILLIS);
    world.awaitResult(holders.get(0).getNode().postMessage(CHANNEL, new byte[] {1}).saved());
    world.runFor(SETTLE_MILLIS);
    segment =
        device.directory.resolve(
            "store/channel-" + ChannelId.fromName(CHANNEL) + "/0000000000000000.segment");
    device.hasDiskFault = true;
    stopFollowers();
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void segmentThatIsMissingAtTheStartIsEvidence() throws IOException {
    Files.delete(segment);

    assertThat(startAndGetState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void forgettingCoversNoDamageAfterARepair() throws IOException {
    damageLastRecord();
    assertThat(startAndGetState()).isEqualTo(SyncState.BEHIND);
    world.awaitResult(device.getNode().forgetBacklog(CHANNEL));
    long previousBytes = Files.size(segment);
    holders.forEach(Device::bringOnline);
    world.runFor(2 * SETTLE_MILLIS);
    stopFollowers();
    assertThat(Files.size(segment)).as("size with the repair").isGreaterThan(previousBytes);

    damageLastRecord();

    assertThat(startAndGetState()).isEqualTo(SyncState.BEHIND);
  }

  private void stopFollowers() {
    device.closeProcess();
    holders.forEach(Device::closeProcess);
  }

  private void damageLastRecord() throws IOException {
    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);
  }

  private SyncState startAndGetState() {
    device.bringOnline();
    world.runFor(SETTLE_MILLIS);
    return world.awaitResult(device.getNode().getStatus()).channels().get(CHANNEL).syncState();
  }
}
