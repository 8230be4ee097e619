package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.testbed.workload.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A probed status counts a copy only at a peer that answers. Runs in virtual time. */
class CopyProbeTest {
  private static final String CHANNEL = "crew";
  private static final int DEVICE_COUNT = 4;

  private World world;
  private BalticNode node;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    for (Device device : world.devices) {
      device.bringOnline();
      world.awaitResult(device.getNode().followChannel(CHANNEL));
    }
    world.runFor(30_000);
    node = world.devices.get(0).getNode();
    world.awaitResult(node.postMessage(CHANNEL, new byte[1]).saved());
    world.runFor(30_000);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void deadLinksConfirmNoCopy() {
    world.network.setPartition(new Event.Partition(0, List.of(List.of(0))));
    assertThat(world.awaitResult(node.getStatus()).unconfirmedChannels()).isEmpty();

    assertThat(world.awaitResult(node.probeStatus()).unconfirmedChannels())
        .containsExactly(ChannelId.fromName(CHANNEL));
  }

  @Test
  void oneAnswerConfirmsTheCopyBeforeTheTimeout() {
    world.network.setPartition(new Event.Partition(0, List.of(List.of(2, 3))));
    long startMillis = world.getTimeMillis();

    assertThat(world.awaitResult(node.probeStatus()).unconfirmedChannels()).isEmpty();
    assertThat(world.getTimeMillis() - startMillis).isLessThan(2_000);
  }
}
