package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Four holders of one channel and a reader, for binary posts that the model does not track. */
abstract class SizeFixture {
  static final String CHANNEL = "crew";
  static final int LARGE_BYTES = 60_000;
  static final int SHORT_BYTES = 10;
  private static final int DEVICE_COUNT = 5;

  World world;
  List<Device> holders;
  Device reader;
  int postedCount;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    holders = new ArrayList<>(world.devices);
    reader = holders.remove(DEVICE_COUNT - 1);
    world.devices.forEach(this::startDevice);
    world.runFor(10_000);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
    assertThat(world.violations).isEmpty();
  }

  /** Posts random payloads in batches of {@code batchCount}, each of which gets one signature. */
  void postMessages(Device author, int postCount, int batchCount, int payloadBytes) {
    for (int count = 0; count < postCount; count += batchCount) {
      List<byte[]> payloads = new ArrayList<>();
      while (payloads.size() < batchCount) {
        byte[] payload = new byte[payloadBytes];
        world.random.nextBytes(payload);
        payloads.add(payload);
      }
      world.awaitResult(author.getNode().postAll(CHANNEL, payloads).last().saved());
    }
    postedCount += postCount;
    world.runFor(5_000);
  }

  void startDevice(Device device) {
    device.bringOnline();
    device.application.deviceReader.stopReading();
    followChannel(device, CHANNEL, ChannelOptions.DEFAULT);
  }

  void followChannel(Device device, String channel, ChannelOptions options) {
    world.awaitResult(device.getNode().followChannel(channel, options));
  }
}
