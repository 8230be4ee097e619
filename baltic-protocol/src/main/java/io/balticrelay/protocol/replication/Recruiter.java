package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.RateLimiter;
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

  /** More laptops than replicas alone would provide, so that the channel has many followers. */
  private static final int LARGE_LAPTOP_COUNT = 5;

  /**
   * In a large channel a replica is a last resort. It fetches a long history, and the cause of the
   * shortage is more likely the device's own link.
   */
  private static final int LARGE_CHANNEL_SEARCH_MILLIS = 15_000;

  private static final int LARGE_CHANNEL_MEMORY_MILLIS = 600_000;

  /** How long a post may wait although there are enough carriers, which may have full disks. */
  private static final int STUCK_POST_MILLIS = 5_000;

  private static final int LAPTOP_SHORTAGE_MILLIS = 15_000;
  private static final int ANSWER_TIMEOUT_MILLIS = 900;
  private static final int REPEAT_MILLIS = 20_000;
  private static final int MAX_CARRIER_COUNT = 8;

  /** The neighbors that are asked for one post before the budget applies to a small channel too. */
  private static final int FREE_ASK_COUNT = 9;

  private final Channel channel;
  private final NodeContext context;
  private final Publisher publisher;
  private final RateLimiter budget;
  private final Map<MemberId, Long> askedMillis = new HashMap<>();
  private long nextAttemptMillis;
  private long lastWellReplicatedMillis;
  private long largeUntilMillis;
  private int askedCount;

  /** Takes the {@code budget} that all channels of the device share. */
  public Recruiter(Channel channel, Publisher publisher, RateLimiter budget) {
    this.channel = channel;
    this.context = channel.getContext();
    this.publisher = publisher;
    this.budget = budget;
    this.lastWellReplicatedMillis = context.getTimeMillis();
  }

  /** Returns the rate limit on recruits that are unlikely to help: 6 at once, then 2 a minute. */
  public static RateLimiter createBudget() {
    return new RateLimiter(2.0 / 60, 6);
  }

  /** Called once a second. */
  public void recruitCarriers() {
    long nowMillis = context.getTimeMillis();
    int laptopCount = estimateLaptopCount();
    if (laptopCount >= LARGE_LAPTOP_COUNT) {
      largeUntilMillis = nowMillis + LARGE_CHANNEL_MEMORY_MILLIS;
    }
    if (!channel.isCaughtUp()
        || channel.getLog().getMessageCount() == 0
        || laptopCount >= Publisher.HOLDER_COUNT) {
      lastWellReplicatedMillis = nowMillis;
    }
    long unsavedMillis = publisher.getUnsavedMillis();
    askedCount = unsavedMillis < SEARCH_MILLIS ? 0 : askedCount;
    if (nowMillis < nextAttemptMillis) {
      return;
    }
    int peerCount = channel.countPeers();
    int shortage = Publisher.HOLDER_COUNT - peerCount;
    if (unsavedMillis >= 0 && shortage > 0) {
      context.getOverlay().requestLink(channel.getId());
      boolean isSearchOver =
          isLarge()
              ? unsavedMillis > LARGE_CHANNEL_SEARCH_MILLIS
              : unsavedMillis > SEARCH_MILLIS || (peerCount == 0 && channel.isSettled());
      if (isSearchOver) {
        askNeighbors(shortage, false);
      }
    } else if (unsavedMillis > STUCK_POST_MILLIS && peerCount < MAX_CARRIER_COUNT) {
      if (!context.getAccessLink().isSaturated()) {
        context.getOverlay().requestLink(channel.getId());
      }
      if (unsavedMillis > STUCK_POST_MILLIS + LARGE_CHANNEL_SEARCH_MILLIS) {
        askNeighbors(1, false);
      }
      nextAttemptMillis = nowMillis + STUCK_POST_MILLIS;
    } else if (nowMillis - lastWellReplicatedMillis > LAPTOP_SHORTAGE_MILLIS) {
      askNeighbors(1, true);
      nextAttemptMillis = nowMillis + context.addJitter(LAPTOP_SHORTAGE_MILLIS);
    }
  }

  private boolean isLarge() {
    return context.getTimeMillis() < largeUntilMillis;
  }

  /** Returns the most laptops that this device or a peer is linked to, counting itself. */
  private int estimateLaptopCount() {
    int laptopCount = channel.countLaptopPeers() + (context.isLaptop() ? 1 : 0);
    for (ChannelPeer peer : channel.getPeers()) {
      StatusFrame status = peer.getStatus();
      if (status != null) {
        int peerLaptopCount = status.laptopPeerCount() + (peer.getLink().isLaptop() ? 1 : 0);
        laptopCount = Math.max(laptopCount, peerLaptopCount);
      }
    }
    return laptopCount;
  }

  private void askNeighbors(int count, boolean isLaptopRequired) {
    long nowMillis = context.getTimeMillis();
    askedMillis.values().removeIf(millis -> nowMillis - millis > REPEAT_MILLIS);
    List<Link> candidates = new ArrayList<>();
    for (Link link : context.getLinks()) {
      if (channel.findPeer(link) == null
          && !link.getNeighbor().isDormant()
          && !askedMillis.containsKey(link.getId())
          && (link.isLaptop() || !isLaptopRequired)) {
        candidates.add(link);
      }
    }
    candidates.sort((left, right) -> Integer.compare(getCost(left), getCost(right)));
    for (Link link : candidates.subList(0, Math.min(count, candidates.size()))) {
      if ((isLarge() || ++askedCount > FREE_ASK_COUNT) && !budget.tryAcquire(nowMillis, true)) {
        return;
      }
      askedMillis.put(link.getId(), nowMillis);
      link.sendFrame(new RecruitFrame(channel.getId(), channel.getLog().getPayloadBytes()));
      nextAttemptMillis = nowMillis + ANSWER_TIMEOUT_MILLIS + link.getBaseRoundTripMillis();
    }
  }

  /** Prefers laptops, then members that carry few channels. */
  private static int getCost(Link link) {
    return (link.isLaptop() ? 0 : PeerDescriptor.MAX_CHANNEL_COUNT)
        + link.getNeighbor().getDescriptor().channels().size();
  }
}
