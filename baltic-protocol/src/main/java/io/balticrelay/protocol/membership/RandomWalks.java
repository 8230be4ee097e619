package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * HyParView's FORWARDJOIN and SHUFFLE. Links to neighbors' neighbors are quick to make but cluster
 * the overlay, so they are replaced in the background by links to the ends of random walks.
 */
final class RandomWalks {
  private static final int LAPTOP_RANDOM_LINK_TARGET = 2;

  // The paper's ARWL, ka and kp. Each hop costs a handshake, and three close no triangle.
  private static final int WALK_LENGTH = 3;
  private static final int SHUFFLE_ACTIVE_COUNT = 3;
  private static final int SHUFFLE_PASSIVE_COUNT = 4;

  private static final int SHUFFLE_INTERVAL_MILLIS = 20_000;

  /** Leaves a returning device's first seconds to catch-up. */
  private static final int START_DELAY_MILLIS = 8000;

  private static final int WALK_INTERVAL_MILLIS = 2000;

  /**
   * Slow handshakes mean starved processes or full links, so walks pause for this many times the
   * excess over {@link #FAST_HANDSHAKE_MILLIS}.
   */
  private static final int PAUSE_FACTOR = 40;

  private static final int FAST_HANDSHAKE_MILLIS = 400;

  private static final int MAX_WALK_INTERVAL_MILLIS = 256_000;

  private final LocalMember self;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final Walker walker;
  private final ContactDialer dialer;
  private final NatDiscovery natDiscovery;
  private long nextWalkMillis;
  private long nextShuffleMillis;
  private int walkIntervalMillis = WALK_INTERVAL_MILLIS;
  private int expectedReplyCount;

  RandomWalks(
      LocalMember self,
      ActiveView activeView,
      PassiveView passiveView,
      Walker walker,
      ContactDialer dialer,
      NatDiscovery natDiscovery) {
    this.self = self;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.walker = walker;
    this.dialer = dialer;
    this.natDiscovery = natDiscovery;
  }

  /** Restarts the schedule, when the member gets its first link. */
  void onJoined() {
    walkIntervalMillis = WALK_INTERVAL_MILLIS;
    nextWalkMillis = self.getTimeMillis() + self.addJitter(START_DELAY_MILLIS);
    nextShuffleMillis = self.getTimeMillis() + self.addJitter(START_DELAY_MILLIS);
  }

  /** Walks through a link between two former islands, so that it does not stay the only one. */
  void onMerged(ActiveLink link) {
    for (ChannelId scope : Scopes.listScopes(self.getDescriptor())) {
      if (Scopes.includesPeer(link.getDescriptor(), scope) && !self.getDescriptor().isSymmetric()) {
        startForwardJoin(scope, link);
      }
    }
  }

  /** Takes the usual duration of a handshake. */
  void onTick(long handshakeMillis) {
    long nowMillis = self.getTimeMillis();
    long pauseMillis = PAUSE_FACTOR * Math.max(0, handshakeMillis - FAST_HANDSHAKE_MILLIS);
    if (nowMillis >= nextWalkMillis + pauseMillis && !self.getDescriptor().isSymmetric()) {
      List<ChannelId> scopes = Scopes.listScopes(self.getDescriptor());
      scopes.removeIf(scope -> !needsRandomLink(scope));
      ChannelId scope = self.pickRandom(scopes);
      ActiveLink first = scope == null ? null : pickNextHop(scope, List.of());
      if (scope != null && first != null) {
        // The interval grows until a walk leads to a new link, which it cannot in a small overlay.
        walkIntervalMillis = Math.min(MAX_WALK_INTERVAL_MILLIS, 2 * walkIntervalMillis);
        expectedReplyCount = 0;
        startForwardJoin(scope, first);
      }
      nextWalkMillis = nowMillis + self.addJitter(walkIntervalMillis / 2);
    }
    if (nowMillis >= nextShuffleMillis) {
      nextShuffleMillis = nowMillis + self.addJitter(SHUFFLE_INTERVAL_MILLIS);
      ActiveLink first = pickNextHop(Scopes.MEMBERSHIP, List.of());
      if (first != null) {
        self.incrementCounter(MembershipCounter.SHUFFLES_SENT);
        first.sendFrame(
            new Shuffle(List.of(self.getId()), sampleEntries(), natDiscovery.getProbeAddress()));
      }
    }
  }

  private void startForwardJoin(ChannelId scope, ActiveLink first) {
    self.incrementCounter(MembershipCounter.FORWARD_JOINS_SENT);
    expectedReplyCount++;
    first.sendFrame(new ForwardJoin(scope, self.getDescriptor(), List.of(self.getId())));
  }

