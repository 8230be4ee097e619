package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.collection.BoundedCollections;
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

  /** The longest wait for neighbors to confirm or outvote the own clock. */
  private static final int SAMPLE_TIMEOUT_MILLIS = 3_000;

  private final Scheduler scheduler;

  /** Each neighbor's wall time less this device's monotonic time, oldest sample first. */
  private final Map<MemberId, Long> offsetsMillis = new LinkedHashMap<>();

  /** The samples from before a forward step, which are valid unless it was a suspension. */
  private final Map<MemberId, Long> suspendedOffsetsMillis = new LinkedHashMap<>();

  private long ownOffsetMillis;
  private long sampleDeadlineMillis;

  // The own wall time before the last forward step, and the correction that applied until then.
  private long stepStartMillis = -1;
  private long previousErrorMillis;

  private Runnable stepListener = () -> {};

  NetworkClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.ownOffsetMillis = scheduler.getWallTimeMillis() - scheduler.getTimeMillis();
  }

  public void addSample(MemberId neighbor, long wallTimeMillis) {
    detectStep();
    long offsetMillis = wallTimeMillis - scheduler.getTimeMillis();
    Long previousMillis = suspendedOffsetsMillis.remove(neighbor);
    if (previousMillis != null) {
      if (Math.abs(offsetMillis - previousMillis) <= TOLERANCE_MILLIS) {
        suspendedOffsetsMillis.forEach(offsetsMillis::putIfAbsent);
      }
      suspendedOffsetsMillis.clear();
    }

    offsetsMillis.remove(neighbor);
    offsetsMillis.put(neighbor, offsetMillis);
    BoundedCollections.evictEldest(offsetsMillis, MAX_SAMPLE_COUNT);
  }

  /** Sets the receiver of steps of the own clock, which outdate the samples on both sides. */
  public void setStepListener(Runnable listener) {
    stepListener = listener;
  }

  /** Called when samples can begin to arrive. */
  public void restartSampleTimeout() {
    sampleDeadlineMillis = scheduler.getTimeMillis() + SAMPLE_TIMEOUT_MILLIS;
  }

  /**
   * Returns whether posts may take their clocks: one neighbor agrees with the own clock, two can
   * outvote it, or the wait for them has timed out.
   */
  public boolean isSettled() {
    detectStep();
    return offsetsMillis.size() > 1
        || scheduler.getTimeMillis() >= sampleDeadlineMillis
        || offsetsMillis.values().stream()
            .anyMatch(offset -> Math.abs(offset - ownOffsetMillis) <= TOLERANCE_MILLIS);
  }

  /** A step forward may be a suspension, in which the monotonic clock has stood still. */
  public void detectStep() {
    long stepMillis = scheduler.getWallTimeMillis() - scheduler.getTimeMillis() - ownOffsetMillis;
    if (Math.abs(stepMillis) > TOLERANCE_MILLIS) {
      stepStartMillis = stepMillis > 0 ? scheduler.getTimeMillis() + ownOffsetMillis : -1;
      previousErrorMillis = computeError();
      scheduler.schedule(0, stepListener);
    }
    ownOffsetMillis += stepMillis;
    if (stepMillis > TOLERANCE_MILLIS) {
      suspendedOffsetsMillis.clear();
      suspendedOffsetsMillis.putAll(offsetsMillis);
      offsetsMillis.clear();
      restartSampleTimeout();
    }
  }

  /** Returns the network's time at {@code timestampMillis} of the own clock, and at most now. */
  public long correctTimestamp(long timestampMillis) {
    detectStep();
    long wallTimeMillis = scheduler.getWallTimeMillis();
    long errorMillis = computeError();
    return MessageHeader.clampTimestamp(
        Math.min(
            timestampMillis
                + (timestampMillis <= stepStartMillis ? previousErrorMillis : errorMillis),
            wallTimeMillis + errorMillis));
  }

  /** Returns the network's time less the own clock, or 0 within the tolerance. */
  private long computeError() {
    List<Long> errorsMillis = new ArrayList<>(List.of(0L));
    offsetsMillis.values().forEach(offset -> errorsMillis.add(offset - ownOffsetMillis));
    Collections.sort(errorsMillis);

    // Of two medians, the one nearer to the own clock counts, so one neighbor corrects nothing.
    long lowerMillis = errorsMillis.get((errorsMillis.size() - 1) / 2);
    long upperMillis = errorsMillis.get(errorsMillis.size() / 2);
    long errorMillis = Math.max(lowerMillis, Math.min(0, upperMillis));
    return Math.abs(errorMillis) > TOLERANCE_MILLIS ? errorMillis : 0;
  }
}
