package io.balticrelay.protocol.messaging;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Posts with one id that an author makes in several channels within one millisecond. */
class SharedPostIdTest {
  private static final ChannelId CHAT = FakeFleet.CHANNEL;
  private static final ChannelId JOBS = ChannelId.fromName("jobs");
  private static final ChannelId SAFETY = ChannelId.fromName("safety");
  private static final List<ChannelId> CHANNELS = List.of(JOBS, CHAT, SAFETY);

  private final FakeFleet fleet = new FakeFleet(1);
  private final FakeDevice author = fleet.addDevice(DeviceClass.PHONE);
  private final List<FakeDevice> holders = fleet.addMesh(3);
  private final Post alert = fleet.createPost(10);

  @BeforeEach
  void startFleet() {
    holders.forEach(holder -> CHANNELS.forEach(holder.service::followChannel));
    CHANNELS.forEach(author.service::followChannel);
    fleet.advanceTime(4_000);
    fleet.linkToAll(author, holders);
    fleet.advanceTime(4_000);
  }

  @Test
  void successorNamesThePostThatFollowsItsPredecessor() {
    CHANNELS.forEach(channel -> postMessage(channel, alert));
    fleet.advanceTime(1_000);
    Post successor = postMessage(CHAT, fleet.createPost(10));
    fleet.advanceTime(1_000);

    assertThat(readHeader(CHAT, successor).dependencies())
        .extracting(Dependency::channel)
        .containsExactly(SAFETY);
  }

  @Test
  void dependenciesOfOneHeaderHaveDistinctTags() {
    author.disconnect();
    CHANNELS.forEach(channel -> postMessage(channel, alert));
    fleet.linkToAll(author, holders);
    fleet.advanceTime(4_000);

    assertThat(HeaderExtension.getDependencies(readHeader(SAFETY, alert)))
        .hasSize(2)
        .extracting(Dependency::tag)
        .doesNotHaveDuplicates();
  }

  @Test
  void timestampsOfAFeedDoNotDecreaseAndLeadTheClockByLessThanTheChannelCount() {
    long nowMillis = fleet.scheduler.getWallTimeMillis();
    for (int count = 0; count < 50; count++) {
      Post post = fleet.createPost(10);
      CHANNELS.forEach(channel -> postMessage(channel, post));
    }
    Post successor = postMessage(SAFETY, fleet.createPost(10));
    fleet.advanceTime(4_000);

    assertThat(readHeader(SAFETY, successor).timestampMillis()).isEqualTo(nowMillis + 2);
  }

  private Post postMessage(ChannelId channel, Post post) {
    author.service.postMessage(channel, post, failure -> {});
    return post;
  }

  private MessageHeader readHeader(ChannelId channel, Post post) {
    FakeLog log = author.store.openLog(channel);
    return log.readPost(log.findOwnPost(post.id())).header();
  }
}
