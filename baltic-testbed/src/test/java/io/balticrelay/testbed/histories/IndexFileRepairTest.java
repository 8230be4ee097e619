package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.store.UnsyncedWrites.WriteFault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle log completes an index file that a full disk has left short. Runs in virtual time. */
class IndexFileRepairTest {
  private static final int DEVICE_COUNT = 4;
  private static final int SETTLE_MILLIS = 20_000;
  private static final String CHANNEL = "jobs";

  private World world;
  private Device device;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    for (Device member : world.devices) {
      member.bringOnline();
      world.awaitResult(member.getNode().followChannel(CHANNEL));
    }
    device = world.devices.get(2);
    world.runFor(SETTLE_MILLIS);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void indexFileIsCompletedOnceTheDiskHasSpace(boolean isSealed) throws IOException {
    for (int index = 0; index < 3; index++) {
      device.getNode().postMessage(CHANNEL, new byte[] {1});
      world.runFor(SETTLE_MILLIS);
    }
    device.killProcess();
    Path log = device.directory.resolve("store/channel-" + ChannelId.fromName(CHANNEL));
    Path indexFile = log.resolve("0000000000000000.index");
    byte[] expected = Files.readAllBytes(indexFile);
    Files.write(indexFile, Arrays.copyOf(expected, expected.length / 2));
    if (isSealed) {
      long end = Files.size(log.resolve("0000000000000000.segment"));
      Files.createFile(log.resolve("%016x.segment".formatted(end)));
    }
    device.syncStoreFiles();
    device.hasDiskFault = true;
    device.setWriteFault(WriteFault.FULL);
    device.startProcess(true);
    world.runFor(SETTLE_MILLIS);
    assertThat(Files.size(indexFile)).isLessThan(expected.length);

    device.setWriteFault(WriteFault.NONE);
    world.runFor(SETTLE_MILLIS);

    assertThat(indexFile).hasBinaryContent(expected);
  }
}
