package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a cache asks for floors that skip a part of its backlog: if that exceeds three
 * quarters of its limit. A feed is not downloaded until its poll has ended.
 */
final class BacklogLimit {
  /** The minimum time between two skips of one feed during one catch-up. */
  private static final int SKIP_INTERVAL_MILLIS = 60_000;

  private final Channel channel;
  private final FeedBounds bounds;
  private final FloorNegotiator.Host host;

  /** The authors whose downloads wait for a poll. */
  private final Set<MemberId> deferredAuthors = new HashSet<>();

  /** When the last poll with a limit ended for each author. */
  private final Map<MemberId, Long> skipMillisByAuthor = new HashMap<>();

  BacklogLimit(Channel channel, FeedBounds bounds, FloorNegotiator.Host host) {
    this.channel = channel;
    this.bounds = bounds;
    this.host = host;
  }

  /** Returns whether a floor may shorten the download of {@code head}. */
  boolean maySkip(FeedPosition head) {
    return channel.isCache()
        && head.sequence() > channel.getFeedEnd(head.author()) + 1
        && !skipMillisByAuthor.containsKey(head.author())
        && bounds.getPollMaxBytes(head, false) > 0
        && !channel.getLog().isBelowFloor(head);
  }

  /** Returns whether the admitted offers and {@code withheldHeads} together are too large. */
  boolean isExceeded(Collection<FeedPosition> withheldHeads) {
    return channel.isCache()
        && channel.getMaxBytes() > 0
        && host.estimateBacklogBytes(withheldHeads) > channel.getMaxBytes() / 4 * 3;
  }

  boolean hasDeferredAuthors() {
    return !deferredAuthors.isEmpty();
  }

  boolean isDeferred(MemberId author) {
    return deferredAuthors.contains(author);
  }

  void deferAuthor(MemberId author) {
    deferredAuthors.add(author);
  }

  /** Returns the {@code maxBytes} of a poll about {@code position}, or 0. */
  long getPollMaxBytes(FeedPosition position, FloorQuery query) {
    long maxBytes = bounds.getPollMaxBytes(position, query.isOpenFloor);
    return maxBytes == 0
            || query.isOpenFloor
            || isDeferred(position.author())
            || channel.getLog().isBelowFloor(position)
        ? maxBytes
        : 0;
  }

  /** Reports that a poll with a limit has decided on a position of {@code author}. */
  void onQueryEnded(MemberId author) {
    if (deferredAuthors.remove(author)) {
      skipMillisByAuthor.put(author, channel.getContext().getTimeMillis());
    }
  }

  /** Stops deferring the authors that have none of {@code queriedPositions}. */
  void retainAuthors(Collection<FeedPosition> queriedPositions) {
    if (hasDeferredAuthors()) {
      Set<MemberId> authors = new HashSet<>();
      queriedPositions.forEach(position -> authors.add(position.author()));
      deferredAuthors.retainAll(authors);
    }
  }

  /** Lets feeds be skipped again, after the interval or the end of the catch-up. */
  void expireSkips() {
    long nowMillis = channel.getContext().getTimeMillis();
    skipMillisByAuthor
        .values()
        .removeIf(millis -> channel.isCaughtUp() || nowMillis - millis >= SKIP_INTERVAL_MILLIS);
  }
}
