package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An extension is saved only by three other members that hold the log. */
class PolicySavingTest extends RetentionFixture {
  private static final String TEXT = "saved-post";

  private List<Device> holders;

  @BeforeEach
  void saveUnderShortPeriod() throws IOException {
    startDevices(7);
    holders = getDevices(4, 5, 6);
    refuseRecruitments();
    followChannel(holders);
    savePost(TEXT);
    setRetention(author, 1);
    holders.forEach(Device::closeProcess);
    getDevices(0, 1, 3).forEach(device -> setPriority(device, FetchPriority.PAUSED));
    world.runFor(10_000);
  }

  private void setPriority(Device device, FetchPriority priority) {
    world.awaitResult(
        device.getNode().followChannel(CHANNEL, ChannelOptions.DEFAULT.withPriority(priority)));
  }

  private boolean awaitPolicySaved() {
    return awaitLongCall(author.getNode().awaitChangesSaved(CHANNEL, TIMEOUT));
  }

  @Test
  void pausedFollowersSaveNoExtensionUntilTheyHoldTheLog() {
    setRetention(author, 30);
    assertThat(getDevices(0, 1, 3)).noneMatch(device -> hasText(device, TEXT));
    assertThat(awaitPolicySaved()).isFalse();

    getDevices(0, 1, 3).forEach(device -> setPriority(device, FetchPriority.NORMAL));

    assertThat(awaitPolicySaved()).isTrue();
    assertThat(getDevices(0, 1, 3)).allMatch(device -> hasText(device, TEXT));
  }

  @Test
  void restartedNodeStillWaitsForHolders() {
    setRetention(author, 0);
    author.closeProcess();
    author.bringOnline();
    world.runFor(10_000);
    assertThat(awaitPolicySaved()).isFalse();

    holders.forEach(Device::bringOnline);

    assertThat(awaitPolicySaved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newFollowerWithoutTheEarlierPolicySavesNoExtensionAtEmptyLogs(boolean hasOwnPost)
      throws IOException {
    long version = world.awaitResult(author.getNode().getHistoryFloor(CHANNEL)).retentionVersion();
    author = world.devices.get(3);
    List<Device> earlierFollowers = getDevices(0, 1, 2, 3);
    earlierFollowers.forEach(Device::closeProcess);
    for (Device device : earlierFollowers) {
      device.replaceStore(false);
      device.bringOnline();
    }
    earlierFollowers.forEach(device -> setPriority(device, FetchPriority.NORMAL));
    world.runFor(60_000);
    for (Device device : earlierFollowers) {
      ChannelProgress progress =
          world.awaitResult(device.getNode().getStatus()).channels().get(CHANNEL);
      assertThat(progress.isCaughtUp()).isTrue();
      assertThat(progress.messageCount()).isZero();
    }
    if (hasOwnPost) {
      savePost("own post");
    }
    String policy =
        RetentionPolicies.signPolicy(
            world.authority, CHANNEL, 30, world.getTimeMillis(), Map.of(version, 1));
    world.awaitResult(author.getNode().applyRetention(CHANNEL, policy));
    assertThat(awaitPolicySaved()).isFalse();

    holders.forEach(Device::bringOnline);

    assertThat(awaitPolicySaved()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyLogNeedsAHolderOfTheEarlierPolicy(boolean isRestarted) {
    String channel = "empty";
    holders.forEach(Device::bringOnline);
    getDevices(2, 4, 5, 6)
        .forEach(each -> world.awaitResult(each.getNode().followChannel(channel)));
    world.runFor(30_000);
    applyPolicy(channel, RetentionPolicies.signPolicy(world.authority, channel, 1, 1));
    assertThat(awaitLongCall(author.getNode().awaitChangesSaved(channel, TIMEOUT))).isTrue();
    author.closeProcess();
    holders.forEach(Device::closeProcess);
    author.bringOnline();
    getDevices(0, 1, 3).forEach(each -> world.awaitResult(each.getNode().followChannel(channel)));
    world.runFor(60_000);

    applyPolicy(
        channel, RetentionPolicies.signPolicy(world.authority, channel, 30, 2, Map.of(1L, 1)));
    if (isRestarted) {
      author.closeProcess();
      author.bringOnline();
    }
    world.runFor(60_000);
    assertThat(awaitLongCall(author.getNode().awaitChangesSaved(channel, TIMEOUT))).isFalse();

    holders.get(0).bringOnline();
    world.runFor(30_000);
    assertThat(awaitLongCall(author.getNode().awaitChangesSaved(channel, TIMEOUT))).isTrue();
  }

  private void applyPolicy(String channel, String policy) {
    world.awaitResult(author.getNode().applyRetention(channel, policy));
  }

  @Test
  void policyWithoutARecordIsExtendedInAnEmptyChannel() {
    String channel = "empty";
    getDevices(0, 1, 2, 3)
        .forEach(each -> world.awaitResult(each.getNode().followChannel(channel)));
    for (String policy :
        List.of(
            RetentionPolicies.signPolicy(world.authority, channel, 7, 1),
            RetentionPolicies.signPolicy(world.authority, channel, 30, 2, Map.of(1L, 7)))) {
      world.runFor(30_000);
      world.awaitResult(author.getNode().applyRetention(channel, policy));

      assertThat(awaitLongCall(author.getNode().awaitChangesSaved(channel, TIMEOUT))).isTrue();
    }
  }
}
