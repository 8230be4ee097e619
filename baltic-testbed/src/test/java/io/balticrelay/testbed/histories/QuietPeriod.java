package io.balticrelay.testbed.histories;

import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.channel.SyncState;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Connects some devices without a fault, and checks what the promises owe them by when. */
final class QuietPeriod {
  private static final int LINK_TIMEOUT_SECONDS = 30;

  /** The checks follow after one, two and three of these. */
  private static final int STEP_MILLIS = 30_000;

  private final World world;
  private final List<Device> onlineDevices;
  private final boolean isEverybodyOnline;

  /** The posts that were saved before the period, and that an online device holds. */
  private final BitSet reachablePosts = new BitSet();

  /** The pages of each online device that follows a channel, at the deadline. */
  private final Map<List<Object>, PageCheck> pages = new HashMap<>();

  /** The unsaved posts whose authors wait for an unreachable predecessor. */
  private final List<ModelPost> blockedPosts = new ArrayList<>();

  QuietPeriod(World world, List<Device> onlineDevices) {
    this.world = world;
    this.onlineDevices = onlineDevices;
    isEverybodyOnline = onlineDevices.size() == world.devices.size();
  }

  void runChecks() throws IOException {
    world.traceStep("QUIET PERIOD of %s", onlineDevices);
    world.network.setPartition(null);
    for (Device device : onlineDevices) {
      world.setLink(device, Device.NORMAL_LINK);
      device.bringOnline();
      device.store.heldPosts.stream()
          .filter(
              index ->
                  !device.getFollowing(world.posts.get(index).channel).wasLimited()
                      || areAllCopiesOnline())
          .forEach(reachablePosts::set);
    }
    awaitLinks();
    world.runFor(STEP_MILLIS);
    for (Device device : onlineDevices) {
      if (device.isAwaitingRepair) {
        device.isAwaitingRepair = false;
        device.application.endDiskFault();
      }
    }
    onlineDevices.forEach(this::checkClaims);
    // A node asks its peers about a pruned dependency only when a reader reaches it.
    onlineDevices.forEach(device -> device.application.deviceReader.readToEnd());
    world.runFor(STEP_MILLIS);
    world.channels.forEach(this::checkChannel);
    onlineDevices.forEach(this::checkDeviceStream);
    Map<Device, NodeStatus> statuses = new HashMap<>();
    onlineDevices.forEach(device -> statuses.put(device, readStatus(device)));
    world.runFor(STEP_MILLIS);
    for (Device device : onlineDevices) {
      checkCurrent(device);
      checkSaved(device);
      checkLimits(device);
      checkFiles(device, statuses.get(device));
    }
    recordAnnouncedMembers();
    checkBlockedPosts();
  }

  /** Then a post that a limited device has handed over is within reach too. */
  private boolean areAllCopiesOnline() {
    return isEverybodyOnline
        && world.devices.stream().allMatch(device -> device.storeReplacedMillis < 0);
  }

  private NodeStatus readStatus(Device device) {
    return world.awaitResult(device.getNode().getStatus());
  }

  private void awaitLinks() {
    for (int waitSeconds = 0; waitSeconds <= LINK_TIMEOUT_SECONDS; waitSeconds++) {
      world.runFor(1000);
      if (onlineDevices.stream().noneMatch(device -> readStatus(device).links().isEmpty())) {
        return;
      }
    }
    world.reportViolation(
        "isolated",
        "%s have no link",
        onlineDevices.stream().filter(device -> readStatus(device).links().isEmpty()).toList());
  }

  private boolean isOwed(Device device, ModelPost post) {
    return reachablePosts.get(post.index) && isRequested(device, post);
  }

  private boolean isRequested(Device device, ModelPost post) {
    Following following = device.getFollowing(post.channel);
    return following.isFetched()
        && !device.mayHaveRemoved(post)
        && !world.mayBeExcluded(post, following.sinceMillis);
  }