  private boolean needsRandomLink(ChannelId scope) {
    PeerDescriptor own = self.getDescriptor();
    int randomCount = 0;
    boolean hasLocalLink = false;
    for (ActiveLink link : activeView.getLinks()) {
      if (Scopes.includesPeer(link.getDescriptor(), scope)) {
        randomCount += link.origin == ActiveLink.Origin.RANDOM ? 1 : 0;
        hasLocalLink |=
            link.origin == ActiveLink.Origin.LOCAL
                && (own.isLaptop() || !link.getDescriptor().isLaptop());
      }
    }
    boolean isOnlyScope = own.channels().isEmpty();
    if (scope.equals(Scopes.MEMBERSHIP) && !isOnlyScope) {
      // One link outside the channels keeps the membership connected whatever they are.
      return own.isLaptop()
          && randomCount <= LAPTOP_RANDOM_LINK_TARGET * own.channels().size()
          && activeView
              .selectLinks(
                  link ->
                      link.origin == ActiveLink.Origin.RANDOM
                          && Scopes.getSharedChannels(own, link.getDescriptor()).isEmpty())
              .isEmpty();
    }
    // A phone is a leaf where it links to laptops, so only its triangles with phones matter.
    return ((own.isLaptop() || isOnlyScope) && randomCount < LAPTOP_RANDOM_LINK_TARGET)
        || (hasLocalLink && randomCount < LinkTargets.getTarget(own, scope));
  }

  void onForwardJoin(ForwardJoin request) {
    if (request.path().size() == WALK_LENGTH) {
      passiveView.addRoute(new Route(request.joiner(), List.of()).prependReversed(request.path()));
    }
    List<MemberId> path = Route.extendPath(request.path(), self.getId());
    ActiveLink next =
        request.path().size() < WALK_LENGTH ? pickNextHop(request.scope(), path) : null;
    if (next != null) {
      next.sendFrame(new ForwardJoin(request.scope(), request.joiner(), path));
    } else if (activeView.countFreeSlots(request.joiner()) > 0) {
      // A full member stays silent: the joiner would pay for every hop, and then be refused.
      activeView.sendTowardsOrigin(
          new PathReply(
              PathReply.Request.FORWARD_JOIN,
              request.scope(),
              false,
              path,
              List.of(getOwnEntry())));
    }
  }

  void onForwardJoinReply(ChannelId scope, Route route) {
    if (expectedReplyCount == 0 || !Scopes.includesPeer(route.member(), scope)) {
      return;
    }
    expectedReplyCount--;
    ActiveLink existing = activeView.findLink(route.member().id());
    if (existing != null) {
      if (existing.origin != ActiveLink.Origin.ACCEPTED) {
        existing.origin = ActiveLink.Origin.RANDOM;
      }
    } else if (activeView.countFreeSlots(route.member()) > 0
        && walker.startLink(route, Offer.Purpose.LOW_PRIORITY, ActiveLink.Origin.RANDOM)) {
      walkIntervalMillis = WALK_INTERVAL_MILLIS;
    }
  }

  void onShuffle(Shuffle request) {
    List<MemberId> path = Route.extendPath(request.path(), self.getId());
    ActiveLink next =
        request.path().size() < WALK_LENGTH ? pickNextHop(Scopes.MEMBERSHIP, path) : null;
    if (next != null) {
      next.sendFrame(new Shuffle(path, request.entries(), request.probeAddress()));
      return;
    }
    activeView.sendTowardsOrigin(
        new PathReply(PathReply.Request.SHUFFLE, Scopes.MEMBERSHIP, false, path, sampleEntries()));
    for (Route entry : request.entries()) {
      passiveView.addRoute(entry.prependReversed(request.path()));
    }
    // Packets from a neighbor would pass the origin's firewall, and so would prove nothing.
    if (request.probeAddress() != null && activeView.findLink(path.get(0)) == null) {
      dialer.probeAddress(request.probeAddress());
    }
  }

  /** Returns this member, some of its neighbors and some of its passive entries. */
  private List<Route> sampleEntries() {
    List<Route> entries = new ArrayList<>();
    entries.add(getOwnEntry());
    for (ActiveLink link : self.pickSample(activeView.getLinks(), SHUFFLE_ACTIVE_COUNT)) {
      entries.add(new Route(link.getDescriptor(), List.of()));
    }
    entries.addAll(self.pickSample(passiveView.getRoutes(), SHUFFLE_PASSIVE_COUNT));
    return entries;
  }

  private Route getOwnEntry() {
    return new Route(self.getDescriptor(), List.of());
  }

  /** Returns a random unvisited neighbor in {@code scope} that can punch, a laptop if possible. */
  private @Nullable ActiveLink pickNextHop(ChannelId scope, List<MemberId> path) {
    List<ActiveLink> hops =
        activeView.selectLinks(
            link ->
                Scopes.includesPeer(link.getDescriptor(), scope)
                    && !link.getDescriptor().isSymmetric()
                    && !link.isCongested()
                    && !path.contains(link.getPeer()));
    List<ActiveLink> laptops = new ArrayList<>(hops);
    laptops.removeIf(link -> !link.getDescriptor().isLaptop());
    return self.pickRandom(laptops.isEmpty() ? hops : laptops);
  }
}
