package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a channel's state has on its open floors. The log has each floor's reason, so an entry only
 * caches what polls have confirmed: an excluded floor without one is polled again. A failed write
 * throws {@code StoreException}.
 */
final class FloorEntries {
  private static final String KEY_PREFIX = "floor-";
  private static final String FORGOTTEN_KEY_PREFIX = "forgotten-floor-";

  /** Has the end that the log had of a feed when an operator erased the evidence of its rest. */
  private static final String FORGOTTEN_FEED_KEY_PREFIX = "forgotten-feed-";

  private final StateStore state;
  private final Map<FeedPosition, Entry> entries = new HashMap<>();

  /** The required floors that an operator has told the device not to wait for. */
  private final Set<String> forgottenKeys;

  /**
   * What a poll has confirmed of the floor at {@code position}.
   *
   * @param sinceMillis the time before which it excludes messages; 0 if peers have pruned them, or
   *     if a holder has refuted that
   * @param soleWitness the only peer that has reported it, if no second one has
   */
  record Entry(FeedPosition position, long sinceMillis, @Nullable MemberId soleWitness) {
    static Entry readFrom(WireReader reader) {
      return new Entry(
          FeedPosition.readFrom(reader),
          reader.readVarint(),
          reader.readOptional(MemberId::readFrom));
    }

    void writeTo(WireWriter writer) {
      position.writeTo(writer);
      writer.writeVarint(sinceMillis);
      writer.writeOptional(soleWitness, MemberId::writeTo);
    }
  }

  FloorEntries(StateStore state) {
    this.state = state;
    for (String key : state.listKeys(KEY_PREFIX)) {
      ByteBuffer value = ByteBuffer.wrap(Objects.requireNonNull(state.readValue(key)));
      Entry entry = WireReader.decodeValue(value, Entry::readFrom);
      entries.put(entry.position(), entry);
    }
    forgottenKeys = new HashSet<>(state.listKeys(FORGOTTEN_KEY_PREFIX));
  }

  @Nullable Entry findEntry(FeedFloor floor) {
    return entries.get(floor.getPosition());
  }

  void putEntry(Entry entry) {
    if (!entry.equals(entries.get(entry.position()))) {
      state.writeValue(
          formatKey(KEY_PREFIX, entry.position()), WireWriter.encodeValue(entry::writeTo));
      entries.put(entry.position(), entry);
    }
  }

  void removeEntry(FeedPosition position) {
    if (entries.containsKey(position)) {
      state.removeValue(formatKey(KEY_PREFIX, position));
      entries.remove(position);
    }
  }

  /** Removes the values of all floors other than {@code floors}. */
  void retainFloors(List<FeedFloor> floors) {
    Set<FeedPosition> obsoletePositions = new HashSet<>(entries.keySet());
    Set<String> obsoleteKeys = new HashSet<>(forgottenKeys);
    for (FeedFloor floor : floors) {
      obsoletePositions.remove(floor.getPosition());
      obsoleteKeys.remove(formatKey(FORGOTTEN_KEY_PREFIX, floor.getPosition()));
    }
    obsoletePositions.forEach(this::removeEntry);
    for (String key : obsoleteKeys) {
      state.removeValue(key);
      forgottenKeys.remove(key);
    }
  }

  /** Returns false if the floor at {@code position} was forgotten before. */
  boolean forgetFloor(FeedPosition position) {
    String key = formatKey(FORGOTTEN_KEY_PREFIX, position);
    if (!forgottenKeys.contains(key)) {
      state.writeValue(key, new byte[1]);
    }
    return forgottenKeys.add(key);
  }

  boolean isForgotten(FeedFloor floor) {
    return forgottenKeys.contains(formatKey(FORGOTTEN_KEY_PREFIX, floor.getPosition()));
  }

  void forgetFeed(MemberId author, long feedEnd) {
    state.writeValue(FORGOTTEN_FEED_KEY_PREFIX + author, encodeFeedEnd(feedEnd));
  }

  boolean isFeedForgotten(MemberId author, long feedEnd) {
    return Arrays.equals(
        state.readValue(FORGOTTEN_FEED_KEY_PREFIX + author), encodeFeedEnd(feedEnd));
  }

  private static byte[] encodeFeedEnd(long feedEnd) {
    return WireWriter.encodeValue(writer -> writer.writeVarint(feedEnd));
  }

  private static String formatKey(String prefix, FeedPosition position) {
    return prefix + position.author() + "-" + Long.toHexString(position.hashHigh());
  }
}
