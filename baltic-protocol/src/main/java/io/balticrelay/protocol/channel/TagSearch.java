package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.ChannelLog;
import java.util.HashSet;
import java.util.Set;

/** Caches the misses of {@link ChannelLog#findMessage}, which is linear in the feed's length. */
final class TagSearch {
  /** A search of at most this many messages is repeated instead. */
  private static final int MAX_UNCACHED_MESSAGE_COUNT = 1_024;

  /** A failed read is a miss too, so no entry may last. */
  private static final int CACHE_TIMEOUT_MILLIS = 60_000;

  private final NodeContext context;
  private final ChannelLog log;
  private final Set<Key> misses = new HashSet<>(0);
  private long expiryMillis;

  private record Key(MemberId author, int tag) {}

  TagSearch(NodeContext context, ChannelLog log) {
    this.context = context;
    this.log = log;
  }

  /** Returns whether no message from {@code dependency} up to {@code feedEnd} has its tag. */
  boolean isAbsent(MemberId author, Dependency dependency, long feedEnd) {
    if (context.getTimeMillis() >= expiryMillis) {
      expiryMillis = context.getTimeMillis() + CACHE_TIMEOUT_MILLIS;
      misses.clear();
    }
    Key key = new Key(author, dependency.tag());
    boolean isAbsent =
        misses.contains(key) || !log.containsMessage(author, dependency.sequence(), key.tag);
    if (isAbsent && feedEnd - dependency.sequence() >= MAX_UNCACHED_MESSAGE_COUNT) {
      misses.add(key);
    }
    return isAbsent;
  }

  void onAppended(MessageRange range) {
    if (!misses.isEmpty()) {
      range.posts().forEach(post -> misses.remove(new Key(range.author(), post.getTag())));
    }
  }
}
