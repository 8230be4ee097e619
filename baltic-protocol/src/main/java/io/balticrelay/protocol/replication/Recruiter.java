package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds further carriers for a channel that has too few: holders for unsaved posts, and laptops
 * that keep the messages available between phones that are not online together.
 */
public final class Recruiter {
  /** How long the membership may search for an existing carrier before a neighbor is recruited. */
  private static final int SEARCH_MILLIS = 1_500;

  /** A replica of a channel with many carriers is a last resort: it fetches a long history. */
  private static final int LARGE_CHANNEL_SEARCH_MILLIS = 15_000;

  /** How long a post may wait although there are enough carriers, which may have full disks. */
  private static final int STUCK_POST_MILLIS = 5_000;

  private static final int LAPTOP_SHORTAGE_MILLIS = 15_000;
  private static final int ANSWER_TIMEOUT_MILLIS = 900;
  private static final int REPEAT_MILLIS = 20_000;
  private static final int MAX_CARRIER_COUNT = 8;

  private final Channel channel;
  private final NodeContext context;
  private final Publisher publisher;
  private final Map<MemberId, Long> askedMillis = new HashMap<>();
  private long nextAttemptMillis;
  private long lastWellReplicatedMillis;

  public Recruiter(Channel channel, Publisher publisher) {
    this.channel = channel;
    this.context = channel.getContext();
    this.publisher = publisher;
    this.lastWellReplicatedMillis = context.getTimeMillis();
  }

  /** Called once a second, and when a post may have been sequenced. */
  public void recruitCarriers() {
    long nowMillis = context.getTimeMillis();
    if (!channel.isCaughtUp() || channel.getLog().getMessageCount() == 0 || isWellReplicated()) {
      lastWellReplicatedMillis = nowMillis;
    }
    if (nowMillis < nextAttemptMillis) {
      return;
    }
    int peerCount = channel.getPeers().size();
    int shortage = Publisher.HOLDER_COUNT - peerCount;
    long unsavedMillis = publisher.getUnsavedMillis();
    if (unsavedMillis >= 0 && shortage > 0) {
      context.getOverlay().requestLink(channel.getId());
      if (unsavedMillis > (isWellReplicated() ? LARGE_CHANNEL_SEARCH_MILLIS : SEARCH_MILLIS)
          || (peerCount == 0 && channel.isSettled())) {
        askNeighbors(shortage, false);
      }
    } else if (unsavedMillis > STUCK_POST_MILLIS && peerCount < MAX_CARRIER_COUNT) {
      context.getOverlay().requestLink(channel.getId());
      if (unsavedMillis > STUCK_POST_MILLIS + LARGE_CHANNEL_SEARCH_MILLIS) {
        askNeighbors(1, false);
      }
      nextAttemptMillis = nowMillis + STUCK_POST_MILLIS;
    } else if (nowMillis - lastWellReplicatedMillis > LAPTOP_SHORTAGE_MILLIS) {
      askNeighbors(1, true);
      nextAttemptMillis = nowMillis + context.addJitter(LAPTOP_SHORTAGE_MILLIS);
    }
  }

  /** Returns whether this device or a peer is linked to enough laptops, counting itself. */
  private boolean isWellReplicated() {
    int laptopCount = channel.countLaptopPeers() + (context.isLaptop() ? 1 : 0);
    for (ChannelPeer peer : channel.getPeers()) {
      StatusFrame status = peer.getStatus();
      if (status != null) {
        int peerLaptopCount = status.laptopPeerCount() + (peer.getLink().isLaptop() ? 1 : 0);
        laptopCount = Math.max(laptopCount, peerLaptopCount);
      }
    }
    return laptopCount >= Publisher.HOLDER_COUNT;
  }

  private void askNeighbors(int count, boolean isLaptopRequired) {
    long nowMillis = context.getTimeMillis();
    askedMillis.values().removeIf(millis -> nowMillis - millis > REPEAT_MILLIS);
    List<Link> candidates = new ArrayList<>();
    for (Link link : context.getLinks()) {
      if (channel.findPeer(link) == null
          && !askedMillis.containsKey(link.getId())
          && (link.isLaptop() || !isLaptopRequired)) {
        candidates.add(link);
      }
    }
    candidates.sort((left, right) -> Integer.compare(getCost(left), getCost(right)));
    for (Link link : candidates.subList(0, Math.min(count, candidates.size()))) {
      askedMillis.put(link.getId(), nowMillis);
      link.send(new RecruitFrame(channel.getId(), channel.getLog().getPayloadBytes()));
      nextAttemptMillis = nowMillis + ANSWER_TIMEOUT_MILLIS + link.getBaseRoundTripMillis();
    }
  }

  /** Prefers laptops, then members that carry few channels. */
  private static int getCost(Link link) {
    return (link.isLaptop() ? 0 : PeerDescriptor.MAX_CHANNEL_COUNT)
        + link.getNeighbor().getDescriptor().channels().size();
  }
}
