package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores the heads of a forked own feed until a post has merged them. Retention may remove a branch
 * from this log first, while a peer still serves it, so the next post must still name it.
 */
final class UnmergedBranches {
  private final ChannelLog log;
  private final StoredValue storedValue;
  private final Map<FeedPosition, Dependency> heads = new LinkedHashMap<>(0);

  UnmergedBranches(Channel channel) {
    log = channel.getLog();
    storedValue =
        new StoredValue(channel.getContext(), "unmerged-heads-" + channel.getId(), this::writeTo);
    storedValue.readEntries(
        reader ->
            heads.put(
                FeedPosition.readFrom(reader),
                Dependency.readFrom(reader).withTimestamp(reader.readVarint())));
  }

  boolean isEmpty() {
    return heads.isEmpty();
  }

  /** Replaces the heads that are not pruned with {@code loggedHeads}. */
  void updateHeads(Map<FeedPosition, Dependency> loggedHeads) {
    heads.keySet().removeIf(head -> !isPruned(head));
    heads.putAll(loggedHeads);
    if (heads.size() == 1) {
      heads.clear();
    }
    storedValue.markDirty();
  }

  /** Returns the pruned heads other than {@code extended}, the predecessor of the next post. */
  List<Dependency> getPrunedHeads(FeedPosition extended) {
    List<Dependency> pruned = new ArrayList<>(0);
    heads.forEach(
        (head, dependency) -> {
          if (isPruned(head) && !head.equals(extended)) {
            pruned.add(dependency);
          }
        });
    return pruned;
  }

  private boolean isPruned(FeedPosition head) {
    return !log.contains(head) && log.isBelowFloor(head);
  }

  /** Reports a post that follows every branch. */
  void clearHeads() {
    if (!heads.isEmpty()) {
      heads.clear();
      storedValue.markDirty();
    }
  }

  void flush() {
    storedValue.flush();
  }

  private void writeTo(WireWriter writer) {
    heads.forEach(
        (head, dependency) -> {
          head.writeTo(writer);
          dependency.writeTo(writer);
          writer.writeVarint(dependency.timestampMillis());
        });
  }
}
