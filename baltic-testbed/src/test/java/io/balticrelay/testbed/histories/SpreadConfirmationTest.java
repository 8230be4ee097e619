package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.testbed.workload.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A statement is confirmed by a peer that has it, and never by a dead link. Runs in virtual time.
 */
class SpreadConfirmationTest {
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
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  private void setUplink(boolean isWorking) {
    if (!isWorking) {
      world.network.setPartition(new Event.Partition(0, List.of(List.of(0))));
    }
    assertThat(world.awaitResult(node.getStatus()).links()).hasSizeGreaterThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revocationIsConfirmedOnlyOverAWorkingLink(boolean isWorking) {
    setUplink(isWorking);
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(3).id)));

    assertThat(world.awaitResult(node.confirmRevocations())).isEqualTo(isWorking);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ownRevocationIsConfirmedOnlyOverAWorkingLink(boolean isWorking) {
    setUplink(isWorking);
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(0).id)));

    assertThat(world.awaitResult(node.confirmRevocations())).isEqualTo(isWorking);
  }

  @Test
  void retiringDevicesConfirmNoRevocationToEachOther() {
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(3).id)));
    world.awaitResult(node.startRetirement());
    world.awaitResult(world.devices.get(1).getNode().startRetirement());
    world.runFor(5_000);
    assertThat(world.awaitResult(node.confirmRevocations())).isTrue();

    world.awaitResult(world.devices.get(2).getNode().startRetirement());
    world.runFor(5_000);

    assertThat(world.awaitResult(node.confirmRevocations())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiringDeviceNeedsAWorkingLink(boolean isWorking) {
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(3).id)));
    world.runFor(5_000);
    setUplink(isWorking);

    world.awaitResult(node.startRetirement());

    assertThat(world.awaitResult(node.confirmRevocations())).isEqualTo(isWorking);
  }

  @Test
  void ownRevocationIsConfirmedAfterAnotherHasSpread() {
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(3).id)));
    assertThat(world.awaitResult(node.confirmRevocations())).isTrue();

    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(0).id)));

    assertThat(world.awaitResult(node.confirmRevocations())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedDeviceConfirmsNoOtherRevocation(boolean isOwnRevocationLast) {
    var revocation = world.authority.revokeDevice(world.devices.get(3).id);
    BalticNode revoked = world.devices.get(2).getNode();
    world.awaitResult(revoked.disconnect());
    world.awaitResult(revoked.applyRevocation(revocation));
    world.awaitResult(node.applyRevocation(world.authority.revokeDevice(world.devices.get(2).id)));
    world.runFor(5_000);
    world.awaitResult(revoked.connect());
    world.runFor(10_000);

    world.awaitResult(
        revoked.applyRevocation(
            isOwnRevocationLast
                ? world.authority.revokeDevice(world.devices.get(2).id)
                : revocation));

    assertThat(world.awaitResult(revoked.getStatus()).isRevoked()).isTrue();
    assertThat(world.awaitResult(revoked.confirmRevocations())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void policyIsConfirmedOnlyByAPeerThatHasIt(boolean isWorking) {
    setUplink(isWorking);
    world.awaitResult(
        node.applyRetention(
            CHANNEL, RetentionPolicies.signPolicy(world.authority, CHANNEL, 30, 1)));

    boolean isConfirmed = world.awaitResult(node.confirmRetention(CHANNEL));
    world.devices.get(0).closeProcess();

    assertThat(isConfirmed).isEqualTo(isWorking);
    assertThat(
            world.devices.stream()
                .skip(1)
                .map(device -> world.awaitResult(device.getNode().getHistoryFloor(CHANNEL)))
                .anyMatch(floor -> floor.retentionDays() == 30))
        .isEqualTo(isWorking);
  }
}