  /**
   * Returns whether {@code device} is owed the keys of {@code channel}: the administrator can grant
   * them, or each post that it has not read was written when its key was known.
   */
  private boolean canRead(Device device, ModelChannel channel) {
    Following following = device.getFollowing(channel);
    return !channel.isPrivate()
        || (following.isMember
            && (isAdministered(channel)
                || channel.posts.stream()
                    .allMatch(
                        post ->
                            device.store.offsets.containsKey(post.index)
                                || (post.postedMillis > following.announcedMillis
                                    && post.knownMembers.get(device.index)))));
  }

  private boolean isAdministered(ModelChannel channel) {
    return onlineDevices.contains(channel.administrator)
        && channel.administrator.getFollowing(channel).isFetched();
  }

  private void checkClaims(Device device) {
    for (ModelChannel channel : world.channels) {
      Following following = device.getFollowing(channel);
      if (following.isFollowed && (following.isOnDemand || following.wasLimited())) {
        checkLimitedPages(device, channel, HistoryQuery.NEWEST);
        checkLimitedPages(device, channel, HistoryQuery.NEWEST.withPreview());
      } else if (following.isFetched() && canRead(device, channel)) {
        PageCheck page = new PageCheck(world, device, channel, HistoryQuery.NEWEST);
        for (ModelPost post : channel.posts) {
          if (page.isComplete && isOwed(device, post) && !page.postIndexes.get(post.index)) {
            world.reportViolation("false_caught_up", "%s is current without %s", device, post);
          }
        }
      }
    }
  }

  /** Complete pages of a limited device have every post, wherever they come from. */
  private void checkLimitedPages(Device device, ModelChannel channel, HistoryQuery query) {
    PageCheck page = new PageCheck(world, device, channel, query);
    for (ModelPost post : channel.posts) {
      if (page.isComplete
          && !channel.isPrivate()
          && reachablePosts.get(post.index)
          && !world.mayBePruned(post)
          && !world.mayBeExcluded(post, device.getFollowing(channel).highestSinceMillis)
          && !page.postIndexes.get(post.index)) {
        world.reportViolation("false_complete", "the pages of %s lack %s", device, post);
      }
    }
  }

  private void checkChannel(ModelChannel channel) {
    List<PageCheck> earlierPages = new ArrayList<>();
    for (Device device : onlineDevices) {
      if (!device.getFollowing(channel).isFollowed) {
        continue;
      }
      StreamReader reader = device.application.getReader(channel);
      reader.readToEnd();
      List<Integer> knownPosts = List.copyOf(device.store.offsets.keySet());
      PageCheck page = new PageCheck(world, device, channel, HistoryQuery.NEWEST);
      pages.put(List.of(device, channel), page);
      earlierPages.forEach(page::compareOrder);
      earlierPages.add(page);
      for (int index : knownPosts) {
        ModelPost post = world.posts.get(index);
        if (post.channel == channel
            && !page.postIndexes.get(index)
            && !device.mayHaveRemoved(post)) {
          world.reportViolation(
              "deleted", "%s has delivered %s, and no longer has it", device, post);
        }
      }
      if (!canRead(device, channel)) {
        continue;
      }
      for (ModelPost post : channel.posts) {
        if (isOwed(device, post) && !page.postIndexes.get(post.index)) {
          world.reportViolation("incomplete", "%s lacks %s", device, post);
        } else if (isOwed(device, post)
            && !reader.deliveredPosts.get(post.index)
            && !reader.mayBeBackfill(post)) {
          world.reportViolation("undelivered", "%s has not delivered %s", reader, post);
        }
      }
    }
  }

  private void checkDeviceStream(Device device) {
    StreamReader reader = device.application.deviceReader;
    reader.readToEnd();
    BitSet awaitedPosts = new BitSet();
    for (ModelPost post : world.posts) {
      awaitedPosts.set(
          post.index,
          (!reader.deliveredPosts.get(post.index) && mayBeAwaited(device, post))
              // Later posts name the copy that is signed again, which only its author may have.
              || (world.mayBeRepeated(post) && !onlineDevices.contains(post.author)));
    }
    for (ModelPost post : world.posts) {
      if (isOwed(device, post)
          && device.application.getReader(post.channel).deliveredPosts.get(post.index)
          && !reader.deliveredPosts.get(post.index)
          && !reader.mayBeBackfill(post)
          && !post.isResubmitted
          && awaitedPosts.stream()
              .mapToObj(world.posts::get)
              .noneMatch(other -> mayFollow(post, other))) {
        world.reportViolation(
            "held_back",
            "%s has not delivered %s; %s",
            reader,
            post,
            readStatus(device).channels().values());
      }
    }
  }

