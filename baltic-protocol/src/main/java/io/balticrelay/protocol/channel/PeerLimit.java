package io.balticrelay.protocol.channel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Keeps few peers in a channel while the device's access link is saturated, since each one costs a
 * digest and a steady stream of announcements. A peer that has few others is never dismissed.
 */
public final class PeerLimit {
  private static final int RETRY_MILLIS = 40_000;
  private static final int SATURATED_PEER_COUNT = 2;

  /** With few channels, the peers cost too little to give up their redundancy. */
  private static final int MIN_CHANNEL_COUNT = 8;

  /** What a post needs for its holders, and what a dismissed peer must be left with. */
  private static final int SUFFICIENT_PEER_COUNT = 3;

  private final Channel channel;
  private final NodeContext context;
  private final BooleanSupplier hasPendingPosts;
  private final Map<Link, Long> reopenMillis = new HashMap<>();

  public PeerLimit(Channel channel, BooleanSupplier hasPendingPosts) {
    this.channel = channel;
    this.context = channel.getContext();
    this.hasPendingPosts = hasPendingPosts;
  }

  /** Returns whether this device should open the channel on {@code link}. */
  public boolean allowsInvitation(Link link) {
    return channel.getPeers().size() < getLimit()
        && (channel.getPeers().size() < SUFFICIENT_PEER_COUNT - 1
            || context.getTimeMillis() >= reopenMillis.getOrDefault(link, 0L));
  }

  public void recordLeave(Link link, int retryMillis) {
    reopenMillis.put(link, context.getTimeMillis() + retryMillis);
  }

  /** Tells surplus peers to leave, the newest first, and returns them. Called once a second. */
  public List<ChannelPeer> dismissSurplusPeers() {
    reopenMillis.values().removeIf(millis -> millis <= context.getTimeMillis());
    List<ChannelPeer> dismissed = new ArrayList<>();
    List<ChannelPeer> peers = channel.getPeers();
    for (ChannelPeer peer : peers.subList(Math.min(getLimit(), peers.size()), peers.size())) {
      StatusFrame status = peer.getStatus();
      if (status != null
          && status.laptopPeerCount() >= SUFFICIENT_PEER_COUNT
          && !peer.getLink().getNeighbor().getDescriptor().isSymmetric()) {
        peer.send(new LeaveFrame(channel.getId(), context.addJitter(RETRY_MILLIS)));
        dismissed.add(peer);
      }
    }
    return dismissed;
  }

  private int getLimit() {
    if (!context.getAccessLink().isSaturated()
        || context.getOverlay().getDescriptor().channels().size() < MIN_CHANNEL_COUNT) {
      return Integer.MAX_VALUE;
    }
    return hasPendingPosts.getAsBoolean() ? SUFFICIENT_PEER_COUNT : SATURATED_PEER_COUNT;
  }
}
