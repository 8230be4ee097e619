package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelPeer;

/**
 * Decides which links of a channel are eager. Delivery never depends on it: whatever is not pushed
 * is announced and then requested.
 */
public interface TreePolicy {
  /** Returns false if each message is to be announced at once, with its hop count. */
  boolean isBatchingAnnouncements();

  /** Returns whether the tree reaches {@code peer} so soon that a direct push would be wasted. */
  default boolean isNearby(ChannelPeer peer) {
    return false;
  }

  void onPeerAdded(ChannelPeer peer);

  void onPeerRemoved(ChannelPeer peer);

  void onGraft(ChannelPeer peer);

  void onPrune(ChannelPeer peer, PruneFrame prune);

  default void onRoute(ChannelPeer peer, RouteFrame route) {}

  default void onIHave(ChannelPeer peer, IHaveFrame frame) {}

  /** Reports an eager push from {@code peer}, before it is verified. */
  void onGossip(ChannelPeer peer, GossipFrame gossip, boolean isDuplicate);

  /** Reports a live message that was not pushed in time and that {@code peer} supplied. */
  void onRepaired(ChannelPeer peer);

  /** Reconsiders the links. Called once a second, and when the channel's state changes. */
  default void updateTree() {}

  /** Returns whether live messages are pushed to {@code peer}. */
  default boolean isPushTarget(ChannelPeer peer) {
    return peer.isEager();
  }
}
