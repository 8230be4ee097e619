package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;

/** A neighbor, with the measurements that all channels on its link share. */
public final class Link {
  /** Above this many queued live bytes, the peer is not reading, and optional frames wait. */
  private static final int MAX_LIVE_QUEUE_BYTES = 256 * 1024;

  // The transport cannot take a frame back, so it gets only enough to keep the path busy.
  private static final int MIN_WRITABLE_BYTES = 16 * 1024;
  private static final int WRITABLE_MILLIS = 20;

  /** The time without an item after which the link's comparisons are stalled. */
  private static final int COMPARISON_IDLE_TIMEOUT_MILLIS = 15_000;

  /** The time for which unverifiable items count as progress, since a faulty peer's never end. */
  private static final int UNVERIFIED_COMPARISON_TIMEOUT_MILLIS = 180_000;

  private final Neighbor neighbor;
  private final Overlay overlay;
  private final PushBatcher batcher;
  private final MemberId id;

  private long scheduledBytes;
  private long previewMillis;
  private long backlogDeliveryMillis = -1;
  private long comparisonItemMillis = -1;

  /** The time of the first item after an idle period, or of a later verified one. */
  private long comparisonRenewalMillis;

  // The live bytes that were queued at a time, followed by the pushes since then.
  private long markMillis = -1;
  private long pushedBytesAfterMark;

  Link(Neighbor neighbor, Overlay overlay, PushBatcher batcher) {
    this.batcher = batcher;
    this.overlay = overlay;
    this.neighbor = neighbor;
    this.id = neighbor.getDescriptor().id();
  }

  public Neighbor getNeighbor() {
    return neighbor;
  }

  public MemberId getId() {
    return id;
  }

  public boolean isLaptop() {
    return neighbor.getDescriptor().isLaptop();
  }

  /**
   * Returns whether the neighbor's uplink should be left to others: it is public, and so one of the
   * few that members behind symmetric NATs can reach, and this device is not one of those.
   */
  public boolean isUplinkReserved() {
    return neighbor.getDescriptor().isPublic() && !overlay.getDescriptor().isSymmetric();
  }

  /** Returns whether a payload that is queued now on the live lane would leave soon. */
  public boolean isLiveLaneWritable() {
    long queuedBytes = neighbor.getQueuedBytes(Lane.LIVE);
    if (queuedBytes < MIN_WRITABLE_BYTES) {
      return true;
    }
    long bandwidth = neighbor.getPathStatistics().bandwidthBytesPerSecond();
    return queuedBytes < Math.min(MAX_LIVE_QUEUE_BYTES / 2, bandwidth * WRITABLE_MILLIS / 1_000);
  }

  /** Returns a lower bound of the time for which the oldest live byte has been in the transport. */
  public long measureLiveQueueMillis(long nowMillis) {
    if (markMillis < 0 || neighbor.getQueuedBytes(Lane.LIVE) <= pushedBytesAfterMark) {
      markMillis = nowMillis;
      pushedBytesAfterMark = 0;
    }
    return nowMillis - markMillis;
  }

  /** Returns when the neighbor last delivered a part of any channel's backlog, or -1. */
  public long getBacklogDeliveryMillis() {
    return backlogDeliveryMillis;
  }

  /** Records a requested range that was verified and appended to a channel that is not current. */
  public void recordBacklogDelivery(long nowMillis) {
    backlogDeliveryMillis = nowMillis;
  }

  /** Records a head or statement of a channel in which the neighbor is not yet compared. */
  public void recordComparisonItem(long nowMillis, boolean isVerified) {
    if (isVerified || isComparisonIdle(nowMillis)) {
      comparisonRenewalMillis = nowMillis;
    }
    comparisonItemMillis = nowMillis;
  }

  /** Returns whether any channel's comparison progresses, and so may delay those of the others. */
  public boolean isComparisonProgressing(long nowMillis) {
    return !isComparisonIdle(nowMillis)
        && nowMillis - Math.max(comparisonRenewalMillis, backlogDeliveryMillis)
            < UNVERIFIED_COMPARISON_TIMEOUT_MILLIS;
  }

  private boolean isComparisonIdle(long nowMillis) {
    return comparisonItemMillis < 0
        || nowMillis - comparisonItemMillis >= COMPARISON_IDLE_TIMEOUT_MILLIS;
  }

  public void recordPush(int byteCount) {
    pushedBytesAfterMark += byteCount;
  }

  /** Counts live bytes that start or, if negative, stop waiting outside the transport. */
  public void addScheduledBytes(int byteCount) {
    scheduledBytes += byteCount;
  }

  /** Returns the live bytes that wait for this link, in the transport or before it. */
  public long getUnsentLiveBytes() {
    return scheduledBytes + neighbor.getQueuedBytes(Lane.LIVE);
  }

  /** Returns when the neighbor last delivered a preview, in any channel, or 0. */
  public long getPreviewMillis() {
    return previewMillis;
  }

  public void recordPreview(long nowMillis) {
    previewMillis = nowMillis;
  }

  /** Sends {@code frame} now, after the pushes that wait for their batch. */
  public void sendFrame(Frame frame) {
    batcher.sendBatch(neighbor);
    neighbor.sendFrame(frame);
  }

  /** Sends {@code push} within {@link PushBatcher#INTERVAL_MILLIS}, and before any later frame. */
  public void sendInBatch(Frame push, int byteCount) {
    batcher.addPush(neighbor, push, byteCount);
  }

  public boolean isLiveLaneFull() {
    return neighbor.getQueuedBytes(Lane.LIVE) > MAX_LIVE_QUEUE_BYTES;
  }

  /** Returns the round-trip time without queueing delay. */
  public int getBaseRoundTripMillis() {
    return neighbor.getPathStatistics().minRoundTripMillis();
  }
}
