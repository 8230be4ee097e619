package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The floors of a log below which history may still exist: those that exclude it by time, and those
 * that rest on the word of one peer. They are stored with the log.
 */
final class ProvisionalFloors {
  private static final String KEY_PREFIX = "floor-";

  private final Channel channel;
  private final StateStore state;
  private final Map<MemberId, List<Entry>> entriesByAuthor = new TreeMap<>();

  /**
   * Why the log has a floor at {@code position}.
   *
   * @param sinceMillis the time before which it excludes messages, or 0 if peers have pruned them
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

  ProvisionalFloors(Channel channel) {
    this.channel = channel;
    state = channel.getContext().getStore().getChannelState(channel.getId());
    for (String key : state.listKeys(KEY_PREFIX)) {
      ByteBuffer value = ByteBuffer.wrap(Objects.requireNonNull(state.readValue(key)));
      indexEntry(WireReader.decodeValue(value, Entry::readFrom));
    }
  }

  /** Returns the time before which the log excludes messages of {@code author}, or 0. */
  long getSinceMillis(MemberId author) {
    long sinceMillis = 0;
    for (Entry entry : entriesByAuthor.getOrDefault(author, List.of())) {
      if (channel.isFloor(entry.position())) {
        sinceMillis = Math.max(sinceMillis, entry.sinceMillis());
      }
    }
    return sinceMillis;
  }

  List<Entry> getEntries() {
    List<Entry> entries = new ArrayList<>();
    entriesByAuthor.values().forEach(entries::addAll);
    return entries;
  }

  /**
   * Replaces the entry of a floor. One that two peers have pruned to needs none.
   *
   * @throws StoreException if the write fails
   */
  void putEntry(Entry entry) {
    if (entry.sinceMillis() == 0 && entry.soleWitness() == null) {
      removeEntry(entry.position());
    } else {
      state.writeValue(getKey(entry.position()), WireWriter.encodeValue(entry::writeTo));
      unindexEntry(entry.position());
      indexEntry(entry);
    }
  }

  void removeEntry(FeedPosition position) {
    if (unindexEntry(position)) {
      state.removeValue(getKey(position));
    }
  }

  private void indexEntry(Entry entry) {
    entriesByAuthor
        .computeIfAbsent(entry.position().author(), unused -> new ArrayList<>(1))
        .add(entry);
  }

  private boolean unindexEntry(FeedPosition position) {
    List<Entry> entries = entriesByAuthor.get(position.author());
    boolean isRemoved =
        entries != null && entries.removeIf(entry -> entry.position().equals(position));
    entriesByAuthor.remove(position.author(), List.of());
    return isRemoved;
  }

  private static String getKey(FeedPosition position) {
    return KEY_PREFIX + position.author() + "-" + Long.toHexString(position.hashHigh());
  }
}
