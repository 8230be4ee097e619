package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;

/** A neighbor, with the measurements that all channels on its link share. */
public final class Link {
  /** Above this many queued live bytes, messages are announced instead of pushed. */
  private static final int MAX_LIVE_QUEUE_BYTES = 256 * 1024;

  private static final int MAX_PUSH_DELAY_MILLIS = 500;

  private final Neighbor neighbor;
  private final Overlay overlay;
  private final MemberId id;

  /** When a push was queued that has not yet left, and the bytes pushed after it. */
  private long markMillis;

  private long bytesAfterMark;

  Link(Neighbor neighbor, Overlay overlay) {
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
  public boolean isScarce() {
    return neighbor.getDescriptor().isPublic() && !overlay.getDescriptor().isSymmetric();
  }

  /**
   * Returns whether {@code byteCount} more bytes would leave soon, and counts them if so. A
   * receiver that cannot keep up gets announcements instead, and requests at its own pace.
   */
  public boolean tryReservePush(int byteCount, long nowMillis) {
    if (neighbor.getQueuedBytes(Lane.LIVE) <= bytesAfterMark) {
      markMillis = nowMillis;
      bytesAfterMark = -byteCount;
    }
    boolean hasCapacity =
        nowMillis - markMillis <= MAX_PUSH_DELAY_MILLIS
            && !isLiveLaneFull()
            && !neighbor.isSuspected();
    bytesAfterMark = Math.max(0, bytesAfterMark + (hasCapacity ? byteCount : 0));
    return hasCapacity;
  }

  public void sendFrame(Frame frame) {
    neighbor.sendFrame(frame);
  }

  public boolean isLiveLaneFull() {
    return neighbor.getQueuedBytes(Lane.LIVE) > MAX_LIVE_QUEUE_BYTES;
  }

  /** Returns the round-trip time without queueing delay. */
  public int getBaseRoundTripMillis() {
    return neighbor.getPathStatistics().minRoundTripMillis();
  }
}
