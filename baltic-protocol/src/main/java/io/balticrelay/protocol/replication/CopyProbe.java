package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelPeer;
import java.util.HashSet;
import java.util.Set;

/**
 * Asks the peers that have a copy of a log for one answer each. A peer's last status proves no
 * present copy, because a dead peer is suspected only after a heartbeat is overdue.
 */
public final class CopyProbe {
  private final Set<ChannelPeer> probedPeers = new HashSet<>();
  private final Set<ChannelPeer> answeredPeers = new HashSet<>();

  /** Returns whether {@code peer} has answered the request that the first call for it sends. */
  public boolean probePeer(ChannelPeer peer) {
    if (probedPeers.add(peer)) {
      peer.compareStatements(() -> answeredPeers.add(peer));
    }
    return answeredPeers.contains(peer);
  }
}
