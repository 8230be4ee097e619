package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backup has drafts in jobs that a saved post in chat names, and that a later store lacked. */
class RestoredDraftTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> chatHolders = fleet.addMesh(3);
  private final List<FakeDevice> jobHolders = fleet.addBystanders(3, DeviceClass.LAPTOP);
  private final List<Post> backupDrafts = new ArrayList<>();

  @BeforeEach
  void startFleet() {
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    followChannels();
    fleet.advanceTime(4_000);
    linkToAllHolders();
  }

  @ParameterizedTest
  @CsvSource({"0, 1, 1", "1, 1, 1", "5, 2, 7", "1, 300, 2"})
  void draftsForkBeforeTheMessagesThatFollowThem(int earlierCount, int draftCount, int laterCount) {
    savePosts(JOBS, earlierCount);
    loseDrafts(draftCount, 0);
    savePosts(JOBS, laterCount);
    restoreBackup();
    linkToAllHolders();

    for (int index = 0; index < draftCount; index++) {
      long postId = backupDrafts.get(index).id();
      assertThat(getDependency(JOBS, postId).sequence()).isEqualTo(earlierCount + 1 + index);
      assertThat(readDependencies(JOBS, postId)).isEmpty();
      assertThat(author.service.getHolders(JOBS, postId)).hasSize(3);
    }
  }

  @Test
  void laterPostsFollowBothBranches() {
    loseDrafts(1, 1);
    long laterId = savePosts(JOBS, 3);
    restoreBackup();
    linkToAllHolders();

    long mergeId = backupDrafts.get(1).id();
    assertThat(getDependency(JOBS, mergeId).sequence())
        .isEqualTo(getDependency(JOBS, laterId).sequence() + 1);
    assertThat(readDependencies(JOBS, mergeId))
        .contains(getDependency(JOBS, backupDrafts.get(0).id()));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50, 100, 200, 400, 800, 5_000})
  void postDuringTheRecoveryNamesBothBranches(int delayMillis) {
    loseDrafts(1, 0);
    long laterId = savePosts(JOBS, 3);
    restoreBackup();
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(delayMillis);

    long chatId = savePosts(CHAT, 1);

    assertThat(readDependencies(CHAT, chatId))
        .contains(getDependency(JOBS, backupDrafts.get(0).id()), getDependency(JOBS, laterId));
  }

  @Test
  void draftNamesNoSuccessorOfThePostThatNamesIt() {
    loseDrafts(1, 0);
    savePosts(JOBS, 1);
    savePosts(CHAT, 1);
    restoreBackup();
    linkToAllHolders();

    assertThat(readDependencies(JOBS, backupDrafts.get(0).id())).isEmpty();
  }

  @Test
  void draftExtendsAFeedWithoutFollowers() {
    savePosts(JOBS, 2);
    loseDrafts(1, 0);
    restoreBackup();
    linkToAllHolders();

    assertThat(author.store.openLog(JOBS).getHeads(author.id))
        .extracting(FeedPosition::sequence)
        .containsExactly(3L);
  }

  /** Saves a post in chat between the named and the unnamed drafts, and replaces the store. */
  private void loseDrafts(int namedCount, int unnamedCount) {
    author.disconnect();
    postMessages(JOBS, namedCount);
    postMessages(CHAT, 1);
    postMessages(JOBS, unnamedCount);
    backupDrafts.addAll(author.store.getPendingPosts(JOBS));
    fleet.linkToAll(author, chatHolders);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof RecruitFrame ? null : frame);
    fleet.advanceTime(5_000);
    author.restartWithEmptyDisk();
    followChannels();
    linkToAllHolders();
  }

  private void restoreBackup() {
    author.restartWithEmptyDisk();
    backupDrafts.forEach(draft -> author.store.addPost(JOBS, draft));
    author.restartProcess();
    followChannels();
  }

  private long savePosts(ChannelId channel, int postCount) {
    long postId = postMessages(channel, postCount);
    fleet.advanceTime(5_000);
    return postId;
  }

  /** Returns the id of the last post. */
  private long postMessages(ChannelId channel, int postCount) {
    long postId = 0;
    for (int count = 0; count < postCount; count++) {
      Post post = fleet.createPost(10);
      author.service.postMessage(channel, post, failure -> {});
      postId = post.id();
    }
    return postId;
  }

  private void followChannels() {
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
  }

  private void linkToAllHolders() {
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(10_000);
  }

  private List<Dependency> readDependencies(ChannelId channel, long postId) {
    FakeLog log = author.store.openLog(channel);
    return log.readPost(log.findOwnPost(postId)).header().dependencies();
  }

  private Dependency getDependency(ChannelId channel, long postId) {
    FakeLog log = author.store.openLog(channel);
    FeedPosition position = log.findOwnPost(postId);
    return new Dependency(channel, position.sequence(), log.readPost(position).getTag());
  }
}
