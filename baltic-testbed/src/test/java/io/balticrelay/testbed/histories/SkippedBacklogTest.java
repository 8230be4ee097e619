package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a returning cache skips a backlog, and what its readers are told. */
class SkippedBacklogTest {
  private static final int DEVICE_COUNT = 6;
  private static final int MAX_BYTES = 1 << 20;
  private static final int PAYLOAD_BYTES = 10_000;
  private static final int LARGE_BACKLOG_COUNT = 300;

  /** Stands for {@code PRUNED} among sequence numbers. */
  private static final long GAP = -1;

  private final ModelChannel channel = new ModelChannel("crew", null);
  private World world;
  private Device author;
  private Device cache;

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
    cache = world.devices.get(3);
    cache.application.limitChannel(channel, MAX_BYTES);
    world.runFor(15_000);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void newCacheReportsSkipToResumedReader() {
    Cursor cursor = cache.getNode().subscribe(channel.name, Cursor.START).getResumeCursor();

    missBacklog(LARGE_BACKLOG_COUNT);

    List<Long> sequences = startReader(cache.getNode().subscribe(channel.name, cursor), cursor);
    assertThat(sequences).startsWith(GAP).endsWith((long) LARGE_BACKLOG_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsSkipToReaderOfEmptyChannel(boolean isDeviceStream) {
    world.runFor(60_000);
    List<Long> sequences =
        startReader(
            isDeviceStream
                ? cache.getNode().subscribeAll(Cursor.START)
                : cache.getNode().subscribe(channel.name, Cursor.START),
            Cursor.START);

    missBacklog(LARGE_BACKLOG_COUNT);

    assertThat(sequences).startsWith(GAP).endsWith((long) LARGE_BACKLOG_COUNT);
  }

  @Test
  void reportsNoGapToReaderThatStartsAfterSkip() {
    missBacklog(LARGE_BACKLOG_COUNT);

    assertThat(readFromStart()).doesNotContain(GAP, 1L).endsWith((long) LARGE_BACKLOG_COUNT);
  }

  @Test
  void fetchesFittingBacklogOfUnknownAuthor() {
    missBacklog(70);

    assertThat(readFromStart()).hasSize(70).doesNotContain(GAP);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 1_000})
  void downloadsOnlyTheNewestPartAfterOneGap(int mbitPerSecond) {
    postMessages(1, PAYLOAD_BYTES);
    List<Long> sequences = readFromStart();
    cache.host.setLink(new AccessLink(mbitPerSecond, mbitPerSecond, 10, 0));
    long startBytes = cache.host.getReceivedBytes();

    missBacklog(LARGE_BACKLOG_COUNT);

    assertThat(cache.host.getReceivedBytes() - startBytes).isLessThan(MAX_BYTES);
    assertThat(sequences).containsOnlyOnce(GAP).endsWith(LARGE_BACKLOG_COUNT + 1L);
    for (int index = 1; index < sequences.size(); index++) {
      if (sequences.get(index) != GAP && sequences.get(index - 1) != GAP) {
        assertThat(sequences.get(index)).isEqualTo(sequences.get(index - 1) + 1);
      }
    }
  }

  @Test
  @ExpectedFailure(
      bug = "without the hash of its offset, a cursor looks like one from before a restore",
      failurePattern = "to start with: .-1L")
  void reportsEvictionToReaderThatLagsFarBehind() {
    postMessages(1, PAYLOAD_BYTES);
    Cursor cursor =
        world
            .awaitResult(
                cache.getNode().subscribe(channel.name, Cursor.START).readNext(Cursor.START))
            .get(0)
            .cursor();
    cache.application.limitChannel(channel, MAX_BYTES / 4);
    for (int batchCount = 0; batchCount < 16; batchCount++) {
      postMessages(500, 10);
    }

    assertThat(startReader(cache.getNode().subscribe(channel.name, cursor), cursor))
        .startsWith(GAP);
  }

  private void missBacklog(int postCount) {
    cache.setDisconnected(true);
    postMessages(postCount, PAYLOAD_BYTES);
    cache.setDisconnected(false);
    world.runFor(25_000);
  }

  private void postMessages(int postCount, int payloadBytes) {
    List<ModelPost> posts = new ArrayList<>();
    while (posts.size() < postCount) {
      StringBuilder text = new StringBuilder("post#" + world.posts.size() + " ");
      world.random.ints(payloadBytes, '!', '~').forEach(text::appendCodePoint);
      posts.add(world.addPost(author, channel, text.toString()));
    }
    world.awaitResult(author.application.submitPosts(posts));
    world.runFor(15_000);
  }

  private List<Long> readFromStart() {
    return startReader(cache.getNode().subscribe(channel.name, Cursor.START), Cursor.START);
  }

  /** Returns a list that receives each sequence number and each {@link #GAP}. */
  private List<Long> startReader(Subscription subscription, Cursor cursor) {
    List<Long> sequences = new ArrayList<>();
    readBatches(subscription, cursor, sequences);
    world.runFor(1_000);
    return sequences;
  }

  private void readBatches(Subscription subscription, Cursor cursor, List<Long> sequences) {
    world.addCallback(
        subscription.readNext(cursor),
        (messages, failure) -> {
          if (failure == null) {
            messages.stream().map(Message::sequence).forEach(sequences::add);
            readBatches(subscription, messages.get(messages.size() - 1).cursor(), sequences);
          } else if (failure instanceof BalticException e && e.getResumeCursor() != null) {
            sequences.add(GAP);
            readBatches(subscription, e.getResumeCursor(), sequences);
          }
        });
  }
}
