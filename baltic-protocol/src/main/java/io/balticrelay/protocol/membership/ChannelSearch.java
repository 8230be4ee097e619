package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Counter;
import io.balticrelay.protocol.handshake.LocalMember;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.TokenBucket;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the other components of a channel's overlay through the membership, without any contact. A
 * member with no link in a channel searches in widening rings. A leader searches everywhere, after
 * its election and after a change of the membership's leader, which a merge causes on one side.
 */
final class ChannelSearch {
  private static final int[] RING_HOP_COUNTS = {2, 3};
  private static final int FULL_HOP_COUNT = Route.MAX_LENGTH - 1;
  private static final int BASE_REPLY_MILLIS = 150;

  /** A leader that is younger may be about to learn of a better one. */
  private static final int STABLE_LEADER_MILLIS = 1500;

  /** The delays after consecutive full searches without a reply. The last one repeats. */
  private static final int[] RETRY_MILLIS = {3000, 8000, 240_000};

  private static final int SETTLE_MILLIS = 1000;
  private static final int MAX_REPLY_COUNT = 3;
  private static final int MAX_REMEMBERED_COUNT = 512;
  private static final int FORWARDS_PER_SECOND = 50;

  private static final class Progress {
    int ringIndex;
    int fruitlessCount;
    long nextMillis;
    long settleMillis = Long.MAX_VALUE;
    long searchId;
    boolean hadLink;
  }

  private final LocalMember self;
  private final ActiveView activeView;
  private final Walker walker;
  private final LeaderElection election;
  private final Map<ChannelId, Progress> progressByChannel = new HashMap<>();
  private final TokenBucket forwardBudget =
      new TokenBucket(FORWARDS_PER_SECOND, 10 * FORWARDS_PER_SECOND);

  /** The searches seen lately, with the number of replies passed on for each. */
  private final Map<Long, Integer> replyCounts = new LinkedHashMap<>();

  ChannelSearch(LocalMember self, ActiveView activeView, Walker walker, LeaderElection election) {
    this.self = self;
    this.activeView = activeView;
    this.walker = walker;
    this.election = election;
  }

  /** Searches again for {@code scope}, or for every channel if it is the membership. */
  void restart(ChannelId scope) {
    if (scope.equals(Scopes.MEMBERSHIP)) {
      progressByChannel.clear();
    } else {
      progressByChannel.remove(scope);
    }
  }

  /** Returns whether a full search for {@code channel} has had time to be answered, in vain. */
  boolean isExhausted(ChannelId channel) {
    Progress progress = progressByChannel.get(channel);
    return progress != null && progress.settleMillis <= self.getTimeMillis();
  }

  /** Sends the searches that are due. Returns whether to call again before the next tick. */
  boolean sendDueSearches() {
    if (activeView.isEmpty()) {
      return false;
    }
    boolean isWidening = false;
    for (ChannelId channel : self.getDescriptor().channels()) {
      boolean hasLink = activeView.hasLink(channel);
      Progress progress = progressByChannel.get(channel);
      if (progress == null || progress.hadLink != hasLink) {
        progress = new Progress();
        progress.hadLink = hasLink;
        progressByChannel.put(channel, progress);
      }
      if (self.getTimeMillis() >= progress.nextMillis
          && (hasLink ? isStableLeader(channel) : !isLinkExpected(channel))) {
        sendSearch(channel, progress);
      }
      isWidening |= !hasLink && progress.fruitlessCount == 0;
    }
    return isWidening;
  }

  private boolean isStableLeader(ChannelId channel) {
    return election.isLeader(channel)
        && election.getStableBeacon(channel, STABLE_LEADER_MILLIS) != null
        && election.getStableBeacon(Scopes.MEMBERSHIP, STABLE_LEADER_MILLIS) != null;
  }

  private boolean isLinkExpected(ChannelId channel) {
    return LinkTargets.Coverage.count(self.getDescriptor(), channel, walker.getExpectedPeers())
            .totalCount()
        > 0;
  }

