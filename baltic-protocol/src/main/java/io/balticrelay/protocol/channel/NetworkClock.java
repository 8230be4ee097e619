package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The wall time of most of the latest neighbors. It gives own posts their position in the
 * conversation, so that a wrong clock on this device moves nobody else's.
 */
public final class NetworkClock {
  private static final int MAX_SAMPLE_COUNT = 8;

  /** A smaller difference may be the delay of a link, and is not corrected. */
  private static final int TOLERANCE_MILLIS = 2_000;

  private final Scheduler scheduler;

  /** Each neighbor's wall time less this device's monotonic time, oldest sample first. */
  private final Map<MemberId, Long> offsetsMillis = new LinkedHashMap<>();

  private long ownOffsetMillis;
  private boolean hasStepped;

  NetworkClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.ownOffsetMillis = scheduler.getWallTimeMillis() - scheduler.getTimeMillis();
  }

  public void addSample(MemberId neighbor, long wallTimeMillis) {
    detectStep();
    offsetsMillis.remove(neighbor);
    offsetsMillis.put(neighbor, wallTimeMillis - scheduler.getTimeMillis());
    if (offsetsMillis.size() > MAX_SAMPLE_COUNT) {
      offsetsMillis.remove(offsetsMillis.keySet().iterator().next());
    }
  }

  /** Returns whether the own clock has stepped since the last call, which outdates its samples. */
  public boolean takeStep() {
    detectStep();
    boolean result = hasStepped;
    hasStepped = false;
    return result;
  }

  /** A step forward may be a suspension, in which the monotonic clock has stood still. */
  private void detectStep() {
    long stepMillis = scheduler.getWallTimeMillis() - scheduler.getTimeMillis() - ownOffsetMillis;
    ownOffsetMillis += stepMillis;
    hasStepped |= Math.abs(stepMillis) > TOLERANCE_MILLIS;
    if (stepMillis > TOLERANCE_MILLIS) {
      offsetsMillis.clear();
    }
  }

  /** Returns the network's time at {@code timestampMillis} of the own clock, and at most now. */
  long correctTimestamp(long timestampMillis) {
    detectStep();
    long wallTimeMillis = MessageHeader.clampTimestamp(scheduler.getWallTimeMillis());
    List<Long> errorsMillis = new ArrayList<>(List.of(0L));
    offsetsMillis
        .values()
        .forEach(offset -> errorsMillis.add(scheduler.getTimeMillis() + offset - wallTimeMillis));
    Collections.sort(errorsMillis);
    // Of two medians, the one nearer to the own clock counts, so one neighbor corrects nothing.
    long lowerMillis = errorsMillis.get((errorsMillis.size() - 1) / 2);
    long upperMillis = errorsMillis.get(errorsMillis.size() / 2);
    long errorMillis = Math.max(lowerMillis, Math.min(0, upperMillis));
    return MessageHeader.clampTimestamp(
        Math.min(timestampMillis, wallTimeMillis)
            + (Math.abs(errorMillis) > TOLERANCE_MILLIS ? errorMillis : 0));
  }
}
