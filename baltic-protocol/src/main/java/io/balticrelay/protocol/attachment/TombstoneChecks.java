package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.PruningRun;
import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Defers each list that counts on a copy with a tombstone, and looks up the channel's current
 * policy. If that has a longer period or none, the copy is lost, and the list is handled again.
 */
final class TombstoneChecks {
  private static final int MAX_FRAME_COUNT = 4_096;

  /** Lets the previous lookups end, since a new request replaces that of a pruning run. */
  private static final int MIN_INTERVAL_MILLIS = 20_000;

  private final NodeContext context;
  private final HoldingPeriods periods;
  private final BiConsumer<Link, HolderListFrame> frameHandler;
  private final Map<FrameKey, HolderListFrame> deferredFrames = new LinkedHashMap<>();
  private final Timer timer;
  private @Nullable PruningRun lastRun;
  private long nextLookupMillis;

  private record FrameKey(Link link, AttachmentId id) {}

  TombstoneChecks(
      NodeContext context, HoldingPeriods periods, BiConsumer<Link, HolderListFrame> frameHandler) {
    this.context = context;
    this.periods = periods;
    this.frameHandler = frameHandler;
    timer = context.createTimer(this::requestPeriodsIfDue);
  }

  void deferFrame(Link link, HolderListFrame frame) {
    deferredFrames.put(new FrameKey(link, frame.id()), frame);
    BoundedCollections.evictEldest(deferredFrames, MAX_FRAME_COUNT);
    timer.scheduleWithin(0);
  }

  void startRun(PruningRun run) {
    lastRun = run;
    requestPeriods(run);
  }

  /** Leaves the frames before the first pruning run to that run. */
  private void requestPeriodsIfDue() {
    long remainingMillis = nextLookupMillis - context.getTimeMillis();
    if (remainingMillis > 0) {
      timer.scheduleWithin(remainingMillis);
    } else if (lastRun != null) {
      requestPeriods(lastRun);
    }
  }

  private void requestPeriods(PruningRun run) {
    nextLookupMillis = context.getTimeMillis() + MIN_INTERVAL_MILLIS;
    deferredFrames.keySet().removeIf(key -> !Links.isOpen(context, key.link()));
    Map<ChannelId, ChannelId> scopesByChannel = new TreeMap<>();
    for (FrameKey key : deferredFrames.keySet()) {
      scopesByChannel.put(key.id().channel(), AttachmentTable.getHolderScope(key.id()));
    }
    scopesByChannel.forEach(
        (channel, scope) ->
            context.tryStoreOperation(
                () ->
                    run.findPeriod(
                        channel,
                        scope,
                        unused -> false,
                        periodMillis -> applyPeriod(channel, periodMillis))));
  }

  /** Takes the current period of {@code channel}, or 0 if retention is off. */
  void applyPeriod(ChannelId channel, long periodMillis) {
    periods.removeOutdatedTombstones(channel, periodMillis);
    for (FrameKey key : new ArrayList<>(deferredFrames.keySet())) {
      if (key.id().channel().equals(channel) && !periods.hasExpired(key.id())) {
        HolderListFrame frame = deferredFrames.remove(key);
        if (frame != null && Links.isOpen(context, key.link())) {
          frameHandler.accept(key.link(), frame);
        }
      }
    }
  }
}
