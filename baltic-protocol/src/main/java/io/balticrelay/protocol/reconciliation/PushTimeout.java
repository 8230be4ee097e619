package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.PushBatcher;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.overlay.CongestionLevel;
import java.util.ArrayDeque;

/**
 * How long an announced message may take to arrive by push before it is requested. Large messages
 * and loaded trees need longer, so the timeout grows whenever a push shows that a request was
 * early, and shrinks again while pushes arrive in time.
 */
final class PushTimeout {
  /** The delay before a message that no push will bring is requested. */
  static final int GAP_MILLIS = 25;

  /** A message that a peer asks this device to hold is requested this much earlier than others. */
  private static final int URGENT_ADVANCE_MILLIS = 150;

  private static final int MIN_MILLIS = 250;
  private static final int MAX_MILLIS = 4_000;
  private static final double GROWTH_FACTOR = 1.5;
  private static final double DECAY_FACTOR = 0.98;

  /** Each member on the path sends a message to all its children before the last one has it. */
  private static final int TREE_BYTES_PER_MILLI = 20;

  private static final int MAX_REMEMBERED_COUNT = 32;

  private final Channel channel;
  private final ArrayDeque<FeedPosition> repairedPositions = new ArrayDeque<>(0);
  private double timeoutMillis = MIN_MILLIS;

  PushTimeout(Channel channel) {
    this.channel = channel;
  }

  int getMillis() {
    // On a congested access link, an early request would only add a second copy to the queue.
    return channel.getContext().getOverlay().getCongestionLevel() != CongestionLevel.NORMAL
        ? MAX_MILLIS
        : Math.max((int) timeoutMillis, getTransmissionMillis())
            + channel.getContext().getLoadDelayMillis();
  }

  int getUrgentMillis() {
    return getMillis() - URGENT_ADVANCE_MILLIS;
  }

  /** Returns the timeout of a head that {@code peer} announces. */
  int getOfferMillis(ChannelPeer peer, boolean isFromComparison) {
    // An eager peer announces only what it will not push, and without one no push comes.
    if ((peer.isEager() && !isFromComparison) || channel.countPeers(ChannelPeer::isEager) == 0) {
      return GAP_MILLIS;
    }
    // The first neighbor of a public member to fetch a message pushes it to the others.
    int staggerMillis = peer.getLink().isUplinkReserved() ? getTransmissionMillis() : 0;
    return getMillis()
        + (channel.acceptsBatches() ? PushBatcher.INTERVAL_MILLIS : 0)
        + peer.getLink().getNeighbor().getRoundTripMillis()
        + (staggerMillis == 0
            ? 0
            : channel.getContext().addJitter(2 * staggerMillis) - staggerMillis);
  }

  private int getTransmissionMillis() {
    return (int) (channel.getMeanPayloadBytes() / TREE_BYTES_PER_MILLI);
  }

  /** Records that the message at {@code position} has been requested. */
  void recordRequest(FeedPosition position) {
    if (repairedPositions.size() == MAX_REMEMBERED_COUNT) {
      repairedPositions.removeFirst();
    }
    repairedPositions.add(position);
  }

  void recordPush(FeedPosition position) {
    timeoutMillis =
        !repairedPositions.isEmpty() && repairedPositions.remove(position)
            ? Math.min(MAX_MILLIS, timeoutMillis * GROWTH_FACTOR)
            : Math.max(MIN_MILLIS, timeoutMillis * DECAY_FACTOR);
  }
}
