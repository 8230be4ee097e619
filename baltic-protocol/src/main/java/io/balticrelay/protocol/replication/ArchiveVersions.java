package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import io.balticrelay.protocol.port.ChannelLog;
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

  private final StoredValue storedValue;
  private final Map<ChannelId, ArchiveVersion> versions = new TreeMap<>();

  ArchiveVersions(NodeContext context) {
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
    long hash = (log.getVectorHash() + Identifiers.mixBits(log.getMessageCount())) | 1;
    ArchiveVersion previous = versions.get(channel);
    if (previous == null || previous.hash() != hash || (isCopied && !previous.isCopied())) {
      versions.put(channel, new ArchiveVersion(channel, hash, log.getMessageCount(), isCopied));
      storedValue.markDirty();
    }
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