  /** A post may also follow those of a lost store, and those whose storing was never confirmed. */
  private static boolean mayFollow(ModelPost post, ModelPost other) {
    return post.predecessors.get(other.index)
        || (other.author == post.author
            && other.index < post.index
            && (other.id == null || other.postedMillis <= post.author.storeReplacedMillis));
  }

  /** Returns whether the device stream may hold back the successors of an undelivered post. */
  private boolean mayBeAwaited(Device device, ModelPost post) {
    Following following = device.getFollowing(post.channel);
    if (!following.isFetched()) {
      // A message that is on the disk may itself wait.
      return following.isFollowed && !post.predecessors.isEmpty() && isOnDisk(device, post);
    } else if (post.channel.isPrivate() && !canRead(device, post.channel)) {
      return following.isMember || !isAdministered(post.channel) || !reachablePosts.get(post.index);
    }
    return !reachablePosts.get(post.index) || isRequested(device, post) || isOnDisk(device, post);
  }

  private boolean isOnDisk(Device device, ModelPost post) {
    return pages.get(List.of(device, post.channel)).postIndexes.get(post.index);
  }

  private void checkCurrent(Device device) {
    NodeStatus status = readStatus(device);
    for (ModelChannel channel : world.channels) {
      if (!device.getFollowing(channel).isFetched()) {
        continue;
      }
      // The device may have evidence of any post that it lacks, unless all holders have dropped it.
      boolean isComplete =
          channel.posts.stream()
              .allMatch(
                  post ->
                      isOnDisk(device, post)
                          || device.store.offsets.containsKey(post.index)
                          || (!isRequested(device, post)
                              && isEverybodyOnline
                              && reachablePosts.get(post.index)));
      ChannelProgress progress = status.channels().get(channel.name);
      if (isComplete && !progress.isCaughtUp()) {
        world.reportViolation(
            "never_current", "%s is complete in %s: %s", device, channel, progress);
      }
    }
  }

  /**
   * A cache that has handed its log over, and has no unsaved post, is within its limit or empty.
   */
  private void checkLimits(Device device) {
    readStatus(device)
        .channels()
        .forEach(
            (name, progress) -> {
              ChannelProgress.Budget budget = progress.budget();
              if (budget.maxBytes() > 0
                  && !budget.isHandingOver()
                  && progress.unsavedCount() == 0
                  && budget.storedBytes() > budget.maxBytes()
                  && progress.floorOffset() < progress.messageCount()) {
                world.reportViolation("over_limit", "%s has %s in %s", device, progress, name);
              }
            });
  }

  private void checkSaved(Device device) {
    for (int index : device.store.unsavedPosts.stream().toArray()) {
      ModelPost post = world.posts.get(index);
      // A device that is no member cannot post, and one without the roster cannot choose a key.
      boolean mayPost =
          !post.channel.isPrivate()
              || (device.getFollowing(post.channel).isMember && isAdministered(post.channel));
      // A holder needs the author's whole feed, which an application may have excluded.
      long candidateCount =
          onlineDevices.stream()
              .filter(other -> other != device)
              .map(other -> other.getFollowing(post.channel))
              .filter(other -> !(other.isFollowed && other.isPaused) && !other.wasLimited())
              .count();
      // A replica needs the earlier posts, which a limited author may have left to offline holders.
      boolean mayLackOwnFeed =
          device.getFollowing(post.channel).wasLimited() && !areAllCopiesOnline();
      if (!mayPost || mayLackOwnFeed || candidateCount < Application.HOLDER_COUNT) {
        continue;
      }
      if (isAwaitingUnreachablePost(device, post.channel)) {
        blockedPosts.add(post);
      } else {
        world.reportViolation("unsaved", "%s is still not saved", post);
      }
    }
  }

