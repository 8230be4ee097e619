package io.balticrelay.testbed.histories;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BatchReceipt;
import io.balticrelay.node.ChannelMembers;
import io.balticrelay.node.ChannelOptions;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.MemberId;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The program on one device. It posts, reads and polls, and checks each receipt and state. */
final class Application {
  static final int HOLDER_COUNT = 3;
  private static final int POLL_INTERVAL_MILLIS = 1_000;

  /** A post that was saved more recently may be a live message in flight, and no backlog. */
  private static final int IN_FLIGHT_MILLIS = 5_000;

  /** The node drops evidence at its next maintenance, and the next poll sees that. */
  private static final int EVIDENCE_EXPIRY_MILLIS = 1_000 + POLL_INTERVAL_MILLIS;

  final StreamReader deviceReader;

  private final World world;
  private final Device device;
  private final Map<ModelChannel, StreamReader> channelReaders = new LinkedHashMap<>();

  /** Identifies the running process, whose callbacks alone count, or is null. */
  private Object session;

  /** The running process's store failures that an injected fault explains, or that are reported. */
  private long expectedFailureCount;

  /** The posts whose wait for a receipt an injected fault has ended. */
  private final List<ModelPost> interruptedPosts = new ArrayList<>();

  Application(World world, Device device) {
    this.world = world;
    this.device = device;
    deviceReader = new StreamReader(world, device, null);
  }

  StreamReader getReader(ModelChannel channel) {
    return channelReaders.computeIfAbsent(channel, key -> new StreamReader(world, device, key));
  }

  void onProcessStarted() {
    session = new Object();
    expectedFailureCount = 0;
    interruptedPosts.clear();
    deviceReader.startReading();
    for (ModelChannel channel : world.channels) {
      if (device.getFollowing(channel).isFollowed) {
        getReader(channel).startReading();
      }
    }
    for (int index : device.store.unsavedPosts.stream().toArray()) {
      awaitSaved(world.posts.get(index));
    }
    pollStatus();
  }

  /** Repeats the calls that have failed. No further store failure is accepted. */
  void endDiskFault() {
    expectedFailureCount = world.awaitResult(device.getNode().getStatus()).storage().failureCount();
    device.hasDiskFault = false;
    deviceReader.resumeAfterDiskFault();
    channelReaders.values().forEach(StreamReader::resumeAfterDiskFault);
    interruptedPosts.forEach(this::awaitSaved);
    interruptedPosts.clear();
  }

  /** A revocation ends the evidence of its author's messages; see docs/catch-up.md. */
  void onMemberRevoked(MemberId member) {
    for (ModelPost post : world.posts) {
      if (post.author.id.equals(member) && !device.store.offsets.containsKey(post.index)) {
        device.getFollowing(post.channel).lackedAuthorRevokedMillis = world.getTimeMillis();
      }
    }
  }

  void onProcessEnding() {
    session = null;
    deviceReader.stopReading();
    channelReaders.values().forEach(StreamReader::stopReading);
  }

  void followChannel(ModelChannel channel, FetchPriority priority, long sinceMillis) {
    world.traceStep(
        "%s follows %s, %s%s",
        device,
        channel,
        priority,
        sinceMillis == 0
            ? ""
            : ", since %.3f s ago".formatted((world.getTimeMillis() - sinceMillis) / 1e3));
    Following following = device.getFollowing(channel);
    boolean wasFetched = following.isFetched();
    boolean wasFollowed = following.isFollowed;
    following.isPaused |= !priority.isFetched();
    following.mayHaveExtendedHistory |= sinceMillis < following.highestSinceMillis;
    following.highestSinceMillis = Math.max(following.highestSinceMillis, sinceMillis);
    deviceReader.isFollowPending = !wasFollowed;
    if (!wasFollowed) {
      deviceReader.onChannelFollowed(channel);
    }
    world.awaitResult(
        device
            .getNode()
            .followChannel(
                channel.name,
                ChannelOptions.DEFAULT.withPriority(priority).withSince(sinceMillis)));
    deviceReader.isFollowPending = false;
    following.isFollowed = true;
    following.isPaused = !priority.isFetched();
    following.isOnDemand = priority == FetchPriority.ON_DEMAND;
    following.wasOnDemand |= following.isOnDemand;
    following.sinceMillis = sinceMillis;
    following.behindMessageCount = -1;
    if (!wasFetched) {
      following.resumedMillis = world.getTimeMillis();
    }
    if (!wasFollowed) {
      // A refusal during the call may have been that of the channel followed before.
      deviceReader.onChannelFollowed(channel);
      getReader(channel).startReading();
    }
  }