  private void sendSearch(ChannelId channel, Progress progress) {
    int roundTripMillis = activeView.getLinks().iterator().next().getRoundTripMillis();
    long nowMillis = self.getTimeMillis();
    int hopCount = FULL_HOP_COUNT;
    if (!progress.hadLink && progress.ringIndex < RING_HOP_COUNTS.length) {
      hopCount = RING_HOP_COUNTS[progress.ringIndex++];
      progress.nextMillis = nowMillis + BASE_REPLY_MILLIS + (long) hopCount * roundTripMillis;
    } else {
      progress.nextMillis =
          nowMillis + RETRY_MILLIS[Math.min(progress.fruitlessCount++, RETRY_MILLIS.length - 1)];
      progress.settleMillis =
          Math.min(progress.settleMillis, nowMillis + SETTLE_MILLIS + 4L * roundTripMillis);
    }
    progress.searchId = self.getRandom().nextLong();
    rememberSearch(progress.searchId);
    self.increment(Counter.SEARCHES_SENT);
    activeView.sendToAll(
        new Search(
            progress.searchId,
            channel,
            progress.hadLink ? self.getId() : null,
            hopCount,
            List.of(self.getId())));
  }

  void onSearch(Search search) {
    if (search.path().size() > FULL_HOP_COUNT || !rememberSearch(search.id())) {
      return;
    }
    List<MemberId> path = Route.extendPath(search.path(), self.getId());
    if (self.getDescriptor().carries(search.channel()) && isOtherComponent(search)) {
      activeView.sendTowardsOrigin(
          new PathReply(
              PathReply.Request.SEARCH,
              search.channel(),
              search.id(),
              path,
              List.of(new Route(self.getDescriptor(), List.of()))));
    } else if (search.path().size() < search.maxHopCount()
        && forwardBudget.tryAcquire(self.getTimeMillis(), search.leader() != null)) {
      self.increment(Counter.SEARCHES_FORWARDED);
      Search forwarded =
          new Search(search.id(), search.channel(), search.leader(), search.maxHopCount(), path);
      for (Link link : activeView.getLinks()) {
        if (!path.contains(link.getPeer())) {
          link.send(forwarded);
        }
      }
    }
  }

  private boolean isOtherComponent(Search search) {
    Beacon beacon = election.getStableBeacon(search.channel(), STABLE_LEADER_MILLIS);
    return search.leader() == null || (beacon != null && !beacon.leader().equals(search.leader()));
  }

  /** Returns false for replies beyond the first few of a search, which need not be passed on. */
  boolean admitReply(PathReply reply) {
    return replyCounts.containsKey(reply.searchId())
        && replyCounts.merge(reply.searchId(), 1, Integer::sum) <= MAX_REPLY_COUNT;
  }

  void onReply(PathReply reply, Route route) {
    Progress progress = progressByChannel.get(reply.scope());
    if (progress == null || !route.member().carries(reply.scope())) {
      return;
    }
    // A failed walk must not end the search, so it repeats until no other component replies.
    progress.fruitlessCount = 0;
    progress.settleMillis = Long.MAX_VALUE;
    progress.nextMillis = Math.min(progress.nextMillis, self.getTimeMillis() + RETRY_MILLIS[0]);
    if (walker.startLink(
            route,
            progress.hadLink ? Offer.Purpose.MERGE : Offer.Purpose.HIGH_PRIORITY,
            Link.Origin.DISTANT)
        && progress.hadLink) {
      self.increment(Counter.MERGES_STARTED);
    }
  }

  /** Returns whether {@code searchId} is new. */
  private boolean rememberSearch(long searchId) {
    if (replyCounts.putIfAbsent(searchId, 0) != null) {
      return false;
    }
    if (replyCounts.size() > MAX_REMEMBERED_COUNT) {
      replyCounts.remove(replyCounts.keySet().iterator().next());
    }
    return true;
  }
}
