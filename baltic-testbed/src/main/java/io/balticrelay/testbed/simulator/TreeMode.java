package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.broadcast.EagerPeerPolicy;
import io.balticrelay.protocol.broadcast.EagerPeers;
import io.balticrelay.protocol.channel.Channel;

/**
 * The rules that choose a channel's eager links. All members of a deployment must use the same.
 *
 * <p>The modes of the Plumtree paper are off by default. They need no root and no routes, and suit
 * one sender at a time, but overlapping broadcasts make them prune and graft without end. Turn them
 * on to reproduce the paper's experiments. See journal/decisions/broadcast-tree.md.
 */
public enum TreeMode implements EagerPeerPolicy.Factory {
  ROOTED,
  /** Prunes on a duplicate, grafts on a timeout, and announces each message at once. */
  PAPER,
  /** Also swaps an eager link for a lazy one that has announced a message from fewer hops. */
  PAPER_WITH_HOP_OPTIMIZATION;

  @Override
  public EagerPeerPolicy createPolicy(Channel channel, EagerPeers eagerPeers) {
    return this == ROOTED
        ? EagerPeerPolicy.Factory.ROOTED.createPolicy(channel, eagerPeers)
        : new PaperPolicy(channel, eagerPeers, this == PAPER_WITH_HOP_OPTIMIZATION);
  }
}
