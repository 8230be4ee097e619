package io.balticrelay.protocol.overlay;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.PathStatistics;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;

/**
 * One link of the active view. A later link to the same member is another object, so that late
 * events of an old link cannot affect its successor.
 */
public interface Neighbor {
  /** Returns the peer's latest descriptor. */
  PeerDescriptor getDescriptor();

  /** Queues a frame on the live or bulk lane. Does nothing once the link is down. */
  void sendFrame(Frame frame);

  long getQueuedBytes(Lane lane);

  int getRoundTripMillis();

  boolean isRelayed();

  PathStatistics getPathStatistics();

  /**
   * Returns false while enough is queued to keep the path busy; {@link Listener#onWritable}
   * follows.
   */
  boolean isWritable();

  /** Sets the positive weight, by default 1, of the bulk lane on a saturated uplink. */
  void setBulkWeight(double weight);

  /** Returns whether the peer has missed heartbeats, or says that its access link is overloaded. */
  boolean isCongested();

  /** Returns whether a frame has arrived. Until then the peer's end may never come up. */
  default boolean isConfirmed() {
    return true;
  }

  /** Returns whether a heartbeat is overdue. The link stays open, but the peer is probably gone. */
  boolean isSuspected();

  /** Returns whether the link stays on this device's local network. */
  boolean isOnLan();

  /** Receives the active view's events, never from within a call to {@link Overlay}. */
  interface Listener {
    /**
     * Reports a new link whose ends have compared revocations, before any of its frames. The peer's
     * end may come up slightly later.
     */
    void onNeighborUp(Neighbor neighbor);

    /** Reports a new descriptor. Frames of a new channel may arrive before it. */
    void onNeighborChanged(Neighbor neighbor);

    void onNeighborDown(Neighbor neighbor);

    /** Delivers a frame of the live or bulk lane. */
    void onFrame(Neighbor neighbor, Frame frame);

    /** Runs once a second while online. */
    void onTick();

    /**
     * Runs after every other {@link #onTick}. Frames sent from it share the heartbeats' packets.
     */
    void onHeartbeat();

    /** Reports that {@link Overlay#getResumeCount} has risen. */
    default void onResumed() {}

    /** Reports that {@link Neighbor#isWritable} has become true. */
    default void onWritable(Neighbor neighbor) {}

    /** Reports that {@link Overlay#getRoot} has changed. */
    void onRootChanged(ChannelId channel);

    /** Reports that {@link Overlay#isSettled} has become true. */
    default void onSettled(ChannelId channel) {}

    default DownloadStatus getDownloadStatus() {
      return DownloadStatus.IDLE;
    }

    /**
     * Returns the announced bytes that {@code channel} lacks, or {@code Long.MAX_VALUE} before its
     * first comparison.
     */
    default long estimateBacklogBytes(ChannelId channel) {
      return 0;
    }
  }
}
