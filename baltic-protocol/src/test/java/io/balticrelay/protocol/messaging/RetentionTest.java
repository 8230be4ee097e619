package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.protocol.FakeSignatures;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.retention.FloorResponse;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pruning by holding time, and the floors that new and long-absent devices take from peers. */
class RetentionTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;
  private static final long DAY_MILLIS = 86_400_000;

  private final FakeFleet fleet = new FakeFleet(1);
  private final List<FakeDevice> laptops = fleet.addMesh(4);
  private final FakeDevice author = laptops.get(0);

  @Test
  void deletesNothingWithoutPolicyAndFreesOldMessagesOnceThereIsOne() {
    postMessages(3);
    skipDays(400);
    List<Long> recentIds = postMessages(2);
    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 5);

    setRetention(1, 7);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getPostIds().equals(recentIds));
  }

  @Test
  void keepsMessagesForWholePeriodOfLatestPolicy() {
    setRetention(1, 3);
    postMessages(3);
    setRetention(2, 7);
    skipDays(6);
    assertThat(author.getLog().getMessageCount()).isEqualTo(3);

    skipDays(2);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 0);
    assertThat(laptops).allMatch(laptop -> laptop.getStatus().isCaughtUp());
    assertThatThrownBy(() -> setRetention(1, 1)).hasMessageContaining("version");
  }

  @Test
  void refusesPolicyThatAuthorityHasNotSigned() {
    Statement forged =
        new RetentionPolicy(1, 1)
            .signStatement(
                CHANNEL,
                subject -> author.authenticator.signStatement(Statement.SIGNATURE_KIND, subject));

    assertThatThrownBy(() -> author.service.applyRetention(CHANNEL, forged))
        .hasMessageContaining("not signed");
  }

  @Test
  void deletesNothingEarlyWhenOwnClockAndOnePeerJumpForward() {
    setRetention(1, 7);
    postMessages(3);

    author.wallClockOffsetMillis += 10_000 * DAY_MILLIS;
    laptops.get(1).wallClockOffsetMillis += 10_000 * DAY_MILLIS;
    skipDays(1);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 3);
  }

  @Test
  void deletesNothingEarlyWhenClockThatWasBehindIsCorrected() {
    author.wallClockOffsetMillis -= 10_000 * DAY_MILLIS;
    postMessages(3);
    setRetention(1, 7);

    author.wallClockOffsetMillis += 10_000 * DAY_MILLIS;
    skipDays(1);

    assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() == 3);
  }

  @Test
  void prunesByUptimeAloneAcrossRestartAndEmptiesArchive() {
    setRetention(1, 1);
    postMessages(3);
    laptops.forEach(FakeDevice::restartProcess);
    fleet.advanceTime(DAY_MILLIS * 3 / 4);
    author.restartProcess();
    assertThat(author.archivedChannels).containsExactly(CHANNEL);

    fleet.advanceTime(DAY_MILLIS / 2);

    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(author.archivedChannels).isEmpty();
  }

  @Test
  void closesLogThatOnlyReaderHasOpened() {
    author.store.openLog(ChannelId.fromName("unfollowed"));

    skipMillis(3_600_000);

    assertThat(author.store.listOpenLogs()).containsExactly(CHANNEL);
  }

  @Test
  void longAbsentDeviceBecomesCurrentAndNobodyFetchesItsOldMessages() {
    FakeDevice phone = addLinkedPhone();
    postMessages(3);
    phone.disconnect();
    List<Long> recentIds = createPrunedHistory();
    long fetchedCount = author.getCounter("fetched_messages");

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getPostIds()).containsAll(recentIds);
    assertThat(fleet.devices).allMatch(device -> device.getStatus().isCaughtUp());
    assertThat(author.getCounter("fetched_messages")).isEqualTo(fetchedCount);
  }

  @Test
  void appendsPreviewedMessagesOnceTheirFloorIsAdded() {
    FakeDevice phone = addLinkedPhone();
    postMessages(3);
    phone.disconnect();
    List<Long> recentIds = createPrunedHistory();

    phone.service.setPriority(CHANNEL, FetchPriority.HIGH);
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getPostIds()).containsAll(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void newDeviceStartsAtFloorAlthoughOnePeerStillHasEverything() {
    FakeDevice latecomer = fleet.addFollower(DeviceClass.LAPTOP);
    setRetention(1, 7);
    postMessages(3);
    skipDays(5);
    fleet.linkToAll(latecomer, laptops);
    List<Long> recentIds = postMessages(2);
    skipDays(3);
    assertThat(latecomer.getLog().getMessageCount()).isEqualTo(5);

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, List.of(latecomer, laptops.get(1), laptops.get(2)));
    fleet.advanceTime(1_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onePeerCannotRaiseFloor(boolean isOnlyPeerAtFirst) {
    setRetention(1, 7);
    postMessages(3);
    FakeDevice faulty = laptops.get(1);
    faulty.getLog().pruneBefore(faulty.getLog().getAppendPosition());
    postMessages(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);

    fleet.linkDevices(phone, faulty);
    fleet.advanceTime(isOnlyPeerAtFirst ? 10_000 : 0);
    fleet.linkDevices(phone, laptops.get(2));
    fleet.advanceTime(5_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deliversNewPostsOfAuthorWhoseWholeFeedWasPruned(boolean isDiskEmptied) {
    setRetention(1, 7);
    postMessages(5);
    skipDays(8);
    FakeDevice absent = laptops.get(3);
    absent.disconnect();
    laptops.set(3, fleet.addFollower(DeviceClass.LAPTOP));
    if (isDiskEmptied) {
      author.restartWithEmptyDisk();
    } else {
      author.restartProcess();
    }
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);

    List<Long> newIds = postMessages(2);
    fleet.linkToAll(absent, laptops);
    fleet.advanceTime(3_000);

    assertThat(newIds).allMatch(id -> author.getHolders(id).size() == 3);
    assertThat(fleet.devices).allMatch(device -> device.getLog().getPostIds().equals(newIds));
  }

  @Test
  void startsWithRecentHistoryAndExtendsItLater() {
    List<Long> oldestIds = postMessages(3);
    laptops.get(1).postMessage();
    skipDays(10);
    long monthMillis = getWallTimeMillis();
    List<Long> olderIds = postMessages(3);
    skipDays(10);
    long dayMillis = getWallTimeMillis();
    List<Long> recentIds = postMessages(2);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, dayMillis);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();

    phone.service.setSince(CHANNEL, monthMillis);
    assertThat(phone.getStatus().isCaughtUp()).isFalse();
    fleet.advanceTime(1_000);
    assertThat(phone.getLog().getPostIds()).hasSize(5).containsSequence(olderIds);

    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(1_000);
    assertThat(phone.getLog().getPostIds()).hasSize(9).containsSequence(oldestIds);
    assertThat(phone.getLog().getHeads()).isEqualTo(author.getLog().getHeads());
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void acknowledgesOnlyFeedsOfWhichItExcludesNothing() {
    postMessages(3);
    skipDays(10);
    laptops.remove(3).disconnect();
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, getWallTimeMillis());
    fleet.linkToAll(phone, laptops);

    long excludedFeedId = author.postMessage();
    long wholeFeedId = laptops.get(1).postMessage();
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getPostIds()).containsExactlyInAnyOrder(excludedFeedId, wholeFeedId);
    assertThat(author.getHolders(excludedFeedId)).isEmpty();
    assertThat(laptops.get(1).getHolders(wholeFeedId)).contains(phone.id);

    phone.service.setSince(CHANNEL, 0);
    fleet.advanceTime(3_000);
    assertThat(author.getHolders(excludedFeedId)).contains(phone.id);
  }

  @Test
  void floorsOfDevicesThatExcludeHistoryDoNotCountAsPruned() {
    setRetention(1, 30);
    postMessages(3);
    skipDays(10);
    List<FakeDevice> peers = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      peers.add(fleet.addFollower(DeviceClass.PHONE));
      peers.get(index).service.setSince(CHANNEL, getWallTimeMillis());
      fleet.linkToAll(peers.get(index), laptops);
    }
    postMessages(2);
    peers.add(laptops.get(1));

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, peers);
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(5);
  }

  @Test
  void findsFloorOfAwaitedDependencyOnlyIfItIsPruned() {
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    FakeDevice phone = addLinkedPhone();
    phone.service.requestFloor(author.id, new Dependency(CHANNEL, 4, 0));
    fleet.advanceTime(3_000);
    assertThat(phone.getLog().getFloors(author.id)).isEmpty();

    phone.service.requestFloor(author.id, new Dependency(CHANNEL, 3, 0));
    fleet.advanceTime(3_000);

    assertThat(phone.getLog().getFloors(author.id))
        .singleElement()
        .matches(floor -> floor.sequence() == 3);
  }

  @Test
  void keepsLogsStateAndIdleTrafficFlatForYearOfReplacedDevices() {
    setRetention(1, 14);
    List<long[]> samples = new ArrayList<>();
    for (int week = 0; week < 52; week++) {
      laptops.remove(1).disconnect();
      laptops.add(fleet.addFollower(DeviceClass.LAPTOP));
      fleet.linkToAll(laptops.get(3), laptops);
      author.service.followChannel(CHANNEL);
      laptops.forEach(FakeDevice::postMessage);
      postMessages(5);
      assertThat(laptops)
          .allMatch(
              laptop ->
                  laptop.getStatus().isCaughtUp() && laptop.service.getUnsavedPosts().isEmpty());
      if (week % 3 == 0) {
        author.service.unfollowChannel(CHANNEL);
      }
      skipDays(7);
      assertThat(laptops).allMatch(laptop -> laptop.getLog().getMessageCount() <= 5 * 9);

      author.links.forEach(link -> link.sentFrames.clear());
      fleet.advanceTime(600_000);
      samples.add(
          new long[] {
            author.links.stream().mapToLong(link -> link.sentFrames.size()).sum(),
            author.store.states.size() + author.store.getChannelState(CHANNEL).listKeys("").size()
          });
    }

    for (int index = 0; index < 2; index++) {
      int measureIndex = index;
      long earlySum =
          samples.subList(7, 19).stream().mapToLong(sample -> sample[measureIndex]).sum();
      assertThat(samples.subList(40, 52).stream().mapToLong(sample -> sample[measureIndex]).sum())
          .isLessThanOrEqualTo(earlySum * 5 / 4);
    }
  }

  @Test
  void becomesCurrentAlthoughPeerKeepsAnnouncingUnknownFeeds() {
    setRetention(1, 7);
    postMessages(3);
    FakeDevice phone = addLinkedPhone();
    FakeLink faultyLink = laptops.get(1).findLink(phone);
    faultyLink.filter = frame -> frame instanceof FloorResponse ? null : frame;

    for (int second = 0; second < 40; second++) {
      faultyLink.sendFrame(
          new IHaveFrame(CHANNEL, List.of(new FeedPosition(new MemberId(second), 9, 1, 1)), 0));
      fleet.advanceTime(1_000);
      assertThat(second < 20 || phone.getStatus().isCaughtUp()).isTrue();
    }

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
  }

  @Test
  void staysUnknownUntilOnlyPeerAnswersItsPoll() {
    setRetention(1, 7);
    postMessages(3);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, author);
    author.findLink(phone).filter = frame -> frame instanceof FloorResponse ? null : frame;
    for (int second = 0; second < 30; second++) {
      fleet.advanceTime(1_000);
      assertThat(phone.getStatus().isCaughtUp()).isFalse();
    }

    author.findLink(phone).filter = frame -> frame;
    fleet.advanceTime(7_000);

    assertThat(phone.getLog().getMessageCount()).isEqualTo(3);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void fetchesMessageThatDependsOnPrunedBranch() {
    setRetention(1, 7);
    postMessages(5);
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    fleet.linkDevices(author, fleet.addDevice(DeviceClass.PHONE));
    skipDays(5);
    List<Long> recentIds = postMessages(1);
    author.disconnect();
    fleet.linkToAll(author, laptops);
    fleet.advanceTime(20_000);
    recentIds.addAll(postMessages(1));
    assertThat(author.getLog().getHeads()).hasSize(2);
    skipDays(3);

    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops.subList(1, 4));
    fleet.advanceTime(10_000);
    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    recentIds.addAll(postMessages(1));

    assertThat(phone.getLog().getPostIds()).isEqualTo(recentIds);
    assertThat(phone.getStatus().isCaughtUp()).isTrue();
  }

  @Test
  void erasesEvidenceOfBacklogThatRetentionHasEnded() {
    setRetention(1, 7);
    FakeFleet.storeRanges(laptops, fleet.createFeed(5_000, 1024));
    FakeDevice phone = addLinkedPhone();
    laptops.forEach(laptop -> laptop.findLink(phone).bulkBytesPerMilli = 100);
    fleet.advanceTime(3_000);
    phone.restartProcess();
    phone.service.followChannel(CHANNEL);
    skipDays(1);
    skipDays(8);
    assertThat(author.getLog().getMessageCount()).isZero();
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.BEHIND);

    fleet.linkToAll(phone, laptops);
    fleet.advanceTime(10_000);

    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  private List<Long> createPrunedHistory() {
    setRetention(1, 7);
    postMessages(3);
    skipDays(8);
    return postMessages(2);
  }

  private FakeDevice addLinkedPhone() {
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkToAll(phone, laptops);
    return phone;
  }

  private void setRetention(long version, int dayCount) {
    author.service.applyRetention(
        CHANNEL,
        new RetentionPolicy(version, dayCount)
            .signStatement(
                CHANNEL,
                subject -> FakeSignatures.signAsAuthority(Statement.SIGNATURE_KIND, subject)));
    fleet.advanceTime(20_000);
  }

  /** Also lets an hour pass, after which each device has recorded that it holds the messages. */
  private List<Long> postMessages(int count) {
    List<Long> ids = new ArrayList<>();
    while (ids.size() < count) {
      ids.add(author.postMessage());
      fleet.advanceTime(500);
    }
    skipMillis(3_600_000);
    return ids;
  }

  private void skipDays(int dayCount) {
    skipMillis(dayCount * DAY_MILLIS);
  }

  /** Advances all wall clocks, as when the fleet is suspended. */
  private void skipMillis(long millis) {
    fleet.wallClockOffsetMillis += millis;
    fleet.advanceTime(20_000);
  }

  private long getWallTimeMillis() {
    return fleet.scheduler.getWallTimeMillis() + fleet.wallClockOffsetMillis;
  }
}
