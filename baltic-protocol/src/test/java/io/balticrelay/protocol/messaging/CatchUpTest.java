package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(4);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  private void storeHistory(int authorCount, int messageCount, int payloadBytes) {
    for (int index = 0; index < authorCount; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(messageCount, payloadBytes));
    }
  }

  private void assertCaughtUp(FakeDevice device, FakeDevice source) {
    assertThat(device.getLog().getMessageCount()).isEqualTo(source.getLog().getMessageCount());
    assertThat(device.getLog().getVectorHash()).isEqualTo(source.getLog().getVectorHash());
    assertThat(device.getStatus().isCaughtUp()).isTrue();
    assertThat(device.getStatus().missingCount()).isZero();
    assertThat(device.rejections).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"300,40,1024", "1,12000,1024", "3,60,65536", "20000,1,0"})
  void fetchesHistoryFromAllNeighborsAboutOnce(int authorCount, int messageCount, int size) {
    storeHistory(authorCount, messageCount, size);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(100);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    fleet.advanceTime(2_500);

    assertCaughtUp(phone, laptops.get(0));
    assertThat(phone.getCounter("fetched_messages"))
        .isLessThan((long) (1.1 * authorCount * messageCount));
    assertThat(laptops).allMatch(laptop -> laptop.getCounter("served_bytes") > 100_000);
    assertThat(fleet.sumCounter("gossip_received")).isZero();
    assertThat(phone.getCounter("grafts_sent")).isLessThan(4);
  }

  @Test
  void changesSourceWhenOneFallsSilentAndAnotherDies() {
    storeHistory(50, 300, 1024);
    fleet.linkToAll(phone, laptops);

    fleet.advanceTime(500);
    laptops.get(1).findLink(phone).filter = frame -> null;
    fleet.advanceTime(500);
    laptops.get(2).disconnect();
    assertThat(phone.getStatus().missingCount()).isBetween(1L, 14_000L);
    fleet.advanceTime(3_000);

    assertCaughtUp(phone, laptops.get(0));
    assertThat(phone.getCounter("fetched_messages")).isLessThan(16_500);
  }

  @Test
  void staysBehindAfterLosingAllSourcesOfItsBacklog() {
    storeHistory(50, 300, 1024);
    FakeDevice emptyPhone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(500);
    laptops.forEach(FakeDevice::disconnect);
    fleet.linkToAll(phone, List.of(emptyPhone));

    fleet.advanceTime(60_000);
    assertThat(phone.getLog().getMessageCount()).isLessThan(15_000);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
  }

  @Test
  void neverReportsCaughtUpWithLargeMissingCount() {
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(5_000, 1024));
    FakeDevice laptop = laptops.get(0);

    fleet.linkDevices(phone, laptop);
    for (int step = 0; step < 500; step++) {
      fleet.advanceTime(10);
      Messaging.ChannelStatus status = laptop.getStatus();
      assertThat(status.isCaughtUp() && status.missingCount() > 128).isFalse();
    }

    assertCaughtUp(laptop, phone);
  }

  @Test
  void doesNotTakeDistantNeighborsForCongestion() {
    storeHistory(20, 100, 1024);
    FakeDevice source = laptops.get(0);
    for (FakeDevice distant : fleet.addBystanders(20, DeviceClass.PHONE)) {
      fleet.linkDevices(source, distant, 600);
    }
    fleet.advanceTime(5_000);

    fleet.linkDevices(phone, source);
    fleet.linkDevices(fleet.addFollower(DeviceClass.PHONE), source);
    fleet.advanceTime(3_000);

    assertCaughtUp(phone, source);
    assertThat(source.getCounter("requests_refused")).isZero();
  }

  @Test
  void fetchesNothingTwiceWhenSourceStallsEarlyInLongCatchUp() {
    storeHistory(20, 1_000, 1024);
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 125);
    fleet.advanceTime(5_000);

    laptops.get(0).findLink(phone).stallBulkLane(7_000);
    fleet.advanceTime(15_000);
    assertThat(phone.getCounter("requests_overdue")).isZero();
    fleet.advanceTime(30_000);

    assertCaughtUp(phone, laptops.get(0));
  }

  @Test
  void finishesWithoutWaitingForSourceThatTrickles() {
    for (int index = 0; index < 400; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(10, 1024));
    }
    fleet.linkToAll(phone, laptops);
    laptops.get(1).findLink(phone).bulkBytesPerMilli = 80;

    fleet.advanceTime(1_000);

    assertCaughtUp(phone, laptops.get(0));
  }

  /** The sources store one signature for 120 messages, and a response continues to the next. */
  @Test
  void splitsFeedWithFewSignaturesWithoutOverlap() {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(100, fleet.scheduler);
    Hash previousHash = Hash.ZERO;
    for (int sequence = 1; sequence < 12_000; sequence += 120) {
      List<Post> posts = Stream.generate(() -> fleet.createPost(1024)).limit(120).toList();
      VerifiedRange range = author.signPosts(sequence, previousHash, posts);
      FakeFleet.storeRanges(laptops, List.of(range));
      previousHash = range.getLastHash();
    }
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 250);

    fleet.advanceTime(14_500);

    assertCaughtUp(phone, laptops.get(0));
    assertThat(phone.getCounter("fetched_messages")).isLessThan(12_200);
  }

  /** A device that has fetched a feed has a signature only at the end of each response. */
  @Test
  void fetchesFeedAboutOnceFromDevicesThatHaveFetchedIt() {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(100, fleet.scheduler);
    VerifiedRange last = null;
    for (int index = 0; index < 10_000; index++) {
      last = fleet.extendFeed(author, last, 1, 1024).get(0);
      FakeFleet.storeRanges(laptops, List.of(last));
    }
    List<FakeDevice> sources = new ArrayList<>(laptops.subList(0, 1));
    for (int bytesPerMilli : new int[] {1_300, 2_500, 4_100}) {
      FakeDevice source = fleet.addFollower(DeviceClass.PHONE);
      fleet.linkToAll(source, laptops);
      laptops.forEach(laptop -> laptop.findLink(source).bulkBytesPerMilli = bytesPerMilli);
      sources.add(source);
    }
    fleet.advanceTime(5_000);
    fleet.linkToAll(phone, sources);
    sources.forEach(source -> source.findLink(phone).bulkBytesPerMilli = 250);

    fleet.advanceTime(20_000);

    assertCaughtUp(phone, laptops.get(0));
    assertThat(phone.getCounter("fetched_messages")).isLessThan(10_300);
  }

  /** The slow source would hold the feed for longer than the others need to fill the buffer. */
  @Test
  void requestsLittleFromSourceThatIsFarSlowerThanTheOthers() {
    storeHistory(1, 60_000, 1024);
    fleet.linkToAll(phone, laptops);
    laptops.get(1).findLink(phone).bulkBytesPerMilli = 100;
    fleet.advanceTime(2_000);
    FakeLink link = phone.findLink(laptops.get(1));
    link.sentFrames.clear();

    fleet.advanceTime(4_000);

    assertThat(link.getSentFrames(RequestFrame.class)).isEmpty();
  }

  @Test
  void keepsLiveMessagesThatArriveBeyondTheGap() {
    FakeDevice author = laptops.get(0);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 5_000, 1024));
    fleet.linkToAll(phone, laptops);

    for (int index = 0; index < 50; index++) {
      author.postMessage();
      fleet.advanceTime(30);
    }
    fleet.advanceTime(1_000);

    assertCaughtUp(phone, author);
    assertThat(phone.getLog().getPostIds()).hasSize(5_050).isSorted();
  }

  @Test
  void sendsHeadsInProportionToTheDifference() {
    storeHistory(2_000, 1, 10);
    FakeFleet.storeRanges(List.of(phone), laptops.get(0).getLog().getRanges());
    storeHistory(2, 1, 10);

    fleet.linkDevices(phone, laptops.get(0));
    fleet.advanceTime(500);

    assertCaughtUp(phone, laptops.get(0));
    assertThat(fleet.sumCounter("digest_heads_sent")).isLessThan(60);
  }

  @Test
  void spreadsMessagesOfReturningHolderInSilentChannel() {
    storeHistory(10, 100, 10);
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(5, 10));

    fleet.linkDevices(phone, laptops.get(0));
    fleet.advanceTime(2_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(1_005);
    laptops.forEach(laptop -> assertCaughtUp(laptop, phone));
  }

  @ParameterizedTest
  @CsvSource({"0,1,1", "10,1,1", "10,3,40", "10,40,3", "600,900,700", "600,700,900"})
  void replicatesBothBranchesOfForkedFeed(int commonCount, int laptopCount, int phoneCount) {
    List<VerifiedRange> common = fleet.extendFeed(phone.authenticator, null, commonCount, 500);
    VerifiedRange last = common.isEmpty() ? null : common.get(common.size() - 1);
    FakeFleet.storeRanges(fleet.devices, common);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(phone.authenticator, last, laptopCount, 500));
    FakeFleet.storeRanges(
        List.of(phone), fleet.extendFeed(phone.authenticator, last, phoneCount, 500));

    fleet.linkToAll(phone, laptops.subList(0, 2));
    fleet.advanceTime(4_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(commonCount + laptopCount + phoneCount);
    laptops.forEach(laptop -> assertCaughtUp(laptop, phone));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void fetchesBranchFromOtherPeersIfTheFirstIsRelayedOrSilent(boolean isRelayed) {
    FakeFleet.storeRanges(laptops, fleet.extendFeed(phone.authenticator, null, 200, 500));
    FakeFleet.storeRanges(List.of(phone), fleet.extendFeed(phone.authenticator, null, 5, 500));
    fleet.linkDevices(phone, laptops.get(0));
    phone.links.get(0).isRelayed = isRelayed;
    fleet.advanceTime(45);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
    if (!isRelayed) {
      phone.links.get(0).filter = frame -> null;
    }

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(205);
  }

  @Test
  void fetchesFromAPunchedSourceThatHasStalledBehindItsRelay() {
    storeHistory(5, 2_000, 1_000);
    fleet.linkToAll(phone, laptops.subList(0, 2));
    phone.links.forEach(link -> link.isRelayed = true);
    laptops.get(0).findLink(phone).bulkBytesPerMilli = 20;
    FakeLink starved = laptops.get(1).findLink(phone);
    starved.filter = frame -> frame.getLane() == Lane.BULK ? null : frame;
    fleet.advanceTime(45_000);

    starved.filter = frame -> frame;
    starved.reverse.isRelayed = false;
    fleet.advanceTime(45_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(10_000);
  }

  @Test
  void refetchesMessagesAfterDamage() {
    storeHistory(5, 100, 100);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);

    phone.getLog().truncateRanges(2);
    phone.store.damageListener.accept(FakeFleet.CHANNEL);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    fleet.advanceTime(1_000);

    assertCaughtUp(phone, laptops.get(0));
  }

  @Test
  void findsUnannouncedMessagesByHashComparison() {
    FakeFleet.storeRanges(laptops.subList(0, 1), fleet.createFeed(3, 10));

    fleet.advanceTime(7_000);

    laptops.forEach(laptop -> assertCaughtUp(laptop, laptops.get(0)));
  }

  @Test
  void resumesWhenFullDiskHasRoomAgain() {
    storeHistory(5, 100, 100);
    phone.store.isDiskFull = true;
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(5_000);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();

    phone.store.isDiskFull = false;
    fleet.advanceTime(2_000);

    assertCaughtUp(phone, laptops.get(0));
  }

  @Test
  void leavesRefusingSourceAfterFailedWrite() {
    storeHistory(1, 30, 100);
    phone.store.isDiskFull = true;
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(500);
    laptops.get(0).findLink(phone).filter =
        frame ->
            frame instanceof ResponseFrame response
                ? ResponseFrame.createRefusal(
                    response.channel(), response.requestId(), ResponseFrame.Status.RETRY, 200)
                : frame;

    phone.store.isDiskFull = false;
    fleet.advanceTime(3_000);

    assertCaughtUp(phone, laptops.get(0));
  }

  @Test
  void forgetsHeadThatItsAnnouncerCannotSupply() {
    FeedPosition head = new FeedPosition(new MemberId(7), 1L << 50, 0, 0);
    FakeLink link = laptops.get(0).findLink(laptops.get(1));

    link.sendFrame(new IHaveFrame(FakeFleet.CHANNEL, List.of(head), 0));
    fleet.advanceTime(2_000);

    assertCaughtUp(laptops.get(1), laptops.get(0));
    assertThat(link.reverse.getSentFrames(RequestFrame.class))
        .as("the requests of one initial window")
        .hasSizeBetween(1, 4);
  }

  @Test
  void servesACrowdOfClientsAndStarvesNobody() {
    storeHistory(10, 100, 1024);
    List<FakeDevice> crowd = new ArrayList<>();
    while (crowd.size() < 40) {
      crowd.add(fleet.addFollower(DeviceClass.PHONE));
      fleet.linkDevices(crowd.get(crowd.size() - 1), laptops.get(0));
    }
    fleet.advanceTime(6_000);

    assertThat(laptops.get(0).getCounter("requests_refused")).isZero();
    crowd.forEach(device -> assertCaughtUp(device, laptops.get(0)));
  }

  @Test
  void doesNotWaitForPeerWhoseDiskIsFull() {
    FakeDevice full = fleet.addFollower(DeviceClass.LAPTOP);
    full.store.isDiskFull = true;
    FakeFleet.storeRanges(List.of(phone), fleet.createFeed(500, 10));

    fleet.linkDevices(phone, full);
    fleet.advanceTime(5_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(full.getStatus().isCaughtUp()).isFalse();
  }

  @Test
  void asksOnlySourceAgainAfterLongSilenceWithoutRejectingIt() {
    storeHistory(5, 100, 100);
    fleet.linkDevices(phone, laptops.get(0));
    FakeLink link = laptops.get(0).findLink(phone);
    link.filter = frame -> frame instanceof ResponseFrame ? null : frame;
    fleet.advanceTime(70_000);

    link.filter = frame -> frame;
    fleet.advanceTime(40_000);

    assertCaughtUp(phone, laptops.get(0));
  }

  @Test
  void isNotCaughtUpWithoutLinks() {
    fleet.advanceTime(10_000);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();

    laptops.get(0).disconnect();
    fleet.advanceTime(10_000);
    assertThat(laptops.get(0).getStatus().isCaughtUp()).isFalse();
  }
}
