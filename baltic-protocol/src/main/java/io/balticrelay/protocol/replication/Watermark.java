package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The part of the own feed that this disk has held and that other members hold too. It is stored
 * within a second of a save, so that a later process notices if the log lacks some of it.
 */
final class Watermark {
  /** The limit on the records of messages other than heads. They only narrow the unsaved suffix. */
  private static final int MAX_RECORD_COUNT = 16;

  private final Channel channel;
  private final StoredValue storedValue;
  private long length;

  /** The last saved post. Its branch need not be the longest. */
  private @Nullable FeedPosition position;

  /** The holders of recently saved messages and of each branch's head, oldest record first. */
  private final Map<FeedPosition, List<MemberId>> holdersByEnd = new LinkedHashMap<>();

  /** The records that the value has before {@link #recordSaved} adds them here. */
  private final Map<FeedPosition, List<MemberId>> writtenHolders = new LinkedHashMap<>(0);

  Watermark(Channel channel) {
    this.channel = channel;
    // The value of release 0.1.0 also starts with the length. Its position has a shorter hash.
    byte[] previousFormat =
        channel.getContext().getStore().readState("own-feed-" + channel.getId());
    if (previousFormat != null) {
      length = new WireReader(ByteBuffer.wrap(previousFormat)).readVarint();
    }
    storedValue =
        new StoredValue(channel.getContext(), "watermark-" + channel.getId(), this::writeTo);
    storedValue.readEntries(this::readFields);
    channel.setSavedSequence(length);
  }

  long getLength() {
    return length;
  }

  @Nullable FeedPosition getPosition() {
    return position;
  }

  /** Returns the members that have acknowledged a message, and so hold its predecessors too. */
  Map<FeedPosition, List<MemberId>> getHolders() {
    return holdersByEnd;
  }

  void raiseLength(long sequence) {
    if (sequence > length) {
      length = sequence;
      channel.setSavedSequence(length);
      storedValue.markDirty();
    }
  }

  /**
   * Writes the records that {@link #recordSaved} gets after a sync, in place of those of the last
   * call. Returns false if the disk refuses them.
   */
  boolean tryWriteHolders(Map<FeedPosition, List<MemberId>> holders) {
    writtenHolders.clear();
    writtenHolders.putAll(holders);
    return storedValue.tryWrite();
  }

  /** Takes {@code isAncestor}, which accepts the predecessors of {@code end}. */
  void recordSaved(FeedPosition end, List<MemberId> holders, Predicate<FeedPosition> isAncestor) {
    ChannelLog log = channel.getLog();
    List<FeedPosition> heads = log.getHeads(end.author());
    // A position that the log has lost must keep delaying new posts.
    if (position == null
        || ((end.sequence() >= position.sequence() || heads.size() > 1)
            && (log.contains(position) || log.isBelowFloor(position)))) {
      position = end;
    }
    holdersByEnd.remove(end);
    writtenHolders.remove(end);
    removeRedundantRecords(isAncestor, holders, heads);
    holdersByEnd.put(end, holders);
    raiseLength(end.sequence());
    storedValue.markDirty();
  }

  /** Removes each record whose holders have all acknowledged descendants of its message. */
  private void removeRedundantRecords(
      Predicate<FeedPosition> isAncestor, List<MemberId> newHolders, List<FeedPosition> heads) {
    Set<MemberId> laterHolders = new HashSet<>(newHolders);
    List<FeedPosition> ends = new ArrayList<>(holdersByEnd.keySet());
    Collections.reverse(ends);
    int recordCount = 1;
    for (FeedPosition end : ends) {
      boolean isInformative =
          !isAncestor.test(end) || laterHolders.addAll(holdersByEnd.getOrDefault(end, List.of()));
      if (!heads.contains(end) && (!isInformative || ++recordCount > MAX_RECORD_COUNT)) {
        holdersByEnd.remove(end);
      }
    }
  }

  void flush() {
    storedValue.flush();
  }

  private void readFields(WireReader reader) {
    length = reader.readVarint();
    position = reader.readOptional(FeedPosition::readFrom);
    List<MemberId> holders = reader.readList(Publisher.HOLDER_COUNT, MemberId::readFrom);
    if (position != null && !holders.isEmpty()) {
      holdersByEnd.put(position, holders);
    }
  }

  /** The last entry sets {@link #position}. */
  private void writeTo(WireWriter writer) {
    holdersByEnd.forEach((end, holders) -> writeEntry(writer, end, holders));
    writtenHolders.forEach((end, holders) -> writeEntry(writer, end, holders));
    writeEntry(writer, position, List.of());
  }

  private void writeEntry(WireWriter writer, @Nullable FeedPosition end, List<MemberId> holders) {
    writer.writeVarint(length);
    writer.writeOptional(end, FeedPosition::writeTo);
    writer.writeList(holders, MemberId::writeTo);
  }
}
