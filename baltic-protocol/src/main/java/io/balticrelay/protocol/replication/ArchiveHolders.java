package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Records for each archive the members that hold all own messages in it, so that its log needs no
 * opening until one of them is revoked. An archive without a record may have unsaved messages.
 */
final class ArchiveHolders {
  /** Keeps the value below the limit of 1 MiB. A later process opens the omitted logs again. */
  private static final int MAX_STORED_ID_COUNT = 100_000;

  private final NodeContext context;
  private final StoredValue storedValue;
  private final Map<ChannelId, Set<MemberId>> holdersByChannel = new TreeMap<>();

  ArchiveHolders(NodeContext context) {
    this.context = context;
    storedValue = new StoredValue(context, "archive-holders", this::writeTo);
    storedValue.readEntries(
        reader ->
            holdersByChannel.put(
                ChannelId.readFrom(reader),
                new TreeSet<>(reader.readList(MAX_STORED_ID_COUNT, MemberId::readFrom))));
  }

  boolean isSaved(ChannelId channel) {
    Set<MemberId> holders = holdersByChannel.get(channel);
    return holders != null && holders.stream().noneMatch(context.getOverlay()::isRevoked);
  }

  /** Takes no {@code holders} if the log has no own message. */
  void recordHolders(ChannelId channel, Set<MemberId> holders) {
    holdersByChannel.put(channel, holders);
    storedValue.markDirty();
  }

  /** Deletes the record at once, before the log can gain an own message. */
  void removeChannel(ChannelId channel) {
    if (holdersByChannel.remove(channel) != null) {
      storedValue.markDirty();
      flush();
    }
  }

  void flush() {
    storedValue.flush();
  }

  private void writeTo(WireWriter writer) {
    int idCount = 0;
    for (Map.Entry<ChannelId, Set<MemberId>> archive : holdersByChannel.entrySet()) {
      idCount += 1 + archive.getValue().size();
      if (idCount <= MAX_STORED_ID_COUNT) {
        archive.getKey().writeTo(writer);
        writer.writeList(archive.getValue(), MemberId::writeTo);
      }
    }
  }
}
