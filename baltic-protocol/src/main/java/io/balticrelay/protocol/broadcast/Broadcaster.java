package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Positions;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.VerifiedRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Tells every peer of every advance of a channel's log, by eager push or by a batched IHAVE. */
public final class Broadcaster {
  private final Channel channel;
  private final TreePolicy tree;
  private final Runnable flushRequest;
  private final Map<ChannelPeer, Map<MemberId, List<FeedPosition>>> unannouncedHeads =
      new HashMap<>();

  /**
   * Takes the task that schedules an early call of {@link #flushAnnouncements()}, for messages that
   * the tree does not bring. All other announcements wait for the call at the next heartbeat.
   */
  public Broadcaster(Channel channel, TreePolicy tree, Runnable flushRequest) {
    this.channel = channel;
    this.tree = tree;
    this.flushRequest = flushRequest;
  }

  /**
   * Spreads a range that has just been appended.
   *
   * @param hopCount the links that the range has crossed so far
   * @param isLive false for catch-up, which is never pushed
   * @param isHolder selects the peers that are known to have the range
   * @param isPushTarget selects the peers that get the payload; the others get an announcement
   */
  public void spreadRange(
      VerifiedRange range,
      int hopCount,
      boolean isLive,
      Predicate<ChannelPeer> isHolder,
      Predicate<ChannelPeer> isPushTarget) {
    MemberId author = range.range().author();
    List<FeedPosition> heads = channel.getLog().getHeads(author);
    GossipFrame gossip =
        new GossipFrame(
            channel.getId(),
            range.range(),
            range.getEnd(),
            Math.min(hopCount + 1, GossipFrame.MAX_HOP_COUNT));
    for (ChannelPeer peer : channel.getPeers()) {
      boolean isInformed =
          isHolder.test(peer) || (isLive && isPushTarget.test(peer) && pushRange(peer, gossip));
      // Sequence numbers do not tell which branches of a forked feed a peer has.
      if (!isInformed || heads.size() > 1) {
        unannouncedHeads.computeIfAbsent(peer, unused -> new LinkedHashMap<>()).put(author, heads);
        if (!tree.isBatchingAnnouncements()) {
          sendAnnouncements(peer, gossip.hopCount());
        } else if (!isLive || peer.isEager()) {
          flushRequest.run();
        }
      } else {
        Map<MemberId, List<FeedPosition>> pending = unannouncedHeads.get(peer);
        if (pending != null) {
          pending.remove(author);
        }
      }
    }
  }

  private boolean pushRange(ChannelPeer peer, GossipFrame gossip) {
    if (peer.getLink().isLiveLaneFull() || peer.getLink().getNeighbor().isCongested()) {
      channel.getContext().incrementCounter(Counter.PUSH_OVERFLOWS);
      return false;
    }
    peer.sendFrame(gossip);
    return true;
  }

  /** Cancels the announcement of {@code head} to a peer that turns out to have it. */
  public void cancelAnnouncement(ChannelPeer peer, FeedPosition head) {
    Map<MemberId, List<FeedPosition>> pending = unannouncedHeads.get(peer);
    if (pending != null) {
      List<FeedPosition> heads = pending.get(head.author());
      if (heads != null && heads.size() == 1 && heads.get(0).equals(head)) {
        pending.remove(head.author());
      }
    }
  }

  public void flushAnnouncements() {
    if (!unannouncedHeads.isEmpty()) {
      for (ChannelPeer peer : channel.getPeers()) {
        // A congested hub gets its announcements with the statuses, in fewer and shorter batches.
        if (!peer.getLink().isCongestedHub()) {
          flushAnnouncements(peer);
        }
      }
    }
  }

  /** Sends the pending announcements. Returns false if the peer's queue has no room for them. */
  public boolean flushAnnouncements(ChannelPeer peer) {
    return sendAnnouncements(peer, 0);
  }

  private boolean sendAnnouncements(ChannelPeer peer, int hopCount) {
    if (peer.getLink().isLiveLaneFull()) {
      flushRequest.run();
      return false;
    }
    Map<MemberId, List<FeedPosition>> pending = unannouncedHeads.remove(peer);
    if (pending != null) {
      List<FeedPosition> heads = new ArrayList<>(pending.size());
      pending.values().forEach(heads::addAll);
      for (List<FeedPosition> chunk : Positions.splitList(heads)) {
        peer.sendFrame(new IHaveFrame(channel.getId(), chunk, hopCount));
      }
    }
    return true;
  }

  public void removePeer(ChannelPeer peer) {
    unannouncedHeads.remove(peer);
  }
}
