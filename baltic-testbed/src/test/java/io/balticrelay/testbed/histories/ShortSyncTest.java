package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticNode.SyncResult;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.sync.LastWriterWinsMap;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A complete result of {@code syncChannels} lets the application close its node. */
class ShortSyncTest extends PrivateChannelFixture {
  private static final String OPEN_CHANNEL = "crew";
  private static final Duration TIMEOUT = Duration.ofSeconds(18);

  private SyncResult syncChannels(Device device) {
    return world.awaitResult(device.getNode().syncChannels(TIMEOUT));
  }

  private void isolateDevice(Device device) {
    world.network.setPartition(new Event.Partition(0, List.of(List.of(device.index))));
  }

  private void endPartition() {
    world.network.setPartition(null);
  }

  private void followOpenChannel() {
    world.devices.forEach(
        device -> world.awaitResult(device.getNode().followChannel(OPEN_CHANNEL)));
    world.runFor(SETTLE_MILLIS);
  }

  private PostReceipt postOpenText(Device author, String text) {
    return author.getNode().postMessage(OPEN_CHANNEL, text.getBytes(StandardCharsets.UTF_8));
  }

  private ChannelProgress getProgress(Device device, String name) {
    return world.awaitResult(device.getNode().getStatus()).channels().get(name);
  }

  private long countOpenMessages(Device device) {
    return world
        .awaitResult(device.getNode().getStatus())
        .channels()
        .get(OPEN_CHANNEL)
        .messageCount();
  }

  private void addBothMembers() {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    saveText(creator, "before");
  }

  @Test
  void removalReachesTheAuthorsBeforeTheSyncCompletes() throws IOException {
    addBothMembers();
    isolateDevice(creator);
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    CompletableFuture<SyncResult> sync = creator.getNode().syncChannels(TIMEOUT);
    world.runFor(500);
    assertThat(sync).isNotDone();
    endPartition();
    assertThat(world.awaitResult(sync).isComplete()).isTrue();
    creator.killProcess();
    saveText(member, "after");
    assertThat(readTexts(newcomer)).containsExactly("before");
  }

