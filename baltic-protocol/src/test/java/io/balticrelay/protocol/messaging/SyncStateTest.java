package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.wire.Frame;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The state is never current while a backlog is missing, and no false head keeps it from it. */
class SyncStateTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(4);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  /** How a faulty peer responds to the requests for its heads. */
  private enum Fault {
    RETRY,
    NOT_FOUND,
    METERED,
    EMPTY_OK,
    SILENCE;

    Frame rewriteFrame(Frame frame) {
      if (!(frame instanceof ResponseFrame response)) {
        return frame;
      }
      return this == SILENCE
          ? null
          : ResponseFrame.createRefusal(
              CHANNEL,
              response.requestId(),
              this == EMPTY_OK ? ResponseFrame.Status.OK : ResponseFrame.Status.valueOf(name()),
              60_000);
    }
  }

  private void assertCurrentOnlyWith(long messageCount, FakeDevice device, int durationMillis) {
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 5) {
      fleet.advanceTime(5);
      if (device.getStatus().isCaughtUp()) {
        assertThat(device.getLog().getMessageCount())
            .as("after %d ms", elapsedMillis)
            .isEqualTo(messageCount);
      }
    }
  }

  private void loseSourcesAndRestart() {
    FakeFleet.storeRanges(laptops, fleet.createFeed(5_000, 1024));
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 100);
    fleet.advanceTime(3_000);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.PHONE));
  }

  @Test
  void staysBehindAcrossRestartUntilTheMessagesArrive() {
    loseSourcesAndRestart();

    assertCurrentOnlyWith(5_000, phone, 400_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(5_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 350, 700})
  void staysBehindIfItLosesItsSourcesWithinTheFirstSecond(int startMillis) {
    fleet.advanceTime(startMillis);
    FakeFleet.storeRanges(laptops, fleet.createFeed(5_000, 1024));
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 500);
    fleet.advanceTime(300);

    laptops.forEach(laptop -> laptop.findLink(phone).close());
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.PHONE));

    assertCurrentOnlyWith(5_000, phone, 60_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void becomesCurrentAfterOperatorForgetsTheBacklog() {
    loseSourcesAndRestart();

    phone.service.forgetBacklog(CHANNEL);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.PHONE));
    fleet.advanceTime(5_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void fetchesMoreFeedsThanItsMemoryLimitHolds() {
    int feedCount = 70_000;
    FakeDevice source = fleet.addFollower(DeviceClass.LAPTOP);
    for (int index = 0; index < feedCount; index++) {
      FakeFleet.storeRanges(List.of(source), fleet.createFeed(1, 0));
    }
    fleet.linkDevices(phone, source);

    assertCurrentOnlyWith(feedCount, phone, 30_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void staysBehindWhileAllBulkLanesStall() {
    FakeFleet.storeRanges(laptops, fleet.createFeed(5_000, 1024));

    FakeDevice returning = fleet.addFollower(DeviceClass.PHONE);
    FakeDevice emptyAndCurrent = fleet.addMesh(2).get(0);
    fleet.linkToAll(returning, laptops);
    fleet.linkDevices(returning, emptyAndCurrent);
    laptops.forEach(laptop -> laptop.findLink(returning).stallBulkLane(45_000));

    assertCurrentOnlyWith(5_000, returning, 70_000);
    assertThat(returning.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void expiresUnverifiedHeadsOfItsOnlyPeer(Fault fault) {
    FakeFleet.storeRanges(laptops, fleet.createFeed(5_000, 10));
    fleet.linkDevices(phone, laptops.get(0));
    FakeLink link = laptops.get(0).findLink(phone);
    link.filter = fault::rewriteFrame;

    assertCurrentOnlyWith(5_000, phone, 14_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.UNKNOWN);
    fleet.advanceTime(15_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);

    link.filter = frame -> frame;
    fleet.advanceTime(5_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(5_000);
    // NOT_FOUND has dropped the offers, so a comparison must follow. Promise 2 allows 30 s.
    fleet.advanceTime(fault == Fault.NOT_FOUND ? 25_000 : 0);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  /** Returns the only source of 600 saved messages, with a slow link to the phone. */
  private FakeDevice linkToOnlySource(boolean isAuthor) {
    FakeDevice author = laptops.get(0);
    for (int index = 0; index < 600; index++) {
      author.service.postMessage(CHANNEL, fleet.createPost(20_000), failure -> {});
      fleet.advanceTime(50);
    }
    fleet.advanceTime(3_000);
    FakeDevice source = isAuthor ? author : laptops.get(1);
    fleet.linkDevices(phone, source);
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.PHONE));
    source.findLink(phone).bulkBytesPerMilli = 150;
    return source;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysBehindWhileItsOnlySourceFailsToDeliver(boolean isAuthor) {
    linkToOnlySource(isAuthor).findLink(phone).stallBulkLane(400_000);

    assertCurrentOnlyWith(600, phone, 390_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void staysBehindAfterLossOfItsOnlySource(boolean isAuthor) {
    FakeDevice source = linkToOnlySource(isAuthor);
    fleet.advanceTime(35_000);

    source.disconnect();

    assertCurrentOnlyWith(600, phone, 60_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void becomesCurrentAfterLossOfAuthorWhosePostsWereNotSaved() {
    FakeDevice author = fleet.addFollower(DeviceClass.LAPTOP);
    FakeDevice other = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(author, other);
    for (int index = 0; index < 100; index++) {
      author.service.postMessage(CHANNEL, fleet.createPost(20_000), failure -> {});
      fleet.advanceTime(300);
    }
    other.disconnect();
    fleet.linkDevices(phone, author);
    author.findLink(phone).bulkBytesPerMilli = 150;
    author.findLink(phone).isEachResponseLimited = true;
    fleet.advanceTime(3_000);

    author.disconnect();
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.LAPTOP));
    fleet.advanceTime(29_000);

    assertThat(phone.getLog().getMessageCount()).isLessThan(author.getLog().getMessageCount());
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @ParameterizedTest
  @EnumSource(Fault.class)
  void postsAndStaysCurrentDespiteRepeatedFalseHeads(Fault fault) {
    FakeDevice faulty = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.linkDevices(phone, faulty);
    FakeLink link = faulty.findLink(phone);
    link.filter = fault::rewriteFrame;
    long postId = phone.postMessage();

    for (int second = 0; second < 150; second++) {
      FeedPosition ownHead = new FeedPosition(phone.id, 1_000 + second, 1, 1);
      FeedPosition otherHead = new FeedPosition(new MemberId(second), 1_000, 1, 1);
      link.sendFrame(new IHaveFrame(CHANNEL, List.of(ownHead, otherHead), 0));
      for (int step = 0; step < 50; step++) {
        fleet.advanceTime(20);
        assertThat(phone.getStatus().syncState()).isNotEqualTo(SyncState.BEHIND);
        assertThat(phone.getStatus().isCaughtUp() || second < 20).as("at %d s", second).isTrue();
      }
      assertThat(phone.getHolders(postId).size() >= 3 || second < 20)
          .as("saved at %d s", second)
          .isTrue();
    }
    assertThat(phone.getStatus().eagerPeers()).isNotEmpty();
  }

  @Test
  void reportsUnknownBeforeAnyTimerRunsAfterSuspension() {
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_000);
    assertThat(phone.getStatus().confirmedAgeMillis()).isBetween(0L, 1_000L);
    FakeFleet.storeRanges(laptops, fleet.createFeed(1, 10));

    phone.resumeCount++;

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.UNKNOWN);
    assertThat(phone.getStatus().confirmedAgeMillis()).isEqualTo(-1);
    phone.service.onResumed();
    assertCurrentOnlyWith(1, phone, 500);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void dropsOfferOfMessagesThatTheLogHasGainedOtherwise() {
    List<VerifiedRange> feed = fleet.createFeed(5, 10);
    FakeFleet.storeRanges(laptops, feed);
    fleet.linkDevices(phone, laptops.get(0));
    laptops.get(0).findLink(phone).filter = Fault.RETRY::rewriteFrame;
    fleet.advanceTime(1_000);

    FakeFleet.storeRanges(List.of(phone), feed);
    fleet.advanceTime(3_000);

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void shortensDeadlineOfRefusingPeerThatReconnects() {
    FakeDevice faulty = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_000);
    for (int linkIndex = 0; linkIndex < 2; linkIndex++) {
      faulty.disconnect();
      fleet.linkDevices(phone, faulty);
      faulty.findLink(phone).filter = Fault.RETRY::rewriteFrame;
      faulty
          .findLink(phone)
          .sendFrame(
              new IHaveFrame(CHANNEL, List.of(new FeedPosition(new MemberId(1), 1_000, 1, 1)), 0));
      fleet.advanceTime(8_000);
    }

    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void waitsOnlyUntilTimeoutForCarrierThatNeighborLists() {
    phone.hasUnlinkedCarrier = true;
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.LAPTOP));

    fleet.advanceTime(14_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.UNKNOWN);
    fleet.advanceTime(15_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void stallsDoNotShortenTheWaitForACarrier() {
    phone.hasUnlinkedCarrier = true;
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.LAPTOP));

    for (int elapsedMillis = 0; elapsedMillis < 28_000; elapsedMillis += 2) {
      phone.stalledMillis++;
      fleet.advanceTime(2);
    }

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.UNKNOWN);
    fleet.advanceTime(15_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void becomesCurrentAlthoughTheLinkToItsOnlyPeerFlaps() {
    phone.hasUnlinkedCarrier = true;
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.LAPTOP));

    for (int round = 0; !phone.getStatus().isCaughtUp(); round++) {
      assertThat(round).isLessThan(5);
      fleet.linkDevices(phone, laptops.get(0));
      phone.findLink(laptops.get(0)).close();
      fleet.advanceTime(6_000);
    }
  }

  @Test
  void isCurrentWhileItTrailsFastChannelByTwoSeconds() {
    fleet.linkDevices(phone, laptops.get(0));
    fleet.advanceTime(3_000);
    FakeLink link = laptops.get(0).findLink(phone);
    Set<Frame> delayedFrames = Collections.newSetFromMap(new IdentityHashMap<>());
    link.reverse.delayMillis = 2_000;
    link.filter =
        frame -> {
          if (frame instanceof GossipFrame gossip && delayedFrames.add(frame)) {
            fleet.scheduler.schedule(2_000, () -> link.sendFrame(frame));
            return new IHaveFrame(CHANNEL, List.of(gossip.end()), 0, false);
          }
          return frame;
        };

    for (int step = 0; step < 2_500; step++) {
      laptops.get(0).postMessage();
      fleet.advanceTime(10);
      assertThat(phone.getStatus().isCaughtUp() || step < 2_000).isTrue();
    }
    assertThat(phone.getStatus().missingCount()).isGreaterThan(128);
  }

  /** A feed of one message yields no evidence. */
  @Test
  void waitsForLostSourceOfManyShortFeeds() {
    for (int index = 0; index < 500; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(1, 10_000));
    }
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.PHONE));
    fleet.linkDevices(phone, laptops.get(0));
    laptops.get(0).findLink(phone).bulkBytesPerMilli = 100;
    fleet.advanceTime(20_000);

    laptops.get(0).findLink(phone).close();
    assertCurrentOnlyWith(500, phone, 10_000);
    fleet.linkDevices(phone, laptops.get(0));

    assertCurrentOnlyWith(500, phone, 10_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void becomesCurrentAsSoleFollower() {
    fleet.linkDevices(phone, fleet.addDevice(DeviceClass.LAPTOP));
    fleet.advanceTime(3_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void isNotCurrentWhileItsOnlyPeerRelaysABacklog() {
    FakeFleet.storeRanges(laptops, fleet.createFeed(2_000, 1024));
    FakeDevice relay = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(relay, laptops.get(0));
    laptops.get(0).findLink(relay).bulkBytesPerMilli = 50;
    fleet.linkDevices(phone, relay);

    assertCurrentOnlyWith(2_000, phone, 60_000);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }
}
