package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.context.PortContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays the pushes for leaves, so that each wakes once for several messages of any channels. All
 * batches leave at multiples of {@link #INTERVAL_MILLIS} on the wall clock, and so those of a
 * leaf's parents arrive together. See journal/decisions/push-batches.md.
 */
public final class PushBatcher {
  public static final int INTERVAL_MILLIS = 200;

  /** A push after such a pause leaves at once, since no further one is likely. */
  private static final int PAUSE_MILLIS = 1_000;

  /** A larger batch would save little more, and would be a burst on the uplink. */
  private static final int MAX_BATCH_BYTES = 12 * 1024;

  private final PortContext context;
  private final Timer timer;
  private final Map<Neighbor, Batch> batches = new LinkedHashMap<>();

  private static final class Batch {
    final List<Frame> frames = new ArrayList<>();
    int byteCount;
    long pauseEndMillis = Long.MIN_VALUE;
  }

  PushBatcher(PortContext context) {
    this.context = context;
    timer = context.createTimer(() -> batches.keySet().forEach(this::sendBatch));
  }

  void addPush(Neighbor neighbor, Frame push, int byteCount) {
    Batch batch = batches.computeIfAbsent(neighbor, unused -> new Batch());
    long nowMillis = context.getTimeMillis();
    batch.frames.add(push);
    batch.byteCount += byteCount;
    if (nowMillis >= batch.pauseEndMillis || batch.byteCount >= MAX_BATCH_BYTES) {
      sendBatch(neighbor);
    } else if (batch.frames.size() == 1) {
      timer.scheduleWithin(
          INTERVAL_MILLIS - Math.floorMod(context.getWallTimeMillis(), (long) INTERVAL_MILLIS));
    }
    batch.pauseEndMillis = nowMillis + PAUSE_MILLIS;
  }

  void sendBatch(Neighbor neighbor) {
    Batch batch = batches.get(neighbor);
    if (batch != null && batch.byteCount > 0) {
      batch.frames.forEach(neighbor::sendFrame);
      batch.frames.clear();
      batch.byteCount = 0;
    }
  }

  void removeNeighbor(Neighbor neighbor) {
    batches.remove(neighbor);
  }
}
