package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.ProcessClock;
import io.balticrelay.protocol.overlay.DownloadStatus;
import io.balticrelay.protocol.overlay.PeerDescriptor;

/**
 * The rate that the running catch-up needs for promise 2, and the rate that its downlink allows.
 * Their classes are those of {@link PeerDescriptor#classifyUplink}.
 */
final class CatchUpDemand {
  /** The catch-up should end at this age, shortly before the promise's deadline. */
  private static final int TARGET_AGE_MILLIS = 55_000;

  /** A catch-up that is near or past its deadline plans for this much further time. */
  private static final int MIN_REMAINING_MILLIS = 15_000;

  /** The downlink is judged after this many samples, by whether half of them found it full. */
  private static final int SAMPLE_COUNT = 4;

  private long startMillis;
  private long dueBytes;
  private int downlinkClass;
  private boolean wasLimit;
  private boolean isSourceLimited;
  private long sampleMillis;
  private long sampleBytes;
  private int sampleCount;
  private int fullSampleCount;
  private long peakBytesPerSecond;

  /**
   * Takes the present {@code status}. The downlink is measured only if {@code hasDirectSource},
   * since the queue of a relay looks like that of the downlink.
   */
  void recordStatus(DownloadStatus status, boolean hasDirectSource, long nowMillis) {
    startMillis = dueBytes == 0 ? nowMillis : startMillis;
    boolean isMeasurable = hasDirectSource && dueBytes > 0 && status.dueBytes() > 0;
    dueBytes = status.dueBytes();
    isSourceLimited &= isMeasurable;
    long elapsedMillis = nowMillis - sampleMillis;
    if (isMeasurable && elapsedMillis < ProcessClock.TICK_MILLIS) {
      return;
    } else if (isMeasurable) {
      addSample(
          1000 * (status.arrivedBytes() - sampleBytes) / elapsedMillis, status.isDownlinkFull());
    }
    sampleMillis = nowMillis;
    sampleBytes = status.arrivedBytes();
  }

  private void addSample(long bytesPerSecond, boolean isFull) {
    peakBytesPerSecond = Math.max(peakBytesPerSecond, bytesPerSecond);
    fullSampleCount += isFull ? 1 : 0;
    if (++sampleCount == SAMPLE_COUNT) {
      boolean isLimit = 2 * fullSampleCount >= SAMPLE_COUNT && peakBytesPerSecond > 0;
      int peakClass = PeerDescriptor.classifyUplink(peakBytesPerSecond);
      // A full downlink does not always have a queue, so one period without it refutes nothing.
      if (isLimit) {
        downlinkClass = peakClass;
      } else if (!wasLimit || peakClass > downlinkClass) {
        downlinkClass = 0;
      }
      wasLimit = isLimit;
      isSourceLimited = downlinkClass == 0 && peakBytesPerSecond < getRequiredRate(sampleMillis);
      sampleCount = 0;
      fullSampleCount = 0;
      peakBytesPerSecond = 0;
    }
  }

  /** Returns the class of the peak rate if the downlink has limited it, or else 0. */
  int getDownlinkClass() {
    return downlinkClass;
  }

  /** Assumes {@code value} until the next measurement. */
  void setDownlinkClass(int value) {
    downlinkClass = value;
  }

  /**
   * Returns whether the direct sources deliver less than the deadline needs, on a free downlink.
   */
  boolean isSourceLimited() {
    return isSourceLimited;
  }

  /**
   * Returns the lowest class of a source that can end the catch-up in time, or fill the downlink.
   */
  int getRequiredClass(long nowMillis) {
    int requiredClass = PeerDescriptor.classifyUplink(getRequiredRate(nowMillis));
    return downlinkClass == 0 ? requiredClass : Math.min(requiredClass, downlinkClass);
  }

  /** Returns the bytes per second that end the catch-up in time. */
  private long getRequiredRate(long nowMillis) {
    long remainingMillis =
        Math.max(MIN_REMAINING_MILLIS, startMillis + TARGET_AGE_MILLIS - nowMillis);
    return dueBytes / remainingMillis * 1000;
  }
}
