package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device counts, and supplies, exactly the copies that the current policy keeps. */
class RetainedCopyTest extends RetentionFleet {
  private final List<FakeDevice> others = laptops.subList(1, 4);

  @Test
  void peersThatHavePrunedUntimedMessagesAreNoHoldersOncePeriodIsExtended() {
    skipDays(20_000); // The clock of the fleet starts in 1970.
    author.getLog().isPruningEnabled = false;
    setRetention(getWallTimeMillis(), 1);
    List<VerifiedRange> untimed = fleet.createFeed(3, 10);
    FakeFleet.storeRanges(laptops, untimed);
    skipMillis(3_600_000);
    skipDays(2);
    setRetention(getWallTimeMillis(), 365);

    assertRecruitsGetAllMessages(author);
  }

  /** An earlier release stored no proof of the shorter policy. */
  @Test
  void prunedPeersAreNoHoldersWithoutProofOfTheEarlierPolicy() {
    author.getLog().isPruningEnabled = false;
    setRetention(getWallTimeMillis(), 1);
    postMessages(3);
    skipDays(2);
    setRetention(getWallTimeMillis(), 365);
    for (FakeDevice laptop : laptops) {
      laptop.getLog().storeRetentionProof(new byte[0]);
      laptop.restartProcess();
      laptop.service.followChannel(CHANNEL);
    }
    for (int index = 1; index < laptops.size(); index++) {
      fleet.linkToAll(laptops.get(index), laptops.subList(0, index));
    }
    fleet.advanceTime(20_000);
    assertThat(author.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    assertRecruitsGetAllMessages(author);
  }

  @Test
  void retiringDeviceCopiesMessagesBelowAFloorThatItHasTakenFromPeers() {
    assertSupersededBranchIsCopied(false);
  }

  @Test
  void recruitWithThePeersFloorFetchesTheMessagesBelowIt() {
    assertSupersededBranchIsCopied(true);
  }

  private void assertSupersededBranchIsCopied(boolean areRecruitsLinked) {
    FakeDevice holder = createSupersededBranch();
    List<Long> postIds = holder.getLog().getPostIds();
    List<FakeDevice> phones = fleet.addBystanders(3, DeviceClass.PHONE);
    fleet.linkToAll(holder, phones);
    phones.forEach(phone -> fleet.linkToAll(phone, areRecruitsLinked ? laptops : List.of()));

    holder.service.startRetirement();
    fleet.advanceTime(60_000);

    assertThat(holder.service.listUnconfirmedLogs()).isEmpty();
    assertThat(phones).allMatch(phone -> phone.getLog().getPostIds().containsAll(postIds));
  }

  @Test
  void newFollowerGetsMessagesBelowAFloorThatTheirHolderHasTakenFromPeers() {
    FakeDevice holder = createSupersededBranch();

    FakeDevice phone = addLinkedPhone();
    fleet.linkDevices(phone, holder);
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().getPostIds()).hasSameElementsAs(holder.getLog().getPostIds());
    assertThat(phone.getStatus().syncState()).isEqualTo(SyncState.CURRENT);
  }

  /** A member that has pruned the named message would take it for a gap. */
  @Test
  void wipedAuthorMergesNoBranchThatPrecedesItsFloor() {
    FakeDevice holder = createSupersededBranch();
    author.restartWithEmptyDisk();
    author.service.followChannel(CHANNEL);
    fleet.linkToAll(author, laptops);
    fleet.linkDevices(author, holder);
    fleet.advanceTime(30_000);
    assertThat(author.getLog().getPostIds()).hasSameElementsAs(holder.getLog().getPostIds());

    long postId = postMessages(1).get(0);

    assertThat(author.getLog().getHeads())
        .map(author.getLog()::readPost)
        .filteredOn(post -> post.id() == postId)
        .singleElement()
        .matches(post -> !post.hasDependencyIn(CHANNEL), "has no dependency in its channel");
  }

  /** Returns the only holder of three posts. It lacks their successor, and retention is off. */
  private FakeDevice createSupersededBranch() {
    FakeDevice holder = addLinkedPhone();
    holder.getLog().isPruningEnabled = false;
    postMessages(3);
    holder.disconnect();
    postMessages(1);
    setRetention(getWallTimeMillis(), 1);
    skipDays(2);
    setRetention(getWallTimeMillis(), 0);
    postMessages(1);
    fleet.linkToAll(holder, laptops);
    fleet.advanceTime(30_000);
    assertThat(holder.getLog().getPostIds()).hasSize(4);
    assertThat(holder.getLog().getHeads()).hasSize(1);
    return holder;
  }

