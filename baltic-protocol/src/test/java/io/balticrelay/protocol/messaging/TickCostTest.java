package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.StateStore;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of a tick grows neither with the time in which nothing changes, nor with a backlog. */
class TickCostTest {
  private static final int FEED_COUNT = 600;

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(4);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansCurrentChannelInEverySixthTick(boolean isBusy) {
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(30_000);
    phone.treeUpdateCount = 0;

    for (int index = 0; index < 240; index++) {
      if (isBusy) {
        laptops.get(index % laptops.size()).postMessage();
      }
      fleet.advanceTime(250);
    }

    assertThat(phone.treeUpdateCount).isBetween(10, 15);
  }

  @Test
  void scansChannelInEachTickWhileALinkIsSuspected() {
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(30_000);
    phone.treeUpdateCount = 0;

    phone.findLink(laptops.get(3)).isSuspected = true;
    fleet.advanceTime(5_000);

    assertThat(phone.treeUpdateCount).isGreaterThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, FEED_COUNT / 2, FEED_COUNT - 1})
  void keepsEvidenceOfEachFeedAcrossARestart(int missingIndex) {
    List<List<VerifiedRange>> feeds = collectEvidence();
    assertThat(getState().readValue("backlog-evidence")).hasSizeLessThan(10_000);
    FakeDevice other = fleet.addFollower(DeviceClass.LAPTOP);
    feeds.remove(missingIndex);
    feeds.forEach(feed -> FakeFleet.storeRanges(List.of(other), feed));

    restartPhone(other);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(15_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
    assertThat(getState().listKeys("backlog-chunk")).isEmpty();
  }

  @Test
  void forgetsAllChunksOfTheEvidence() {
    collectEvidence();

    phone.service.forgetBacklog(CHANNEL);
    restartPhone(fleet.addFollower(DeviceClass.LAPTOP));

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  /** Leaves the phone offline, with evidence of each feed and almost no message. */
  private List<List<VerifiedRange>> collectEvidence() {
    List<List<VerifiedRange>> feeds = new ArrayList<>();
    while (feeds.size() < FEED_COUNT) {
      feeds.add(fleet.createFeed(3, 1024));
    }
    feeds.forEach(feed -> FakeFleet.storeRanges(laptops, feed));
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 1);
    fleet.advanceTime(20_000);
    phone.disconnect();
    fleet.advanceTime(2_000);
    assertThat(getState().listKeys("backlog-chunk")).isNotEmpty();
    return feeds;
  }

  private void restartPhone(FakeDevice peer) {
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkDevices(phone, peer);
    fleet.advanceTime(40_000);
  }

  private StateStore getState() {
    return phone.store.getChannelState(CHANNEL);
  }
}
