package io.balticrelay.node.internal.stream;

import io.balticrelay.node.History;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.message.ConversationPosition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Omits from a limited device's page the posts that the preceding pages had. One peer may hold only
 * the retry of a post, and the next page's peer its original. Thread-safe.
 *
 * <p>The ids are kept for each {@link History#next}, and not for each channel: a reader that has
 * not had the retry must get the original.
 */
final class PagedPosts {
  private static final int MAX_POSITION_COUNT = 64;

  /** The limit on each list of {@link Keys}. */
  private static final int MAX_KEY_COUNT = 2_048;

  private static final Keys NO_KEYS = new Keys(new long[0], new long[0]);

  private final Map<Position, Keys> keysByPosition = new LinkedHashMap<>(0);

  private record Position(ChannelId channel, @Nullable ConversationPosition before) {}

  /**
   * The hashed ids of the last posts before a position, and of the last ones that their authors
   * have marked as possible repeats.
   */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Keys(long[] recent, long[] marked) {}

  /**
   * Returns {@code page}, which precedes {@code before}, without the posts of the pages that led
   * there.
   *
   * @param markedIds the posts that are marked as possible repeats
   */
  synchronized History omitRepeats(
      ChannelId channel,
      @Nullable ConversationPosition before,
      History page,
      Set<MessageId> markedIds) {
    Keys earlier = keysByPosition.getOrDefault(new Position(channel, before), NO_KEYS);
    Set<Long> earlierKeys = collectKeys(earlier);
    List<Message> messages = new ArrayList<>(page.messages());
    messages.removeIf(message -> earlierKeys.contains(hashId(message.id())));
    String next = page.next();
    if (next != null) {
      List<MessageId> ids = messages.stream().map(Message::id).collect(Collectors.toList());
      long[] recent = appendKeys(earlier.recent(), ids);
      ids.removeIf(id -> !markedIds.contains(id));
      putKeys(
          new Position(channel, ConversationPosition.parse(next)),
          new Keys(recent, appendKeys(earlier.marked(), ids)));
    }
    return new History(messages, next, page.isComplete());
  }

  /**
   * Readers that have reached one position cannot be told apart, so only their common keys stay.
   */
  private void putKeys(Position position, Keys keys) {
    Keys other = keysByPosition.remove(position);
    Set<Long> commonKeys = collectKeys(other == null ? keys : other);
    keysByPosition.put(
        position,
        new Keys(
            Arrays.stream(keys.recent()).filter(commonKeys::contains).toArray(),
            Arrays.stream(keys.marked()).filter(commonKeys::contains).toArray()));
    BoundedCollections.evictEldest(keysByPosition, MAX_POSITION_COUNT);
  }

  private static Set<Long> collectKeys(Keys keys) {
    Set<Long> all = new HashSet<>();
    Arrays.stream(keys.recent()).forEach(all::add);
    Arrays.stream(keys.marked()).forEach(all::add);
    return all;
  }

  private static long[] appendKeys(long[] keys, List<MessageId> ids) {
    return LongStream.concat(Arrays.stream(keys), ids.stream().mapToLong(PagedPosts::hashId))
        .skip(Math.max(0, keys.length + ids.size() - MAX_KEY_COUNT))
        .toArray();
  }

  private static long hashId(MessageId id) {
    return Identifiers.mixBits(id.author().value()) + id.postId();
  }
}