  /** Follows all other checks, since it advances the time. */
  private void checkBlockedPosts() {
    if (blockedPosts.isEmpty()) {
      return;
    }
    for (ModelPost post : blockedPosts) {
      world.forgottenBacklogExcuseCount++;
      world.traceStep("%s forgets the backlog of %s", post.author, post.channel);
      world.awaitResult(post.author.getNode().forgetBacklog(post.channel.name));
      // The operator has declared them lost, so their author releases them.
      listUnreachablePosts(post.author, post.channel).forEach(lost -> lost.mayBeReleased = true);
    }
    world.runFor(STEP_MILLIS);
    for (ModelPost post : blockedPosts) {
      if (post.author.store.unsavedPosts.get(post.index)) {
        world.reportViolation("unsaved", "%s is still not saved", post);
      }
    }
  }

  /**
   * Returns whether {@code author} is behind, and has lost a saved own post of which no holder is
   * online. Promise 2 lets only an operator end that wait.
   */
  private boolean isAwaitingUnreachablePost(Device author, ModelChannel channel) {
    ChannelProgress progress = readStatus(author).channels().get(channel.name);
    return progress != null
        && progress.syncState() == SyncState.BEHIND
        && !listUnreachablePosts(author, channel).isEmpty();
  }

  private List<ModelPost> listUnreachablePosts(Device author, ModelChannel channel) {
    BitSet heldPosts = new BitSet();
    onlineDevices.forEach(device -> heldPosts.or(device.store.heldPosts));
    onlineDevices.forEach(device -> device.store.offsets.keySet().forEach(heldPosts::set));
    return channel.posts.stream()
        .filter(
            post ->
                post.author == author
                    && post.savedMillis <= author.storeReplacedMillis
                    && !world.mayBePruned(post)
                    && !heldPosts.get(post.index))
        .toList();
  }

  /**
   * Checks that no file has a private plaintext, or a message below the floors of {@code status}.
   */
  private void checkFiles(Device device, NodeStatus status) throws IOException {
    List<String> labels = new ArrayList<>(List.of(Operations.PRIVATE_LABEL_PREFIX));
    device.store.offsets.forEach(
        (index, offset) -> {
          ModelPost post = world.posts.get(index);
          ChannelProgress progress = status.channels().get(post.channel.name);
          if (progress != null
              && offset <= progress.floorOffset()
              && !post.isLegacy
              && !world.mayBeRepeated(post)
              && !device.store.unsavedPosts.get(index)
              && !mayBeFetchedAgain(device, post)
              // The copy that repairs a damaged message starts a new retention period.
              && device.getFollowing(post.channel).damagedMillis < post.postedMillis
              && !isOnDisk(device, post)) {
            labels.add(post.label + " ");
          }
        });
    try (Stream<Path> paths = Files.walk(device.directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        String contents = new String(Files.readAllBytes(path), StandardCharsets.ISO_8859_1);
        for (String label : labels) {
          if (contents.contains(label)) {
            world.reportViolation(
                "plaintext", "%s contains '%s'", world.directory.relativize(path), label);
          }
        }
      }
    }
  }

  /**
   * A new branch of a feed, or a lower {@code since}, may bring pruned messages back from a peer.
   */
  private static boolean mayBeFetchedAgain(Device device, ModelPost post) {
    return post.author != device
        && (post.author.storeReplacedMillis >= post.postedMillis
            || device.getFollowing(post.channel).highestSinceMillis > 0);
  }

  private void recordAnnouncedMembers() {
    for (ModelChannel channel : world.channels) {
      if (channel.isPrivate() && isAdministered(channel) && isEverybodyOnline) {
        for (Device device : onlineDevices) {
          Following following = device.getFollowing(channel);
          if (following.isMember && following.isFetched()) {
            following.announcedMillis = Math.min(following.announcedMillis, world.getTimeMillis());
          }
        }
      }
    }
  }
}
