package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.encodeText;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.state.IncompleteChannels;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.DiskStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Writes an author's messages into the store of a stopped device, in any order of channels. */
public final class LogFixture {
  private final DeviceIdentity author;
  private final Map<String, List<VerifiedRange>> feeds = new TreeMap<>();
  private final Path dataDirectory;
  private String lastChannel;

  public LogFixture(Path dataDirectory) {
    this(dataDirectory, Authority.fromSeed(1).enrollDevice(DeviceClass.PHONE));
  }

  public LogFixture(Path dataDirectory, DeviceIdentity author) {
    this.dataDirectory = dataDirectory;
    this.author = author;
  }

  /** Returns a writer of the same messages into another device's store. */
  public LogFixture copyTo(Path otherDirectory) {
    LogFixture copy = new LogFixture(otherDirectory, author);
    copy.feeds.putAll(feeds);
    return copy;
  }

  public MemberId getAuthor() {
    return author.getMemberId();
  }

  /**
   * Signs one range. Each payload is its timestamp, and the first depends on all other channels.
   */
  public void signMessages(String channel, long... timestamps) {
    List<Dependency> dependencies = new ArrayList<>();
    feeds.forEach(
        (name, feed) -> {
          MessageRange head = feed.get(feed.size() - 1).range();
          if (!name.equals(channel)) {
            dependencies.add(
                new Dependency(
                    ChannelId.fromName(name),
                    head.getLastSequence(),
                    head.posts().get(head.posts().size() - 1).getTag()));
          }
        });
    List<Post> posts = new ArrayList<>();
    for (long timestamp : timestamps) {
      MessageHeader header =
          new MessageHeader(timestamp, timestamp, posts.isEmpty() ? dependencies : List.of());
      posts.add(
          new Post(timestamp, header, ByteBuffer.wrap(encodeText(String.valueOf(timestamp)))));
    }
    appendPosts(channel, posts);
  }

  /** Signs a message as earlier releases did if no other channel had advanced since the last. */
  void signWithoutDependencies(String channel, long timestamp) {
    MessageHeader header = new MessageHeader(timestamp, timestamp, List.of());
    ByteBuffer payload = ByteBuffer.wrap(encodeText(String.valueOf(timestamp)));
    appendPosts(channel, List.of(new Post(timestamp, header, payload)));
  }

  /** Signs one message as the node does: with direct and inherited, timed dependencies. */
  void signWithFrontier(String channel, long timestamp) {
    List<Dependency> frontier = new ArrayList<>();
    feeds.forEach(
        (name, feed) -> {
          MessageRange head = feed.get(feed.size() - 1).range();
          Post post = head.posts().get(head.posts().size() - 1);
          if (!name.equals(channel)) {
            frontier.add(
                new Dependency(ChannelId.fromName(name), head.getLastSequence(), post.getTag())
                    .withTimestamp(post.header().timestampMillis()));
          }
        });
    boolean isInherited = channel.equals(lastChannel);
    MessageHeader header =
        HeaderExtension.setFrontier(
            new MessageHeader(timestamp, timestamp, List.of()),
            isInherited ? List.of() : frontier,
            isInherited ? frontier : List.of(),
            true);
    ByteBuffer payload = ByteBuffer.wrap(encodeText(String.valueOf(timestamp)));
    appendPosts(channel, List.of(new Post(timestamp, header, payload)));
  }

  /** Signs the post {@code postId} as an author does that lacks a part of its feed. */
  void signPossibleRepeat(String channel, long postId, long timestamp) {
    MessageHeader header =
        new MessageHeader(
            timestamp,
            timestamp,
            List.of(),
            0,
            HeaderExtension.encodeRepeatMarks(true, false, List.of()));
    ByteBuffer payload = ByteBuffer.wrap(encodeText(String.valueOf(postId)));
    appendPosts(channel, List.of(new Post(postId, header, payload)));
  }

  private void appendPosts(String channel, List<Post> posts) {
    lastChannel = channel;
    List<VerifiedRange> feed = feeds.computeIfAbsent(channel, name -> new ArrayList<>());
    VerifiedRange last = feed.isEmpty() ? null : feed.get(feed.size() - 1);
    feed.add(
        author.signRange(
            ChannelId.fromName(channel),
            last == null ? 1 : last.range().getLastSequence() + 1,
            last == null ? Hash.ZERO : last.getLastHash(),
            posts));
  }

  public List<VerifiedRange> getRanges(String channel) {
    return feeds.get(channel);
  }

  public void storeMessages(String... channels) throws IOException, InterruptedException {
    updateLogs(channels, (name, log) -> getRanges(name).forEach(log::appendRange));
  }

  /** Stores only the last range, as when peers have pruned its predecessors. */
  public void storeAfterGap(String channel) throws IOException, InterruptedException {
    VerifiedRange last = getRanges(channel).get(getRanges(channel).size() - 1);
    MessageRange range = last.range();
    FeedFloor floor =
        new FeedFloor(author.getCredential(), range.firstSequence() - 1, range.previousHash(), 0);
    updateLogs(
        new String[] {channel},
        (name, log) -> {
          log.addFloor(floor, true);
          log.appendRange(last);
        });
  }

