package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;

/** A neighbor, with the measurements that all channels on its link share. */
public final class Link {
  /** Above this many queued live bytes, messages are announced instead of pushed. */
  private static final int MAX_LIVE_QUEUE_BYTES = 256 * 1024;

  /** The number of samples over which the base round trip follows a lasting increase. */
  private static final int BASE_DRIFT_SAMPLE_COUNT = 32;

  private static final int MAX_PUSH_DELAY_MILLIS = 500;

  private final Neighbor neighbor;
  private final Overlay overlay;
  private final MemberId id;

  /** When a push was queued that has not yet left, and the bytes pushed after it. */
  private long markMillis;

  private long bytesAfterMark;
  private int baseRoundTripMillis;

  Link(Neighbor neighbor, Overlay overlay) {
    this.overlay = overlay;
    this.neighbor = neighbor;
    this.id = neighbor.getDescriptor().id();
    this.baseRoundTripMillis = neighbor.getRoundTripMillis();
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
    return isSpared(neighbor.getDescriptor(), overlay.getDescriptor());
  }

  /** Returns whether this device is scarce from the neighbor's point of view. */
  public boolean isOwnUplinkScarce() {
    return isSpared(overlay.getDescriptor(), neighbor.getDescriptor());
  }

  private static boolean isSpared(PeerDescriptor supplier, PeerDescriptor client) {
    return supplier.isPublic() && !client.isSymmetric();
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
    baseRoundTripMillis = Math.min(baseRoundTripMillis, neighbor.getRoundTripMillis());
    return baseRoundTripMillis;
  }

  public int getQueueingDelayMillis() {
    return neighbor.getRoundTripMillis() - getBaseRoundTripMillis();
  }

  /** Moves the base round trip towards the current one, in case the path has changed. */
  void sampleRoundTrip() {
    int delayMillis = getQueueingDelayMillis();
    baseRoundTripMillis += delayMillis / BASE_DRIFT_SAMPLE_COUNT;
  }
}
