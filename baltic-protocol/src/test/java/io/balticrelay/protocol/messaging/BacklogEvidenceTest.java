package io.balticrelay.protocol.messaging;

import static io.balticrelay.protocol.messaging.FakeFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Every verified message that the log lacks keeps the channel behind after its source has left. */
class BacklogEvidenceTest {
  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(4);
  private final FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

  @Test
  void staysBehindAfterOnlyTheLongestFeedHasArrived() {
    List<VerifiedRange> longest = fleet.createFeed(3_000, 1024);
    FakeFleet.storeRanges(laptops, longest);
    FakeFleet.storeRanges(laptops, fleet.createFeed(2_000, 1024));
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 30);
    fleet.advanceTime(5_000);

    FakeDevice other = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(List.of(other), longest);
    assertBehindUntilHoldersReturn(other);
  }

  @Test
  void staysBehindOnOneMessageThatAFullDiskRefused() {
    FakeFleet.storeRanges(laptops, fleet.createFeed(1, 100));
    phone.store.isDiskFull = true;
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);
    phone.disconnect();
    phone.store.isDiskFull = false;

    assertBehindUntilHoldersReturn(fleet.addFollower(DeviceClass.LAPTOP));
  }

  @Test
  void staysBehindOnAPushThatItPreviewedWhilePaused() {
    pushWhilePaused();
    phone.disconnect();
    phone.service.setPriority(CHANNEL, FetchPriority.NORMAL);

    assertBehindUntilHoldersReturn(fleet.addFollower(DeviceClass.LAPTOP));
  }

  @Test
  void sortsReplyAfterAPreviewedMessage() {
    laptops.get(0).wallClockOffsetMillis = 3_600_000;
    fleet.advanceTime(60_000);
    pushWhilePaused();
    long previewedClock = laptops.get(0).getLog().getNewestHeader().clock();
    phone.wallClockOffsetMillis = -3_600_000;
    phone.disconnect();
    long replyId = phone.postMessage();
    FakeDevice other = fleet.addFollower(DeviceClass.LAPTOP);
    other.wallClockOffsetMillis = -3_600_000;
    fleet.linkDevices(phone, other);
    fleet.advanceTime(15_000);

    assertThat(phone.getLog().readPost(phone.getLog().findOwnPost(replyId)).header().clock())
        .isGreaterThan(previewedClock);
  }

  @Test
  void signsNoPostWhileItHasEvidenceOfOwnMessages() {
    FakeFleet.storeRanges(laptops, fleet.extendFeed(phone.authenticator, null, 3_000, 1024));
    fleet.linkToAll(phone, laptops);
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 30);
    fleet.advanceTime(3_000);
    long postId = phone.postMessage();

    assertBehindUntilHoldersReturn(fleet.addFollower(DeviceClass.LAPTOP));
    assertThat(phone.getLog().findOwnPost(postId).sequence()).isEqualTo(3_001);
  }

  @Test
  void retractsLostSideBranchOfAFeedWithFinalEvidence() {
    assertRetractsLostSideBranch(false);
  }

  @Test
  @ExpectedFailure(
      bug = "a restart makes the evidence of an unsaved side branch final",
      failurePattern = "expected: CURRENT but was: BEHIND")
  void retractsLostSideBranchAfterARestart() {
    assertRetractsLostSideBranch(true);
  }

  private void assertRetractsLostSideBranch(boolean isRestarted) {
    FakeDevice author = laptops.get(0);
    FakeDevice holder = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author.authenticator, null, 5, 100));
    FakeFleet.storeRanges(List.of(holder), fleet.extendFeed(author.authenticator, null, 5, 200));
    phone.store.isDiskFull = true;
    fleet.linkDevices(phone, laptops.get(1));
    fleet.advanceTime(30_000);
    fleet.linkDevices(phone, holder);
    fleet.advanceTime(4_000);

    holder.restartWithEmptyDisk();
    holder.service.followChannel(CHANNEL);
    phone.store.isDiskFull = false;
    if (isRestarted) {
      fleet.advanceTime(2_000);
      phone.restartProcess();
      phone.service.followChannel(CHANNEL);
    }
    fleet.linkToAll(phone, fleet.devices);
    fleet.advanceTime(30_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void staysBehindOnDamagedMessagesOfAnotherAuthor() {
    List<VerifiedRange> feed = fleet.createFeed(50, 100);
    FakeFleet.storeRanges(laptops, feed);
    FakeFleet.storeRanges(List.of(phone), feed);
    phone.getLog().truncateRanges(1);
    phone.getLog().damagedFeedLengths.put(feed.get(0).range().author(), 50L);
    phone.store.damageListener.accept(CHANNEL);
    phone.getLog().damagedFeedLengths.clear();

    assertBehindUntilHoldersReturn(fleet.addFollower(DeviceClass.LAPTOP));
  }

  @ParameterizedTest
  @CsvSource({"5000, true, CURRENT", "5000, false, BEHIND", "30000, true, BEHIND"})
  void retractsOnlyRecentEvidenceThatItsAuthorAndHoldersHaveLost(
      int offeredMillis, boolean isAuthorLinked, SyncState expectedState) {
    FakeDevice author = laptops.get(0);
    FakeDevice holder = laptops.get(1);
    laptops.forEach(FakeDevice::disconnect);
    FakeFleet.storeRanges(List.of(holder), fleet.extendFeed(author.authenticator, null, 1, 100));
    phone.store.isDiskFull = true;
    fleet.linkDevices(phone, holder);
    fleet.advanceTime(offeredMillis);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    holder.restartWithEmptyDisk();
    holder.service.followChannel(CHANNEL);
    phone.store.isDiskFull = false;
    fleet.advanceTime(2_000);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, isAuthorLinked ? laptops : laptops.subList(1, 4));
    fleet.advanceTime(30_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(expectedState);
  }

  @Test
  void staysBehindOnSingleLargeMessagesThatSeveralMembersOffered() {
    startSlowFetchOfSingleMessages(laptops);

    assertBehindUntilHoldersReturn(fleet.addFollower(DeviceClass.LAPTOP));
  }

  /** What ends the wait for the only source of a backlog. */
  private enum WaitEnd {
    OTHER_HOLDER,
    EMPTY_SOURCE,
    REVOCATION,
    OPERATOR,
    EXPIRY
  }

  @ParameterizedTest
  @EnumSource(WaitEnd.class)
  void staysUnknownAcrossRestartWithoutItsOnlyDeliveringSource(WaitEnd waitEnd) {
    FakeDevice source = laptops.get(0);
    laptops.forEach(FakeDevice::disconnect);
    fleet.advanceTime(1_000);
    startSlowFetchOfSingleMessages(List.of(source));
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkDevices(phone, fleet.addFollower(DeviceClass.LAPTOP));
    fleet.advanceTime(3_000_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.UNKNOWN);

    switch (waitEnd) {
      case OTHER_HOLDER -> fleet.linkDevices(phone, laptops.get(1));
      case EMPTY_SOURCE -> {
        source.restartWithEmptyDisk();
        source.service.followChannel(CHANNEL);
        fleet.linkDevices(phone, source);
      }
      case REVOCATION -> phone.revokedMembers.add(source.id);
      case OPERATOR -> phone.service.forgetBacklog(CHANNEL);
      case EXPIRY -> fleet.advanceTime(600_000);
    }
    fleet.advanceTime(30_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void staysUnknownUntilTimeoutWhileItsOnlyDeliveringSourceIsSlow() {
    FakeDevice source = laptops.get(0);
    startSlowFetchOfSingleMessages(List.of(source));
    source.findLink(phone).stallBulkLane(400_000);

    for (int second = 0; second < 170; second++) {
      fleet.advanceTime(1_000);
      assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.UNKNOWN);
    }
    fleet.advanceTime(60_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  private void startSlowFetchOfSingleMessages(List<FakeDevice> sources) {
    int feedCount = 20;
    for (int index = 0; index < feedCount; index++) {
      FakeFleet.storeRanges(laptops, fleet.createFeed(1, 64_000));
    }
    fleet.linkToAll(phone, sources);
    sources.forEach(source -> source.findLink(phone).bulkBytesPerMilli = 24 / sources.size());
    // The response would use the live lane, whose rate a FakeLink does not limit.
    phone.links.forEach(
        link -> link.filter = frame -> frame instanceof PreviewRequestFrame ? null : frame);
    fleet.advanceTime(40_000);
    assertThat(phone.getLog().getMessageCount()).isBetween(1L, feedCount - 1L);
  }

  @ParameterizedTest
  @CsvSource({"1, true", "4, true", "1, false", "4, false"})
  void staysBehindOnTheShorterBranchOfAFork(int sourceCount, boolean hasLongerBranch) {
    FakeAuthenticator author = fleet.addDevice(DeviceClass.LAPTOP).authenticator;
    List<VerifiedRange> longerBranch = fleet.extendFeed(author, null, 3_000, 1024);
    FakeDevice other = fleet.addFollower(DeviceClass.LAPTOP);
    FakeFleet.storeRanges(laptops, longerBranch);
    FakeFleet.storeRanges(laptops, fleet.extendFeed(author, null, 2_000, 1024));
    FakeFleet.storeRanges(hasLongerBranch ? List.of(phone, other) : List.of(other), longerBranch);
    List<FakeDevice> sources = laptops.subList(0, sourceCount);
    fleet.linkToAll(phone, sources);
    sources.forEach(source -> source.findLink(phone).bulkBytesPerMilli = 40 / sourceCount);
    fleet.advanceTime(30_000);

    assertBehindUntilHoldersReturn(other);
  }

  @Test
  void staysBehindOnAMessageThatAFailedSyncDiscarded() {
    FakeFleet.storeRanges(laptops, fleet.createFeed(1, 100));
    phone.store.isSyncFailing = true;
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(2_000);
    assertThat(phone.getLog().getMessageCount()).isEqualTo(1);

    phone.getLog().truncateRanges(0);
    phone.store.damageListener.accept(CHANNEL);
    phone.store.isSyncFailing = false;
    fleet.advanceTime(500);

    assertBehindUntilHoldersReturn(fleet.addFollower(DeviceClass.LAPTOP));
  }

  @Test
  void retainsNoHeadOfASourceThatKeepsRetractingHeads() {
    FakeDevice faulty = laptops.get(0);
    FakeFleet.storeRanges(laptops, fleet.createFeed(3_000, 100));
    fleet.linkDevices(phone, faulty);
    fleet.advanceTime(5_000);
    for (int second = 1; second <= 40; second++) {
      if (second == 20) {
        phone.findLink(faulty).filter = frame -> null;
      }
      FeedPosition falseHead = new FeedPosition(new MemberId(second), 1_000, 1, 1);
      faulty.findLink(phone).sendFrame(new IHaveFrame(CHANNEL, List.of(falseHead), 0));
      phone.findLink(faulty).isSuspected = second >= 20;
      fleet.advanceTime(1_000);
    }
    phone.disconnect();

    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(30_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void becomesCurrentFromOtherHoldersAfterItsOnlySourceHasLeft() {
    startSlowFetchOfSingleMessages(laptops.subList(0, 1));

    assertCurrentAfterSourceHasLeft();
  }

  @Test
  @ExpectedFailure(
      bug = "a false head of an absent source that has delivered is retained for an hour",
      failurePattern = "expected: CURRENT but was: UNKNOWN")
  void becomesCurrentAfterItsOnlySourceHasAnnouncedAFalseHeadAndLeft() {
    startSlowFetchOfSingleMessages(laptops.subList(0, 1));
    FeedPosition falseHead = new FeedPosition(new MemberId(1), 1_000, 1, 1);

    laptops.get(0).findLink(phone).sendFrame(new IHaveFrame(CHANNEL, List.of(falseHead), 0));

    assertCurrentAfterSourceHasLeft();
  }

  /** The source sends no response for 15 s, and is then replaced by the other holders. */
  private void assertCurrentAfterSourceHasLeft() {
    laptops.get(0).findLink(phone).filter = frame -> frame instanceof ResponseFrame ? null : frame;
    fleet.advanceTime(15_000);
    laptops.get(0).disconnect();
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(60_000);

    assertThat(phone.getLog().getMessageCount())
        .isEqualTo(laptops.get(1).getLog().getMessageCount());
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  private void pushWhilePaused() {
    fleet.linkDevices(phone, laptops.get(1));
    laptops.get(0).postMessage();
    fleet.advanceTime(3_000);
    phone.disconnect();
    laptops.get(0).postMessage();
    fleet.advanceTime(1_000);
    phone.service.setPriority(CHANNEL, FetchPriority.PAUSED);
    fleet.linkDevices(phone, laptops.get(1));
    for (int count = 0; count < 5; count++) {
      fleet.advanceTime(2_000);
      laptops.get(0).postMessage();
    }
    fleet.advanceTime(1_000);
  }

  private void assertBehindUntilHoldersReturn(FakeDevice other) {
    phone.disconnect();
    fleet.linkDevices(phone, other);
    fleet.advanceTime(90_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(15_000);
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }
}
