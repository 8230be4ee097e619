package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.retention.RetentionPolicy;
import io.balticrelay.protocol.retention.RetentionRule;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Stores the version of each archive, so that its registration opens no log. */
final class ArchiveVersions {
  /** Keeps the value below the limit of 1 MiB. A later process opens the omitted logs again. */
  private static final int MAX_STORED_COUNT = 32_768;

  private final NodeContext context;
  private final StoredValue storedValue;
  private final Map<ChannelId, ArchiveVersion> versions = new TreeMap<>();

  ArchiveVersions(NodeContext context) {
    this.context = context;
    storedValue = new StoredValue(context, "archive-versions", this::writeTo);
    storedValue.readEntries(
        reader -> {
          ArchiveVersion version = ArchiveVersion.readFrom(reader);
          versions.put(version.channel(), version);
        });
  }

  /** Returns {@link ArchiveVersion#UNKNOWN_HASH} if {@code channel} has no recorded version. */
  long getHash(ChannelId channel) {
    ArchiveVersion version = versions.get(channel);
    return version == null ? ArchiveVersion.UNKNOWN_HASH : version.hash();
  }

  List<ArchiveVersion> listVersions(Set<ChannelId> channels) {
    List<ArchiveVersion> selected = new ArrayList<>(versions.values());
    selected.removeIf(version -> !channels.contains(version.channel()));
    return selected;
  }

  /** An unchanged version keeps {@link ArchiveVersion#isCopied}. */
  void recordVersion(ChannelId channel, ChannelLog log, boolean isCopied) {
    // A log with floors has the same vector as a complete one, but fewer messages.
    boolean isCache = context.getStore().isCache(channel);
    long messageCount = isCache ? 0 : countMessages(channel, log);
    // A cache matches no other archive.
    long hash =
        ((isCache ? context.getSelf().value() : log.getVectorHash())
                + Identifiers.mixBits(messageCount))
            | 1;
    ArchiveVersion previous = versions.get(channel);
    if (previous == null || previous.hash() != hash || (isCopied && !previous.isCopied())) {
      versions.put(channel, new ArchiveVersion(channel, hash, messageCount, isCopied));
      storedValue.markDirty();
    }
  }

  /** Under a policy, expired messages count as held, since devices prune at different times. */
  private long countMessages(ChannelId channel, ChannelLog log) {
    List<RetentionRule> rules = new ArrayList<>();
    context.tryStoreOperation(
        () -> rules.add(RetentionRule.readRule(context, log, new StatementSet(channel, context))));
    RetentionPolicy policy = rules.isEmpty() ? null : rules.get(0).current();
    if (policy == null || policy.dayCount() == 0) {
      return log.getMessageCount();
    }
    List<FeedPosition> ends = new ArrayList<>(log.getHeads());
    ends.addAll(log.getFloorEnds().getItems(0, -1));
    long messageCount = 0;
    for (FeedPosition end : ends) {
      messageCount += end.sequence();
      for (FeedFloor floor : log.getFloors(end.author())) {
        boolean isExpired = floor.isPruned() && !rules.get(0).isRetained(floor.clock());
        if (!isExpired && !log.contains(floor.getPosition())) {
          messageCount -= floor.sequence();
        }
      }
    }
    for (FeedPosition head : rules.get(0).listRetainedHeads(log)) {
      messageCount += head.sequence();
    }
    return Math.max(0, messageCount);
  }

  void removeChannel(ChannelId channel) {
    if (versions.remove(channel) != null) {
      storedValue.markDirty();
    }
  }

  void flush() {
    storedValue.flush();
  }

  private void writeTo(WireWriter writer) {
    versions.values().stream().limit(MAX_STORED_COUNT).forEach(version -> version.writeTo(writer));
  }
}
