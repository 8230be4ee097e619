package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.Outbox;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each branch of the own feeds, the last message that a peer has supplied and that the outbox
 * had no record of. Those were posted before the store was lost or restored, so the posts that were
 * accepted since then must follow them.
 */
final class RecoveredHeads {
  private final NodeContext context;
  private final StoredValue storedValue;
  private final Map<ChannelId, List<Head>> headsByChannel = new TreeMap<>();

  /** Whether a pending post may have been accepted before one of the heads was recovered. */
  private boolean hasEarlierDrafts;

  /**
   * A recovered message.
   *
   * @param rangeEnd the last fetched message of its branch
   */
  private record Head(Dependency dependency, long timestampMillis, FeedPosition rangeEnd) {}

  RecoveredHeads(NodeContext context) {
    this.context = context;
    storedValue = new StoredValue(context, "recovered-heads", this::writeTo);
    storedValue.readEntries(this::readHead);
  }

  /** Takes an own range from a peer that has just been appended. */
  void addRange(ChannelId channel, VerifiedRange verified) {
    MessageRange range = verified.range();
    FeedPosition previous =
        new FeedPosition(range.author(), range.firstSequence() - 1, range.previousHash());
    List<Head> heads = headsByChannel.computeIfAbsent(channel, unused -> new ArrayList<>());
    Head head = null;
    for (int index = heads.size() - 1; index >= 0; index--) {
      if (heads.get(index).rangeEnd().equals(previous)) {
        Head extended = heads.remove(index);
        head = new Head(extended.dependency(), extended.timestampMillis(), verified.getEnd());
      }
    }
    Dependency last = findLastUnrecorded(channel, range);
    if (last != null) {
      head = new Head(last.removeTimestamps(), last.timestampMillis(), verified.getEnd());
    }
    if (head != null) {
      heads.add(head);
      hasEarlierDrafts = true;
    }
    if (heads.size() > ChannelLog.MAX_BRANCH_COUNT) {
      heads.remove(0);
    }
    storedValue.markDirty();
  }

  /**
   * Returns the last message of the own {@code range} that the outbox has no record of, or null.
   */
  @Nullable Dependency findLastUnrecorded(ChannelId channel, MessageRange range) {
    for (int index = range.posts().size() - 1; index >= 0; index--) {
      Post post = range.posts().get(index);
      if (!isInOutbox(channel, post)) {
        MessageHeader header = post.header();
        return new Dependency(channel, range.firstSequence() + index, post.getTag())
            .withTimestamp(header == null ? 0 : header.timestampMillis());
      }
    }
    return null;
  }

  /**
   * A retry has another tag, and is no record. A failed read counts as one, since naming a later
   * post would form a cycle.
   */
  private boolean isInOutbox(ChannelId channel, Post post) {
    try {
      Outbox outbox = context.getStore().getOutbox();
      Post pending = outbox.findPendingPost(channel, post.id());
      return pending != null
          ? pending.getTag() == post.getTag()
          : outbox.containsPost(channel, post.id());
    } catch (StoreException e) {
      return true;
    }
  }

  boolean isBranchEnd(ChannelId channel, FeedPosition position) {
    return headsByChannel.getOrDefault(channel, List.of()).stream()
        .anyMatch(head -> head.rangeEnd().equals(position));
  }

  List<Dependency> getHeads(ChannelId channel) {
    List<Dependency> dependencies = new ArrayList<>();
    headsByChannel
        .getOrDefault(channel, List.of())
        .forEach(head -> dependencies.add(head.dependency()));
    return dependencies;
  }

  /** Returns the heads of other channels that a draft in {@code channel} may have omitted. */
  List<Dependency> getOmittedHeads(ChannelId channel) {
    List<Dependency> omitted = new ArrayList<>();
    if (hasEarlierDrafts) {
      for (List<Head> heads : headsByChannel.values()) {
        heads.forEach(head -> omitted.add(head.dependency().withTimestamp(head.timestampMillis())));
      }
      omitted.removeIf(head -> head.channel().equals(channel));
    }
    return omitted;
  }

  void flush() {
    if (hasEarlierDrafts && context.getStore().getOutbox().getPendingChannels().isEmpty()) {
      hasEarlierDrafts = false;
      storedValue.markDirty();
    }
    storedValue.flush();
  }

  private void readHead(WireReader reader) {
    Head head =
        new Head(Dependency.readFrom(reader), reader.readVarint(), FeedPosition.readFrom(reader));
    hasEarlierDrafts = reader.readBoolean();
    headsByChannel
        .computeIfAbsent(head.dependency().channel(), unused -> new ArrayList<>())
        .add(head);
  }

  private void writeTo(WireWriter writer) {
    for (List<Head> heads : headsByChannel.values()) {
      for (Head head : heads) {
        head.dependency().writeTo(writer);
        writer.writeVarint(head.timestampMillis());
        head.rangeEnd().writeTo(writer);
        writer.writeBoolean(hasEarlierDrafts);
      }
    }
  }
}
