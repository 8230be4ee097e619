package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The headers that an author writes: timestamps, clocks, dependencies and their releases. */
class PostOrderTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> chatHolders = fleet.addMesh(3);
  private final List<FakeDevice> jobHolders = fleet.addBystanders(3, DeviceClass.LAPTOP);

  @BeforeEach
  void followChannels() {
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
    fleet.advanceTime(4_000);
  }

  @Test
  void namesOtherChannelOnlyIfItHasAdvanced() {
    linkToAllHolders();
    long jobId = postMessage(JOBS);
    long firstId = postMessage(CHAT);
    long secondId = postMessage(CHAT);
    long nextJobId = postMessage(JOBS);
    fleet.advanceTime(1_000);

    assertThat(readHeader(JOBS, jobId).dependencies()).isEmpty();
    assertThat(readHeader(CHAT, firstId).dependencies())
        .containsExactly(getDependency(JOBS, jobId));
    assertThat(readHeader(CHAT, secondId).dependencies()).isEmpty();
    assertThat(readHeader(JOBS, nextJobId).dependencies())
        .containsExactly(getDependency(CHAT, secondId));
  }

  @Test
  void keepsOrderAndTimeOfOfflinePostsAcrossRestartsAndLossOfState() {
    long postedMillis = fleet.scheduler.getWallTimeMillis();
    List<Long> ids = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      ids.add(postMessage(index % 2 == 0 ? JOBS : CHAT));
      fleet.advanceTime(10);
      if (index == 4) {
        author.store.states.clear();
      }
      author.restartProcess();
      followChannels();
    }
    linkToAllHolders();

    assertThat(readHeader(JOBS, ids.get(0)).timestampMillis()).isEqualTo(postedMillis);
    for (int index = 1; index < ids.size(); index++) {
      assertThat(readHeader(index % 2 == 0 ? JOBS : CHAT, ids.get(index)).dependencies())
          .containsExactly(getDependency(index % 2 == 0 ? CHAT : JOBS, ids.get(index - 1)));
    }
  }

  @Test
  void countsRetriedDraftOnceAfterFetchingItsOriginal() {
    linkToAllHolders();
    List<Post> posts = Stream.generate(() -> fleet.createPost(20_000)).limit(40).toList();
    posts.forEach(post -> author.service.postMessage(JOBS, post, failure -> {}));
    fleet.advanceTime(3_000);
    author.restartWithEmptyDisk();
    followChannels();
    posts.forEach(post -> author.service.postMessage(JOBS, post, failure -> {}));
    long jobId = postMessage(JOBS);
    fleet.linkToAll(author, jobHolders);
    jobHolders.forEach(holder -> holder.findLink(author).bulkBytesPerMilli = 200);
    fleet.advanceTime(700);
    assertThat(author.store.openLog(JOBS).getPostIds()).isNotEmpty().doesNotContain(jobId);

    long chatId = postMessage(CHAT);
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(10_000);

    assertThat(readHeader(CHAT, chatId).dependencies()).containsExactly(getDependency(JOBS, jobId));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 3_000})
  void namesChannelThatWasUnfollowedBeforeRestart(int delayMillis) {
    linkToAllHolders();
    long jobId = postMessage(JOBS);
    author.service.unfollowChannel(JOBS);
    fleet.advanceTime(100 + delayMillis);
    author.restartProcess();
    author.service.followChannel(CHAT);
    long chatId = postMessage(CHAT);
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies()).containsExactly(getDependency(JOBS, jobId));
  }

  @Test
  void savesPostOfUnfollowedChannelWhoseLogFailedToOpen() {
    long jobId = postMessage(JOBS);
    fleet.advanceTime(100);
    author.store.isOpeningFailing = true;
    author.restartProcess();
    author.store.isOpeningFailing = false;
    author.service.followChannel(CHAT);
    fleet.advanceTime(2_000);
    linkToAllHolders();
    fleet.advanceTime(5_000);

    assertThat(author.store.getPendingChannels()).as("after post %d", jobId).isEmpty();
  }

  @Test
  void savesPostWhosePredecessorInOtherChannelIsNotSequenced() {
    linkToAllHolders();
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    author.disconnect();
    author.store.openLog(JOBS).truncateRanges(0);
    author.store.damageListener.accept(JOBS);
    fleet.linkToAll(author, chatHolders);
    long jobId = postMessage(JOBS);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    assertThat(author.getHolders(chatId)).hasSize(3);
    assertThat(author.store.openLog(JOBS).getMessageCount()).isZero();

    linkToAllHolders();

    Dependency dependency = readHeader(CHAT, chatId).dependencies().get(0);
    FakeLog log = jobHolders.get(0).store.openLog(JOBS);
    assertThat(log.findMessage(author.id, dependency.sequence(), dependency.tag()))
        .isEqualTo(author.store.openLog(JOBS).findOwnPost(jobId))
        .matches(position -> position.sequence() == 2);
    assertThat(jobHolders.get(0).service.findRelease(author.id, dependency)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesDependencyThatWasLostWithItsDisk(boolean isRestartedDuringRecovery) {
    linkToAllHolders();
    long survivorId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    author.links.forEach(
        link ->
            link.filter = frame -> ((ChannelFrame) frame).channel().equals(JOBS) ? null : frame);
    postMessage(JOBS);
    postMessage(JOBS);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(500);
    Dependency lost = readHeader(CHAT, chatId).dependencies().get(0);

    author.restartWithEmptyDisk();
    author.service.followChannel(CHAT);
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(300);
    if (isRestartedDuringRecovery) {
      author.restartProcess();
    }
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
    linkToAllHolders();

    Messaging reader = jobHolders.get(0).service;
    assertThat(reader.findRelease(author.id, lost)).isEqualTo(-1);
    postMessage(JOBS);
    fleet.advanceTime(3_000);
    if (isRestartedDuringRecovery) {
      author.restartProcess();
      followChannels();
      linkToAllHolders();
    }
    fleet.advanceTime(62_000);

    assertThat(reader.findRelease(author.id, lost)).isEqualTo(1);
    assertThat(reader.findRelease(author.id, getDependency(JOBS, survivorId))).isEqualTo(-1);
    assertThat(reader.findRelease(chatHolders.get(0).id, lost)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void releasesNoSavedDependencyUntilItsBacklogIsForgotten(boolean isSavedAfterItsSuccessor) {
    linkToAllHolders();
    postMessage(JOBS);
    fleet.advanceTime(isSavedAfterItsSuccessor ? 0 : 1_000);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    Dependency saved = readHeader(CHAT, chatId).dependencies().get(0);

    author.restartWithEmptyDisk();
    followChannels();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(600_000);

    assertThat(author.service.getChannelStatus(JOBS).isCaughtUp()).isFalse();
    assertThat(author.service.findRelease(author.id, saved)).isEqualTo(-1);

    author.service.forgetBacklog(JOBS);
    fleet.advanceTime(600_000);

    assertThat(author.service.getChannelStatus(JOBS).isCaughtUp()).isTrue();
    // The author tracks only the dependencies that a header marks as unsaved.
    assertThat(author.service.findRelease(author.id, saved))
        .isEqualTo(isSavedAfterItsSuccessor ? 0 : -1);
  }

  @Test
  void namesRecoveredBranchOnceAndSortsAfterIt() {
    fleet.linkToAll(author, chatHolders);
    long lostId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    author.wallClockOffsetMillis = -3_600_000;
    author.service.followChannel(CHAT);
    fleet.linkToAll(author, jobHolders);
    postMessage(CHAT);
    fleet.advanceTime(3_000);
    linkToAllHolders();
    long firstId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    long secondId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    FakeDevice reader = fleet.addFollower(DeviceClass.PHONE);
    fleet.linkDevices(reader, jobHolders.get(0));
    fleet.advanceTime(3_000);

    assertThat(author.getLog().getHeads()).hasSize(2);
    assertThat(readHeader(CHAT, firstId).dependencies())
        .containsExactly(getDependency(CHAT, lostId));
    assertThat(readHeader(CHAT, firstId).clock()).isGreaterThan(readHeader(CHAT, lostId).clock());
    assertThat(readHeader(CHAT, secondId).dependencies()).isEmpty();
    assertThat(reader.getLog().getPostIds()).hasSize(4).endsWith(firstId, secondId);
  }

  @Test
  void sortsPostAfterBacklogThatIsNotYetFetched() {
    chatHolders.get(0).postMessage();
    fleet.advanceTime(1_000);
    long newestClock = chatHolders.get(0).getLog().getNewestHeader().clock();
    author.wallClockOffsetMillis = -3_600_000;
    long postId = postMessage(CHAT);
    fleet.linkToAll(author, chatHolders);
    author.links.forEach(link -> link.reverse.stallBulkLane(5_000));
    fleet.advanceTime(500);

    assertThat(author.getLog().getPostIds()).containsExactly(postId);
    assertThat(readHeader(CHAT, postId).clock()).isGreaterThan(newestClock);
  }

  private void linkToAllHolders() {
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(4_000);
  }

  private long postMessage(ChannelId channel) {
    Post post = fleet.createPost(10);
    author.service.postMessage(channel, post, failure -> {});
    return post.id();
  }

  private MessageHeader readHeader(ChannelId channel, long postId) {
    FakeLog log = author.store.openLog(channel);
    return log.readPost(log.findOwnPost(postId)).header();
  }

  private Dependency getDependency(ChannelId channel, long postId) {
    FakeLog log = author.store.openLog(channel);
    FeedPosition position = log.findOwnPost(postId);
    return new Dependency(channel, position.sequence(), log.readPost(position).getTag());
  }

  @Test
  void retryAfterStoreLossMakesLaterPostsFollowTheOriginal() {
    linkToAllHolders();
    Post post = fleet.createPost(10);
    author.service.postMessage(JOBS, post, failure -> {});
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    followChannels();

    author.service.postMessage(JOBS, post, failure -> {});
    long chatId = postMessage(CHAT);
    linkToAllHolders();
    fleet.advanceTime(3_000);

    List<Dependency> dependencies = readHeader(CHAT, chatId).dependencies();
    assertThat(dependencies).hasSize(2).startsWith(getDependency(JOBS, post.id()));
    Dependency retry = dependencies.get(1);
    assertThat(jobHolders.get(0).service.findRelease(author.id, retry)).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postRepeatsTheDependenciesOfADroppedRetry(boolean isRecovered) {
    linkToAllHolders();
    Post original = fleet.createPost(10);
    author.service.postMessage(JOBS, original, failure -> {});
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    followChannels();
    if (isRecovered) {
      linkToAllHolders();
    }

    long chatId = postMessage(CHAT);
    author.service.postMessage(JOBS, original, failure -> {});
    long jobId = postMessage(JOBS);
    linkToAllHolders();

    assertThat(readHeader(JOBS, jobId).dependencies()).contains(getDependency(CHAT, chatId));
  }

  @Test
  void postAfterADroppedRetryFollowsThePostsBeforeThatRetry() {
    linkToAllHolders();
    Post original = fleet.createPost(10);
    author.service.postMessage(JOBS, original, failure -> {});
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    followChannels();

    long jobId = postMessage(JOBS);
    author.service.postMessage(JOBS, original, failure -> {});
    long chatId = postMessage(CHAT);
    linkToAllHolders();
    fleet.advanceTime(3_000);

    Dependency retry = readHeader(CHAT, chatId).dependencies().get(0);
    assertThat(jobHolders.get(0).service.findRelease(author.id, retry))
        .isEqualTo(getDependency(JOBS, jobId).sequence());
  }

  @Test
  void marksOnlyTheUnsavedDependency() {
    ChannelId third = ChannelId.fromName("third");
    author.service.followChannel(third);
    linkToAllHolders();
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    postMessage(third);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(4_000);

    MessageHeader header = readHeader(CHAT, chatId);

    assertThat(header.dependencies()).hasSize(2);
    assertThat(HeaderExtension.getUnsavedDependencies(header))
        .extracting(Dependency::channel)
        .containsExactly(third);
  }

  @Test
  void namesDraftOfRestoredAuthorAboveItsRecoveredMessages() {
    linkToAllHolders();
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    followChannels();
    long jobId = postMessage(JOBS);
    long chatId = postMessage(CHAT);

    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(200);
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(3_000);

    assertThat(readHeader(CHAT, chatId).dependencies())
        .containsExactly(getDependency(JOBS, jobId))
        .allMatch(dependency -> dependency.sequence() == 2);
  }

  @Test
  void releasesNoDependencyWhileItsSavedPredecessorIsMissing() {
    linkToAllHolders();
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    jobHolders.forEach(FakeDevice::disconnect);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof RecruitFrame ? null : frame);
    postMessage(JOBS);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    Dependency lost = readHeader(CHAT, chatId).dependencies().get(0);
    author.restartWithEmptyDisk();
    followChannels();

    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(200_000);
    assertThat(author.service.findRelease(author.id, lost)).isEqualTo(-1);

    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(70_000);
    assertThat(author.service.findRelease(author.id, lost)).isEqualTo(1);
  }

  @Test
  void countsNoRetryOfRecoveredPostInTheBound() {
    linkToAllHolders();
    Post original = fleet.createPost(10);
    author.service.postMessage(JOBS, original, failure -> {});
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    followChannels();
    linkToAllHolders();
    fleet.advanceTime(3_000);
    author.disconnect();

    author.service.postMessage(JOBS, original, failure -> {});
    long jobId = postMessage(JOBS);
    long chatId = postMessage(CHAT);
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies()).containsExactly(getDependency(JOBS, jobId));
  }

  /** A saved length waits 1 s for the next post, so a slower author signs each one. */
  @ParameterizedTest
  @CsvSource({"500, 1", "2000, 60"})
  void busyAuthorSignsOneStatementForEachChannel(int intervalMillis, long expectedVersion) {
    linkToAllHolders();

    for (int count = 0; count < 60; count++) {
      postMessage(JOBS);
      postMessage(CHAT);
      fleet.advanceTime(intervalMillis);
    }

    assertThat(author.service.getStatements(CHAT).getItems(0, -1))
        .singleElement()
        .matches(statement -> statement.version() == expectedVersion);
  }

  @Test
  void postWithoutHeaderExtendsTheBranchOfItsPredecessor() {
    linkToAllHolders();
    postMessage(CHAT);
    postMessage(CHAT);
    fleet.advanceTime(1_000);
    author.restartWithEmptyDisk();
    FakeFleet.storeRanges(List.of(author), fleet.extendFeed(author.authenticator, null, 1, 10));
    Post draft = fleet.createPost(10);
    author.store.addPost(CHAT, draft);
    author.restartProcess();
    followChannels();

    linkToAllHolders();
    fleet.advanceTime(15_000);

    assertThat(author.getLog().findOwnPost(draft.id()).sequence()).isEqualTo(2);
  }
}
