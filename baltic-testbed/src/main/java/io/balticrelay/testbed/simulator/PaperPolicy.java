package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.broadcast.EagerPeerPolicy;
import io.balticrelay.protocol.broadcast.EagerPeers;
import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The tree of Leitão, Pereira and Rodrigues, "Epidemic Broadcast Trees" (SRDS 2007). Links start
 * eager and are symmetric.
 */
final class PaperPolicy implements EagerPeerPolicy {
  /** The paper's threshold for rotating senders. */
  private static final int HOP_THRESHOLD = 7;

  private static final int MAX_ANNOUNCEMENT_COUNT = 256;

  private final Channel channel;
  private final EagerPeers eagerPeers;
  private final boolean isHopOptimized;

  /** For each recent message that is announced and missing, the announcer with the fewest hops. */
  private final Map<FeedPosition, Announcement> announcements = new LinkedHashMap<>();

  private record Announcement(ChannelPeer peer, int hopCount) {}

  PaperPolicy(Channel channel, EagerPeers eagerPeers, boolean isHopOptimized) {
    this.eagerPeers = eagerPeers;
    this.channel = channel;
    this.isHopOptimized = isHopOptimized;
  }

  @Override
  public boolean isBatchingAnnouncements() {
    return false;
  }

  @Override
  public void onNeighborUp(ChannelPeer peer) {
    eagerPeers.graftPeer(peer);
  }

  @Override
  public void onNeighborDown(ChannelPeer peer) {
    announcements.values().removeIf(announcement -> announcement.peer() == peer);
  }

  @Override
  public void onPrune(ChannelPeer peer, PruneFrame prune) {
    if (eagerPeers.isParent(peer)) {
      eagerPeers.prunePeer(peer);
    }
  }

  @Override
  public void onIHave(ChannelPeer peer, IHaveFrame frame) {
    if (!isHopOptimized || frame.hopCount() == 0) {
      return;
    }
    for (FeedPosition head : frame.heads()) {
      if (!channel.getLog().contains(head)) {
        announcements.merge(
            head,
            new Announcement(peer, frame.hopCount()),
            (known, added) -> added.hopCount() < known.hopCount() ? added : known);
      }
      if (announcements.size() > MAX_ANNOUNCEMENT_COUNT) {
        announcements.remove(announcements.keySet().iterator().next());
      }
    }
  }

  @Override
  public void onGossip(ChannelPeer peer, GossipFrame gossip, boolean isDuplicate) {
    Announcement best = announcements.remove(gossip.end());
    if (isDuplicate) {
      eagerPeers.prunePeer(peer);
    } else if (best != null && gossip.hopCount() - best.hopCount() >= HOP_THRESHOLD) {
      eagerPeers.graftPeer(best.peer());
      eagerPeers.prunePeer(peer);
    } else if (!peer.isEager()) {
      eagerPeers.graftPeer(peer);
    }
  }

  @Override
  public boolean onRepaired(ChannelPeer announcer) {
    return true;
  }
}
