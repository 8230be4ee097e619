package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HungSyncStateTest {
  @Test
  void channelIsNotCaughtUpWhileItsSyncHangs() {
    FakeFleet fleet = new FakeFleet(1);
    FakeDevice device = fleet.addMesh(4).get(0);
    fleet.advanceTime(10_000);
    assertThat(device.getStatus().isCaughtUp()).isTrue();

    device.store.isSyncHung = true;
    fleet.advanceTime(2_000);
    assertThat(device.getStatus().isCaughtUp()).isFalse();

    device.store.isSyncHung = false;
    fleet.advanceTime(5_000);
    assertThat(device.getStatus().isCaughtUp()).isTrue();
  }
}
