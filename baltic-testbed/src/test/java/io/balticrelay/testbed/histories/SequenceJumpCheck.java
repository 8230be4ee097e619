package io.balticrelay.testbed.histories;

import io.balticrelay.node.Message;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a reader has had {@code PRUNED} between any two consecutive messages of a feed whose
 * sequence numbers are not consecutive.
 */
final class SequenceJumpCheck {
  private final World world;
  private final Device device;
  private final boolean isOwedFromStart;
  private final Map<Feed, LastMessage> lastMessages = new HashMap<>();
  private long gapCount;

  private record Feed(ModelChannel channel, Device author) {}

  /** {@code gapCount} is the number of gaps that were reported before the message. */
  private record LastMessage(long sequence, long gapCount) {}

  /** With {@code isOwedFromStart}, the reader began before the first post of every feed. */
  SequenceJumpCheck(World world, Device device, boolean isOwedFromStart) {
    this.world = world;
    this.device = device;
    this.isOwedFromStart = isOwedFromStart;
  }

  void onGapReported() {
    gapCount++;
  }

  /** Follows a read from the start, and a change of the channels in the device stream. */
  void forgetMessages() {
    lastMessages.clear();
  }

  void checkMessage(ModelChannel channel, Message message) {
    Device author = world.getDevice(message.id().author());
    Feed feed = new Feed(channel, author);
    LastMessage last = lastMessages.get(feed);
    // After a shorter branch, the author continues the longest, which the reader already has.
    long highestSequence = Math.max(message.sequence(), last == null ? 0 : last.sequence());
    lastMessages.put(feed, new LastMessage(highestSequence, gapCount));
    last = last == null && isOwedFromStart ? new LastMessage(0, 0) : last;
    if (last != null
        && message.sequence() > last.sequence() + 1
        && last.gapCount() == gapCount
        && isEverySequenceOwed(channel, author)) {
      world.reportViolation(
          "silent_jump",
          "%s gets sequence %d of %s in %s after %d",
          device,
          message.sequence(),
          author,
          channel,
          last.sequence());
    }
  }

  /** Forks, repeats, {@code since} and missing keys leave out sequence numbers without a gap. */
  private boolean isEverySequenceOwed(ModelChannel channel, Device author) {
    return author != null
        && author.storeReplacedMillis < 0
        && !channel.isPrivate()
        && device.getFollowing(channel).highestSinceMillis == 0
        && world.posts.stream()
            .noneMatch(
                post -> post.author == author && post.channel == channel && post.isResubmitted);
  }
}
