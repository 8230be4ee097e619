package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.replication.Acknowledgement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Own messages that are in the log and not in the outbox, and that lack holders. */
class SaveCoverageTest {
  private static final ChannelId CHANNEL = FakeFleet.CHANNEL;

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);

  private List<Long> savePosts(List<FakeDevice> holders, int postCount) {
    author.disconnect();
    fleet.linkToAll(author, holders);
    List<Long> postIds = new ArrayList<>();
    while (postIds.size() < postCount) {
      postIds.add(author.postMessage());
    }
    fleet.advanceTime(4_000);
    assertThat(postIds).allMatch(postId -> author.getHolders(postId).size() == 3);
    return postIds;
  }

  private void revokeHolders(List<FakeDevice> holders) {
    author.disconnect();
    holders.forEach(holder -> author.revokedMembers.add(holder.id));
  }

  private void deleteWatermark() {
    author.store.states.keySet().removeIf(key -> key.startsWith("watermark-"));
  }

  private void unfollowChannel() {
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(5_000);
    assertThat(author.getDescriptor().channels()).isEmpty();
  }

  /** No client asks for a post, and the new holders follow nothing. */
  private void assertSavedAgain(int messageCount) {
    List<FakeDevice> replacements = fleet.addBystanders(3, DeviceClass.PHONE);
    fleet.linkToAll(author, replacements);
    fleet.advanceTime(10_000);
    assertThat(replacements).allMatch(device -> device.getLog().getMessageCount() == messageCount);
    assertThat(author.service.getUnsavedCounts()).isEmpty();
  }

  private List<Long> listUnsavedIds() {
    return author.getUnsavedPosts().stream().map(unsaved -> unsaved.post().id()).toList();
  }

  /** Reads pages of one post. */
  private List<Long> listUnsavedIdsInPages() {
    List<Long> postIds = new ArrayList<>();
    for (boolean isLast = false; !isLast; ) {
      int previousCount = postIds.size();
      isLast =
          author.service.readUnsavedPosts(
              CHANNEL,
              postIds.isEmpty() ? null : postIds.get(previousCount - 1),
              unsaved -> postIds.size() == previousCount && postIds.add(unsaved.post().id()));
      assertThat(postIds).doesNotHaveDuplicates();
    }
    return postIds;
  }

  private static List<Long> getPostIds(List<VerifiedRange> ranges) {
    return ranges.stream().flatMap(range -> range.range().posts().stream()).map(Post::id).toList();
  }

  private static List<MemberId> getIds(List<FakeDevice> devices) {
    return devices.stream().map(device -> device.id).toList();
  }

  @Test
  void countsAndListsExactlyThePostsOfRevokedHolders() {
    List<Long> earlierIds = savePosts(fleet.addMesh(3), 2);
    List<FakeDevice> laterHolders = fleet.addMesh(3);
    List<Long> unsavedIds = savePosts(laterHolders, 3);
    revokeHolders(laterHolders.subList(0, 1));
    unsavedIds.add(author.postMessage());
    fleet.advanceTime(2_000);

    assertThat(author.service.getUnsavedCounts()).isEqualTo(Map.of(CHANNEL, 4L));
    assertThat(listUnsavedIds()).isEqualTo(unsavedIds).isEqualTo(listUnsavedIdsInPages());
    assertThat(author.getUnsavedPosts().get(0).holderCount()).isEqualTo(2);
    assertThat(unsavedIds).allMatch(postId -> author.getHolders(postId).isEmpty());
    assertThat(earlierIds).allMatch(postId -> author.getHolders(postId).size() == 3);
  }

  @Test
  void listsChannelAsUncountedWhileUnsavedPostsAreUnreadable() {
    List<FakeDevice> holders = fleet.addMesh(3);
    savePosts(holders, 5);
    FakeLog log = author.getLog();
    List<VerifiedRange> ranges = log.getRanges();
    author.disconnect();
    log.truncateRanges(0);
    log.damagedFeedLengths.put(author.id, 5L);
    assertThat(author.service.checkClosedLogs()).as("the posts are saved").isEmpty();

    revokeHolders(holders);
    author.service.unfollowChannel(CHANNEL);
    fleet.advanceTime(30_000);
    assertThat(author.service.checkClosedLogs()).containsExactly(CHANNEL);

    log.damagedFeedLengths.clear();
    ranges.forEach(log::appendRange);
    assertSavedAgain(5);
    assertThat(author.service.checkClosedLogs()).isEmpty();
  }

  @Test
  void savesAgainIfWatermarkLacksTheRevokedHolders() {
    List<FakeDevice> holders = fleet.addMesh(3);
    savePosts(holders, 5);
    deleteWatermark();
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    assertThat(author.service.getUnsavedCounts()).as("the outbox has the holders").isEmpty();

    revokeHolders(holders);

    assertSavedAgain(5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"running", "restarted", "state lost"})
  void savesAgainInUnfollowedChannel(String variant) {
    List<FakeDevice> holders = fleet.addMesh(3);
    savePosts(holders, 5);
    unfollowChannel();
    if (variant.equals("state lost")) {
      author.store.states.clear();
    }
    if (!variant.equals("running")) {
      author.restartProcess();
    }

    revokeHolders(holders);

    assertThat(author.service.checkClosedLogs()).containsExactly(CHANNEL);
    fleet.advanceTime(0);
    assertThat(author.service.getUnsavedCounts()).isEqualTo(Map.of(CHANNEL, 5L));
    assertSavedAgain(5);
    assertThat(author.getDescriptor().channels()).isEmpty();
  }

  @Test
  void opensNoArchiveWhoseHoldersAreUnrevoked() {
    savePosts(fleet.addMesh(3), 5);
    unfollowChannel();
    author.restartProcess();
    author.store.isOpeningFailing = true;

    fleet.advanceTime(5_000);

    assertThat(author.service.checkClosedLogs()).isEmpty();
    assertThat(author.getCounter("store_failures")).isZero();
  }

  @Test
  void checksArchiveOnceItsLogOpens() {
    List<FakeDevice> holders = fleet.addMesh(3);
    savePosts(holders, 5);
    unfollowChannel();
    revokeHolders(holders);
    author.store.isOpeningFailing = true;
    fleet.advanceTime(5_000);
    assertThat(author.service.checkClosedLogs()).containsExactly(CHANNEL);

    author.store.isOpeningFailing = false;
    fleet.advanceTime(10_000);

    assertSavedAgain(5);
  }

  @Test
  void savesLoggedPostsThatTheOutboxHasLost() {
    List<VerifiedRange> feed = fleet.extendFeed(author.authenticator, null, 3, 10);
    FakeFleet.storeRanges(List.of(author), feed);
    author.restartProcess();
    long postId = getPostIds(feed).get(0);
    assertThat(author.getHolders(postId)).isEmpty();
    assertThat(listUnsavedIds()).isEqualTo(getPostIds(feed));

    assertSavedAgain(3);

    author.restartProcess();
    assertThat(author.getHolders(postId)).hasSize(3);
    assertThat(author.getHolders(-1)).isNull();
  }

  @Test
  void acknowledgementSavesPredecessorInForkedFeed() {
    FakeFleet.storeRanges(List.of(author), fleet.extendFeed(author.authenticator, null, 2, 10));
    FakeFleet.storeRanges(List.of(author), fleet.extendFeed(author.authenticator, null, 3, 10));
    savePosts(fleet.addMesh(3), 1);
    for (FakeLink link : author.links) {
      link.reverse.filter =
          frame ->
              frame instanceof Acknowledgement acknowledgement
                      && acknowledgement.positions().stream().anyMatch(end -> end.sequence() == 5)
                  ? null
                  : frame;
    }
    long firstId = author.postMessage();
    fleet.advanceTime(500);
    assertThat(author.getHolders(firstId)).isEmpty();

    long secondId = author.postMessage();
    fleet.advanceTime(500);

    assertThat(author.getHolders(secondId)).hasSize(3);
    assertThat(author.getHolders(firstId)).hasSize(3);
  }

  @Test
  void savedPostOfForkedFeedIsNotCountedAfterKill() {
    List<VerifiedRange> prefix = fleet.extendFeed(author.authenticator, null, 10, 10);
    FakeFleet.storeRanges(List.of(author), prefix);
    List<FakeDevice> holders = fleet.addMesh(3);
    savePosts(holders, 5);
    FakeFleet.storeRanges(
        List.of(author), fleet.extendFeed(author.authenticator, prefix.get(0), 2, 10));
    savePosts(holders, 1);
    assertThat(author.getLog().getHeads(author.id)).hasSize(2);
    fleet.advanceTime(5_000);
    long postId = author.postMessage();
    fleet.advanceTime(200);
    assertThat(author.getHolders(postId)).hasSize(3);

    author.restartProcess();
    author.service.followChannel(CHANNEL);

    assertThat(author.service.getUnsavedCounts()).isEmpty();
  }

  @Test
  void savedBranchKeepsTheRecordOfAnotherBranch() {
    List<FakeDevice> holders = fleet.addMesh(3);
    long savedId = savePosts(holders, 1).get(0);
    author.disconnect();
    long unsavedId = author.postMessage();
    fleet.linkDevices(author, holders.get(0));
    holders.forEach(holder -> holder.links.forEach(SaveCoverageTest::omitSecondSequence));
    fleet.advanceTime(5_000);
    author.disconnect();
    List<VerifiedRange> branch = fleet.extendFeed(author.authenticator, null, 5, 10);
    FakeFleet.storeRanges(List.of(author), branch);

    fleet.linkToAll(author, holders);
    author.links.forEach(link -> omitSecondSequence(link.reverse));
    fleet.advanceTime(10_000);

    assertThat(author.getHolders(getPostIds(branch).get(4))).hasSize(3);
    assertThat(listUnsavedIds()).doesNotContain(savedId).contains(unsavedId);
  }

  private static void omitSecondSequence(FakeLink link) {
    link.filter =
        frame ->
            frame instanceof Acknowledgement acknowledgement
                    && acknowledgement.positions().stream().anyMatch(end -> end.sequence() == 2)
                ? null
                : frame;
  }

  @Test
  void savesEachBranchOfForkedFeed() {
    List<VerifiedRange> prefix = fleet.extendFeed(author.authenticator, null, 10, 10);
    List<VerifiedRange> branch = fleet.extendFeed(author.authenticator, prefix.get(0), 2, 10);
    FakeFleet.storeRanges(List.of(author), prefix);
    List<FakeDevice> holders = fleet.addMesh(3);
    savePosts(holders, 5);
    author.disconnect();

    FakeFleet.storeRanges(List.of(author), branch);

    long postId = getPostIds(branch).get(0);
    assertThat(author.getHolders(postId)).as("the holders lack this branch").isEmpty();
    assertThat(author.service.getUnsavedCounts()).isEqualTo(Map.of(CHANNEL, 2L));
    assertThat(listUnsavedIdsInPages()).isEqualTo(getPostIds(branch));
    fleet.linkToAll(author, holders);
    fleet.advanceTime(5_000);
    assertThat(author.getHolders(postId)).containsExactlyInAnyOrderElementsOf(getIds(holders));
    author.restartProcess();
    author.service.followChannel(CHANNEL);
    assertThat(author.service.getUnsavedCounts()).isEmpty();

    revokeHolders(holders);

    assertThat(author.service.getUnsavedCounts()).isEqualTo(Map.of(CHANNEL, 17L));
    assertThat(listUnsavedIdsInPages()).hasSize(17);
    assertSavedAgain(17);
  }
}
