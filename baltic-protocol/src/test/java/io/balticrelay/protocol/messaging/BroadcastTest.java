package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.channel.PushBatcher;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.UplinkStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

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
  void advertisesNewRootWithoutWaitingForATick() {
    List<FakeDevice> laptops = fleet.addMesh(3);
    MemberId oldRoot = laptops.get(0).getRoot(FakeFleet.CHANNEL);
    laptops.stream().filter(device -> device.id.equals(oldRoot)).forEach(FakeDevice::disconnect);
    laptops.removeIf(device -> device.id.equals(oldRoot));
    FakeDevice member = laptops.get(0);
    member.links.get(0).sentFrames.clear();

    member.service.onRootChanged(FakeFleet.CHANNEL);

    assertThat(member.links.get(0).getSentFrames(RouteFrame.class))
        .extracting(RouteFrame::root)
        .containsExactly(member.getRoot(FakeFleet.CHANNEL));
  }

  /** Posts 10 kB/s, as the budget counts it. */
  private List<Long> postSteadily(FakeDevice author, int durationSeconds) {
    List<Long> postIds = new ArrayList<>();
    while (postIds.size() < 10 * durationSeconds) {
      Post post = fleet.createPost(780);
      author.service.postMessage(FakeFleet.CHANNEL, post, failure -> {});
      postIds.add(post.id());
      fleet.advanceTime(100);
    }
    return postIds;
  }

  @Test
  void refusesGraftsAboveBudgetWithRetryHintAndStillDelivers() {
    FakeDevice hub = fleet.addMesh(1).get(0);
    hub.uplinkStatus = new UplinkStatus(200_000, 0, 0);
    FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(author, hub);
    List<Long> postIds = postSteadily(author, 15);
    for (int index = 0; index < 100; index++) {
      fleet.linkDevices(fleet.addFollower(DeviceClass.PHONE), hub);
    }
    postIds.addAll(postSteadily(author, 1));

    assertThat(hub.getStatus().eagerPeers()).hasSizeBetween(10, 20);
    for (FakeLink link : hub.links) {
      boolean isAccepted = hub.getStatus().eagerPeers().contains(link.target.id);
      assertThat(link.target.getStatus().eagerPeers().contains(hub.id)).isEqualTo(isAccepted);
      assertThat(link.getSentFrames(PruneFrame.class))
          .hasSize(isAccepted ? 0 : 1)
          .allMatch(prune -> prune.retryMillis() > 0);
    }
    fleet.advanceTime(10_000);
    assertDeliveredEverywhere(postIds);
  }

  @Test
  void shedsOnlyTheChildrenThatItsUplinkCannotCarry() {
    List<FakeDevice> laptops = fleet.addMesh(8);
    FakeDevice root =
        Collections.max(laptops, Comparator.comparing(d -> d.getStatus().eagerPeers().size()));
    laptops.remove(root);

    root.uplinkStatus = new UplinkStatus(100_000, 0, 0);
    List<Long> postIds = postSteadily(laptops.get(0), 5);
    assertThat(root.getStatus().eagerPeers()).hasSize(7);
    root.uplinkStatus = new UplinkStatus(8_000, 0, 0);
    postIds.addAll(postSteadily(laptops.get(0), 1));

    assertThat(root.getStatus().eagerPeers()).hasSize(1);
    fleet.advanceTime(2_000);
    assertDeliveredEverywhere(postIds);
  }

  @Test
  void keepsItsSupplierAndOneOutletWhileOneCopyFits() {
    List<FakeDevice> laptops = fleet.addMesh(8);
    FakeDevice root =
        Collections.max(laptops, Comparator.comparing(d -> d.getStatus().eagerPeers().size()));
    laptops.remove(root);
    FakeDevice author = laptops.get(6);
    postSteadily(author, 2);

    root.uplinkStatus = new UplinkStatus(14_000, 0, 0);
    postSteadily(author, 3);

    assertThat(root.getCounter("children_shed")).isEqualTo(5);
    assertThat(root.findLink(author).getSentFrames(PruneFrame.class))
        .noneMatch(prune -> prune.retryMillis() > 0);
  }

  @Test
  void requestsAtItsOwnPaceOnlyWhilePushesQueue() {
    List<FakeDevice> laptops = fleet.addMesh(4);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);

    phone.links.forEach(link -> link.reverse.queuedLiveBytes = 20_000);
    List<Long> postIds = postSteadily(laptops.get(0), 15);
    long pushCount = phone.getCounter("gossip_received");
    assertThat(pushCount).isLessThan(10);
    phone.links.forEach(link -> link.reverse.queuedLiveBytes = 0);
    postIds.addAll(postSteadily(laptops.get(0), 5));
    fleet.advanceTime(PushBatcher.INTERVAL_MILLIS);

    assertThat(phone.getCounter("gossip_received") - pushCount).isBetween(50L, 55L);
    assertThat(phone.getStatus().eagerPeers()).hasSize(1);
    assertDeliveredEverywhere(postIds);
  }

  @Test
  void pushesBypassMemberThatClaimsTheBestRouteAndForwardsNothing() {
    FakeDevice faulty = fleet.addFollower(DeviceClass.PHONE);
    List<FakeDevice> laptops = fleet.addMesh(4);
    while (laptops.size() < 40) {
      FakeDevice laptop = fleet.addFollower(DeviceClass.LAPTOP);
      fleet
          .random
          .ints(3, 0, laptops.size())
          .forEach(index -> fleet.linkDevices(laptop, laptops.get(index)));
      laptops.add(laptop);
    }
    fleet.linkToAll(faulty, laptops.subList(20, 40));
    RouteFrame falseRoute =
        new RouteFrame(
            FakeFleet.CHANNEL, faulty.getRoot(FakeFleet.CHANNEL), 0, List.of(0), false, false);
    for (FakeLink link : faulty.links) {
      link.sendFrame(falseRoute);
      link.filter = frame -> null;
    }
    postSteadily(laptops.get(0), 10);
    long earlierCount = fleet.sumCounter("fetched_messages");

    int postCount = postSteadily(laptops.get(0), 300).size();

    assertThat(fleet.sumCounter("fetched_messages") - earlierCount)
        .isLessThan(postCount * laptops.size() / 20);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() > postCount);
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
