package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which messages a device requests first, and from whom. */
class FetchSchedulingTest {
  private static final ChannelId OTHER_CHANNEL = ChannelId.fromName("all-hands");

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(3);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  private void storeHistory(ChannelId channel, int authorCount, int messageCount) {
    fleet.devices.forEach(device -> device.service.followChannel(channel));
    fleet.advanceTime(4_000);
    for (int index = 0; index < authorCount; index++) {
      List<VerifiedRange> feed = fleet.createFeed(messageCount, 1024);
      laptops.forEach(laptop -> feed.forEach(laptop.store.openLog(channel)::appendRange));
    }
  }

  private void linkSlowly(FakeDevice device) {
    fleet.linkToAll(device, laptops);
    laptops.forEach(laptop -> laptop.findLink(device).bulkBytesPerMilli = 200);
  }

  /** With a fixed limit the 900 KB would need over 6 s. */
  @Test
  void congestedDeviceLimitsItsRepairsToItsThroughput() {
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(4_000);
    phone.congestionLevel = CongestionLevel.CONGESTED;
    List<FeedPosition> heads = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      List<VerifiedRange> feed = fleet.createFeed(1, 30_000);
      FakeFleet.storeRanges(laptops, feed);
      heads.add(feed.get(feed.size() - 1).getEnd());
    }
    for (FakeDevice laptop : laptops) {
      laptop.findLink(phone).delayMillis = 600;
      laptop.findLink(phone).sendFrame(new IHaveFrame(CHANNEL, heads, 1, false));
    }

    fleet.advanceTime(2_500);
    assertThat(phone.getLog().getMessageCount()).isLessThan(16);
    fleet.advanceTime(2_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(30);
  }

  @Test
  void fetchesPriorityChannelFirst() {
    storeHistory(OTHER_CHANNEL, 10, 300);
    storeHistory(CHANNEL, 10, 300);
    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    linkSlowly(phone);

    fleet.advanceTime(6_500);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(phone.store.openLog(OTHER_CHANNEL).getMessageCount()).isLessThan(1_000);
  }

  @Test
  void fetchesSmallChannelBeforeLargePriorityChannelIsComplete() {
    storeHistory(OTHER_CHANNEL, 10, 1_000);
    storeHistory(CHANNEL, 3, 50);
    phone.service.setPriority(OTHER_CHANNEL, FetchPriority.HIGH);
    linkSlowly(phone);

    fleet.advanceTime(2_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  /** The links carry 3.6 MB in 60 s, and the priority channel has 5 MB. */
  @ParameterizedTest
  @CsvSource({"HIGH, 1000, true", "NORMAL, 1000, true", "HIGH, 4500, false"})
  void fetchesSmallerBacklogFirstIfOnlyThatMeetsItsDeadline(
      FetchPriority largePriority, int smallCount, boolean isSmallFirst) {
    storeHistory(OTHER_CHANNEL, 10, 500);
    storeHistory(CHANNEL, 10, smallCount / 10);
    phone.service.setPriority(OTHER_CHANNEL, largePriority);
    linkSlowly(phone);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 20);

    fleet.advanceTime(40_000);

    assertThat(phone.getStatus().isCaughtUp()).isEqualTo(isSmallFirst);
    assertThat(phone.store.openLog(OTHER_CHANNEL).getMessageCount())
        .isGreaterThan(isSmallFirst ? 500 : 1_500);
  }

  /** A peer's earlier head looks like a side branch, and 16 later heads evict its evidence. */
  @Test
  void requestsEvidenceOfASupersededHeadOnce() {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(100, fleet.scheduler);
    List<VerifiedRange> feed = fleet.extendFeed(author, null, 12_000, 1024);
    FakeFleet.storeRanges(laptops, feed);
    linkSlowly(phone);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 20);
    fleet.advanceTime(3_000);
    FeedPosition superseded = feed.get(feed.size() - 2).getEnd();
    VerifiedRange last = feed.get(feed.size() - 1);
    laptops
        .get(0)
        .findLink(phone)
        .sendFrame(new IHaveFrame(CHANNEL, List.of(superseded, last.getEnd()), 1, false));

    for (int index = 0; index < 30; index++) {
      last = fleet.extendFeed(author, last, 1, 1024).get(0);
      FakeFleet.storeRanges(laptops, List.of(last));
      IHaveFrame announcement = new IHaveFrame(CHANNEL, List.of(last.getEnd()), 1, false);
      laptops.forEach(laptop -> laptop.findLink(phone).sendFrame(announcement));
      fleet.advanceTime(5_000);
    }

    assertThat(phone.findLink(laptops.get(0)).getSentFrames(PreviewRequestFrame.class))
        .filteredOn(request -> superseded.equals(request.head()))
        .hasSize(1);
  }

