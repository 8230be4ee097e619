package io.balticrelay.testbed.histories;

import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/** Pages through a channel's history on one device, and checks the conversation order. */
final class PageCheck {
  /** Posts under correct clocks that are further apart than this sort by their time. */
  private static final int ORDER_TOLERANCE_MILLIS = 10_000;

  /** Oldest first. */
  final List<ModelPost> posts = new ArrayList<>();

  final BitSet postIndexes = new BitSet();

  /** Whether the first page claimed to be complete. */
  final boolean isComplete;

  private final World world;
  private final Device device;
  private final boolean hasOneWrongClockAtMost;

  /** Otherwise the device may lack the earliest copy of a post that was signed twice. */
  private final boolean hasAllBranches;

  PageCheck(World world, Device device, ModelChannel channel, HistoryQuery firstQuery) {
    this.world = world;
    this.device = device;
    Following following = device.getFollowing(channel);
    hasAllBranches = following.isFetched() && following.sinceMillis == 0 && !following.wasLimited();
    hasOneWrongClockAtMost =
        world.devices.stream().filter(other -> other.hasHadWrongClock).count() <= 1;
    HistoryQuery query = firstQuery.withLimit(4 + (int) world.drawLogUniform(500));
    History page = readPage(channel, query);
    boolean areAllComplete = true;
    while (true) {
      areAllComplete &= page.isComplete();
      for (Message message : page.messages()) {
        addPost(MessageCheck.identifyMessage(world, device, channel, message));
      }
      if (page.next() == null) {
        break;
      }
      page = readPage(channel, query.withBefore(page.next()));
    }
    isComplete = areAllComplete;
    Collections.reverse(posts);
    checkOrder();
  }

  /** A page from a peer waits while its bytes arrive, and shares a slow link with the backlogs. */
  private History readPage(ModelChannel channel, HistoryQuery query) {
    double mbitPerSecond =
        world.slowLinks.entrySet().stream()
            .filter(link -> link.getKey().isRunning())
            .mapToDouble(link -> link.getValue().downMbitPerSecond())
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    long bitCount = world.posts.stream().mapToLong(post -> 8L * post.payloadText.length()).sum();
    return world.awaitResult(
        device.getNode().readHistory(channel.name, query),
        (long) (bitCount / (1_000 * mbitPerSecond)));
  }

  private void addPost(ModelPost post) {
    if (post != null && !postIndexes.get(post.index)) {
      postIndexes.set(post.index);
      posts.add(post);
    } else if (post != null) {
      world.reportViolation("page_duplicate", "the pages of %s repeat %s", device, post);
    }
  }

  private void checkOrder() {
    for (int laterIndex = 0; laterIndex < posts.size(); laterIndex++) {
      ModelPost later = posts.get(laterIndex);
      for (ModelPost earlier : posts.subList(0, laterIndex)) {
        if (mustFollow(earlier, later)) {
          world.reportViolation("page_order", "%s sorts %s before %s", device, earlier, later);
        }
      }
    }
  }

  /** One wrong clock changes only the positions of its own author. */
  private boolean mustFollow(ModelPost post, ModelPost other) {
    if (post.isResubmitted
        || other.isResubmitted
        || post.isLegacy
        || world.mayBeRepeated(post)
        || world.mayBeRepeated(other)) {
      return false;
    }
    return post.predecessors.get(other.index)
        || other.isLegacy
        || (!post.author.hasPostedWithWrongClock
            && !other.author.hasPostedWithWrongClock
            // A restored draft is signed again, and this device may lack the earlier copy.
            && !other.isRestored
            && (post.readPosts.get(other.index)
                || (post.postedMillis - ORDER_TOLERANCE_MILLIS > other.publishedMillis
                    && hasOneWrongClockAtMost
                    && !repliesToUnreadWrongClock(other, post))));
  }

  /**
   * Returns whether {@code reply} follows a post with a wrong clock that the author of {@code
   * later} had not read. The reply may then sort last; see the limits in docs/promises.md.
   */
  private boolean repliesToUnreadWrongClock(ModelPost reply, ModelPost later) {
    return reply.readPosts.stream()
        .filter(index -> !later.readPosts.get(index))
        .mapToObj(world.posts::get)
        .anyMatch(read -> read.channel == reply.channel && read.author.hasPostedWithWrongClock);
  }

  /** Checks that the messages on both devices have one order, apart from those of release 0.1.0. */
  void compareOrder(PageCheck other) {
    List<ModelPost> ownOrder = selectCommonPosts(other);
    List<ModelPost> otherOrder = other.selectCommonPosts(this);
    for (int index = 0; index < ownOrder.size(); index++) {
      if (ownOrder.get(index) != otherOrder.get(index)) {
        world.reportViolation(
            "page_disagreement",
            "%s has %s where %s has %s",
            device,
            ownOrder.get(index),
            other.device,
            otherOrder.get(index));
      }
    }
  }

  private List<ModelPost> selectCommonPosts(PageCheck other) {
    return posts.stream()
        .filter(post -> other.postIndexes.get(post.index) && !post.isLegacy)
        .filter(post -> !world.mayBeRepeated(post))
        .filter(
            post ->
                !(post.isResubmitted || post.isRestored)
                    || (hasAllBranches && other.hasAllBranches))
        .toList();
  }
}