  /** No carrier is online at the removal, so only recruits can keep it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineRemovalIsSavedAtRecruitsAfterARestart(boolean isUnfollowed) throws IOException {
    for (Device device : List.of(member, newcomer)) {
      addMember(device);
      followChannel(device);
    }
    world.runFor(SETTLE_MILLIS);
    member.closeProcess();
    newcomer.closeProcess();
    creator.setDisconnected(true);
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    assertThat(world.awaitResult(creator.getNode().awaitChangesSaved(channel, TIMEOUT))).isFalse();
    if (isUnfollowed) {
      world.awaitResult(creator.getNode().unfollowChannel(channel));
    }
    creator.killProcess();
    world.runFor(SETTLE_MILLIS);
    creator.startProcess(true);
    assertThat(syncChannels(creator).isComplete()).isTrue();
    creator.killProcess();
    member.bringOnline();
    newcomer.bringOnline();
    saveText(member, "after");
    assertThat(readTexts(newcomer)).isEmpty();
  }

  @Test
  void savedRemovalNeedsNoHolderAfterARestart() {
    addBothMembers();
    world.awaitResult(creator.getNode().removeChannelMember(channel, newcomer.id));
    world.runFor(5_000);
    assertThat(world.awaitResult(creator.getNode().awaitChangesSaved(channel, TIMEOUT))).isTrue();
    creator.closeProcess();
    creator.startProcess(true);
    assertThat(world.awaitResult(creator.getNode().awaitChangesSaved(channel, TIMEOUT))).isTrue();
  }

  @Test
  void policyIsUnsavedUntilThreeOthersHaveIt() throws IOException {
    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    member.setDisconnected(true);
    String policy = RetentionPolicies.signPolicy(world.authority, OPEN_CHANNEL, 30, 1);
    world.awaitResult(member.getNode().applyRetention(OPEN_CHANNEL, policy));
    member.killProcess();
    member.startProcess(true);
    assertThat(world.awaitResult(member.getNode().syncChannels(Duration.ZERO)).unsavedCount())
        .isOne();
    assertThat(syncChannels(member).isComplete()).isTrue();
    member.killProcess();
    world.awaitResult(newcomer.getNode().followChannel(OPEN_CHANNEL));
    world.runFor(SETTLE_MILLIS);
    assertThat(world.awaitResult(newcomer.getNode().getHistoryFloor(OPEN_CHANNEL)).retentionDays())
        .isEqualTo(30);
  }

  @Test
  void attachmentIsSavedBeforeTheSyncCompletes() {
    followOpenChannel();
    CompletableFuture<String> put =
        member
            .getNode()
            .getAttachments()
            .putStream(
                OPEN_CHANNEL,
                new ByteArrayInputStream(new byte[2_000_000]),
                (doneBytes, totalBytes) -> {});
    assertThat(syncChannels(member).isComplete()).isTrue();
    member.setDisconnected(true);
    assertThat(put).isCompleted();
    assertThat(world.awaitResult(member.getNode().getAttachments().awaitSaved(put.join())))
        .hasSize(3);
  }

  @Test
  void syncAfterAnUnnoticedOutageFetchesTheMissedPost() {
    followOpenChannel();
    isolateDevice(member);
    world.awaitResult(postOpenText(creator, "alert").saved());
    world.runFor(1_000);
    endPartition();
    assertThat(syncChannels(member).isComplete()).isTrue();
    member.setDisconnected(true);
    try (Subscription stream = member.getNode().subscribe(OPEN_CHANNEL, Cursor.START)) {
      assertThat(decodeTexts(world.awaitResult(stream.readAvailable()))).containsExactly("alert");
    }
  }

  @Test
  void syncWithoutFetchedChannelsWaitsForALink() {
    member.setDisconnected(true);
    isolateDevice(member);
    assertThat(syncChannels(member).isCaughtUp()).isFalse();
  }

  @Test
  void syncWaitsForTheDecryptionOfACredentialGrant() {
    sendDirectMessage();
    member.startProcess(true);
    assertThat(syncChannels(member).isComplete()).isTrue();
    assertThat(readTexts(member)).containsExactly("direct");
  }

  @Test
  void shortProcessesAddUpToTheDelayOfACredentialGrant() {
    sendDirectMessage();
    for (int processIndex = 0; processIndex < 3; processIndex++) {
      member.startProcess(false);
      world.runFor(SHORT_CONNECTION_MILLIS);
      member.closeProcess();
    }
    member.startProcess(false);
    world.runFor(SHORT_CONNECTION_MILLIS);
    assertThat(world.awaitResult(member.getNode().getStatus()).channels().get(channel).access())
        .isEqualTo(ChannelAccess.READABLE);
    assertThat(readTexts(member)).containsExactly("direct");
  }

  private void sendDirectMessage() {
    member.setDisconnected(true);
    world.awaitResult(member.getNode().followChannel(channel));
    member.closeProcess();
    world.awaitResult(creator.getNode().addChannelMember(channel, member.credential));
    saveText(creator, "direct");
    creator.closeProcess();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shortSessionsKeepAChannelWithinItsLimit(boolean hasHeldMessages) {
    long maxBytes = 8 << 20;
    followOpenChannel();
    if (hasHeldMessages) {
      world.awaitResult(postOpenText(creator, "to hand over").saved());
      world.runFor(5_000);
    }
    member.setDisconnected(true);
    world.awaitResult(
        member
            .getNode()
            .followChannel(OPEN_CHANNEL, ChannelOptions.DEFAULT.withMaxBytes(maxBytes)));
    world.devices.forEach(device -> device.host.setLink(new AccessLink(1_000, 1_000, 1, 0)));
    for (int sessionIndex = 0; sessionIndex < 20; sessionIndex++) {
      List<byte[]> payloads = new ArrayList<>();
      while (payloads.size() < 12) {
        payloads.add(new byte[60_000]);
        world.random.nextBytes(payloads.get(payloads.size() - 1));
      }
      world.awaitResult(creator.getNode().postAll(OPEN_CHANNEL, payloads).last().saved());
      world.runFor(2_000);
      assertThat(syncChannels(member).isComplete()).isTrue();
      member.setDisconnected(true);
    }
    world.runFor(10_000);
    assertThat(getProgress(member, OPEN_CHANNEL).budget().storedBytes())
        .isLessThan(maxBytes * 9 / 8);
  }

  @Test
  void syncIsIncompleteWhileAHeaderNamesAMissingSavedPost() throws IOException {
    Device staleHolder = newcomer;
    Device chatHolder = world.devices.get(0);
    // Neither becomes a replica of the other's channel.
    world.awaitResult(staleHolder.getNode().setMetered(true));
    world.awaitResult(chatHolder.getNode().setMetered(true));
    for (Device device : List.of(creator, member, staleHolder)) {
      world.awaitResult(device.getNode().followChannel(OPEN_CHANNEL));
    }
    for (Device device : List.of(creator, member, chatHolder)) {
      world.awaitResult(device.getNode().followChannel("chat"));
    }
    world.runFor(SETTLE_MILLIS);
    member.setDisconnected(true);
    staleHolder.setDisconnected(true);
    chatHolder.setDisconnected(true);
    List<Device> jobHolders = addDevices(2);
    world.awaitResult(postOpenText(creator, "job").saved());
    chatHolder.setDisconnected(false);
    world.awaitResult(creator.getNode().postMessage("chat", new byte[1]).saved());
    world.runFor(10_000);
    jobHolders.forEach(Device::closeProcess);
    List.of(creator, world.devices.get(1), world.devices.get(5)).forEach(Device::closeProcess);
    staleHolder.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    assertThat(getProgress(staleHolder, OPEN_CHANNEL).isCaughtUp()).isTrue();
    assertThat(syncChannels(member).isCaughtUp()).isFalse();
    assertThat(getProgress(member, OPEN_CHANNEL).syncState()).isEqualTo(SyncState.BEHIND);
  }

  private List<Device> addDevices(int deviceCount) throws IOException {
    List<Device> devices = new ArrayList<>();
    while (devices.size() < deviceCount) {
      Device device = new Device(world, world.devices.size());
      world.devices.add(device);
      devices.add(device);
      device.bringOnline();
    }
    world.runFor(SETTLE_MILLIS);
    return devices;
  }

  @Test
  void savedLengthsReachTheHoldersBeforeTheSyncCompletes() {
    followOpenChannel();
    world.devices.forEach(device -> world.awaitResult(device.getNode().followChannel("chat")));
    world.runFor(SETTLE_MILLIS);
    for (int sessionIndex = 0; sessionIndex < 2; sessionIndex++) {
      member.setDisconnected(true);
      world.awaitResult(postOpenText(member, "job").stored());
      world.awaitResult(member.getNode().postMessage("chat", new byte[1]).stored());
      assertThat(syncChannels(member).isComplete()).isTrue();
      member.setDisconnected(true);
      world.runFor(10_000);
      assertThat(creator.getVirtualNode().listStatements("chat"))
          .isNotEmpty()
          .containsAll(member.getVirtualNode().listStatements("chat"));
    }
  }

  @Test
  void syncWaitsForADigestThatWasJustAttached() {
    followOpenChannel();
    for (Device device : world.devices) {
      if (device != member) {
        LastWriterWinsMap map = new LastWriterWinsMap(world::getTimeMillis);
        map.put("gate", new byte[] {4});
        world.awaitResult(device.getNode().attachDigest(OPEN_CHANNEL, map));
      }
    }
    world.runFor(SETTLE_MILLIS);
    LastWriterWinsMap map = new LastWriterWinsMap(world::getTimeMillis);
    world.awaitResult(member.getNode().attachDigest(OPEN_CHANNEL, map));
    assertThat(getProgress(member, OPEN_CHANNEL).isCaughtUp()).isFalse();
    assertThat(syncChannels(member).isComplete()).isTrue();
    assertThat(map.get("gate")).containsExactly(4);
  }

  @Test
  void followEndsARunningEviction() {
    followOpenChannel();
    world.awaitResult(postOpenText(creator, "kept").saved());
    world.runFor(5_000);
    member.setDisconnected(true);
    CompletableFuture<Boolean> eviction =
        member.getNode().evictChannel(OPEN_CHANNEL, Duration.ofMinutes(10));
    world.runFor(1_000);
    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    world.awaitResult(member.getNode().unfollowChannel(OPEN_CHANNEL));
    member.setDisconnected(false);
    world.runFor(SETTLE_MILLIS);
    assertThat(eviction).isCompletedWithValue(false);
    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    assertThat(countOpenMessages(member)).isOne();
  }

  @Test
  void unfollowedOnDemandChannelIsNotFetchedAfterARestart() {
    member.setDisconnected(true);
    followOpenChannel();
    world.awaitResult(
        member
            .getNode()
            .followChannel(
                OPEN_CHANNEL, ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND)));
    world.awaitResult(postOpenText(creator, "backlog").saved());
    world.awaitResult(postOpenText(member, "bye").stored());
    world.awaitResult(member.getNode().unfollowChannel(OPEN_CHANNEL));
    member.closeProcess();
    member.startProcess(true);
    assertThat(syncChannels(member).isComplete()).isTrue();
    world.runFor(5_000);
    member.setDisconnected(true);
    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    assertThat(countOpenMessages(member)).isOne();
    assertThat(countOpenMessages(creator)).isEqualTo(2);
  }

  @Test
  void soleFollowerConfirmsAPolicyAtARecruit() {
    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    String policy = RetentionPolicies.signPolicy(world.authority, OPEN_CHANNEL, 30, 1);
    world.awaitResult(member.getNode().applyRetention(OPEN_CHANNEL, policy));

    assertThat(world.awaitResult(member.getNode().confirmRetention(OPEN_CHANNEL))).isTrue();
  }

  @Test
  void syncBringsTheKeyOfAnOnDemandChannel() {
    newcomer.closeProcess();
    addMember(newcomer);
    saveText(creator, "secret");
    creator.closeProcess();
    newcomer.startProcess(true);
    world.awaitResult(
        newcomer
            .getNode()
            .followChannel(channel, ChannelOptions.DEFAULT.withPriority(FetchPriority.ON_DEMAND)));

    assertThat(syncChannels(newcomer).isComplete()).isTrue();

    assertThat(getProgress(newcomer, channel).access()).isEqualTo(ChannelAccess.READABLE);
  }

  @Test
  void syncFetchesNoChannelThatWasUnfollowedOffline() {
    followOpenChannel();
    world.devices.forEach(device -> device.host.setLink(new AccessLink(1_000, 1_000, 1, 0)));
    member.setDisconnected(true);
    world.awaitResult(member.getNode().unfollowChannel(OPEN_CHANNEL));
    world.awaitResult(postOpenText(creator, "later").saved());

    assertThat(syncChannels(member).isComplete()).isTrue();
    world.runFor(300);
    member.setDisconnected(true);

    world.awaitResult(member.getNode().followChannel(OPEN_CHANNEL));
    assertThat(countOpenMessages(member)).isZero();
  }
}
