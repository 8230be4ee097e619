package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.broadcast.TreeMode;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class BroadcastTest {
  private final FakeFleet fleet = new FakeFleet(1);

  private List<Long> postFromRandomDevices(int postCount) {
    List<Long> postIds = new ArrayList<>();
    while (postIds.size() < postCount) {
      postIds.add(fleet.devices.get(fleet.random.nextInt(fleet.devices.size())).postMessage());
      fleet.advanceTime(20);
    }
    fleet.advanceTime(2_000);
    return postIds;
  }

  private void assertDeliveredEverywhere(List<Long> postIds) {
    for (FakeDevice device : fleet.devices) {
      assertThat(device.getLog().getPostIds()).containsExactlyInAnyOrderElementsOf(postIds);
    }
  }

  @Test
  void deliversOverlappingBroadcastsWithFewCopiesAndNoRepairs() {
    fleet.addMesh(4);
    for (int index = 4; index < 200; index++) {
      FakeDevice device = fleet.addFollower(DeviceClass.LAPTOP);
      for (int linkCount = 0; linkCount < 3; linkCount++) {
        fleet.linkDevices(device, fleet.devices.get(fleet.random.nextInt(index)));
      }
    }
    List<Long> postIds = postFromRandomDevices(20);
    long earlierCopyCount = fleet.sumCounter("gossip_received");
    long earlierRepairCount = fleet.sumCounter("repair_requests_sent");

    postIds.addAll(postFromRandomDevices(100));

    assertDeliveredEverywhere(postIds);
    assertThat(fleet.sumCounter("gossip_received") - earlierCopyCount).isLessThan(100 * 220);
    assertThat(fleet.sumCounter("repair_requests_sent")).isEqualTo(earlierRepairCount);
  }

  @ParameterizedTest
  @EnumSource(names = {"PAPER", "PAPER_WITH_HOP_OPTIMIZATION"})
  void prunesToSpanningTreeAndRepairsItUnderThePapersRules(TreeMode mode) {
    fleet.treeMode = mode;
    List<FakeDevice> laptops = fleet.addMesh(6);
    FakeDevice author = laptops.get(0);
    List<Long> postIds = new ArrayList<>(List.of(author.postMessage()));
    fleet.advanceTime(1_000);
    assertThat(laptops.get(5).getStatus().eagerPeers()).containsExactly(author.id);

    author.findLink(laptops.get(5)).close();
    postIds.add(author.postMessage());
    fleet.advanceTime(1_000);

    assertDeliveredEverywhere(postIds);
    assertThat(laptops.get(5).getStatus().eagerPeers()).hasSize(1);
  }

  @Test
  void keepsPhonesAtTheLeaves() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    List<FakeDevice> phones = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
      fleet.linkToAll(phone, phones);
      fleet.linkDevices(phone, laptops.get(index % 3));
      phones.add(phone);
    }
    fleet.advanceTime(3_000);

    for (int index = 0; index < 6; index++) {
      assertThat(phones.get(index).getStatus().eagerPeers())
          .containsExactly(laptops.get(index % 3).id);
    }
  }

  @Test
  void bypassesParentThatHasFrozenWithItsLinkOpen() {
    List<FakeDevice> laptops = fleet.addMesh(5);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);
    MemberId parentId = phone.getStatus().eagerPeers().get(0);
    FakeDevice parent = laptops.stream().filter(d -> d.id.equals(parentId)).findFirst().get();
    FakeDevice author = laptops.stream().filter(device -> device != parent).findFirst().get();
    parent.findLink(phone).filter = frame -> null;

    for (int index = 0; index < 10; index++) {
      author.postMessage();
      fleet.advanceTime(250);
    }
    fleet.advanceTime(1_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(10);
    assertThat(phone.getStatus().eagerPeers()).hasSize(1).doesNotContain(parentId);
  }

  @Test
  void rebuildsTreeAfterEachRootLeaves() {
    List<FakeDevice> laptops = fleet.addMesh(8);
    while (laptops.size() > 2) {
      FakeDevice root =
          Collections.max(laptops, Comparator.comparing(d -> d.getStatus().eagerPeers().size()));
      root.disconnect();
      laptops.remove(root);
      fleet.advanceTime(3_000);

      int edgeEndCount = laptops.stream().mapToInt(d -> d.getStatus().eagerPeers().size()).sum();
      assertThat(edgeEndCount).isEqualTo(2 * (laptops.size() - 1));
    }
  }

  @Test
  void refusesGraftsAboveBudgetWithRetryHintAndStillDelivers() {
    FakeDevice hub = fleet.addMesh(1).get(0);
    for (int index = 0; index < 100; index++) {
      fleet.linkDevices(fleet.addFollower(DeviceClass.PHONE), hub);
    }
    fleet.advanceTime(500);

    assertThat(hub.getStatus().eagerPeers()).hasSize(48);
    for (FakeLink link : hub.links) {
      boolean isAccepted = hub.getStatus().eagerPeers().contains(link.target.id);
      assertThat(link.target.getStatus().eagerPeers().contains(hub.id)).isEqualTo(isAccepted);
      assertThat(link.getSentFrames(PruneFrame.class))
          .hasSize(isAccepted ? 0 : 1)
          .allMatch(prune -> prune.retryMillis() > 0);
    }
    assertDeliveredEverywhere(postFromRandomDevices(3));
  }

  @Test
  void shedsChildrenWhenOwnAccessLinkQueues() {
    List<FakeDevice> laptops = fleet.addMesh(8);
    FakeDevice root =
        Collections.max(laptops, Comparator.comparing(d -> d.getStatus().eagerPeers().size()));

    root.links.forEach(link -> link.roundTripMillis = 2_000);
    fleet.advanceTime(2_000);
    assertThat(root.getStatus().eagerPeers()).as("after a short stall").hasSize(7);
    fleet.advanceTime(6_000);

    assertThat(root.getStatus().eagerPeers()).hasSize(1);
    assertDeliveredEverywhere(postFromRandomDevices(10));
  }

  /** 100 bytes per second cannot be the cause of the queue, so the phone keeps its parent. */
  @ParameterizedTest
  @CsvSource({"60000,0", "100,1"})
  void requestsAtItsOwnPaceOnlyWhilePushesOverloadItsLink(int payloadBytes, int parentCount) {
    List<FakeDevice> laptops = fleet.addMesh(4);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);
    phone.links.forEach(link -> link.roundTripMillis = 2_000);
    phone.links.forEach(
        link -> link.reverse.filter = frame -> frame.getLane() == Lane.BULK ? null : frame);
    FakeFleet.storeRanges(laptops, fleet.createFeed(500, 100));

    for (int index = 0; index < 15; index++) {
      laptops
          .get(0)
          .service
          .postMessage(FakeFleet.CHANNEL, fleet.createPost(payloadBytes), failure -> {});
      fleet.advanceTime(1_000);
    }
    assertThat(phone.getStatus().eagerPeers()).hasSize(parentCount);
    phone.links.forEach(link -> link.roundTripMillis = 20);
    phone.links.forEach(link -> link.reverse.filter = frame -> frame);
    fleet.advanceTime(60_000);

    assertThat(phone.getStatus().eagerPeers()).hasSize(1);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(515);
  }

  @Test
  void queuesNothingForPeerThatStoppedReadingAndResumesLater() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    FakeLink link = laptops.get(0).links.get(0);
    link.queuedLiveBytes = 1 << 20;
    link.sentFrames.clear();
    for (int index = 0; index < 200; index++) {
      laptops.get(0).postMessage();
    }
    fleet.advanceTime(10_000);
    assertThat(link.sentFrames).isEmpty();

    link.queuedLiveBytes = 0;
    fleet.advanceTime(2_000);

    assertThat(laptops.get(1).getLog().getMessageCount()).isEqualTo(200);
  }

  @Test
  void neitherStoresNorForwardsAlteredMessage() {
    List<FakeDevice> laptops = fleet.addMesh(2);
    FakeDevice downstream = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(downstream, laptops.get(1));
    fleet.advanceTime(2_000);
    MessageRange valid = fleet.createFeed(1, 100).get(0).range();
    MessageRange altered =
        new MessageRange(
            valid.author(),
            1,
            Hash.ZERO,
            valid.credential(),
            List.of(fleet.createPost(5)),
            valid.signature());

    laptops
        .get(0)
        .links
        .get(0)
        .sendFrame(
            new GossipFrame(
                FakeFleet.CHANNEL, altered, new FeedPosition(valid.author(), 1, Hash.ZERO), 1));
    fleet.advanceTime(2_000);

    assertThat(laptops.get(1).rejections).singleElement().asString().contains("forged");
    assertThat(laptops.get(1).getLog().getMessageCount()).isZero();
    assertThat(downstream.getCounter("gossip_received")).isZero();
  }
}
