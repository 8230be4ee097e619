package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.Post;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Selects timestamps so that the last posts of all channels have distinct tags, by which a header's
 * extension tells its dependencies apart. A tag covers only the id and the timestamp, and one
 * idempotency key gives the same id in each channel.
 */
final class PostTimestamps {
  /** Each dependency adds at most 1 ms. A larger lead means that the clock has stepped back. */
  private static final int MAX_LEAD_MILLIS = MessageHeader.MAX_DEPENDENCY_COUNT;

  /** The channels' last timestamps that were ahead of the clock. Their successors are no lower. */
  private final Map<ChannelId, Long> leadingTimestamps = new HashMap<>();

  /** Returns the first timestamp from {@code nowMillis} that gives no tag of {@code entries}. */
  long selectTimestamp(
      ChannelId channel, long postId, long nowMillis, List<FrontierEntry> entries) {
    long leadMillis = leadingTimestamps.getOrDefault(channel, nowMillis) - nowMillis;
    long timestampMillis =
        nowMillis + (leadMillis > 0 && leadMillis <= MAX_LEAD_MILLIS ? leadMillis : 0);
    int tag = Post.computeTag(postId, timestampMillis);
    if (entries.stream().anyMatch(entry -> entry.dependency().tag() == tag)) {
      Set<Integer> tags = new HashSet<>();
      entries.forEach(entry -> tags.add(entry.dependency().tag()));
      while (tags.contains(Post.computeTag(postId, timestampMillis))) {
        timestampMillis++;
      }
    }
    if (timestampMillis > nowMillis) {
      leadingTimestamps.put(channel, timestampMillis);
    } else {
      leadingTimestamps.remove(channel);
    }
    return timestampMillis;
  }
}
