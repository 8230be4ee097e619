package io.balticrelay.protocol.attachment;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the attachments that a device has held for their channel's retention period. Each run
 * records the attachments that it sees first, so a period starts no earlier than the policy, and
 * the loss of a record only starts it again.
 */
final class AttachmentPruner {
  private static final String KEY_PREFIX = "attachment-holding/";

  private final NodeContext context;
  private final AttachmentTable table;
  private final Predicate<AttachmentId> isUnsaved;
  private final Consumer<AttachmentId> deleter;

  /** The period of an attachment does not start while {@code isUnsaved} holds. */
  AttachmentPruner(
      NodeContext context,
      AttachmentTable table,
      Predicate<AttachmentId> isUnsaved,
      Consumer<AttachmentId> deleter) {
    this.context = context;
    this.table = table;
    this.isUnsaved = isUnsaved;
    this.deleter = deleter;
  }

  void pruneAttachments(PruningRun run) {
    Map<ChannelId, Map<Long, AttachmentId>> idsByChannel = new TreeMap<>();
    for (AttachmentId id : table.listIds()) {
      idsByChannel
          .computeIfAbsent(id.channel(), unused -> new LinkedHashMap<>())
          .put(id.hash().word0(), id);
    }
    idsByChannel.forEach(
        (channel, ids) -> context.tryStoreOperation(() -> pruneChannel(run, channel, ids)));
  }

  /**
   * Takes the attachments of {@code channel} by the first word of their hash, and consumes that
   * map.
   */
  private void pruneChannel(PruningRun run, ChannelId channel, Map<Long, AttachmentId> ids) {
    long periodMillis = run.getPeriodMillis(channel);
    if (periodMillis == 0) {
      return;
    }
    StateStore state = context.getStore().getState();
    String prefix = KEY_PREFIX + channel + "/";
    for (String key : state.listKeys(prefix)) {
      AttachmentSchema.HoldingRecord record = parseRecord(state.readValue(key));
      List<AttachmentId> heldIds =
          record.getHashPrefixesList().stream()
              .map(ids::remove)
              .filter(Objects::nonNull)
              .collect(Collectors.toList());
      if (heldIds.isEmpty() || run.getMillisSince(record.getTime()) >= periodMillis) {
        // First, so that a full disk has space for the removal of the record.
        heldIds.forEach(deleter);
        state.removeValue(key);
      }
    }
    ids.values().removeIf(isUnsaved);
    if (!ids.isEmpty()) {
      state.writeValue(
          prefix + Identifiers.formatHex(ids.keySet().iterator().next()),
          AttachmentSchema.HoldingRecord.newBuilder()
              .setTime(run.getTime())
              .addAllHashPrefixes(ids.keySet())
              .build()
              .toByteArray());
    }
    context.requestSync();
  }

  private static AttachmentSchema.HoldingRecord parseRecord(byte @Nullable [] bytes) {
    try {
      return AttachmentSchema.HoldingRecord.parseFrom(bytes == null ? new byte[0] : bytes);
    } catch (InvalidProtocolBufferException e) {
      return AttachmentSchema.HoldingRecord.getDefaultInstance();
    }
  }
}
