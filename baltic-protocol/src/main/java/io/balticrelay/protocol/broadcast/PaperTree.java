package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The tree of Leitão, Pereira and Rodrigues, "Epidemic Broadcast Trees" (SRDS 2007). Links start
 * eager and are symmetric. There is no child budget.
 */
final class PaperTree implements TreePolicy {
  /** The paper's threshold for rotating senders. */
  private static final int HOP_THRESHOLD = 7;

  private static final int MAX_ANNOUNCEMENT_COUNT = 256;

  private final Channel channel;
  private final boolean isHopOptimized;

  /** For each recent message that is announced and missing, the announcer with the fewest hops. */
  private final Map<FeedPosition, Announcement> announcements = new LinkedHashMap<>();

  private record Announcement(ChannelPeer peer, int hopCount) {}

  PaperTree(Channel channel, boolean isHopOptimized) {
    this.channel = channel;
    this.isHopOptimized = isHopOptimized;
  }

  @Override
  public boolean isBatchingAnnouncements() {
    return false;
  }

  @Override
  public void onPeerAdded(ChannelPeer peer) {
    peer.setEager(true);
  }

  @Override
  public void onPeerRemoved(ChannelPeer peer) {
    announcements.values().removeIf(announcement -> announcement.peer() == peer);
  }

  @Override
  public void onGraft(ChannelPeer peer) {
    peer.setEager(true);
  }

  @Override
  public void onPrune(ChannelPeer peer, PruneFrame prune) {
    peer.setEager(false);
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
      prunePeer(peer);
    } else if (best != null && gossip.hopCount() - best.hopCount() >= HOP_THRESHOLD) {
      graftPeer(best.peer());
      prunePeer(peer);
    } else {
      peer.setEager(true);
    }
  }

  @Override
  public void onRepaired(ChannelPeer peer) {
    graftPeer(peer);
  }

  private void graftPeer(ChannelPeer peer) {
    channel.getContext().incrementCounter(Counter.GRAFTS_SENT);
    peer.setEager(true);
    peer.sendFrame(new GraftFrame(channel.getId()));
  }

  private void prunePeer(ChannelPeer peer) {
    peer.setEager(false);
    peer.sendFrame(new PruneFrame(channel.getId(), 0));
  }
}
