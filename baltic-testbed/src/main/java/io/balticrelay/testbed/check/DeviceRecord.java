package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/**
 * What a shard knows about one device and cannot judge alone. Messages are given by channel and
 * index, and a time that did not occur is {@link Micros#NEVER}.
 *
 * @param skips the messages that a stream passed over, which is right only if they were never
 *     stored
 * @param refetches the posts from just before a kill that the store lacked after it, with the time
 *     of the restart, which is right only if the device had not acknowledged them
 * @param inversions the messages that arrived after a post from a later disk of their author
 * @param recoveries the deliveries of own messages from an earlier disk
 * @param claims in order of their start within each channel
 * @param links in order of their start
 */
record DeviceRecord(
    int device,
    List<Long> processStartTimes,
    List<OwnPost> posts,
    List<Session> sessions,
    List<MessageEvent> skips,
    List<MessageEvent> refetches,
    List<Inversion> inversions,
    List<MessageEvent> recoveries,
    List<Claim> claims,
    List<Link> links,
    List<AttachmentEvent> attachmentEvents,
    Traffic traffic,
    Map<String, Long> counters) {

  /** A post that the node acknowledged as stored, and possibly as saved. */
  record OwnPost(int channel, int index, long savedMicros, List<Integer> holders) {}

  /** What has happened to the attachment of a post. Only {@code SAVED} has holders. */
  record AttachmentEvent(Type type, long postId, long timeMicros, List<Integer> holders) {
    /** The last three are the {@link OpenOutcome}s. */
    enum Type {
      SAVED,
      REFERENCE_READ,
      INTACT,
      CORRUPT,
      TIMED_OUT
    }
  }

  /** A message and the time of its delivery. */
  record Delivery(int index, long timeMicros) {}

  record MessageEvent(int channel, int index, long timeMicros) {}

  /**
   * A message that arrived after {@code laterIndex}, which is right only if the author had not
   * recovered it by then.
   */
  record Inversion(MessageEvent delivery, int laterIndex) {}

  /** A time in which the node reported {@code caughtUp}. */
  record Claim(int channel, Interval interval) {}

  /**
   * A link as one end reported it, with unchanged channels in ascending order, and the last sample
   * at which it had received a frame.
   */
  record Link(
      int peer, long upMicros, long downMicros, long lastFrameMicros, List<Integer> channels) {}

  /**
   * Undelivered messages. The history, which is all saved, needs no detail.
   *
   * @param firstHistoryIndex the oldest one, which the most members hold, or -1
   * @param posts bit 0 is the channel's first post
   */
  record Missing(int firstHistoryIndex, int historyCount, long historyBytes, BitSet posts) {
    static final Missing NONE = new Missing(-1, 0, 0, new BitSet());

    /** Returns whether the message {@code index} may be among the missing ones. */
    boolean mayContain(int index, ChannelMessages messages) {
      int postIndex = index - messages.getHistoryCount();
      return postIndex >= 0 ? posts.get(postIndex) : historyCount > 0 && index >= firstHistoryIndex;
    }
  }

  /**
   * A maximal interval in which the device was active and followed a channel. Its backlog is the
   * messages that could have been saved before it began.
   *
   * @param fetchedBytes the backlog's payload bytes that arrived in the session
   * @param claimMicros when the node first reported {@code caughtUp}
   * @param lastBacklogPosts the last backlog deliveries, which count only if the post was saved in
   *     time
   * @param earlierBacklogMicros the time of the last backlog delivery before those
   * @param overdue the messages from before the session that were undelivered 60 s into it
   * @param overdueDeliveries the oldest backlog message that arrived in each second, from 30 s on
   * @param latePosts the posts of the session that were delivered more than 10 s late
   * @param lags the times in which a message was over 10 s on its way, merged and in order
   * @param recentMessages the newest backlog messages that were missing at the start, and when the
   *     app could read each
   */
  record Session(
      int channel,
      Interval interval,
      long fetchedBytes,
      long firstMessageMicros,
      long claimMicros,
      List<Delivery> lastBacklogPosts,
      long earlierBacklogMicros,
      Missing overdue,
      List<Delivery> overdueDeliveries,
      BitSet latePosts,
      List<Interval> lags,
      List<Delivery> recentMessages,
      Missing missingAtEnd) {}
}
