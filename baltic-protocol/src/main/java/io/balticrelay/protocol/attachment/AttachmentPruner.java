package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Deletes the attachments that a device has held for their channel's retention period. */
final class AttachmentPruner {
  private final NodeContext context;
  private final HoldingPeriods periods;
  private final TombstoneChecks tombstoneChecks;
  private final Supplier<List<AttachmentId>> idSource;
  private final Consumer<AttachmentId> deleter;
  private long runCount;

  /** Takes the attachments that can expire from {@code idSource}, at the start of each run. */
  AttachmentPruner(
      NodeContext context,
      HoldingPeriods periods,
      TombstoneChecks tombstoneChecks,
      Supplier<List<AttachmentId>> idSource,
      Consumer<AttachmentId> deleter) {
    this.context = context;
    this.periods = periods;
    this.tombstoneChecks = tombstoneChecks;
    this.idSource = idSource;
    this.deleter = deleter;
  }

  void pruneAttachments(PruningRun run) {
    periods.startRun();
    // First, since a later request for a channel's period replaces an earlier one.
    tombstoneChecks.startRun(run);
    long runNumber = ++runCount;
    Map<ChannelId, List<AttachmentId>> idsByChannel = new TreeMap<>();
    for (AttachmentId id : idSource.get()) {
      idsByChannel.computeIfAbsent(id.channel(), unused -> new ArrayList<>()).add(id);
    }
    idsByChannel.forEach(
        (channel, ids) -> {
          LongConsumer pruner =
              periodMillis -> {
                // The time of an earlier run may precede a receipt.
                if (periodMillis > 0 && runNumber == runCount) {
                  periods.expireAttachments(run, channel, periodMillis, ids, deleter);
                }
                periods.recordCheck(channel);
                tombstoneChecks.applyPeriod(channel, periodMillis);
              };
          ChannelId holderScope = AttachmentTable.getHolderScope(ids.get(0));
          context.tryStoreOperation(
              () ->
                  run.findPeriod(
                      channel,
                      holderScope,
                      periodMillis -> periods.hasExpiredRecord(run, channel, periodMillis),
                      pruner));
        });
  }
}
