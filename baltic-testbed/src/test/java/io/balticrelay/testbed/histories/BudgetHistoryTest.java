package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.RetentionPolicies;
import io.balticrelay.node.Subscription;
import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.HeaderExtension;
import io.balticrelay.testbed.workload.Event;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that random histories with budgets have found, as fixed steps under the same model. */
class BudgetHistoryTest {
  private static final int DEVICE_COUNT = 6;
  private static final int MAX_BYTES = 8_192;

  private final ModelChannel channel = new ModelChannel("crew", null);
  private World world;
  private Device author;
  private Device phone;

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
    phone = world.devices.get(3);
    world.runFor(10_000);
  }

  @AfterEach
  void releaseDevices() {
    world.devices.forEach(Device::releaseProcess);
    world.engine.close();
  }

  @Test
  void requestToAcknowledgeEvictedPostsAddsNoGap() throws IOException {
    phone.application.limitChannel(channel, MAX_BYTES);
    checkPromises();
    List<Device> holders = new ArrayList<>(world.devices);
    holders.removeAll(List.of(author, phone, world.devices.get(0)));
    holders.forEach(Device::closeProcess);
    postAndRead(author, 60, phone);
    postAndRead(world.devices.get(0), 20, phone);

    phone.killProcess();
    phone.bringOnline();
    world.runFor(30_000);

    checkPromises();
    assertThat(phone.application.getReader(channel).deliveredPosts.cardinality()).isEqualTo(80);
  }

  @Test
  void olderBranchThatPassesAnEvictedFloorFollowsAGap() throws IOException {
    phone.application.limitChannel(channel, MAX_BYTES);
    checkPromises();
    postAndRead(author, 60, phone);
    Device soleHolder = world.devices.get(0);
    List.of(1, 3, 4, 5).forEach(index -> world.devices.get(index).closeProcess());
    postAndRead(author, 30, author);
    soleHolder.closeProcess();
    author.killProcess();
    author.replaceStore(false);
    world.devices.stream().filter(device -> device != soleHolder).forEach(Device::bringOnline);
    world.runFor(60_000);
    // The phone's floor ends within the sequence numbers that both branches use.
    postAndRead(author, 25, phone);

    checkPromises();

    assertThat(phone.application.getReader(channel).deliveredPosts.get(89)).isTrue();
  }

  @Test
  void cursorThatSurvivesLossOfStoreIsToldOfPrunedFeed() throws IOException {
    applyRetention();

    assertReadFailsAfterPruningAndLossOfStore(Reason.PRUNED);
  }

  @Test
  void cursorBehindGapOfLostStoreIsRejected() throws IOException {
    applyRetention();
    phone.closeProcess();
    postAndRead(author, 1, author);
    skipHours(48);
    phone.bringOnline();
    world.runFor(30_000);

    assertReadFailsAfterPruningAndLossOfStore(Reason.OFFSET_MISMATCH);
  }

  private void applyRetention() {
    channel.recordPolicy(1);
    String policy = RetentionPolicies.signPolicy(world.authority, channel.name, 1, 1);
    world.awaitResult(author.getNode().applyRetention(channel.name, policy));
    world.runFor(30_000);
  }

  /** The reader has had only the phone's own posts, which reach the peers late and so are kept. */
  private void assertReadFailsAfterPruningAndLossOfStore(Reason expectedReason) throws IOException {
    phone.application.followChannel(channel, FetchPriority.ON_DEMAND, 0);
    phone.setDisconnected(true);
    postAndRead(phone, 2, phone);
    phone.closeProcess();
    postAndRead(author, 2, author);
    skipHours(48);
    phone.bringOnline();
    world.runFor(30_000);
    List<Message> ownMessages = readAfter(Cursor.START);
    assertThat(ownMessages).hasSize(2);
    phone.closeProcess();
    postAndRead(author, 1, author);

    phone.replaceStore(false);
    phone.bringOnline();
    world.runFor(30_000);
    phone.application.followChannel(channel, FetchPriority.NORMAL, 0);
    world.runFor(30_000);

    assertThatThrownBy(() -> readAfter(ownMessages.get(1).cursor()))
        .isInstanceOfSatisfying(
            BalticException.class,
            failure -> assertThat(failure.getReason()).isEqualTo(expectedReason));
  }

  @Test
  void postFollowsOwnPostInEvictedChannel() throws IOException {
    postAndRead(phone, 1, phone);
    phone.application.evictChannel(channel);
    world.runFor(120_000);
    ModelChannel other = followOtherChannel();
    List<Dependency> dependencies = recordDependencies(phone);

    ModelPost post = world.addPost(phone, other, "post#" + world.posts.size());
    world.runFor(10_000);
    world.awaitResult(phone.application.submitPosts(List.of(post)));
    world.runFor(10_000);

    assertThat(dependencies)
        .extracting(Dependency::channel)
        .containsOnly(ChannelId.fromName(channel.name));
  }

  @Test
  void dependencyOnDraftOfDamagedFeedIsAboveEveryFloor() {
    ModelChannel other = followOtherChannel();
    phone.application.limitChannel(channel, MAX_BYTES);
    postAndRead(author, 30, phone);
    long lastTimestampMillis = world.posts.get(29).timestampMillis;
    author.setDisconnected(true);
    author.hasDiskFault = true;
    author.isUnreadable = path -> path.toString().contains(".segment");
    for (int second = 0; second < 15; second++) {
      CompletableFuture<?> unused = author.getNode().readHistory(channel.name, HistoryQuery.NEWEST);
      world.runFor(1_000);
    }
    author.isUnreadable = path -> false;
    for (ModelChannel target : List.of(channel, other)) {
      ModelPost post = world.addPost(author, target, "post#" + world.posts.size());
      world.awaitResult(author.application.submitPosts(List.of(post)));
    }
    List<Dependency> dependencies = recordDependencies(author);

    author.setDisconnected(false);
    world.runFor(60_000);

    // The highest floor that the phone can have is at post 30.
    assertThat(dependencies)
        .isNotEmpty()
        .noneMatch(
            dependency ->
                dependency.sequence() <= 30
                    && dependency.draftTimestampMillis() <= lastTimestampMillis);
  }

  @Test
  void offlinePostKeepsItsClockAfterPowerLoss() throws IOException {
    author.closeProcess();
    postAndRead(phone, 1, phone);
    author.startProcess(true);
    ModelPost post = world.addPost(author, channel, "post#" + world.posts.size());
    world.awaitResult(author.application.submitPosts(List.of(post)));
    List<Long> clocks = new ArrayList<>();
    world.frameRewriters.put(
        author,
        frame -> {
          if (frame instanceof GossipFrame gossip && gossip.range().author().equals(author.id)) {
            clocks.add(gossip.range().posts().get(0).header().clock());
          }
          return frame;
        });
    author.setDisconnected(false);
    for (int waitMillis = 0; clocks.isEmpty() && waitMillis < 30_000; waitMillis++) {
      world.runFor(1);
    }
    long firstClock = clocks.get(0);
    clocks.clear();

    for (Device device : world.devices) {
      device.losePower();
    }
    world.devices.stream().filter(device -> device != author).forEach(Device::bringOnline);
    world.runFor(10_000);
    postAndRead(phone, 1, phone);
    author.bringOnline();
    world.runFor(30_000);

    assertThat(clocks).containsOnly(firstClock);
  }

  @Test
  void limitedDeviceIsNoHolderWhileReadErrorDelaysItsOptions() {
    postAndRead(author, 1, phone);
    // Two other members cannot complete the handover, so the log is not marked as a cache.
    List.of(1, 4, 5).forEach(index -> world.devices.get(index).closeProcess());
    phone.application.limitChannel(channel, MAX_BYTES);
    postAndRead(author, 1, phone);
    phone.closeProcess();
    world.devices.get(1).bringOnline();
    world.runFor(10_000);

    phone.hasDiskFault = true;
    phone.isUnreadable = path -> path.toString().matches(".*/channel-\\w+/state");
    phone.bringOnline();
    world.runFor(1_000);
    phone.isUnreadable = path -> false;
    world.runFor(60_000);

    assertThat(world.posts.get(1).savedMillis).isEqualTo(ModelPost.NEVER);
  }

  @Test
  void statusReportsTheLimitWhileTheLogCannotBeOpened() {
    postAndRead(author, 1, phone);
    phone.application.limitChannel(channel, MAX_BYTES);
    phone.closeProcess();
    phone.hasDiskFault = true;
    phone.isUnreadable = path -> path.getParent().getFileName().toString().startsWith("channel-");
    phone.bringOnline();
    world.runFor(1_000);

    NodeStatus status = world.awaitResult(phone.getNode().getStatus());

    assertThat(status.channels().get(channel.name).budget().isLimited()).isTrue();
  }

  @Test
  void evictionIsIncompleteWhileADraftIsUnsaved() {
    postAndRead(author, 1, phone);
    phone.application.limitChannel(channel, MAX_BYTES);
    world.runFor(60_000);
    world.network.setPartition(new Event.Partition(0, List.of(List.of(phone.index))));
    world.runFor(60_000);
    postAndRead(phone, 1, phone);

    assertThat(evictChannel(phone)).isFalse();

    world.network.setPartition(null);
    world.runFor(60_000);
    assertThat(evictChannel(phone)).isTrue();
  }

  private boolean evictChannel(Device device) {
    return world.awaitResult(device.getNode().evictChannel(channel.name, Duration.ofSeconds(10)));
  }

  @Test
  void unfollowedOnDemandChannelWithUnsavedPostCanBeRecruited() {
    ModelPost post = postOnDemandWithTwoHolders();

    phone.application.unfollowChannel(channel);
    world.runFor(60_000);

    assertThat(post.savedMillis).isNotEqualTo(ModelPost.NEVER);
  }

  @Test
  void unfollowedCacheRefusesRecruitment() {
    postAndRead(author, 1, phone);
    phone.application.limitChannel(channel, MAX_BYTES);
    world.runFor(60_000);
    phone.application.limitChannel(channel, 0);
    ModelPost post = postOnDemandWithTwoHolders();

    phone.application.unfollowChannel(channel);

    assertPhoneRefusesRecruitment(post);
  }

  @Test
  void evictingDeviceRefusesRecruitment() {
    ModelPost post = postOnDemandWithTwoHolders();

    phone.application.evictChannel(channel);

    assertPhoneRefusesRecruitment(post);
  }

  @Test
  void deviceWithDelayedOnDemandFollowRefusesRecruitment() {
    ModelPost post = postOnDemandWithTwoHolders();
    phone.closeProcess();

    phone.hasDiskFault = true;
    phone.isUnreadable = path -> path.toString().matches(".*/channel-\\w+/state");
    phone.bringOnline();
    world.runFor(1_000);
    phone.isUnreadable = path -> false;

    assertPhoneRefusesRecruitment(post);
  }

  /** Leaves the phone and the author with one unsaved post each, and returns the author's. */
  private ModelPost postOnDemandWithTwoHolders() {
    List.of(4, 5).forEach(index -> world.devices.get(index).closeProcess());
    author.application.followChannel(channel, FetchPriority.ON_DEMAND, 0);
    phone.application.followChannel(channel, FetchPriority.ON_DEMAND, 0);
    world.runFor(10_000);
    postAndRead(phone, 1, phone);
    postAndRead(author, 1, author);
    world.runFor(60_000);
    List<ModelPost> posts = world.posts.subList(world.posts.size() - 2, world.posts.size());
    assertThat(posts).allMatch(post -> post.savedMillis == ModelPost.NEVER);
    return posts.get(1);
  }

  private void assertPhoneRefusesRecruitment(ModelPost post) {
    world.runFor(60_000);

    Map<String, Long> counters = world.awaitResult(phone.getNode().getStatus()).counters();
    assertThat(counters.get("replicas_accepted")).isZero();
    assertThat(counters.get("replicas_refused")).isPositive();
    assertThat(post.savedMillis).isEqualTo(ModelPost.NEVER);
  }

  private ModelChannel followOtherChannel() {
    ModelChannel other = new ModelChannel("other", null);
    world.channels.add(other);
    world.devices.forEach(
        device -> device.application.followChannel(other, FetchPriority.NORMAL, 0));
    return other;
  }

  /** Returns a list that receives the dependencies of the ranges that {@code sender} pushes. */
  private List<Dependency> recordDependencies(Device sender) {
    List<Dependency> dependencies = new ArrayList<>();
    world.frameRewriters.put(
        sender,
        frame -> {
          if (frame instanceof GossipFrame gossip) {
            dependencies.addAll(
                HeaderExtension.getDependencies(gossip.range().posts().get(0).header()));
          }
          return frame;
        });
    return dependencies;
  }

  private List<Message> readAfter(Cursor cursor) {
    try (Subscription subscription = phone.getNode().subscribe(channel.name, cursor)) {
      return world.awaitResult(subscription.readAvailable(cursor));
    }
  }

  /** Lets {@code reader} read each post before the next is made. */
  private void postAndRead(Device poster, int postCount, Device reader) {
    for (int count = 0; count < postCount; count++) {
      String text = "post#" + world.posts.size() + " " + "x".repeat(500);
      world.awaitResult(
          poster.application.submitPosts(List.of(world.addPost(poster, channel, text))));
      world.runFor(300);
      reader.application.getReader(channel).readToEnd();
      reader.application.deviceReader.readToEnd();
      world.runFor(700);
    }
  }

  /** Freezes the running processes meanwhile, and then lets them prune. */
  private void skipHours(int hourCount) {
    List<Device> running = world.devices.stream().filter(Device::isRunning).toList();
    running.forEach(device -> device.freezeProcess(false));
    world.runFor(TimeUnit.HOURS.toMillis(hourCount));
    running.forEach(Device::bringOnline);
    world.runFor(120_000);
  }

  private void checkPromises() throws IOException {
    new QuietPeriod(world, world.devices).runChecks();
    assertThat(world.violations).isEmpty();
  }
}