  /** Bypasses the minimum of {@link ChannelOptions#withMaxBytes}, which no history would reach. */
  void limitChannel(ModelChannel channel, long maxBytes) {
    world.traceStep("%s limits %s to %d bytes", device, channel, maxBytes);
    ChannelOptions options = ChannelOptions.DEFAULT.withMaxBytes(0);
    try {
      Field field = ChannelOptions.class.getDeclaredField("maxBytes");
      field.setAccessible(true);
      field.set(options, maxBytes);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("ChannelOptions has no field maxBytes", e);
    }
    Following following = device.getFollowing(channel);
    if (maxBytes > 0) {
      following.limitedMillis = Math.min(following.limitedMillis, world.getTimeMillis());
    } else {
      following.noHolderMillis = ModelPost.NEVER;
    }
    world.awaitResult(device.getNode().followChannel(channel.name, options));
    following.maxBytes = maxBytes;
    following.noHolderMillis =
        maxBytes == 0 ? ModelPost.NEVER : Math.min(following.noHolderMillis, world.getTimeMillis());
  }

  void evictChannel(ModelChannel channel) {
    unfollowChannel(channel);
    world.traceStep("%s evicts %s", device, channel);
    Following following = device.getFollowing(channel);
    following.limitedMillis = Math.min(following.limitedMillis, world.getTimeMillis());
    world.awaitResult(device.getNode().evictChannel(channel.name, Duration.ZERO));
  }

  void unfollowChannel(ModelChannel channel) {
    world.traceStep("%s unfollows %s", device, channel);
    device.getFollowing(channel).noHolderMillis = ModelPost.NEVER;
    device.getFollowing(channel).maxBytes = 0;
    device.getFollowing(channel).isFollowed = false;
    device.getFollowing(channel).mayHaveExtendedHistory = true;
    getReader(channel).stopReading();
    world.awaitResult(device.getNode().unfollowChannel(channel.name));
  }

  /**
   * Submits {@code posts}, which are new or retried and of one channel, with their keys. The future
   * completes when they are stored or refused.
   */
  CompletableFuture<Void> submitPosts(List<ModelPost> posts) {
    ModelChannel channel = posts.get(0).channel;
    ChannelMembers roster =
        channel.isPrivate()
            ? world.awaitResult(device.getNode().getChannelMembers(channel.name))
            : null;
    world.traceStep("%s posts %d from %s", device, posts.size(), posts.get(0));
    BitSet predecessors = (BitSet) device.store.ownPosts.clone();
    for (ModelPost post : posts) {
      if (!device.store.ownPosts.get(post.index) || device.mayHaveRemoved(post)) {
        recordAttempt(post, predecessors, roster);
      }
      predecessors.set(post.index);
    }
    BatchReceipt receipt =
        device
            .getNode()
            .postAll(
                channel.name,
                posts.stream().map(ModelPost::encodePayload).toList(),
                posts.stream().map(post -> post.label).toList());
    Object postSession = session;
    CompletableFuture<Void> end = new CompletableFuture<>();
    world.addCallback(
        receipt.last().stored(),
        (result, failure) -> {
          end.complete(null);
          if (postSession != session) {
            return;
          } else if (failure != null) {
            checkRefusal(posts.get(0), failure);
            return;
          }
          for (int index = 0; index < posts.size(); index++) {
            ModelPost post = posts.get(index);
            if (post.id != null && !post.id.equals(receipt.ids().get(index))) {
              world.reportViolation("retry_id", "a retry of %s has another id", post);
            }
            post.id = receipt.ids().get(index);
            device.store.ownPosts.set(post.index);
            device.store.unsavedPosts.set(post.index);
            awaitSaved(post);
          }
        });
    return end;
  }

  /** Any attempt may become the message, so only what holds for all of them is kept. */
  private void recordAttempt(ModelPost post, BitSet predecessors, ChannelMembers roster) {
    post.isResubmitted = post.timestampMillis != ModelPost.NEVER;
    post.timestampMillis = Math.min(post.timestampMillis, device.getWallTimeMillis());
    device.hasPostedWithWrongClock |= device.clockErrorMillis != 0;
    if (post.isResubmitted) {
      post.predecessors.and(predecessors);
      post.readPosts.clear();
      post.knownMembers.clear();
      post.knownFormerMembers.clear();
      return;
    }
    post.predecessors.or(predecessors);
    world.devices.forEach(
        other ->
            post.knownRevocations.set(other.index, device.knownRevocations.contains(other.id)));
    device.store.offsets.keySet().forEach(post.readPosts::set);
    if (roster != null) {
      roster.members().forEach(id -> post.knownMembers.set(world.getDevice(id).index));
      roster.formerMembers().forEach(id -> post.knownFormerMembers.set(world.getDevice(id).index));
    }
  }

  private void checkRefusal(ModelPost post, Throwable failure) {
    world.traceStep("%s is refused: %s", post, failure);
    Reason reason = failure instanceof BalticException refusal ? refusal.getReason() : null;
    boolean mayLackMembership =
        post.channel.isPrivate()
            && (!post.knownMembers.get(device.index)
                || device.isRevoked
                || device.getFollowing(post.channel).wasRemoved);
    if (!(reason == Reason.NOT_A_MEMBER && mayLackMembership) && !device.isDiskFailure(failure)) {
      world.reportViolation("refused_post", "%s is refused: %s", post, failure);
    }
  }

