package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.retention.RetentionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Deletes the attachments that a device has held for their channel's retention period. */
final class AttachmentPruner {
  final PolicyLookup policies;

  private final NodeContext context;
  private final HoldingPeriods periods;
  private final Supplier<List<AttachmentId>> idSource;
  private final Consumer<AttachmentId> deleter;

  /** Takes the attachments that can expire from {@code idSource}, at the start of each run. */
  AttachmentPruner(
      NodeContext context,
      HoldingPeriods periods,
      Supplier<List<AttachmentId>> idSource,
      Consumer<AttachmentId> deleter) {
    this.context = context;
    this.periods = periods;
    this.idSource = idSource;
    this.deleter = deleter;
    policies = new PolicyLookup(context);
  }

  void pruneAttachments(PruningRun run) {
    periods.startRun();
    Map<ChannelId, List<AttachmentId>> idsByChannel = new TreeMap<>();
    for (AttachmentId id : idSource.get()) {
      idsByChannel.computeIfAbsent(id.channel(), unused -> new ArrayList<>()).add(id);
    }
    BiConsumer<ChannelId, RetentionPolicy> pruner =
        (channel, policy) -> {
          if (policy.getPeriodMillis() > 0) {
            List<AttachmentId> ids = Objects.requireNonNull(idsByChannel.get(channel));
            periods.expireAttachments(run, channel, policy.getPeriodMillis(), ids, deleter);
          }
        };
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
                    lookupIds.add(ids.get(0));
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
}
