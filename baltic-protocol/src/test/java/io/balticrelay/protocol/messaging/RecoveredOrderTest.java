package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dependencies and releases of an author whose store was lost, restored or unreadable. */
class RecoveredOrderTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");
  private static final ChannelId NOTES = ChannelId.fromName("notes");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> chatHolders = fleet.addMesh(3);
  private final List<FakeDevice> jobHolders = fleet.addBystanders(3, DeviceClass.LAPTOP);

  @BeforeEach
  void startFleet() {
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    followChannels();
    fleet.advanceTime(4_000);
    linkToAllHolders();
  }

  @Test
  void offlinePostNamesOtherChannelOnce() {
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    author.disconnect();
    postMessage(CHAT);
    long secondId = postMessage(CHAT);
    linkToAllHolders();

    assertThat(readHeader(CHAT, secondId).dependencies()).isEmpty();
  }

  @Test
  void postAfterRefusedPostNamesOtherChannel() {
    postMessage(CHAT);
    long jobId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    author.store.isSyncFailing = true;
    long refusedId = postMessage(CHAT);
    author.store.markSaved(CHAT, refusedId, List.of());
    fleet.advanceTime(2_000);
    author.store.isSyncFailing = false;
    author.restartProcess();
    followChannels();
    long chatId = postMessage(CHAT);
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies()).contains(getDependency(JOBS, jobId));
  }

  @Test
  void postFollowsMessagesThatAreRecoveredAfterItWasAccepted() {
    long jobId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    loseStore();
    author.wallClockOffsetMillis = -3_600_000;
    long chatId = postMessage(CHAT);
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies()).containsExactly(getDependency(JOBS, jobId));
  }

  @Test
  void reloadedDraftFollowsRecoveredMessageWithLaterTimestamp() {
    long jobId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    loseStore();
    author.wallClockOffsetMillis = -3_600_000;
    long chatId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    author.restartProcess();
    followChannels();
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies()).containsExactly(getDependency(JOBS, jobId));
  }

  @Test
  void postFollowsRecoveredMessageThatALaterDraftRetries() {
    Post job = fleet.createPost(10);
    author.service.postMessage(JOBS, job, failure -> {});
    fleet.advanceTime(1_000);
    loseStore();
    long chatId = postMessage(CHAT);
    author.service.postMessage(JOBS, job, failure -> {});
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies())
        .containsExactly(getDependency(JOBS, job.id()));
  }

  /** The retry stays a draft, because no holder of the second job is in reach. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postNamesRecoveredOriginalUnlessANewDraftPrecedesItsRetry(boolean hasNewDraft) {
    Post original = fleet.createPost(10);
    author.service.postMessage(JOBS, original, failure -> {});
    fleet.advanceTime(1_000);
    Dependency firstJob = getDependency(JOBS, original.id());
    Dependency secondJob = postSavedJobAndChat();
    jobHolders.forEach(holder -> holder.store.openLog(JOBS).truncateRanges(1));
    loseStore();
    if (hasNewDraft) {
      postMessage(JOBS);
    }
    author.service.postMessage(JOBS, original, failure -> {});
    long chatId = postMessage(CHAT);
    postMessage(JOBS);
    linkToAllHolders();

    List<Post> drafts = author.store.getOutbox().getPendingPosts(JOBS);
    assertThat(drafts).hasSize(hasNewDraft ? 3 : 2);
    assertThat(readHeader(CHAT, chatId).dependencies())
        .extracting(Dependency::tag)
        .containsExactlyInAnyOrder(
            secondJob.tag(), hasNewDraft ? drafts.get(1).getTag() : firstJob.tag());
  }

  @Test
  void restoredDraftFollowsNoMessageThatNamesIt() {
    author.disconnect();
    long chatId = postMessage(CHAT);
    Post draft = author.store.getPendingPosts(CHAT).get(0);
    fleet.advanceTime(1_000);
    postMessage(JOBS);
    postMessage(JOBS);
    fleet.linkToAll(author, jobHolders);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof RecruitFrame ? null : frame);
    fleet.advanceTime(4_000);
    author.restartWithEmptyDisk();
    author.store.addPost(CHAT, draft);
    author.restartProcess();
    followChannels();
    linkToAllHolders();
    fleet.advanceTime(60_000);

    assertThat(readHeader(CHAT, chatId).dependencies()).isEmpty();
  }

  @Test
  void postWaitsForOwnMessagesThatALateHolderOffers() {
    long jobId = postJobBacklog();
    loseStore();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(15_000);
    linkSlowJobHolder();
    fleet.advanceTime(100);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(30_000);

    assertThat(readHeader(CHAT, chatId).dependencies()).contains(getDependency(JOBS, jobId));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postDependsOnEvidenceOfOwnMessageInAnotherChannel(boolean isBacklogForgotten) {
    Dependency lastJob = getDependency(JOBS, postJobBacklog());
    loseStore();
    linkSlowJobHolder();
    fleet.advanceTime(3_000);
    author.restartProcess();
    followChannels();
    fleet.linkToAll(author, chatHolders);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(120_000);

    assertThat(author.getHolders(chatId)).hasSize(3);
    assertThat(readHeader(CHAT, chatId).dependencies()).contains(lastJob);
    assertThat(author.service.findRelease(author.id, lastJob)).isEqualTo(-1);
    if (isBacklogForgotten) {
      author.service.forgetBacklog(JOBS);
    } else {
      linkToAllHolders();
    }
    fleet.advanceTime(90_000);
    assertThat(author.service.findRelease(author.id, lastJob) >= 0).isEqualTo(isBacklogForgotten);
  }

  @Test
  void postDependsOnMissingMessageThatARecoveredHeaderNames() {
    ChannelId room = ChannelId.fromName("room");
    Dependency job = getDependency(JOBS, postJobBacklog());
    postMessage(CHAT);
    fleet.advanceTime(1_000);
    loseStore();
    author.service.followChannel(room);
    fleet.linkToAll(author, chatHolders);
    long roomId = postMessage(room);
    fleet.advanceTime(20_000);

    assertThat(readHeader(room, roomId).dependencies()).contains(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postDependsOnMissingMessageThatASavedLengthCovers(boolean isRestarted) {
    long jobId = postMessage(JOBS);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(5_000);
    assertThat(HeaderExtension.getUnsavedDependencies(readHeader(CHAT, chatId))).hasSize(1);
    Dependency job = getDependency(JOBS, jobId);
    losePosts(1);
    recoverChat();
    if (isRestarted) {
      author.restartProcess();
      followChannels();
      recoverChat();
    }

    assertThat(postAndGetDependencies(NOTES)).contains(job).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void postDependsOnSavedLengthAboveEveryNamedMessage(boolean isFollowed, boolean isRestarted) {
    saveUnnamedJob();
    author.restartWithEmptyDisk();
    for (int count = isRestarted ? 2 : 1; count > 0; count--) {
      author.restartProcess();
      if (isFollowed) {
        followChannels();
      }
      recoverChat();
    }

    assertThat(postAndGetDependencies(NOTES)).contains(Dependency.fromLength(JOBS, 2));
    assertThat(postAndGetDependencies(NOTES)).isEmpty();
    assertThat(postAndGetDependencies(CHAT)).contains(Dependency.fromLength(JOBS, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postOmitsSavedLengthOnceItIsRecoveredOrForgotten(boolean isBacklogForgotten) {
    saveUnnamedJob();
    loseStore();
    recoverChat();
    Dependency length = Dependency.fromLength(JOBS, 2);
    assertThat(postAndGetDependencies(NOTES)).contains(length);

    if (isBacklogForgotten) {
      chatHolders.forEach(holder -> holder.service.followChannel(JOBS));
      author.service.forgetBacklog(JOBS);
    } else {
      fleet.linkToAll(author, jobHolders);
    }
    fleet.advanceTime(150_000);

    assertThat(author.service.findRelease(author.id, length))
        .isEqualTo(isBacklogForgotten ? 0 : -1);
    assertThat(postAndGetDependencies(ChannelId.fromName("room"))).doesNotContain(length);
  }

  /** Saves two posts in JOBS. A header in CHAT names the first, and a statement has the length. */
  private void saveUnnamedJob() {
    postMessage(JOBS);
    postMessage(CHAT);
    postMessage(JOBS);
    fleet.advanceTime(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postOmitsLostMessageThatARecoveredHeaderNames(boolean isFollowed) {
    postUnsavedJobs(1);
    author.restartWithEmptyDisk();
    if (isFollowed) {
      followChannels();
    }
    recoverChat();

    assertThat(postAndGetDependencies(NOTES)).extracting(Dependency::channel).containsOnly(CHAT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postDependsOnLastSavedMessageOfAClosedChannel(boolean isRestarted) {
    postSavedJobAndChat();
    Dependency job = postSavedJobAndChat();
    author.restartWithEmptyDisk();
    recoverChat();
    if (isRestarted) {
      author.restartProcess();
      recoverChat();
    }

    assertThat(postAndGetDependencies(CHAT)).isEmpty();
    assertThat(postAndGetDependencies(NOTES)).contains(job).hasSize(2);
    assertThat(postAndGetDependencies(NOTES)).isEmpty();
  }

  @Test
  void postDependsOnMessageOfAClosedChannelThatASavedLengthCovers() {
    long jobId = postMessage(JOBS);
    postMessage(CHAT);
    fleet.advanceTime(5_000);
    Dependency job = getDependency(JOBS, jobId);
    author.restartWithEmptyDisk();
    recoverChat();

    assertThat(postAndGetDependencies(NOTES)).contains(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void postDependsOnWholeSavedFrontierOfARecoveredHeader(boolean isInherited) {
    List<Dependency> frontier = new ArrayList<>();
    for (int index = 0; index < 70; index++) {
      frontier.add(new Dependency(ChannelId.fromName("room" + index), 1, index));
    }
    frontier.addAll(List.of(new Dependency(JOBS, 5, 100), new Dependency(JOBS, 3, 101)));
    MessageHeader header =
        HeaderExtension.setFrontier(
            new MessageHeader(1, 0, List.of()),
            isInherited ? List.of() : frontier,
            isInherited ? frontier : List.of(),
            dependency -> true,
            true);
    author.store.addPost(CHAT, fleet.createPost(10).withHeader(header));
    author.restartProcess();
    recoverChat();
    author.restartWithEmptyDisk();
    recoverChat();

    assertThat(postAndGetDependencies(NOTES)).containsAll(frontier);
  }

  @Test
  void forgetBacklogReleasesDependencyOnAFormerlyClosedChannel() {
    Dependency job = postSavedJobAndChat();
    author.restartWithEmptyDisk();
    recoverChat();
    assertThat(postAndGetDependencies(NOTES)).contains(job);
    chatHolders.forEach(holder -> holder.service.followChannel(JOBS));
    author.service.followChannel(JOBS);
    fleet.advanceTime(90_000);
    assertThat(author.service.findRelease(author.id, job)).isNegative();

    author.service.forgetBacklog(JOBS);
    fleet.advanceTime(90_000);

    assertThat(author.service.findRelease(author.id, job)).isZero();
    assertThat(postAndGetDependencies(ChannelId.fromName("room"))).doesNotContain(job);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void draftBoundExcludesRetriesOfTwoBranches(boolean isChatSignedLater) {
    List<Post> originals = List.of(fleet.createPost(10), fleet.createPost(10));
    jobHolders.forEach(FakeDevice::disconnect);
    for (int index = 0; index < originals.size(); index++) {
      loseStore();
      fleet.linkDevices(author, jobHolders.get(index));
      author.service.postMessage(JOBS, originals.get(index), failure -> {});
      fleet.advanceTime(20_000);
    }
    loseStore();
    originals.forEach(post -> author.service.postMessage(JOBS, post, failure -> {}));
    long jobId = postMessage(JOBS);
    long chatId = postMessage(CHAT);

    fleet.linkToAll(author, jobHolders);
    chatHolders.forEach(holder -> fleet.linkDevices(author, holder, isChatSignedLater ? 500 : 2));
    fleet.advanceTime(20_000);

    Dependency job = getDependency(JOBS, jobId);
    assertThat(job.sequence()).isEqualTo(2);
    assertThat(readHeader(CHAT, chatId).dependencies()).contains(job);
  }

  private Dependency postSavedJobAndChat() {
    long jobId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    postMessage(CHAT);
    fleet.advanceTime(1_000);
    return getDependency(JOBS, jobId);
  }

  private void recoverChat() {
    author.service.followChannel(CHAT);
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(20_000);
  }

  private List<Dependency> postAndGetDependencies(ChannelId channel) {
    author.service.followChannel(channel);
    long postId = postMessage(channel);
    fleet.advanceTime(20_000);
    return readHeader(channel, postId).dependencies();
  }

  /** Returns the id of the last post. */
  private long postJobBacklog() {
    long jobId = 0;
    for (int count = 0; count < 100; count++) {
      Post post = fleet.createPost(20_000);
      author.service.postMessage(JOBS, post, failure -> {});
      jobId = post.id();
    }
    fleet.advanceTime(10_000);
    return jobId;
  }

  private void linkSlowJobHolder() {
    fleet.linkDevices(author, jobHolders.get(0));
    jobHolders.get(0).findLink(author).bulkBytesPerMilli = 100;
  }

  @Test
  void postWaitsForNoChannelThatIsFollowedLater() {
    followUncomparedChannel(0);
    long chatId = postMessage(CHAT);
    for (int index = 1; index <= 30; index++) {
      fleet.advanceTime(500);
      followUncomparedChannel(index);
    }

    assertThat(author.getHolders(chatId)).hasSize(3);
  }

  @Test
  void shortConnectionSavesPostWhileAnotherChannelHasNoCurrentPeer() {
    ChannelId room = ChannelId.fromName("room");
    FakeDevice carrier = fleet.addDevice(DeviceClass.LAPTOP);
    // Without a sync, the carrier never becomes current.
    carrier.store.isSyncFailing = true;
    carrier.service.followChannel(room);
    author.disconnect();
    author.service.followChannel(room);
    fleet.advanceTime(100);
    fleet.linkDevices(author, carrier);
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(500);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(500);

    assertThat(author.service.getChannelStatus(room).isCaughtUp()).isFalse();
    assertThat(author.getHolders(chatId)).hasSize(3);
  }

  /** Follows a channel whose only other carrier never answers. */
  private void followUncomparedChannel(int index) {
    FakeDevice carrier = jobHolders.get(0);
    carrier.findLink(author).filter = frame -> frame instanceof ChannelFrame ? null : frame;
    carrier.service.followChannel(ChannelId.fromName("room" + index));
    fleet.advanceTime(20);
    author.service.followChannel(ChannelId.fromName("room" + index));
  }

  @Test
  void frontierOmitsRestoredDraftThatTheLogHas() {
    Post restored = fleet.createPost(10);
    author.service.postMessage(JOBS, restored, failure -> {});
    Post draft = author.store.getPendingPosts(JOBS).get(0);
    long lastJobId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    author.store.addPost(JOBS, draft);
    author.restartProcess();
    followChannels();
    long chatId = postMessage(CHAT);
    linkToAllHolders();

    assertThat(readHeader(CHAT, chatId).dependencies())
        .containsExactly(getDependency(JOBS, lastJobId));
  }

  @Test
  void postNamesUnsavedDraftOfChannelThatFailsToOpen() {
    author.disconnect();
    author.restartProcess();
    followChannels();
    long jobId = postMessage(JOBS);
    fleet.advanceTime(10);
    author.store.states.remove("post-order");
    author.store.isOpeningFailing = true;
    author.restartProcess();
    author.store.isOpeningFailing = false;
    author.service.followChannel(CHAT);
    author.store.isOpeningFailing = true;
    long chatId = postMessage(CHAT);
    author.store.isOpeningFailing = false;
    followChannels();
    linkToAllHolders();

    assertThat(HeaderExtension.getUnsavedDependencies(readHeader(CHAT, chatId)))
        .extracting(Dependency::tag)
        .containsExactly(getDependency(JOBS, jobId).tag());
  }

  @Test
  void postWaitsForOwnMessagesThatARecoveredHeaderNames() {
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    postMessage(CHAT);
    fleet.advanceTime(1_000);
    loseStore();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(4_000);
    long jobId = postMessage(JOBS);
    fleet.advanceTime(120_000);
    assertThat(author.store.openLog(JOBS).getMessageCount()).isZero();
    assertThat(author.service.getChannelStatus(JOBS).syncState()).isEqualTo(SyncState.BEHIND);

    linkToAllHolders();

    assertThat(getDependency(JOBS, jobId).sequence()).isEqualTo(2);
  }

  @Test
  void forgettingTheBacklogEndsTheWaitForOwnMessages() {
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    postMessage(CHAT);
    fleet.advanceTime(1_000);
    loseStore();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(4_000);
    long jobId = postMessage(JOBS);
    fleet.advanceTime(20_000);
    assertThat(author.service.getHolders(JOBS, jobId)).isEmpty();

    author.service.forgetBacklog(JOBS);
    author.restartProcess();
    followChannels();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(30_000);

    assertThat(author.service.getHolders(JOBS, jobId)).hasSize(3);
  }

  @Test
  void releasesLostPostWhileADraftWaits() {
    Dependency lost = losePosts(1).get(0);
    linkToAllHolders();

    // Each post is still unsynced, and so a draft, during the next tick.
    author.store.syncMillis = 1_500;
    for (int count = 0; count < 70; count++) {
      postMessage(JOBS);
      fleet.advanceTime(1_000);
    }

    assertThat(jobHolders.get(0).service.findRelease(author.id, lost)).isZero();
  }

  @Test
  void releaseNamesTheSavedPostsOfARestoredBackup() {
    postMessage(JOBS);
    fleet.advanceTime(10);
    postMessage(CHAT);
    postMessage(JOBS);
    fleet.advanceTime(2_000);
    Map<String, byte[]> backupStates = Map.copyOf(author.store.states);
    int jobRangeCount = author.store.openLog(JOBS).getRanges().size();
    int chatRangeCount = author.store.openLog(CHAT).getRanges().size();
    Dependency lost = postUnsavedJobs(1).get(0);

    author
        .store
        .getPendingPosts(JOBS)
        .forEach(post -> author.store.markSaved(JOBS, post.id(), List.of()));
    author.store.openLog(JOBS).truncateRanges(jobRangeCount);
    author.store.openLog(CHAT).truncateRanges(chatRangeCount);
    author.store.states.clear();
    author.store.states.putAll(backupStates);
    author.restartProcess();
    followChannels();
    linkToAllHolders();
    fleet.advanceTime(70_000);

    assertThat(jobHolders.get(0).service.findRelease(author.id, lost)).isEqualTo(2);
  }

  @Test
  void releaseOfARefusedPostNamesTheSavedPostsOfTheSameProcess() {
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    long refusedId = postMessage(JOBS);
    long chatId = postMessage(CHAT);
    // A failed sync removes the post from the outbox.
    author.store.markSaved(JOBS, refusedId, List.of());
    fleet.advanceTime(70_000);

    Dependency lost = readHeader(CHAT, chatId).dependencies().get(0);
    assertThat(jobHolders.get(0).service.findRelease(author.id, lost)).isEqualTo(1);
  }

  @Test
  void releasesLostPostOfPausedChannel() {
    Dependency lost = losePosts(1).get(0);
    FakeDevice other = fleet.addDevice(DeviceClass.LAPTOP);
    other.service.followChannel(JOBS);
    fleet.linkToAll(other, jobHolders);
    other.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    fleet.advanceTime(4_000);
    author.service.setPriority(JOBS, FetchPriority.PAUSED);
    linkToAllHolders();
    fleet.advanceTime(70_000);

    assertThat(author.service.getChannelStatus(JOBS).isCaughtUp()).isFalse();
    assertThat(jobHolders.get(0).service.findRelease(author.id, lost)).isZero();
  }

  @Test
  void releasesMoreLostPostsThanOneStatementHolds() {
    List<Dependency> lost = losePosts(5_000);
    linkToAllHolders();
    fleet.advanceTime(70_000);

    assertThat(lost)
        .allMatch(dependency -> jobHolders.get(0).service.findRelease(author.id, dependency) == 0);
  }

  @Test
  void releaseNamesBranchThatWasRecoveredAfterAFork() {
    long savedId = postMessage(JOBS);
    fleet.advanceTime(1_000);
    Dependency saved = getDependency(JOBS, savedId);
    Dependency lost = losePosts(1).get(0);
    fleet.linkToAll(author, fleet.addBystanders(1, DeviceClass.LAPTOP));
    postMessage(JOBS);
    fleet.advanceTime(15_000);
    linkToAllHolders();
    fleet.advanceTime(70_000);

    assertThat(jobHolders.get(0).service.findRelease(author.id, lost)).isZero();
    assertThat(jobHolders.get(0).service.findSurvivingHeads(author.id, lost))
        .containsExactly(saved);
  }

  @Test
  void neverReleasesPostThatWasSavedAfterARestart() {
    Dependency saved = postUnsavedJobs(1).get(0);
    author.restartProcess();
    followChannels();
    linkToAllHolders();
    loseStore();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(200_000);

    assertThat(author.service.findRelease(author.id, saved)).isEqualTo(-1);
  }

  @Test
  void neverReleasesSavedPostOfBusyAuthor() {
    long chatId = 0;
    for (int count = 0; count < 2; count++) {
      postMessage(JOBS);
      chatId = postMessage(CHAT);
      fleet.advanceTime(2_000);
    }
    Dependency saved = readHeader(CHAT, chatId).dependencies().get(0);
    jobHolders.forEach(holder -> holder.store.openLog(JOBS).truncateRanges(1));
    loseStore();
    linkToAllHolders();
    fleet.advanceTime(200_000);

    assertThat(author.service.findRelease(author.id, saved)).isEqualTo(-1);
  }

  @Test
  void dropsRetryOfARecoveredPostOfTheFirstRelease() {
    loseStore();
    List<VerifiedRange> feed = fleet.extendFeed(author.authenticator, null, 1, 10);
    FakeFleet.storeRanges(chatHolders, feed);
    Post original = feed.get(0).range().posts().get(0);
    Post retry = new Post(original.getRetryId(), original.payload());
    author.service.postMessage(CHAT, retry, failure -> {});
    linkToAllHolders();

    assertThat(author.getLog().getPostIds()).containsExactly(original.id());
    assertThat(author.getHolders(retry.id())).hasSize(3);
  }

  /** Returns the dependencies of saved posts in CHAT on {@code postCount} lost posts in JOBS. */
  private List<Dependency> losePosts(int postCount) {
    List<Dependency> lost = postUnsavedJobs(postCount);
    loseStore();
    return lost;
  }

  private List<Dependency> postUnsavedJobs(int postCount) {
    author.links.forEach(
        link ->
            link.filter =
                frame ->
                    frame instanceof ChannelFrame other && other.channel().equals(JOBS)
                        ? null
                        : frame);
    List<Long> chatIds = new ArrayList<>();
    for (int count = 0; count < postCount; count++) {
      postMessage(JOBS);
      chatIds.add(postMessage(CHAT));
    }
    fleet.advanceTime(3_000);
    return chatIds.stream().map(id -> readHeader(CHAT, id).dependencies().get(0)).toList();
  }

  private void loseStore() {
    author.restartWithEmptyDisk();
    followChannels();
  }

  private void followChannels() {
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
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
}
