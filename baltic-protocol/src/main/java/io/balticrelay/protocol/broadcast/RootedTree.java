package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the eager links on a shortest-delay tree towards one root, by path-vector routing. Messages
 * travel both ways on it. Unlike pruning on duplicates, this is unaffected by overlapping
 * broadcasts. Penalties keep phones, congested members and members that are catching up at the
 * leaves wherever another route exists.
 */
final class RootedTree implements TreePolicy {
  private static final int HOP_COST = 2;
  private static final int SCARCE_COST = 40;
  private static final int SCARCE_BYTES_PER_COST = 40;
  private static final int PHONE_COST = 150;
  private static final int CATCHING_UP_COST = 300;
  private static final int CONGESTED_COST = 1_000;

  /** Above that of a congested member, whose children would otherwise move onto a public uplink. */
  private static final int RELAYED_COST = 2_000;

  private static final int SWITCH_MARGIN = 8;
  private static final int UPDATE_DELAY_MILLIS = 20;
  private static final int REFUSAL_RETRY_MILLIS = 3_000;
  private static final int SUSPICION_REPAIR_COUNT = 3;
  private static final int SUSPICION_SILENCE_MILLIS = 700;
  private static final int SUSPICION_MILLIS = 5_000;
  private static final int CONGESTION_MEMORY_MILLIS = 30_000;
  private static final int ROOT_DEMOTION_MILLIS = 600_000;
  private static final int NEARBY_HOP_COUNT = 3;
  private static final int GRAFT_DELAY_MILLIS = 300;
  private static final int RANK_CLASS_SHIFT = 60;

  private final Channel channel;
  private final NodeContext context;
  private final ChildBudget budget;
  private final Map<ChannelPeer, Edge> edges = new LinkedHashMap<>();
  private final PathLengthBound lengthBound = new PathLengthBound();
  private final Alarm updateAlarm;
  private final Integer shortId;
  private final Alarm graftAlarm;

  /** The next hop of the advertised route. */
  private @Nullable Edge nextHop;

  /**
   * The peer that this member has grafted onto. It follows {@link #nextHop} once that is stable.
   */
  private @Nullable Edge parent;

  private @Nullable RouteFrame advertisedRoute;
  private long lastParentPushMillis;
  private int repairCount;
  private long demotedUntilMillis;

  private static final class Edge {
    final ChannelPeer peer;
    @Nullable RouteFrame route;
    boolean isChild;
    long retryMillis;
    long suspectedUntilMillis;

    Edge(ChannelPeer peer) {
      this.peer = peer;
    }
  }

  RootedTree(Channel channel, ChildBudget budget) {
    this.channel = channel;
    this.context = channel.getContext();
    this.budget = budget;
    this.updateAlarm = context.createAlarm(this::updateTree);
    this.graftAlarm = context.createAlarm(() -> setParent(nextHop));
    this.shortId = context.getSelf().hashCode();
  }

  @Override
  public boolean isBatchingAnnouncements() {
    return true;
  }

  @Override
  public boolean isNearby(ChannelPeer peer) {
    RouteFrame own = advertisedRoute;
    RouteFrame other = getEdge(peer).route;
    if (own == null || other == null || parent != nextHop || own.rootRank() != other.rootRank()) {
      return false;
    }
    int commonCount = 0;
    while (commonCount < Math.min(own.path().size(), other.path().size())
        && own.path().get(commonCount).equals(other.path().get(commonCount))) {
      commonCount++;
    }
    return own.path().size() + other.path().size() - 2 * commonCount <= NEARBY_HOP_COUNT;
  }

  /**
   * A member that pulls has no parent. It still pushes towards the root, because otherwise each of
   * its neighbors would fetch the messages of its subtree from it.
   */
  @Override
  public boolean isPushTarget(ChannelPeer peer) {
    return peer.isEager() || (parent == null && nextHop != null && nextHop.peer == peer);
  }

  @Override
  public void onPeerAdded(ChannelPeer peer) {
    if (advertisedRoute == null) {
      updateTree();
    }
    edges.put(peer, new Edge(peer));
    peer.sendFrame(Objects.requireNonNull(advertisedRoute));
  }

