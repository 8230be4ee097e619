package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;

/**
 * Decides which links of a channel are grafted and pruned. Delivery never depends on it: whatever
 * is not pushed is announced and then requested.
 */
public interface EagerPeerPolicy {

  /** Creates the policy of each channel. All members of a deployment must use the same. */
  interface Factory {
    /** The policy of every device. The testbed's experiments compare it with the paper's. */
    Factory ROOTED = SpanningTree::new;

    EagerPeerPolicy createPolicy(Channel channel, EagerPeers eagerPeers);
  }

  /** Returns false if each message is to be announced at once, with its hop count. */
  boolean isBatchingAnnouncements();

  /** Returns whether the tree reaches {@code peer} so soon that a direct push would be wasted. */
  default boolean isNearby(ChannelPeer peer) {
    return false;
  }

  void onNeighborUp(ChannelPeer peer);

  void onNeighborDown(ChannelPeer peer);

  void onPrune(ChannelPeer peer, PruneFrame prune);

  default void onRoute(ChannelPeer peer, RouteFrame route) {}

  default void onIHave(ChannelPeer peer, IHaveFrame frame) {}

  /** Reports an eager push from {@code peer}, before it is verified. */
  void onGossip(ChannelPeer peer, GossipFrame gossip, boolean isDuplicate);

  /** Reports a missing message that {@code announcer} has supplied. Returns whether to graft it. */
  boolean onRepaired(ChannelPeer announcer);

  /** Reconsiders the links. Called periodically, and when the channel's state changes. */
  default void updateLinks() {}

  /** Returns false while {@link #updateLinks} must run in each tick. */
  default boolean isStable() {
    return true;
  }
}
