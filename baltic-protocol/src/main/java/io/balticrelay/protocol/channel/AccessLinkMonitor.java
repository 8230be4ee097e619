package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.Lane;
import java.util.Arrays;
import java.util.Collection;

/**
 * Detects congestion of the device's own access link. A device is not told its link speed, but if
 * most of its links queue at once, the cause is at its end and not at one slow neighbor. The
 * reference is the device's own earlier round trips, since a link that opens during congestion
 * never sees an empty queue.
 */
public final class AccessLinkMonitor {
  private static final int CONGESTED_DELAY_MILLIS = 200;
  private static final int CONGESTED_QUEUE_BYTES = 96 * 1024;

  /** The number of samples over which the reference follows a lasting increase. */
  private static final double DRIFT_SAMPLE_COUNT = 200;

  /** One stall of the process inflates every round-trip estimate for a sample or two. */
  private static final int MIN_SAMPLE_COUNT = 3;

  private static final int SATURATION_SAMPLE_COUNT = 2;
  private static final int OVERLOAD_SAMPLE_COUNT = 6;
  private static final int BEHIND_MESSAGE_COUNT = 128;

  /** About 32 KB/s. With few channels, less live traffic than that does not explain the delay. */
  private static final int SATURATING_SURPLUS_BYTES = 128 * 1024;

  private static final int MIN_LOST_LINK_COUNT = 8;
  private static final int RECOVERY_MILLIS = 20_000;

  private double referenceMillis = Double.MAX_VALUE;
  private boolean hasManyChannels;
  private double usualLinkCount;
  private int consecutiveCount;
  private long lastCongestionMillis = Long.MIN_VALUE / 2;
  private long saturatedUntilMillis;
  private long laggingUntilMillis;
  private long lastSampleMillis;

  /** The pushed payload bytes received, less the catch-up bytes in both directions, of late. */
  private long liveSurplusBytes;

  /** Counts payload bytes that were pushed to the device, or that a catch-up moved. */
  public void recordPayload(Lane lane, int byteCount) {
    liveSurplusBytes += lane == Lane.BULK ? -byteCount : byteCount;
  }

  /** Called once a second, with the messages that are announced and missing in all channels. */
  public void sampleLinks(
      Collection<Link> links, int channelCount, long missingCount, long nowMillis) {
    hasManyChannels = channelCount >= PeerDescriptor.HUB_CHANNEL_COUNT;
    consecutiveCount = isQueueing(links) ? consecutiveCount + 1 : 0;
    lastSampleMillis = nowMillis;
    if (isCongested()) {
      lastCongestionMillis = nowMillis;
    }

    boolean isBehind = missingCount > BEHIND_MESSAGE_COUNT;
    boolean isCausedByPushes =
        hasManyChannels
            ? liveSurplusBytes > 0
            : isBehind && liveSurplusBytes > SATURATING_SURPLUS_BYTES;
    // When most packets are lost, no round trip is measured, and links fall silent instead.
    long healthyCount = links.stream().filter(link -> !link.getNeighbor().isCongested()).count();
    boolean isLosingLinks =
        hasManyChannels && usualLinkCount - healthyCount > MIN_LOST_LINK_COUNT + usualLinkCount / 8;
    usualLinkCount += (links.size() - usualLinkCount) / 4;
    if ((isSaturated() && isBehind)
        || ((consecutiveCount >= SATURATION_SAMPLE_COUNT || isLosingLinks) && isCausedByPushes)) {
      saturatedUntilMillis = nowMillis + RECOVERY_MILLIS;
    }
    liveSurplusBytes -= liveSurplusBytes / 4;
  }

  private boolean isQueueing(Collection<Link> links) {
    int[] roundTripMillis = new int[links.size()];
    int[] baseMillis = new int[links.size()];
    int index = 0;
    int backloggedCount = 0;

    for (Link link : links) {
      link.sampleRoundTrip();
      baseMillis[index] = link.getBaseRoundTripMillis();
      roundTripMillis[index++] = link.getNeighbor().getRoundTripMillis();
      backloggedCount +=
          link.getNeighbor().getQueuedBytes(Lane.LIVE) > CONGESTED_QUEUE_BYTES ? 1 : 0;
    }
    if (links.size() < 2) {
      return false;
    }
    int quartileMillis = findLowerQuartile(roundTripMillis);
    if (consecutiveCount == 0 && !isSaturated() && !wasCongestedWithin(RECOVERY_MILLIS)) {
      // New links to distant neighbors raise the quartile although nothing queues.
      referenceMillis = Math.max(referenceMillis, findLowerQuartile(baseMillis));
    }
    referenceMillis = Math.min(referenceMillis, quartileMillis);
    referenceMillis += (quartileMillis - referenceMillis) / DRIFT_SAMPLE_COUNT;
    return quartileMillis - referenceMillis > CONGESTED_DELAY_MILLIS
        || 2 * backloggedCount > links.size();
  }

  private static int findLowerQuartile(int[] values) {
    Arrays.sort(values);
    return values[values.length / 4];
  }

  public boolean isCongested() {
    return consecutiveCount >= MIN_SAMPLE_COUNT;
  }

  /** Returns whether congestion has outlasted the time that children need to find other parents. */
  public boolean isOverloaded() {
    return consecutiveCount >= OVERLOAD_SAMPLE_COUNT;
  }

  /**
   * Returns whether the link is too slow for the channels' live traffic, so that the device pulls.
   * This begins when pushes overload the link, and lasts until the device has kept up for a while.
   */
  public boolean isSaturated() {
    return lastSampleMillis < saturatedUntilMillis;
  }

  /** Records that live messages have long been due, because their sources are overloaded. */
  public void recordLag(long nowMillis) {
    laggingUntilMillis = nowMillis + RECOVERY_MILLIS;
  }

  /**
   * Returns whether the device takes no pushes and requests at its own pace. Late pushes would
   * duplicate its requests, and would overtake the older messages that it lacks.
   */
  public boolean isPulling() {
    return isSaturated() || lastSampleMillis < laggingUntilMillis;
  }

  /**
   * Returns whether requests must leave room for the control traffic of many channels. With few,
   * the lack of pushes is relief enough, and the delay may not be the link's.
   */
  public boolean isThrottled() {
    return isSaturated() && hasManyChannels;
  }

  public boolean wasCongestedWithin(int millis) {
    return lastSampleMillis - lastCongestionMillis < millis;
  }
}