  @Override
  public void onPeerRemoved(ChannelPeer peer) {
    Edge edge = getEdge(peer);
    setChild(edge, false);
    edges.remove(peer);
    if (edge == parent || edge == nextHop) {
      parent = edge == parent ? null : parent;
      nextHop = edge == nextHop ? null : nextHop;
      updateAlarm.scheduleWithin(0);
    }
  }

  @Override
  public void onGraft(ChannelPeer peer) {
    Edge edge = getEdge(peer);
    if (edge.isChild || budget.tryAcquireSlot()) {
      setChild(edge, true);
    } else {
      context.incrementCounter(Counter.GRAFTS_REFUSED);
      refuseChild(edge);
    }
  }

  @Override
  public void onPrune(ChannelPeer peer, PruneFrame prune) {
    Edge edge = getEdge(peer);
    if (prune.retryMillis() == 0) {
      setChild(edge, false);
    } else {
      edge.retryMillis = context.getTimeMillis() + prune.retryMillis();
      if (edge == parent) {
        setParent(null);
      }
      updateTree();
    }
  }

  @Override
  public void onRoute(ChannelPeer peer, RouteFrame route) {
    getEdge(peer).route = route;
    updateAlarm.scheduleWithin(parent == null ? 0 : UPDATE_DELAY_MILLIS);
  }

  @Override
  public void onGossip(ChannelPeer peer, GossipFrame gossip, boolean isDuplicate) {
    if (!isDuplicate && parent != null && parent.peer == peer) {
      resetSuspicion();
    }
  }

  @Override
  public void onRepaired(ChannelPeer peer) {
    long nowMillis = context.getTimeMillis();
    if (parent != null
        && parent.peer != peer
        && ++repairCount >= SUSPICION_REPAIR_COUNT
        && nowMillis - lastParentPushMillis > SUSPICION_SILENCE_MILLIS) {
      parent.suspectedUntilMillis = nowMillis + SUSPICION_MILLIS;
      updateAlarm.scheduleWithin(0);
    }
  }

  @Override
  public void updateTree() {
    for (Edge edge : edges.values()) {
      if (edge.isChild && budget.isExceeded()) {
        context.incrementCounter(Counter.CHILDREN_SHED);
        refuseChild(edge);
      }
    }
    long ownRank = computeOwnRank();
    Edge previousHop = nextHop;
    nextHop = selectNextHop(ownRank);
    boolean isRouteChanged = advertiseRoute(ownRank);
    if (context.getAccessLink().isPulling()) {
      graftAlarm.cancel();
      setParent(null);
    } else if (parent == null || context.getTimeMillis() < parent.suspectedUntilMillis) {
      setParent(nextHop);
    } else if (parent != nextHop) {
      // While routes converge, the old tree still carries messages.
      if (isRouteChanged || nextHop != previousHop) {
        graftAlarm.cancel();
      }
      graftAlarm.scheduleWithin(GRAFT_DELAY_MILLIS);
    }
  }

  private @Nullable Edge selectNextHop(long ownRank) {
    long nowMillis = context.getTimeMillis();
    Edge best = null;
    long bestRank = ownRank;
    int bestCost = Integer.MIN_VALUE;
    for (Edge edge : edges.values()) {
      RouteFrame route = edge.route;
      if (route == null
          || nowMillis < edge.retryMillis
          || edge.peer.getLink().getNeighbor().isDormant()
          || route.path().size() >= RouteFrame.MAX_PATH_LENGTH
          || !lengthBound.isAcceptable(route, nowMillis)
          || route.path().contains(shortId)) {
        continue;
      }
      int cost = route.cost() + getLinkCost(edge);
      cost += nowMillis < edge.suspectedUntilMillis ? CONGESTED_COST : 0;
      cost -= edge == nextHop ? SWITCH_MARGIN : 0;
      if (route.rootRank() < bestRank || (route.rootRank() == bestRank && cost < bestCost)) {
        best = edge;
        bestRank = route.rootRank();
        bestCost = cost;
      }
    }
    return best;
  }