  private void awaitSaved(ModelPost post) {
    Object postSession = session;
    world.addCallback(
        device.getNode().awaitSaved(post.channel.name, post.id),
        (holders, failure) -> {
          if (postSession != session
              || (failure instanceof BalticException refusal
                  && refusal.getReason() == Reason.CLOSED)) {
            return;
          } else if (device.isDiskFailure(failure)) {
            interruptedPosts.add(post);
            return;
          }
          device.store.unsavedPosts.clear(post.index);
          if (failure == null) {
            recordReceipt(post, holders);
          } else if (!device.mayHaveRemoved(post)) {
            world.reportViolation("lost_stored_post", "%s was stored, but: %s", post, failure);
          }
        });
  }

  private void recordReceipt(ModelPost post, List<MemberId> holders) {
    List<Device> holderDevices = holders.stream().map(world::getDevice).toList();
    world.traceStep("  %s is saved on %s", post, holderDevices);
    if (new HashSet<>(holders).size() < HOLDER_COUNT
        || holders.contains(device.id)
        || holderDevices.stream()
            .anyMatch(
                holder -> holder.getFollowing(post.channel).noHolderMillis < post.postedMillis)
        || holders.stream().anyMatch(device.knownRevocations::contains)) {
      world.reportViolation("false_receipt", "%s is saved on %s", post, holderDevices);
    }
    post.savedMillis = Math.min(post.savedMillis, world.getTimeMillis());
    post.publishedMillis = Math.min(post.publishedMillis, post.savedMillis);
    device.store.heldPosts.set(post.index);
    for (Device holder : holderDevices) {
      // Otherwise the acknowledgement may come from a store that no longer exists.
      if (holder.storeReplacedMillis < post.postedMillis) {
        holder.store.heldPosts.set(post.index);
      }
    }
  }

  private void pollStatus() {
    Object pollSession = session;
    boolean wasDisconnected = device.isDisconnected;
    world.addCallback(
        device.getNode().getStatus(),
        (status, failure) -> {
          if (pollSession != session || failure != null) {
            return;
          }
          for (ModelChannel channel : world.channels) {
            ChannelProgress progress = status.channels().get(channel.name);
            if (progress != null && device.getFollowing(channel).isFollowed) {
              checkState(channel, progress, wasDisconnected && device.isDisconnected);
            }
          }
          if (status.storage().failureCount() > expectedFailureCount
              && !device.hasDiskFault
              && !isInjectedDamage(status.storage().recentFailure())) {
            world.reportViolation("store_failure", "%s has %s", device, status.storage());
          }
          expectedFailureCount = Math.max(expectedFailureCount, status.storage().failureCount());
          device.getProcess().schedule(POLL_INTERVAL_MILLIS, this::pollStatus);
        });
  }

  /** The damaged bytes stay in their segment after a repair, so a later process may report them. */
  private boolean isInjectedDamage(String failure) {
    return String.valueOf(failure).endsWith(".segment is damaged")
        && (world.channels.stream()
                .anyMatch(channel -> device.getFollowing(channel).damagedMillis >= 0)
            || device.store.missingSegments.stream().anyMatch(failure::contains));
  }

  /** Only messages erase the evidence of a backlog, and a device without peers claims nothing. */
  private void checkState(ModelChannel channel, ChannelProgress progress, boolean isOffline) {
    Following following = device.getFollowing(channel);
    if (progress.syncState() == SyncState.BEHIND) {
      if (following.behindMessageCount < 0
          && following.damagedMillis >= 0
          && world.getTimeMillis() < following.damagedMillis + DiskFaults.RECOVERY_MILLIS) {
        // Damaged messages are a backlog, and their repair adds no offset.
        return;
      }
      long savedCount =
          channel.posts.stream()
              .filter(post -> post.savedMillis < world.getTimeMillis() - IN_FLIGHT_MILLIS)
              .count();
      following.behindMessageCount =
          progress.messageCount() < savedCount ? progress.messageCount() : -1;
    } else if (progress.isCaughtUp() && isOffline) {
      world.reportViolation(
          "offline_caught_up", "%s is offline and current in %s", device, channel);
    } else if (progress.isCaughtUp()) {
      if (following.behindMessageCount == progress.messageCount()
          && following.highestSinceMillis == 0
          && !following.isPaused
          && following.lackedAuthorRevokedMillis < world.getTimeMillis() - EVIDENCE_EXPIRY_MILLIS
          && channel.posts.stream().noneMatch(device::mayHaveRemoved)) {
        world.reportViolation(
            "forgotten_backlog",
            "%s was behind in %s with %d messages, and is current with the same",
            device,
            channel,
            progress.messageCount());
      }
      following.behindMessageCount = -1;
    }
  }
}