  @Test
  void usesSourceAgainAfterItsTimedOutResponseHasArrived() {
    storeHistory(CHANNEL, 10, 1_000);
    linkSlowly(phone);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 20);
    FakeLink fastLink = laptops.get(0).findLink(phone);
    fastLink.bulkBytesPerMilli = 2_000;
    fastLink.stallBulkLane(25_000);

    fleet.advanceTime(35_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(10_000);
  }

  @Test
  void fetchesNothingOfPausedChannelUntilItResumes() {
    storeHistory(CHANNEL, 3, 10);
    phone.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    linkSlowly(phone);
    fleet.advanceTime(60_000);
    assertThat(phone.getCounter("fetched_messages")).isZero();
    assertThat(phone.getStatus().isCaughtUp()).isFalse();

    phone.service.setPriority(CHANNEL, FetchPriority.NORMAL);
    fleet.advanceTime(500);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(30);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  private VerifiedRange signPost(
      FakeAuthenticator author, VerifiedRange previous, long clock, List<Dependency> dependencies) {
    Post post = fleet.createPost(1024).withHeader(new MessageHeader(clock, clock, dependencies));
    VerifiedRange range =
        previous == null
            ? author.signPosts(1, Hash.ZERO, List.of(post))
            : author.signPosts(
                previous.getEnd().sequence() + 1, previous.getLastHash(), List.of(post));
    FakeFleet.storeRanges(laptops, List.of(range));
    return range;
  }

  @Test
  void previewsNewestMessagesBeforeTheirPredecessors() {
    VerifiedRange[] heads = new VerifiedRange[7];
    for (int clock = 1; clock <= 3_000; clock++) {
      int index = clock % heads.length;
      heads[index] =
          signPost(
              FakeAuthenticator.createForIndex(100 + index, fleet.scheduler),
              heads[index],
              clock,
              List.of());
    }
    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    linkSlowly(phone);

    fleet.advanceTime(450);

    assertThat(phone.service.getPreview(CHANNEL))
        .flatExtracting(range -> range.range().posts())
        .hasSize(PreviewRequestFrame.MESSAGE_COUNT)
        .allMatch(post -> post.header().clock() > 3_000 - PreviewRequestFrame.MESSAGE_COUNT);
    fleet.advanceTime(8_000);
    assertThat(phone.service.getPreview(CHANNEL)).isEmpty();
    assertThat(phone.getCounter("fetched_messages")).isEqualTo(3_000);
  }

  /** The laptop has no signature at the other phone's head, and so cannot send it as evidence. */
  @Test
  void requestsNoEvidenceOfAHeadThatItOnlyPresumes() {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(100, fleet.scheduler);
    FakeDevice laptop = laptops.get(0);
    List<VerifiedRange> feed = fleet.extendFeed(author, null, 3_000, 1024);
    FakeFleet.storeRanges(laptops, feed);
    FakeDevice otherPhone = fleet.addFollower(DeviceClass.PHONE);
    MessageRange cut = feed.get(200).range();
    FakeFleet.storeRanges(List.of(otherPhone), feed.subList(0, 200));
    VerifiedRange head =
        author.signPosts(cut.firstSequence(), cut.previousHash(), cut.posts().subList(0, 5));
    otherPhone.getLog().appendRange(head);
    for (int index = 0; index < 100; index++) {
      List<VerifiedRange> other = fleet.createFeed(20, 1024);
      FakeFleet.storeRanges(List.of(laptop, otherPhone), other);
      FakeFleet.storeRanges(List.of(phone), other.subList(0, 1));
    }
    fleet.linkDevices(phone, otherPhone);
    otherPhone.findLink(phone).bulkBytesPerMilli = 10;
    phone.findLink(otherPhone).filter =
        frame -> frame instanceof PreviewRequestFrame ? null : frame;
    fleet.advanceTime(200);
    fleet.linkDevices(phone, laptop);
    laptop.findLink(phone).bulkBytesPerMilli = 10;

    fleet.advanceTime(20_000);

    assertThat(phone.findLink(laptop).getSentFrames(PreviewRequestFrame.class))
        .noneMatch(request -> head.getEnd().equals(request.head()));
  }

  @Test
  void fetchesNoEvidenceOfHeadsThatTwoMembersOffer() {
    storeHistory(CHANNEL, 50, 200);
    linkSlowly(phone);

    fleet.advanceTime(5_000);

    assertThat(laptops)
        .flatExtracting(laptop -> phone.findLink(laptop).getSentFrames(PreviewRequestFrame.class))
        .filteredOn(request -> request.head() != null)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void repeatsPreviewThatWaitsForACollapsedRelay() {
    storeHistory(CHANNEL, 10, 1_000);
    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    linkSlowly(phone);
    laptops.forEach(laptop -> phone.findLink(laptop).isRelayed = true);
    laptops.get(0).findLink(phone).stallBulkLane(30_000);

    fleet.advanceTime(1_500);

    assertThat(laptops.subList(1, 3))
        .flatExtracting(laptop -> phone.findLink(laptop).getSentFrames(PreviewRequestFrame.class))
        .filteredOn(request -> request.head() == null)
        .hasSize(1);
  }

  @Test
  void requestsNoSecondPreviewWhileTheFirstArrives() {
    FakeFleet.storeRanges(laptops, fleet.createFeed(100, 50_000));
    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    linkSlowly(phone);

    fleet.advanceTime(8_000);

    assertThat(laptops)
        .flatExtracting(laptop -> phone.findLink(laptop).sentFrames)
        .filteredOn(frame -> frame instanceof PreviewRequestFrame request && request.head() == null)
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 400})
  void fetchesMergedBranchBeforeTheMessageThatDependsOnIt(int lostCount) {
    FakeAuthenticator author = FakeAuthenticator.createForIndex(100, fleet.scheduler);
    VerifiedRange lost = null;
    VerifiedRange restored = null;
    for (int index = 0; index < lostCount; index++) {
      lost = signPost(author, lost, 1, List.of());
    }
    Post lastLost = lost.range().posts().get(0);
    List<Dependency> dependencies = List.of(new Dependency(CHANNEL, lostCount, lastLost.getTag()));
    for (int index = 0; index < 30; index++) {
      restored = signPost(author, restored, 2, index == 3 ? dependencies : List.of());
    }
    fleet.linkDevices(phone, laptops.get(0));

    fleet.advanceTime(2_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
    assertThat(phone.getLog().getPostIds())
        .hasSize(lostCount + 30)
        .containsSubsequence(lastLost.id(), lastLost.id() + 4);
  }

  @Test
  void servesOnlyExclusiveMessagesWhileMetered() {
    storeHistory(CHANNEL, 10, 100);
    FakeDevice metered = laptops.get(0);
    metered.disconnect();
    FakeFleet.storeRanges(List.of(metered), fleet.createFeed(20, 1024));
    metered.service.setMetered(true);
    linkSlowly(phone);

    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(1_020);
    assertThat(metered.getCounter("served_bytes"))
        .as("its own feed, and one range as evidence")
        .isLessThan(35_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sparesMeteredSourceWhileAnotherCarrierMayBeLinked(boolean isCarrierLinked) {
    storeHistory(CHANNEL, 10, 100);
    FakeDevice metered = laptops.get(0);
    metered.disconnect();
    metered.service.setMetered(true);
    phone.hasUnlinkedCarrier = true;
    fleet.linkDevices(phone, metered);
    fleet.advanceTime(3_000);
    if (isCarrierLinked) {
      fleet.linkDevices(phone, laptops.get(1));
    }
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(1_000);
    assertThat(metered.getCounter("served_bytes") < 250_000).isEqualTo(isCarrierLinked);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void fetchesBacklogOnceForAllDevicesOnOneLan(int authorCount) {
    storeHistory(CHANNEL, authorCount, 12_000 / authorCount);
    List<FakeDevice> phones = fleet.addBystanders(5, DeviceClass.PHONE);
    phones.forEach(device -> device.links.forEach(link -> link.isOnLan = true));
    phones.forEach(device -> device.service.followChannel(CHANNEL));
    phones.forEach(this::linkSlowly);

    fleet.advanceTime(25_000);

    assertThat(phones).allMatch(device -> device.getLog().getMessageCount() == 12_000);
    assertThat(laptops.stream().mapToLong(laptop -> laptop.getCounter("served_bytes")).sum())
        .isLessThan((long) (1.1 * 12_000 * 1024));
  }
}
