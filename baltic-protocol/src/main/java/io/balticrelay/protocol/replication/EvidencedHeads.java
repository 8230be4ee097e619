package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Own messages from before the loss of the store that a signature proves and that the log still
 * lacks. Posts in other channels depend on them, and so need not wait until a holder supplies them.
 */
final class EvidencedHeads {
  /** Beyond this many messages of one feed, the lowest is dropped. */
  private static final int MAX_FEED_HEAD_COUNT = 4;

  private final Map<ChannelId, FeedWriter> writers;
  private final StoredValue storedValue;
  private final Map<ChannelId, List<Dependency>> headsByChannel = new TreeMap<>();

  /** Takes a view of the open channels' {@code writers}. */
  EvidencedHeads(NodeContext context, Map<ChannelId, FeedWriter> writers) {
    this.writers = writers;
    storedValue = new StoredValue(context, "evidenced-heads", this::writeTo);
    storedValue.readEntries(this::readHead);
  }

  /** Takes a message of an open channel, unless the log has it. */
  void addHead(Dependency head) {
    FeedWriter writer = writers.get(head.channel());
    if (writer == null || isStored(writer, head) || contains(head)) {
      return;
    }
    List<Dependency> heads = insertHead(head);
    if (heads.size() > MAX_FEED_HEAD_COUNT) {
      heads.remove(Collections.min(heads, Comparator.comparingLong(Dependency::sequence)));
    }
    storedValue.markDirty();
  }

  boolean contains(Dependency head) {
    return headsByChannel.getOrDefault(head.channel(), List.of()).stream()
        .anyMatch(other -> other.tag() == head.tag());
  }

  private List<Dependency> insertHead(Dependency head) {
    List<Dependency> heads =
        headsByChannel.computeIfAbsent(head.channel(), unused -> new ArrayList<>());
    heads.add(head);
    return heads;
  }

  /** Returns the messages of the other open channels that a post in {@code channel} follows. */
  List<Dependency> getHeads(ChannelId channel) {
    removeObsoleteHeads();
    List<Dependency> heads = new ArrayList<>();
    headsByChannel.values().forEach(heads::addAll);
    heads.removeIf(head -> head.channel().equals(channel) || !writers.containsKey(head.channel()));
    return heads;
  }

  /** The log has the message, or its evidence has been erased. */
  private void removeObsoleteHeads() {
    headsByChannel.forEach(
        (channel, heads) -> {
          FeedWriter writer = writers.get(channel);
          if (writer != null
              && heads.removeIf(head -> !writer.hasOwnEvidence() || isStored(writer, head))) {
            storedValue.markDirty();
          }
        });
    headsByChannel.values().removeIf(List::isEmpty);
  }

  private static boolean isStored(FeedWriter writer, Dependency head) {
    return writer.findPosition(head) != null;
  }

  void flush() {
    removeObsoleteHeads();
    storedValue.flush();
  }

  private void readHead(WireReader reader) {
    insertHead(Dependency.readFrom(reader).withTimestamp(reader.readVarint()));
  }

  private void writeTo(WireWriter writer) {
    for (List<Dependency> heads : headsByChannel.values()) {
      for (Dependency head : heads) {
        head.writeTo(writer);
        writer.writeVarint(head.timestampMillis());
      }
    }
  }
}
