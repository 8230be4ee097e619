package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The paper's lazy queue: for each peer, the feeds that have advanced without its knowledge. */
final class LazyQueue {
  private final Channel channel;

  /** For each author, whether any of the unannounced messages is backlog. */
  private final Map<ChannelPeer, Map<MemberId, Boolean>> feedsByPeer = new HashMap<>();

  LazyQueue(Channel channel) {
    this.channel = channel;
  }

  boolean isEmpty() {
    return feedsByPeer.isEmpty();
  }

  boolean containsPeer(ChannelPeer peer) {
    return feedsByPeer.containsKey(peer);
  }

  boolean containsFeed(ChannelPeer peer, MemberId author) {
    Map<MemberId, Boolean> feeds = feedsByPeer.get(peer);
    return feeds != null && feeds.containsKey(author);
  }

  void addFeed(ChannelPeer peer, MemberId author, boolean isBacklog) {
    if (!peer.isOnDemand()) {
      feedsByPeer
          .computeIfAbsent(peer, unused -> new LinkedHashMap<>())
          .merge(author, isBacklog, Boolean::logicalOr);
    }
  }

  void removeFeed(ChannelPeer peer, MemberId author) {
    Map<MemberId, Boolean> feeds = feedsByPeer.get(peer);
    if (feeds != null && feeds.remove(author) != null && feeds.isEmpty()) {
      feedsByPeer.remove(peer);
    }
  }

  void removePeer(ChannelPeer peer) {
    feedsByPeer.remove(peer);
  }

  /** Sends the current heads of the feeds that are queued for {@code peer}. */
  void sendAnnouncements(ChannelPeer peer, int hopCount) {
    Map<MemberId, Boolean> feeds = feedsByPeer.remove(peer);
    if (feeds != null) {
      List<FeedPosition> liveHeads = new ArrayList<>();
      List<FeedPosition> backlogHeads = new ArrayList<>();
      feeds.forEach(
          (author, isBacklog) ->
              (isBacklog ? backlogHeads : liveHeads).addAll(channel.getLog().getHeads(author)));
      sendHeads(peer, liveHeads, hopCount, false);
      sendHeads(peer, backlogHeads, 0, true);
    }
  }

  private void sendHeads(
      ChannelPeer peer, List<FeedPosition> heads, int hopCount, boolean isBacklog) {
    for (List<FeedPosition> chunk : Positions.splitList(heads)) {
      peer.sendFrame(new IHaveFrame(channel.getId(), chunk, hopCount, isBacklog));
    }
  }
}