  private void setParent(@Nullable Edge newParent) {
    Edge oldParent = parent;
    if (newParent == oldParent) {
      return;
    }
    parent = newParent;
    resetSuspicion();
    if (oldParent != null) {
      oldParent.peer.setEager(oldParent.isChild);
      oldParent.peer.sendFrame(new PruneFrame(channel.getId(), 0));
    }
    if (newParent != null) {
      context.incrementCounter(Counter.GRAFTS_SENT);
      newParent.peer.setEager(true);
      newParent.peer.sendFrame(new GraftFrame(channel.getId()));
    }
  }

  /** Returns whether the route has changed. */
  private boolean advertiseRoute(long ownRank) {
    long rank = ownRank;
    int cost = getForwardingCost();
    List<Integer> path = new ArrayList<>();
    if (nextHop != null) {
      RouteFrame hopRoute = Objects.requireNonNull(nextHop.route);
      rank = hopRoute.rootRank();
      cost = Math.min(RouteFrame.MAX_COST, cost + hopRoute.cost() + getLinkCost(nextHop));
      path.addAll(hopRoute.path());
      context.getOverlay().retainLink(nextHop.peer.getLink().getNeighbor());
    }
    path.add(shortId);
    lengthBound.recordRoute(rank, path.size(), context.getTimeMillis());
    RouteFrame previous = advertisedRoute;
    if (previous == null
        || previous.rootRank() != rank
        || Math.abs(previous.cost() - cost) > SWITCH_MARGIN + cost / 8
        || !previous.path().equals(path)) {
      RouteFrame route = new RouteFrame(channel.getId(), rank, cost, path);
      advertisedRoute = route;
      edges.keySet().forEach(peer -> peer.sendFrame(route));
      return true;
    }
    return false;
  }

  /** Ranks healthy laptops behind cone NATs first, in an order that differs between channels. */
  private long computeOwnRank() {
    PeerDescriptor self = context.getOverlay().getDescriptor();
    long rankClass = self.isLaptop() ? 0 : 2;
    rankClass += self.natType() == NatType.CONE ? 0 : 1;
    if (context.getAccessLink().isOverloaded()) {
      demotedUntilMillis = context.getTimeMillis() + ROOT_DEMOTION_MILLIS;
    }
    rankClass += context.getTimeMillis() < demotedUntilMillis ? 4 : 0;
    long order = (self.id().value() ^ channel.getId().value()) * 0x9E3779B97F4A7C15L;
    return (rankClass << RANK_CLASS_SHIFT) | (order >>> (Long.SIZE - RANK_CLASS_SHIFT));
  }

  private int getForwardingCost() {
    boolean isPoorForwarder =
        context.getAccessLink().isPulling()
            || context.getAccessLink().wasCongestedWithin(CONGESTION_MEMORY_MILLIS);
    return (context.isLaptop() ? 0 : PHONE_COST)
        + (channel.isCaughtUp() ? 0 : CATCHING_UP_COST)
        + (isPoorForwarder ? CONGESTED_COST : 0);
  }

  private int getLinkCost(Edge edge) {
    Link link = edge.peer.getLink();
    return HOP_COST
        + link.getBaseRoundTripMillis() / 2
        + (link.isScarce() ? getScarceCost() : 0)
        + (link.getNeighbor().isRelayed() ? RELAYED_COST : 0);
  }

  /** With large messages, even a congested parent is better than a public uplink. */
  private int getScarceCost() {
    return (int) Math.max(SCARCE_COST, channel.getMeanPayloadBytes() / SCARCE_BYTES_PER_COST);
  }

  private void refuseChild(Edge edge) {
    setChild(edge, false);
    edge.peer.sendFrame(new PruneFrame(channel.getId(), context.addJitter(REFUSAL_RETRY_MILLIS)));
  }

  private void setChild(Edge edge, boolean isChild) {
    if (edge.isChild && !isChild) {
      budget.releaseSlot();
    }
    edge.isChild = isChild;
    edge.peer.setEager(isChild || edge == parent);
  }

  private void resetSuspicion() {
    lastParentPushMillis = context.getTimeMillis();
    repairCount = 0;
  }

  private Edge getEdge(ChannelPeer peer) {
    return Objects.requireNonNull(edges.get(peer));
  }
}
