package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode.SyncResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sync is complete only once the grants that the device owes are signed and saved. */
class OwedGrantSyncTest extends PrivateChannelFixture {
  private static final Duration TIMEOUT = Duration.ofSeconds(18);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);

  @BeforeEach
  void saveSecret() {
    addMember(member);
    followChannel(member);
    saveText(creator, "secret");
  }

  private SyncResult syncChannels(Device device, Duration timeout) {
    return world.awaitResult(device.getNode().syncChannels(timeout));
  }

  /** Returns when the addition of {@code newcomer} is saved, before its roster check. */
  private void addNewcomerWithoutGrant() throws IOException {
    member.killProcess();
    creator.killProcess();
    creator.bringOnline();
    world.awaitResult(creator.getNode().addChannelMember(channel, newcomer.id));
    world.runFor(2_000);
  }

  private void assertCompleteSyncDeliversKey(Device granter) throws IOException {
    assertThat(syncChannels(granter, TIMEOUT).isComplete()).isTrue();
    granter.killProcess();
    followChannel(newcomer);
    assertThat(readTexts(newcomer)).containsExactly("secret");
  }

  @Test
  void syncAwaitsTheGrantOfAnUncheckedAddition() throws IOException {
    addNewcomerWithoutGrant();

    assertThat(syncChannels(creator, SHORT_TIMEOUT).unsavedCount()).isEqualTo(1);
    assertCompleteSyncDeliversKey(creator);
  }

  @Test
  void syncOfAnotherMemberAwaitsItsGrant() throws IOException {
    addNewcomerWithoutGrant();
    creator.killProcess();
    member.bringOnline();

    assertCompleteSyncDeliversKey(member);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void syncAwaitsTheGrantOfAnUnfollowedChannel(boolean isRestarted) throws IOException {
    addNewcomerWithoutGrant();
    CompletableFuture<?> unused = creator.getNode().unfollowChannel(channel);
    if (isRestarted) {
      world.runFor(2_000);
      creator.killProcess();
      creator.bringOnline();
    }

    assertCompleteSyncDeliversKey(creator);
  }

  @Test
  void syncCompletesAfterTheLossOfEveryOtherCarrier() throws IOException {
    addNewcomerWithoutGrant();
    List<Device> formerDevices = List.copyOf(world.devices);
    for (Device device : formerDevices) {
      if (device.hasProcess()) {
        device.killProcess();
      }
    }
    for (Device contact : formerDevices.subList(0, World.CONTACT_COUNT)) {
      contact.replaceStore(false);
      contact.bringOnline();
    }
    for (int index = DEVICE_COUNT; index < 2 * DEVICE_COUNT; index++) {
      Device device = new Device(world, index);
      world.devices.add(device);
      device.bringOnline();
    }
    world.runFor(SETTLE_MILLIS);
    creator.bringOnline();

    assertThat(syncChannels(creator, Duration.ofSeconds(60)).isComplete()).isTrue();
    creator.killProcess();
    newcomer.bringOnline();
    followChannel(newcomer);
    assertThat(world.awaitResult(newcomer.getNode().getChannelMembers(channel)).members())
        .contains(newcomer.id);
    assertThat(world.awaitResult(newcomer.getNode().getChannelMembers(channel)).missingKeyCount())
        .isZero();
  }
}