  /** Like {@link #storeAfterGap}, but as commit d823aec did: without a gap's offset. */
  void storeAfterUnmarkedGap(String channel, boolean isMigrated)
      throws IOException, InterruptedException {
    VerifiedRange last = getRanges(channel).get(getRanges(channel).size() - 1);
    MessageRange range = last.range();
    FeedFloor floor =
        new FeedFloor(author.getCredential(), range.firstSequence() - 1, range.previousHash(), 0);
    updateLogs(
        new String[] {channel},
        (name, log) -> {
          log.addFloor(floor, false);
          log.appendRange(last);
          if (isMigrated) {
            log.addFloor(floor.withReason(FeedFloor.Reason.PRUNED), false);
          }
        });
  }

  /** Adds the floor at the end of a range, as when peers have pruned up to there. */
  void storePrunedFloor(String channel, int rangeIndex) throws IOException, InterruptedException {
    storeFloor(channel, rangeIndex, FeedFloor.Reason.PRUNED);
  }

  /** Adds the floor at the end of a range, as {@code since} does. */
  void storeExcludedFloor(String channel, int rangeIndex) throws IOException, InterruptedException {
    storeFloor(channel, rangeIndex, FeedFloor.Reason.EXCLUDED);
  }

  void storeLastRange(String channel) throws IOException, InterruptedException {
    VerifiedRange last = getRanges(channel).get(getRanges(channel).size() - 1);
    updateLogs(new String[] {channel}, (name, log) -> log.appendRange(last));
  }

  /** Records that {@code channel} has not been current since the last floor was added. */
  void markIncomplete(String channel) throws IOException, InterruptedException {
    updateStore(
        store ->
            new IncompleteChannels(store.getState())
                .onFloorAdded(Set.of(ChannelId.fromName(channel))));
  }

  private void storeFloor(String channel, int rangeIndex, FeedFloor.Reason reason)
      throws IOException, InterruptedException {
    VerifiedRange range = getRanges(channel).get(rangeIndex);
    long timeMillis = range.range().posts().get(range.hashes().size() - 1).header().clock();
    FeedFloor floor =
        new FeedFloor(
            author.getCredential(), range.getEnd().sequence(), range.getLastHash(), timeMillis);
    updateLogs(
        new String[] {channel},
        (name, log) -> log.addFloor(floor.withReason(reason), reason == FeedFloor.Reason.PRUNED));
  }

  /** Returns the oldest post of the outbox, which then counts as saved. */
  Post markDraftSaved(String channel) throws IOException, InterruptedException {
    ChannelId id = ChannelId.fromName(channel);
    List<Post> drafts = new ArrayList<>();
    updateStore(
        store -> {
          drafts.addAll(store.getOutbox().getPendingPosts(id));
          store
              .getOutbox()
              .markSaved(
                  id,
                  drafts.get(0).id(),
                  List.of(new MemberId(1), new MemberId(2), new MemberId(3)));
        });
    return drafts.get(0);
  }

  public void pruneMessages(String... channels) throws IOException, InterruptedException {
    // The first call seals the active segment, and may leave it to the second.
    for (int index = 0; index < 2; index++) {
      updateLogs(channels, (name, log) -> log.pruneBefore(log.getAppendPosition()));
    }
  }

  /** Like {@link #pruneMessages}, in a cache whose tombstones are limited by {@code maxBytes}. */
  void evictMessages(String channel, long maxBytes) throws IOException, InterruptedException {
    for (int index = 0; index < 2; index++) {
      updateLogs(
          new String[] {channel},
          (name, log) -> {
            log.evictMessages(maxBytes);
            log.pruneBefore(log.getAppendPosition());
          });
    }
  }

  public void markCache(String channel) throws IOException, InterruptedException {
    updateStore(store -> store.markCache(ChannelId.fromName(channel)));
  }

  private void updateLogs(String[] channels, BiConsumer<String, ChannelLog> update)
      throws IOException, InterruptedException {
    updateStore(
        store -> {
          for (String channel : channels) {
            update.accept(channel, store.openLog(ChannelId.fromName(channel)));
          }
        });
  }

  private void updateStore(Consumer<DiskStore> update) throws IOException, InterruptedException {
    BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    MemberId self = DeviceIdentity.loadIdentity(dataDirectory).getMemberId();
    try (DiskStore store =
        DiskStore.open(dataDirectory.resolve("store"), self, tasks::add, tasks::add)) {
      update.accept(store);
      CompletableFuture<StoreException> sync = new CompletableFuture<>();
      store.syncWrites(sync::complete);
      while (!sync.isDone() || !tasks.isEmpty()) {
        tasks.take().run();
      }
      assertThat(sync).isCompletedWithValue(null);
    }
  }
}
