package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FakeSignatures;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.retention.RetentionPolicy;
import io.balticrelay.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader has a message that names a post in another channel, whose holders are offline. */
class DependencyEvidenceTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addFollower(DeviceClass.PHONE);
  private final FakeDevice reader = fleet.addFollower(DeviceClass.PHONE);
  private final List<FakeDevice> chatHolders = fleet.addMesh(3);
  private final List<FakeDevice> jobHolders = fleet.addBystanders(3, DeviceClass.LAPTOP);

  @ParameterizedTest
  @ValueSource(strings = {"holder", "forgetBacklog", "revocation"})
  void staysBehindAcrossRestartUntilRemedy(String remedy) {
    postJobAndChat(true);
    linkReader();
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
    reader.restartProcess();
    linkReader();
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);

    switch (remedy) {
      case "holder" -> fleet.linkDevices(reader, jobHolders.get(0));
      case "forgetBacklog" -> reader.service.forgetBacklog(JOBS);
      default -> reader.revokedMembers.add(author.id);
    }
    fleet.advanceTime(20_000);
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
    reader.restartProcess();
    linkReader();
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void forgottenDependencyHidesNoLaterPostWithItsSequenceNumber() {
    postJobAndChat(true);
    linkReader();
    reader.service.forgetBacklog(JOBS);
    jobHolders.forEach(FakeDevice::restartWithEmptyDisk);
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    author.restartWithEmptyDisk();
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(30_000);
    author.service.forgetBacklog(JOBS);
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);

    author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    fleet.advanceTime(20_000);
    author.postMessage();
    fleet.advanceTime(30_000);

    assertThat(author.store.openLog(JOBS).getHeads(author.id).get(0).sequence()).isEqualTo(1);
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void claimsNothingAtTheEndOfABacklogThatHasPostponedTheScan() {
    postJobAndChat(true);
    FakeDevice source = fleet.addDevice(DeviceClass.LAPTOP);
    source.service.followChannel(JOBS);
    for (int index = 0; index < 1_000; index++) {
      FakeAuthenticator signer = FakeAuthenticator.createForIndex(1_000 + index, fleet.scheduler);
      Post post = fleet.createPost(1_000);
      source.store.openLog(JOBS).appendRange(signer.signPosts(JOBS, 1, Hash.ZERO, List.of(post)));
    }
    fleet.linkDevices(source, fleet.addDevice(DeviceClass.LAPTOP));
    fleet.advanceTime(20_000);
    reader.service.followChannel(JOBS);
    reader.service.setPriority(CHAT, FetchPriority.PAUSED);
    fleet.linkToAll(reader, List.of(source, chatHolders.get(1)));
    source.findLink(reader).bulkBytesPerMilli = 50;
    fleet.advanceTime(2_500);
    reader.service.setPriority(CHAT, FetchPriority.NORMAL);
    fleet.advanceTime(1_500);
    source.findLink(reader).bulkBytesPerMilli = 1_000_000;

    for (int index = 0; index < 1_000; index++) {
      fleet.advanceTime(10);
      assertThat(getJobsState()).isNotEqualTo(SyncState.CURRENT);
    }

    assertThat(reader.store.openLog(JOBS).getMessageCount()).isEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {13_000, 14_000, 15_000})
  void claimsNothingIfAPostponedScanReplacesACandidateWithTheNext(int waitMillis) {
    FakeDevice source = fleet.addDevice(DeviceClass.LAPTOP);
    source.service.followChannel(JOBS);
    for (int index = 0; index < 2_000; index++) {
      FakeAuthenticator signer = FakeAuthenticator.createForIndex(1_000 + index, fleet.scheduler);
      Post post = fleet.createPost(1_000);
      source.store.openLog(JOBS).appendRange(signer.signPosts(JOBS, 1, Hash.ZERO, List.of(post)));
    }
    fleet.linkDevices(source, fleet.addDevice(DeviceClass.LAPTOP));
    author.service.followChannel(JOBS);
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    FakeDevice partialHolder = fleet.addDevice(DeviceClass.LAPTOP);
    partialHolder.service.followChannel(JOBS);
    fleet.linkToAll(author, jobHolders);
    fleet.linkToAll(author, chatHolders);
    fleet.linkDevices(author, partialHolder);
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(20_000);
    reader.service.followChannel(JOBS);
    fleet.linkDevices(reader, source);
    source.findLink(reader).bulkBytesPerMilli = 30;
    fleet.advanceTime(1_000);
    for (int index = 0; index < 2; index++) {
      author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
      fleet.advanceTime(1_000);
      author.postMessage();
      fleet.advanceTime(1_000);
      partialHolder.disconnect();
    }
    fleet.advanceTime(waitMillis);
    fleet.linkDevices(reader, partialHolder);
    fleet.advanceTime(2_580);
    source.findLink(reader).bulkBytesPerMilli = 1_000_000;

    for (int index = 0; index < 1_000; index++) {
      fleet.advanceTime(10);
      assertThat(getJobsState()).isNotEqualTo(SyncState.CURRENT);
    }

    assertThat(reader.store.openLog(JOBS).getMessageCount()).isEqualTo(2_001);
  }

  @Test
  void ignoresUnsavedDependency() {
    postJobAndChat(false);
    linkReader();
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void ignoresDependencyThatSinceExcludes() {
    postJobAndChat(true);
    reader.service.followChannel(JOBS);
    reader.service.setSince(JOBS, author.getLog().getNewestHeader().timestampMillis());
    linkReader();
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void findsDependencyThatALoweredSinceIncludes() {
    ignoresDependencyThatSinceExcludes();

    reader.service.setSince(JOBS, 0);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void keepsDependencyOfALiveHeaderAcrossRestart() {
    reader.service.followChannel(JOBS);
    fleet.linkDevices(reader, chatHolders.get(1));
    postJobAndChat(true);
    fleet.advanceTime(2_000);
    assertThat(reader.getLog().getMessageCount()).isEqualTo(1);

    reader.restartProcess();
    linkReader();

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsLaterDependencyOfALiveHeaderWhileAnEarlierOneIsMissing(boolean isRestarted) {
    reader.service.followChannel(JOBS);
    fleet.linkDevices(reader, chatHolders.get(1));
    postJobAndChat(true);
    FakeDevice firstJobHolder = fleet.addDevice(DeviceClass.PHONE);
    firstJobHolder.service.followChannel(JOBS);
    jobHolders
        .get(0)
        .store
        .openLog(JOBS)
        .getRanges()
        .forEach(firstJobHolder.store.openLog(JOBS)::appendRange);
    assertThat(firstJobHolder.store.openLog(JOBS).getMessageCount()).as("copied jobs").isEqualTo(1);
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
    author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    fleet.advanceTime(3_000);
    author.postMessage();
    fleet.advanceTime(2_000);
    author.disconnect();
    if (isRestarted) {
      reader.restartProcess();
      reader.service.followChannel(CHAT);
      reader.service.followChannel(JOBS);
    }

    fleet.linkDevices(reader, firstJobHolder);
    fleet.advanceTime(30_000);

    assertThat(reader.store.openLog(JOBS).getMessageCount()).isEqualTo(1);
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
    fleet.linkDevices(reader, jobHolders.get(0));
    fleet.advanceTime(20_000);
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
  }

  @Test
  void keepsDependencyAcrossRestartBeforeTheNextTick() {
    postJobAndChat(true);
    FakeDevice neighbor = fleet.addDevice(DeviceClass.PHONE);
    neighbor.service.followChannel(JOBS);
    reader.service.followChannel(JOBS);
    fleet.linkDevices(reader, neighbor);
    fleet.advanceTime(30_000);
    fleet.linkDevices(reader, chatHolders.get(1));
    for (int count = 0; count < 5_000 && reader.getLog().getMessageCount() == 0; count++) {
      fleet.advanceTime(1);
    }
    assertThat(reader.getLog().getMessageCount()).isEqualTo(1);

    reader.restartProcess();
    linkReader();

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @ParameterizedTest
  @ValueSource(strings = {"holder", "forgetBacklog", "revocation"})
  void dependencyOnAShorterBranchIsEvidence(String remedy) {
    List<Post> posts = List.of(fleet.createPost(10), fleet.createPost(10));
    reader
        .store
        .openLog(JOBS)
        .appendRange(author.authenticator.signPosts(JOBS, 1, Hash.ZERO, posts));

    staysBehindAcrossRestartUntilRemedy(remedy);
  }

  @Test
  void dependencyOnAShorterBranchIsEvidenceUnderARetentionPolicy() {
    reader.service.followChannel(JOBS);
    reader.service.applyRetention(
        JOBS,
        new RetentionPolicy(1, 30)
            .signStatement(
                JOBS,
                subject -> FakeSignatures.signAsAuthority(Statement.SIGNATURE_KIND, subject)));

    dependencyOnAShorterBranchIsEvidence("holder");
  }

  @ParameterizedTest
  @ValueSource(strings = {"holder", "forgetBacklog"})
  void dependencyFarBelowTheFeedsEndIsEvidence(String remedy) {
    Hash previousHash = Hash.ZERO;
    for (int sequence = 1; sequence <= 1_100; sequence += 10) {
      List<Post> posts = Stream.generate(() -> fleet.createPost(10)).limit(10).toList();
      VerifiedRange range = author.authenticator.signPosts(JOBS, sequence, previousHash, posts);
      reader.store.openLog(JOBS).appendRange(range);
      previousHash = range.getLastHash();
    }
    postJobAndChat(true);
    linkReader();
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
    reader.store.openLog(JOBS).tagSearchCount = 0;
    fleet.advanceTime(120_000);
    assertThat(reader.store.openLog(JOBS).tagSearchCount).isBetween(1, 3);

    if (remedy.equals("holder")) {
      fleet.linkDevices(reader, jobHolders.get(0));
    } else {
      reader.service.forgetBacklog(JOBS);
    }
    fleet.advanceTime(10_000);

    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
  }

  @ParameterizedTest
  @CsvSource({"true,holder", "false,holder", "true,forgetBacklog"})
  void messageWithoutTimestampGivesUnknownUnderSince(boolean isSavedLength, String remedy) {
    jobHolders.get(0).service.followChannel(JOBS);
    long timeMillis = fleet.scheduler.getWallTimeMillis();
    MessageHeader header = new MessageHeader(timeMillis, timeMillis, List.of());
    MessageHeader complete = HeaderExtension.setFrontier(header, List.of(), List.of(), true);
    Post job = fleet.createPost(10).withHeader(complete);
    jobHolders
        .get(0)
        .store
        .openLog(JOBS)
        .appendRange(author.authenticator.signPosts(JOBS, 1, Hash.ZERO, List.of(job)));
    storeChatMessage(
        isSavedLength
            ? HeaderExtension.setSaveState(
                complete, HeaderExtension.encodeSaveState(List.of(), 0, Map.of(JOBS, 1L)))
            : HeaderExtension.setFrontier(
                header, List.of(new Dependency(JOBS, 1, job.getTag())), List.of(), true));
    fleet.advanceTime(60_000);
    for (int startCount = 0; startCount < 2; startCount++) {
      reader.restartProcess();
      reader.service.followChannel(JOBS);
      reader.service.setSince(JOBS, timeMillis + 30_000);
      linkReader();
      assertThat(getJobsState()).isEqualTo(SyncState.UNKNOWN);
    }

    if (remedy.equals("holder")) {
      fleet.linkDevices(reader, jobHolders.get(0));
    } else {
      reader.service.forgetBacklog(JOBS);
    }
    fleet.advanceTime(20_000);

    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
    assertThat(reader.store.openLog(JOBS).getMessageCount()).isZero();
  }

  @Test
  void keepsDependencyThatAHigherOneOnAnotherBranchFollows() {
    List<Post> longerBranch = List.of(fleet.createPost(10), fleet.createPost(10));
    long timeMillis = fleet.scheduler.getWallTimeMillis();
    MessageHeader header = new MessageHeader(timeMillis, timeMillis, List.of());
    for (Dependency job :
        List.of(
            new Dependency(JOBS, 1, fleet.createPost(10).getTag()),
            new Dependency(JOBS, 2, longerBranch.get(1).getTag()))) {
      storeChatMessage(HeaderExtension.setFrontier(header, List.of(job), List.of(), true));
    }
    reader.service.followChannel(JOBS);
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(30_000);
    FakeDevice holder = jobHolders.get(0);
    holder.service.followChannel(JOBS);
    holder
        .store
        .openLog(JOBS)
        .appendRange(author.authenticator.signPosts(JOBS, 1, Hash.ZERO, longerBranch));

    fleet.linkDevices(reader, holder);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsDependencyOfAnAuthorThatHasForkedOnlyTheNamedFeed(boolean isReaderLinked) {
    postJobAndChat(true);
    if (isReaderLinked) {
      linkReader();
    }
    jobHolders.forEach(FakeDevice::disconnect);
    List<FakeDevice> newHolders = fleet.addBystanders(3, DeviceClass.LAPTOP);
    newHolders.forEach(holder -> holder.service.followChannel(JOBS));
    restartAuthorWithEmptyDisk(newHolders);
    for (int index = 0; index < 2; index++) {
      author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
      fleet.advanceTime(60_000);
    }
    fleet.linkDevices(author, chatHolders.get(0));
    fleet.advanceTime(20_000);
    author.postMessage();
    fleet.advanceTime(20_000);
    if (!isReaderLinked) {
      fleet.linkDevices(reader, chatHolders.get(1));
      fleet.advanceTime(20_000);
      reader.service.followChannel(JOBS);
    }
    fleet.advanceTime(30_000);

    fleet.linkDevices(reader, newHolders.get(0));
    fleet.advanceTime(30_000);

    assertThat(reader.getLog().getMessageCount()).isEqualTo(2);
    assertThat(reader.store.openLog(JOBS).getMessageCount()).isEqualTo(2);
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
    jobHolders.get(0).restartProcess();
    jobHolders.get(0).service.followChannel(JOBS);
    fleet.linkDevices(reader, jobHolders.get(0));
    fleet.advanceTime(30_000);
    assertThat(getJobsState()).isEqualTo(SyncState.CURRENT);
  }

  private void storeChatMessage(MessageHeader header) {
    Post post = fleet.createPost(10).withHeader(header);
    FakeFleet.storeRanges(
        chatHolders, List.of(author.authenticator.signPosts(CHAT, 1, Hash.ZERO, List.of(post))));
  }

  @Test
  void newFollowFindsDependencyInAnArchive() {
    archiveChat();

    reader.service.followChannel(JOBS);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
    assertThat(reader.store.listOpenLogs()).doesNotContain(CHAT);
  }

  @Test
  void newFollowReadsAnUnchangedLogOnlyForAChannelThatItNames() {
    archiveChat();
    reader.service.followChannel(ChannelId.fromName("first"));
    fleet.advanceTime(5_000);
    FakeLog chatLog = reader.getLog();
    chatLog.rangeReadCount = 0;

    reader.service.followChannel(ChannelId.fromName("second"));
    fleet.advanceTime(5_000);
    assertThat(chatLog.rangeReadCount).isZero();

    reader.service.followChannel(JOBS);
    fleet.advanceTime(30_000);
    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @Test
  void newFollowReadsALogThatHasChangedSinceTheLastScan() {
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(5_000);
    reader.service.followChannel(ChannelId.fromName("first"));
    postJobAndChat(true);
    fleet.advanceTime(30_000);

    reader.service.followChannel(JOBS);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  private void archiveChat() {
    postJobAndChat(true);
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(30_000);
    reader.service.unfollowChannel(CHAT);
    fleet.advanceTime(30_000);
    reader.restartProcess();
    fleet.linkDevices(reader, fleet.addDevice(DeviceClass.LAPTOP));
    fleet.advanceTime(30_000);
    assertThat(reader.store.listOpenLogs()).doesNotContain(CHAT);
  }

  @Test
  void savedLengthKeepsTheTimestampOfALowerDependency() {
    postJobAndChat(true);
    linkReader();
    fleet.linkDevices(author, chatHolders.get(0));
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(15_000);
    author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    author.postMessage();
    fleet.advanceTime(30_000);

    reader.service.setSince(JOBS, 1);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFollowReadsBackFromAHeaderThatMarksNoDependencyAsSaved(boolean isInherited) {
    long timeMillis = fleet.scheduler.getWallTimeMillis();
    List<Dependency> job = List.of(new Dependency(JOBS, 1, 1).withTimestamp(timeMillis - 1));
    MessageHeader header = new MessageHeader(timeMillis, timeMillis, List.of());
    Post naming =
        fleet.createPost(10).withHeader(HeaderExtension.setFrontier(header, job, List.of(), true));
    Post inheriting =
        fleet
            .createPost(10)
            .withHeader(
                HeaderExtension.setFrontier(
                    header, List.of(), isInherited ? job : List.of(), isInherited));
    VerifiedRange signed =
        author.authenticator.signPosts(CHAT, 1, Hash.ZERO, List.of(naming, inheriting));
    FakeFleet.storeRanges(List.of(reader), List.of(signed));
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(30_000);
    assertThat(reader.getLog().getMessageCount()).isEqualTo(2);

    reader.service.followChannel(JOBS);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
  }

  @ParameterizedTest
  @CsvSource({"10,4000", "5000,4000", "10,10000"})
  void newFollowReadsIncompleteFrontiersAsRanges(int payloadBytes, int messageCount) {
    long timeMillis = fleet.scheduler.getWallTimeMillis();
    List<Dependency> job = List.of(new Dependency(JOBS, 1, 1).withTimestamp(timeMillis - 1));
    MessageHeader header = new MessageHeader(timeMillis, timeMillis, List.of());
    List<VerifiedRange> feed = new ArrayList<>();
    for (int index = 0; index < messageCount; index++) {
      List<Dependency> direct = index == 1 ? job : List.of();
      Post post =
          fleet
              .createPost(payloadBytes)
              .withHeader(HeaderExtension.setFrontier(header, direct, List.of(), false));
      Hash previousHash = index == 0 ? Hash.ZERO : feed.get(index - 1).getLastHash();
      feed.add(author.authenticator.signPosts(CHAT, index + 1, previousHash, List.of(post)));
    }
    FakeFleet.storeRanges(List.of(reader, chatHolders.get(1)), feed);
    chatHolders.get(1).disconnect();
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(30_000);
    reader.getLog().rangeReadCount = 0;

    reader.service.followChannel(JOBS);
    fleet.advanceTime(30_000);

    assertThat(getJobsState()).isEqualTo(SyncState.BEHIND);
    assertThat(reader.getLog().rangeReadCount).isLessThan(100);
  }

  @Test
  @ExpectedFailure(
      bug = "an own message that was recovered from one peer counts as saved",
      failurePattern = "Expecting actual not to be null")
  void signsPostAfterLossOfARecoveredUnsavedMessage() {
    long postId = postAfterLossOfRecoveredMessage();

    assertThat(author.getLog().findOwnPost(postId)).isNotNull();
  }

  @Test
  void signsPostAfterLossOfARecoveredUnsavedMessageOnceTheBacklogIsForgotten() {
    long postId = postAfterLossOfRecoveredMessage();

    author.service.forgetBacklog(CHAT);
    fleet.advanceTime(30_000);

    assertThat(author.getLog().findOwnPost(postId)).isNotNull();
  }

  private long postAfterLossOfRecoveredMessage() {
    fleet.linkDevices(author, reader);
    author.postMessage();
    fleet.advanceTime(20_000);
    restartAuthorWithEmptyDisk(List.of(reader));
    author.disconnect();
    author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    FakeDevice jobHolder = jobHolders.get(0);
    jobHolders.forEach(FakeDevice::disconnect);
    jobHolder.service.followChannel(JOBS);
    fleet.linkDevices(author, jobHolder);
    author.findLink(jobHolder).filter =
        frame -> frame instanceof ChannelFrame named && named.channel().equals(CHAT) ? null : frame;
    fleet.advanceTime(20_000);
    restartAuthorWithEmptyDisk(List.of(jobHolder, chatHolders.get(0)));
    long postId = author.postMessage();
    fleet.advanceTime(90_000);
    return postId;
  }

  private void restartAuthorWithEmptyDisk(List<FakeDevice> peers) {
    author.restartWithEmptyDisk();
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
    fleet.linkToAll(author, peers);
    fleet.advanceTime(20_000);
  }

  private void postJobAndChat(boolean isSaved) {
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    author.service.followChannel(JOBS);
    fleet.advanceTime(4_000);
    fleet.linkDevices(author, chatHolders.get(0));
    fleet.linkToAll(author, isSaved ? jobHolders : List.of());
    fleet.advanceTime(15_000);
    author.service.postMessage(JOBS, fleet.createPost(10), failure -> {});
    fleet.advanceTime(200);
    author.postMessage();
    fleet.advanceTime(200);
    author.disconnect();
  }

  private void linkReader() {
    reader.service.followChannel(CHAT);
    reader.service.followChannel(JOBS);
    fleet.linkDevices(reader, chatHolders.get(1));
    fleet.advanceTime(30_000);
    assertThat(reader.getLog().getMessageCount()).isEqualTo(1);
  }

  private SyncState getJobsState() {
    return reader.service.getChannelStatus(JOBS).syncState();
  }
}
