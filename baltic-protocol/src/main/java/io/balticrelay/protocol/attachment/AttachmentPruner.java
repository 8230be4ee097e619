package io.balticrelay.protocol.attachment;

import com.google.protobuf.InvalidProtocolBufferException;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.retention.RetentionPolicy;
import io.balticrelay.protocol.wire.schema.AttachmentSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the attachments that a device has held for their channel's retention period. Each run
 * records the attachments that it sees first, so a period starts no earlier than the policy, and
 * the loss of a record only starts it again.
 */
final class AttachmentPruner {
  private static final String KEY_PREFIX = "attachment-holding/";

  final PolicyLookup policies;

  private final NodeContext context;
  private final AttachmentTable table;
  private final AttachmentSaver saver;
  private final Consumer<AttachmentId> deleter;

  /** The period of an own attachment does not start until it is saved. */
  AttachmentPruner(
      NodeContext context,
      AttachmentTable table,
      AttachmentSaver saver,
      Consumer<AttachmentId> deleter) {
    this.context = context;
    this.table = table;
    this.saver = saver;
    this.deleter = deleter;
    policies = new PolicyLookup(context);
  }

  void pruneAttachments(PruningRun run) {
    List<AttachmentId> allIds = table.listIds();
    allIds.addAll(saver.getOwnIds());
    // The period of what is saved during a lookup must not start at the run's earlier time.
    Set<AttachmentId> unsavedIds = new HashSet<>(saver.listUnsaved());
    Map<ChannelId, Map<Long, AttachmentId>> idsByChannel = new TreeMap<>();
    for (AttachmentId id : allIds) {
      idsByChannel
          .computeIfAbsent(id.channel(), unused -> new LinkedHashMap<>())
          .put(id.hash().word0(), id);
    }
    BiConsumer<ChannelId, RetentionPolicy> pruner =
        (channel, policy) ->
            pruneChannel(
                run,
                channel,
                policy.getPeriodMillis(),
                Objects.requireNonNull(idsByChannel.get(channel)),
                unsavedIds);
    List<AttachmentId> lookupIds = new ArrayList<>();
    idsByChannel.forEach(
        (channel, ids) ->
            context.tryStoreOperation(
                () -> {
                  Statement policy = context.getPolicySource().apply(channel);
                  if (policy != null) {
                    pruner.accept(
                        channel, Objects.requireNonNull(RetentionPolicy.fromStatement(policy)));
                  } else if (!run.hasLog(channel)) {
                    lookupIds.add(ids.values().iterator().next());
                  }
                }));
    if (!lookupIds.isEmpty()) {
      policies.startLookup(
          lookupIds,
          results ->
              results.forEach(
                  (channel, policy) ->
                      context.tryStoreOperation(() -> pruner.accept(channel, policy))));
    }
  }

  /**
   * Takes the attachments of {@code channel} by the first word of their hash, and consumes that
   * map.
   */
  private void pruneChannel(
      PruningRun run,
      ChannelId channel,
      long periodMillis,
      Map<Long, AttachmentId> ids,
      Set<AttachmentId> unsavedIds) {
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
    ids.values().removeIf(unsavedIds::contains);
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
