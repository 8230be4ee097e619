package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.replication.RecruitFrame;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An author that has lost its store releases exactly the posts that no member will supply. */
class LostDependencyTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> chatHolders = fleet.addMesh(3);
  private final List<FakeDevice> jobHolders = fleet.addBystanders(3, DeviceClass.LAPTOP);

  @BeforeEach
  void startFleet() {
    jobHolders.forEach(holder -> holder.service.followChannel(JOBS));
    followChannels();
    fleet.advanceTime(4_000);
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true"})
  void releasesLostPostAfterTheLossOfState(boolean isChatFollowed, boolean isRestartedAgain) {
    Dependency lost = loseUnsavedJob();
    loseState();
    if (isRestartedAgain) {
      author.restartProcess();
    }
    if (isChatFollowed) {
      author.service.followChannel(CHAT);
    }
    author.service.followChannel(JOBS);
    fleet.linkToAll(author, chatHolders);
    fleet.linkToAll(author, jobHolders);
    fleet.advanceTime(90_000);

    assertThat(author.service.findRelease(author.id, lost)).isEqualTo(1);
  }

  @Test
  void releasesNoSavedPostAfterTheLossOfState() {
    Dependency saved = loseSavedJob();
    loseState();
    followChannels();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(200_000);

    assertThat(author.service.findRelease(author.id, saved)).isNegative();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forgetBacklogReleasesPostThatAPublishedLengthCovers(boolean isRestarted) {
    Dependency saved = loseSavedJob();
    fleet.advanceTime(200_000);
    assertThat(author.service.findRelease(author.id, saved)).isNegative();

    author.service.forgetBacklog(JOBS);
    if (isRestarted) {
      fleet.advanceTime(1_000);
      author.restartProcess();
      followChannels();
      fleet.linkToAll(author, chatHolders);
    }
    fleet.advanceTime(200_000);

    assertThat(author.service.findRelease(author.id, saved)).isZero();
  }

  /** Returns the dependency of a recovered post in chat, which the feed's last header omits. */
  private Dependency loseUnsavedJob() {
    postMessage(JOBS);
    fleet.advanceTime(1_000);
    jobHolders.forEach(FakeDevice::disconnect);
    author.links.forEach(
        link -> link.filter = frame -> frame instanceof RecruitFrame ? null : frame);
    Dependency lost = postJobAndChat();
    postMessage(JOBS);
    postMessage(CHAT);
    fleet.advanceTime(1_000);
    recoverChat();
    return lost;
  }

  /** Returns a job that was saved after a recovered post had named it. */
  private Dependency loseSavedJob() {
    Dependency saved = postJobAndChat();
    fleet.advanceTime(2_000);
    recoverChat();
    return saved;
  }

  private Dependency postJobAndChat() {
    postMessage(JOBS);
    long chatId = postMessage(CHAT);
    fleet.advanceTime(1_000);
    FakeLog log = author.getLog();
    return log.readPost(log.findOwnPost(chatId)).header().dependencies().get(0);
  }

  private void recoverChat() {
    author.restartWithEmptyDisk();
    followChannels();
    fleet.linkToAll(author, chatHolders);
    fleet.advanceTime(5_000);
  }

  private void loseState() {
    author.store.states.clear();
    author.restartProcess();
  }

  private void followChannels() {
    author.service.followChannel(CHAT);
    author.service.followChannel(JOBS);
  }

  private long postMessage(ChannelId channel) {
    Post post = fleet.createPost(10);
    author.service.postMessage(channel, post, failure -> {});
    return post.id();
  }
}