  private void assertRecruitsGetAllMessages(FakeDevice holder) {
    List<Long> postIds = holder.getLog().getPostIds();
    assertThat(postIds).hasSize(3);
    assertThat(others).allMatch(laptop -> laptop.getLog().getMessageCount() == 0);
    holder.service.startRetirement();
    fleet.advanceTime(30_000);
    assertThat(holder.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    List<FakeDevice> phones = fleet.addBystanders(3, DeviceClass.PHONE);
    phones.forEach(phone -> fleet.linkToAll(phone, laptops));
    fleet.advanceTime(60_000);

    assertThat(holder.service.listUnconfirmedLogs()).isEmpty();
    assertThat(phones).allMatch(phone -> phone.getLog().getPostIds().equals(postIds));
  }

  @Test
  void newFollowerTakesNoExpiredMessageOfAnAuthorWhoseClockIsAhead() {
    FakeDevice lateHolder = others.get(0);
    lateHolder.getLog().isPruningEnabled = false;
    setRetention(getWallTimeMillis(), 7);
    author.wallClockOffsetMillis = 400 * DAY_MILLIS;
    author.disconnect();
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    author.postMessage();
    fleet.advanceTime(30_000);
    author.wallClockOffsetMillis = 0;
    fleet.linkToAll(author, others);
    fleet.advanceTime(30_000);
    skipMillis(3_600_000);
    skipDays(8);

    FakeDevice phone = addLinkedPhone();
    fleet.advanceTime(30_000);

    assertThat(lateHolder.getLog().getMessageCount()).isEqualTo(1);
    assertThat(phone.getLog().getMessageCount()).isZero();
  }

  @Test
  void holderWhoseLinkHasClosedDoesNotCount() {
    postMessages(3);
    others.get(2).disconnect();
    author.service.startRetirement();
    fleet.advanceTime(10_000);
    others.get(0).disconnect();
    fleet.linkDevices(author, others.get(2));
    fleet.advanceTime(30_000);
    assertThat(author.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    fleet.linkDevices(author, others.get(0));
    fleet.advanceTime(10_000);
    assertThat(author.service.listUnconfirmedLogs()).isEmpty();

    author.disconnect();
    fleet.advanceTime(10_000);
    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retiringDeviceCopiesReleaseOfEmptyLog(boolean isUnfollowed) {
    author.disconnect();
    Statement release =
        Statement.sign(others.get(0).authenticator, CHANNEL, "release 1", 1, 0, ByteString.EMPTY);
    author.service.getStatements(CHANNEL).addStatement(release);
    if (isUnfollowed) {
      author.service.unfollowChannel(CHANNEL);
      fleet.advanceTime(5_000);
    }
    author.service.startRetirement();
    fleet.advanceTime(10_000);
    assertThat(author.service.listUnconfirmedLogs()).containsExactly(CHANNEL);

    List<FakeDevice> phones = fleet.addBystanders(3, DeviceClass.PHONE);
    fleet.linkToAll(author, phones);
    fleet.advanceTime(60_000);

    assertThat(author.service.listUnconfirmedLogs()).isEmpty();
    assertThat(phones)
        .allMatch(phone -> phone.service.getStatements(CHANNEL).getItems(0, -1).contains(release));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recruitsSavePostOfLimitedAuthorWhoseEarlierPostsHaveExpired(boolean isCache) {
    setRetention(getWallTimeMillis(), 1);
    postMessages(3);
    if (isCache) {
      author.service.setMaxBytes(CHANNEL, 1_000_000);
    } else {
      author.service.setPriority(CHANNEL, FetchPriority.ON_DEMAND);
    }
    fleet.advanceTime(10_000);
    skipDays(2);
    assertThat(author.getLog().getMessageCount()).isZero();
    author.disconnect();
    fleet.linkToAll(author, fleet.addBystanders(3, DeviceClass.LAPTOP));

    long postId = author.postMessage();
    fleet.advanceTime(50_000);

    assertThat(author.getHolders(postId)).hasSize(3);
  }

  @Test
  void cacheReportsNoEvictionAsExpiredAfterAStepOfAllClocks() {
    setRetention(getWallTimeMillis(), 7);
    List<Long> postIds = postMessages(3);
    author.service.setMaxBytes(CHANNEL, 2);
    fleet.advanceTime(10_000);
    assertThat(author.getLog().getMessageCount()).isZero();
    fleet.wallClockOffsetMillis += 400 * DAY_MILLIS;
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(phone, author);
    fleet.advanceTime(30_000);

    fleet.linkToAll(phone, others);
    fleet.advanceTime(30_000);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void onDemandHolderSuppliesMessagesAboveItsPrunedFloor() {
    List<Long> postIds = createPrunedHistory();

    FakeDevice phone = followOnDemandHolder(0);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  @Test
  void onDemandHolderSuppliesFollowerWithSince() {
    postMessages(3);
    skipDays(2);
    long sinceMillis = getWallTimeMillis() - DAY_MILLIS;
    List<Long> postIds = postMessages(2);

    FakeDevice phone = followOnDemandHolder(sinceMillis);

    assertThat(phone.getLog().getPostIds()).isEqualTo(postIds);
  }

  private FakeDevice followOnDemandHolder(long sinceMillis) {
    FakeDevice holder = others.get(0);
    holder.disconnect();
    holder.service.setPriority(CHANNEL, FetchPriority.ON_DEMAND);
    FakeDevice phone = fleet.addFollower(DeviceClass.PHONE);
    phone.service.setSince(CHANNEL, sinceMillis);
    fleet.linkDevices(phone, holder);
    fleet.advanceTime(30_000);
    return phone;
  }

  /** A phone has 16 slots, and no channel is ever idle. */
  @ParameterizedTest
  @ValueSource(ints = {1, 17})
  void busyChannelsTakeTurnsInTheReplicaSlots(int authorCount) {
    List<FakeDevice> phones = fleet.addBystanders(3, DeviceClass.PHONE);
    List<FakeDevice> authors = new ArrayList<>();
    while (authors.size() < authorCount) {
      authors.add(fleet.addDevice(DeviceClass.PHONE));
      fleet.linkToAll(authors.get(authors.size() - 1), phones);
    }
    List<ChannelId> channels = new ArrayList<>();
    for (int index = 0; index < 17; index++) {
      channels.add(ChannelId.fromName("room" + index));
      authors.get(index % authorCount).service.followChannel(channels.get(index));
    }

    for (int round = 0; round < 24; round++) {
      for (int index = 0; index < channels.size(); index++) {
        authors
            .get(index % authorCount)
            .service
            .postMessage(channels.get(index), fleet.createPost(10), failure -> {});
      }
      fleet.advanceTime(5_000);
    }

    // No post has waited for more than 40 s.
    assertThat(authors)
        .flatMap(device -> device.service.getUnsavedCounts().values())
        .allMatch(count -> count <= 8);
  }
}
