package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.protocol.channel.FetchPriority;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Posts that are signed again in a channel with caches, under the model of random histories. */
class CacheHistoryTest {
  private static final int DEVICE_COUNT = 6;
  private static final int MAX_BYTES = 8_192;

  private final ModelChannel channel = new ModelChannel("crew", null);
  private World world;
  private Device author;
  private Device reader;

  @BeforeEach
  void startDevices(@TempDir Path directory) throws IOException {
    world = new World(new Random(1), DEVICE_COUNT, directory, null);
    world.channels.add(channel);
    for (int index = 0; index < DEVICE_COUNT; index++) {
      world.devices.add(new Device(world, index));
    }
    world.devices.forEach(Device::bringOnline);
    world.devices.forEach(
        device -> device.application.followChannel(channel, FetchPriority.NORMAL, 0));
    author = world.devices.get(2);
    reader = world.devices.get(3);
    author.application.limitChannel(channel, MAX_BYTES);
    world.runFor(30_000);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void cacheDeliversNoRetryAfterDroppingItsTombstone() throws IOException {
    reader.application.limitChannel(channel, MAX_BYTES);
    world.runFor(30_000);
    ModelPost first = postMessages(1, 10).get(0);
    for (int round = 0; round < 5; round++) {
      postMessages(30, 1_000);
    }
    assertThat(reader.application.deviceReader.deliveredPosts.get(first.index)).isTrue();
    recoverAuthor();

    submitPosts(List.of(first));

    checkPromises();
  }

  @Test
  void cacheReportsGapForRetryThatItsAuthorCannotCheck() throws IOException {
    reader.application.limitChannel(channel, MAX_BYTES);
    channel.recordPolicy(1);
    String policy = RetentionPolicies.signPolicy(world.authority, channel.name, 1, 1);
    world.awaitResult(author.getNode().applyRetention(channel.name, policy));
    world.runFor(30_000);
    ModelPost first = postMessages(1, 10).get(0);
    for (int round = 0; round < 5; round++) {
      postMessages(30, 1_000);
    }
    world.devices.forEach(device -> device.freezeProcess(false));
    world.runFor(TimeUnit.DAYS.toMillis(2));
    checkPromises();
    recoverAuthor();
    StreamReader stream = reader.application.deviceReader;
    stream.readToEnd();
    long previousErrorCount = stream.prunedErrorCount;

    submitPosts(List.of(first));
    stream.readToEnd();
    ModelPost next = postMessages(1, 10).get(0);

    checkPromises();
    // The cache cannot know that the withheld post is a repeat.
    assertThat(stream.prunedErrorCount).isGreaterThan(previousErrorCount);
    assertThat(stream.deliveredPosts.get(next.index)).isTrue();
  }

  @Test
  void pagesOfPeerOmitRetryThatSharesASignatureWithANewPost() throws IOException {
    reader.application.followChannel(channel, FetchPriority.ON_DEMAND, 0);
    ModelPost first = postMessages(1, 10).get(0);
    postMessages(30, 1_000);
    recoverAuthor();
    author.setDisconnected(true);
    submitPosts(List.of(createPost(10), first));
    author.setDisconnected(false);
    world.runFor(30_000);

    int pagedCount = 0;
    HistoryQuery query = HistoryQuery.NEWEST.withPreview().withLimit(5);
    for (String before = null; pagedCount == 0 || before != null; ) {
      History page =
          world.awaitResult(
              reader
                  .getNode()
                  .readHistory(channel.name, before == null ? query : query.withBefore(before)));
      pagedCount += page.messages().size();
      before = page.next();
    }

    assertThat(pagedCount).isEqualTo(world.posts.size());
    checkPromises();
  }

  @Test
  void pagesOfPeerKeepPostWhoseRetryIsStoredWithoutAnOffset() throws IOException {
    reader.application.limitChannel(channel, 8 * MAX_BYTES);
    world.runFor(30_000);
    ModelPost first = postMessages(1, 10).get(0);
    postMessages(30, 3_000);
    recoverAuthor();
    submitPosts(List.of(first));

    PageCheck pages = new PageCheck(world, reader, channel, HistoryQuery.NEWEST.withPreview());

    assertThat(pages.posts).contains(first);
    checkPromises();
  }

  /** A store that has recovered a post knows no holders of it, and so signs its retry. */
  private void recoverAuthor() throws IOException {
    author.killProcess();
    author.replaceStore(false);
    author.bringOnline();
    world.runFor(60_000);
  }

  private ModelPost createPost(int payloadBytes) {
    StringBuilder text = new StringBuilder("post#" + world.posts.size() + " ");
    world.random.ints(payloadBytes, 'A', 'Z').forEach(text::appendCodePoint);
    return world.addPost(author, channel, text.toString());
  }

  private List<ModelPost> postMessages(int postCount, int payloadBytes) {
    List<ModelPost> posts = new ArrayList<>();
    while (posts.size() < postCount) {
      posts.add(createPost(payloadBytes));
    }
    submitPosts(posts);
    return posts;
  }

  /** Waits until the caches have evicted what exceeds their limits. */
  private void submitPosts(List<ModelPost> posts) {
    world.awaitResult(author.application.submitPosts(posts));
    world.runFor(10_000);
  }

  private void checkPromises() throws IOException {
    new QuietPeriod(world, world.devices).runChecks();
    assertThat(world.violations).isEmpty();
  }
}
