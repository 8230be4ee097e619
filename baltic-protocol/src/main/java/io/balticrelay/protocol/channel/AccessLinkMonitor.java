package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.wire.Lane;
import java.util.Collection;

/**
 * Detects congestion of the device's own access link. A device is not told its link speed, but if
 * most of its links queue at once, the cause is at its end and not at one slow neighbor.
 */
public final class AccessLinkMonitor {
  private static final int CONGESTED_DELAY_MILLIS = 300;
  private static final int CONGESTED_QUEUE_BYTES = 96 * 1024;

  /** One stall of the process inflates every round-trip estimate for a sample or two. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private static final int OVERLOAD_SAMPLE_COUNT = 6;

  private int consecutiveCount;
  private long lastCongestionMillis = Long.MIN_VALUE / 2;
  private long lastSampleMillis;

  /** Called once a second. */
  public void sampleLinks(Collection<Link> links, long nowMillis) {
    int queueingLinkCount = 0;
    for (Link link : links) {
      link.sampleRoundTrip();
      if (link.getQueueingDelayMillis() > CONGESTED_DELAY_MILLIS
          || link.getNeighbor().getQueuedBytes(Lane.LIVE) > CONGESTED_QUEUE_BYTES) {
        queueingLinkCount++;
      }
    }
    boolean isQueueing = queueingLinkCount > 1 && 2 * queueingLinkCount > links.size();
    consecutiveCount = isQueueing ? consecutiveCount + 1 : 0;
    lastSampleMillis = nowMillis;
    if (isCongested()) {
      lastCongestionMillis = nowMillis;
    }
  }

  public boolean isCongested() {
    return consecutiveCount >= MIN_SAMPLE_COUNT;
  }

  /** Returns whether congestion has outlasted the time that children need to find other parents. */
  public boolean isOverloaded() {
    return consecutiveCount >= OVERLOAD_SAMPLE_COUNT;
  }

  public boolean wasCongestedWithin(int millis) {
    return lastSampleMillis - lastCongestionMillis < millis;
  }
}
