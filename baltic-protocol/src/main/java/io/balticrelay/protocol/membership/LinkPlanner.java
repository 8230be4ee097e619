package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Fills the active view up to each scope's target, and releases the links that are surplus. */
final class LinkPlanner {
  /** How long a scope with a link waits for the best kind of peer before it takes others. */
  private static final int PREFERENCE_MILLIS = 700;

  private static final int MIN_SCAN_INTERVAL_MILLIS = 100;
  private static final int MAX_SCAN_INTERVAL_MILLIS = 5000;
  private static final int REQUEST_LIFETIME_MILLIS = 3000;
  private static final int MAX_REQUESTED_COUNT = 10;

  /** Public uplinks are slower than a downlink, and shared with the others that return. */
  private static final int PUBLIC_SOURCE_COUNT = 8;

  private static final int MIN_LINK_AGE_MILLIS = 10_000;

  /** Kinds of candidate, from the best. */
  private enum Tier {
    PREFERRED,
    /** Their uplinks are all that members behind symmetric NATs have, so others spare them. */
    PUBLIC,
    PHONE,
    RELAYED_LAPTOP,
    RELAYED_PHONE
  }

  /** A scope below its target. One with few carriers stays there, so its scans back off. */
  private static final class Deficit {
    final long startMillis;
    long nextScanMillis;
    int scanIntervalMillis = MIN_SCAN_INTERVAL_MILLIS;
    int scannedLinkCount;

    Deficit(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private record Request(int linkCount, long expiryMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final Walker walker;
  private final CarrierDialer dialer;
  private final RepairPacer pacer;
  private final Map<ChannelId, Deficit> deficits = new HashMap<>();
  private final Map<ChannelId, Request> requests = new HashMap<>();
  private final Map<ChannelId, Long> sourceRequestExpiryMillis = new HashMap<>();

  LinkPlanner(
      LocalMember self,
      SessionTable sessions,
      ActiveView activeView,
      PassiveView passiveView,
      Walker walker,
      CarrierDialer dialer) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.walker = walker;
    this.dialer = dialer;
    this.pacer = new RepairPacer(self, sessions, activeView);
  }

  /** Raises the target of {@code channel} to one above its present links, for a few seconds. */
  void requestLink(ChannelId channel) {
    int linkCount =
        activeView
            .selectLinks(link -> link.getDescriptor().carriesChannel(channel) && !link.isDormant())
            .size();
    requests.put(
        channel,
        new Request(
            Math.min(MAX_REQUESTED_COUNT, linkCount + 1),
            self.getTimeMillis() + REQUEST_LIFETIME_MILLIS));
    Deficit deficit = deficits.get(channel);
    if (deficit != null) {
      deficit.nextScanMillis = 0;
    }
  }

  /**
   * Adds public carriers of {@code channel} for a few seconds, while there are few public links.
   */
  void requestPublicSources(ChannelId channel) {
    sourceRequestExpiryMillis.put(channel, self.getTimeMillis() + REQUEST_LIFETIME_MILLIS);
  }

  /** Starts the attempts that are missing. Returns whether to call again before the next tick. */
  boolean fillView() {
    List<PeerDescriptor> peers = getLinkedPeers();
    peers.addAll(walker.getExpectedPeers());
    boolean isWaiting = false;
    List<ChannelId> scopes = Scopes.listScopes(self.getDescriptor());
    if (sessions.isCongestedHub()) {
      pacer.advanceTurn(peers);
    }
    if (sessions.isCongested()) {
      // Attempts are scarce, so the channels without any link get them first.
      scopes.sort(
          Comparator.comparing(
              scope -> scope.equals(Scopes.MEMBERSHIP) || activeView.hasLink(scope)));
    }
    for (ChannelId scope : scopes) {
      isWaiting |= fillScope(scope, peers);
    }
    return isWaiting || walker.hasAttempts();
  }

  /** Returns whether the scope is still waiting for preferred peers. */
  private boolean fillScope(ChannelId scope, List<PeerDescriptor> peers) {
    PeerDescriptor own = self.getDescriptor();
    int target = getTarget(scope);
    LinkTargets.Coverage coverage = LinkTargets.Coverage.countLinks(own, scope, peers);
    if (!sessions.isCongested()
        && self.getTimeMillis() < sourceRequestExpiryMillis.getOrDefault(scope, 0L)) {
      int publicCount =
          LinkTargets.Coverage.countLinks(own, Scopes.MEMBERSHIP, peers).backboneCount();
      target = Math.max(target, coverage.backboneCount() + PUBLIC_SOURCE_COUNT - publicCount);
    }
    int totalTarget = Math.max(target, getRequestedCount(scope));
    if (sessions.getAll().isEmpty()
        || ((coverage.backboneCount() >= target || sessions.isCongested())
            && coverage.totalCount() >= totalTarget)) {
      deficits.remove(scope);
      return false;
    }
    long nowMillis = self.getTimeMillis();
    Deficit deficit = deficits.computeIfAbsent(scope, unused -> new Deficit(nowMillis));
    boolean isWaiting = nowMillis - deficit.startMillis < PREFERENCE_MILLIS;
    if (isWaiting || coverage.totalCount() < Math.max(1, deficit.scannedLinkCount)) {
      deficit.scanIntervalMillis = MIN_SCAN_INTERVAL_MILLIS;
    } else if (nowMillis < deficit.nextScanMillis && !own.isSymmetric()) {
      return false;
    }
    deficit.nextScanMillis = nowMillis + deficit.scanIntervalMillis;
    deficit.scanIntervalMillis = Math.min(MAX_SCAN_INTERVAL_MILLIS, 2 * deficit.scanIntervalMillis);
    boolean needsHighPriority =
        activeView
            .selectLinks(
                link ->
                    Scopes.includesPeer(link.getDescriptor(), scope)
                        && !link.session.isPeerCongested()
                        && !link.isDormant())
            .isEmpty();
    List<Route> candidates = findCandidates(scope);
    // The public carriers of a busy channel are shared by all its members behind symmetric NATs, so
    // further sources are reached through public members that do not carry it.
    boolean prefersRelay = own.isSymmetric() && totalTarget > target && dialer.knowsRelay(scope);
    int directTarget = prefersRelay ? target : totalTarget;
    int dialCount = 0;
    for (Tier tier : Tier.values()) {
      for (Route route : candidates) {
        if (getTier(route.member()) != tier) {
          continue;
        }
        int totalCount = coverage.totalCount() + dialCount;
        boolean isUseful =
            switch (tier) {
              case PREFERRED -> totalCount < directTarget || coverage.backboneCount() < target;
              case PUBLIC ->
                  totalCount < totalTarget || (own.isLaptop() && coverage.backboneCount() < target);
              case PHONE -> totalCount < totalTarget;
              case RELAYED_LAPTOP, RELAYED_PHONE ->
                  totalCount
                      < Math.min(
                          totalTarget,
                          Math.max(LinkTargets.MINIMUM_TARGET, getRequestedCount(scope)));
            };
        if (!isUseful || (tier != Tier.PREFERRED && isWaiting && totalCount > 0 && !prefersRelay)) {
          break;
        }
        if (startLink(route, needsHighPriority && totalCount == 0)) {
          peers.add(route.member());
          coverage = LinkTargets.Coverage.countLinks(own, scope, peers);
        }
      }
      if (tier == Tier.PREFERRED && own.isSymmetric()) {
        int missingCount =
            Math.max(target - coverage.backboneCount(), directTarget - coverage.totalCount());
        dialCount =
            dialer.dialCarriers(
                scope,
                missingCount,
                member ->
                    walker.isEligible(
                        member,
                        needsHighPriority
                            ? Offer.Purpose.HIGH_PRIORITY
                            : Offer.Purpose.LOW_PRIORITY));
        if (prefersRelay && coverage.totalCount() < totalTarget && !dialer.prepareRelay(scope)) {
          return true;
        }
      }
    }
    deficit.scannedLinkCount = coverage.totalCount();
    return isWaiting || dialCount > 0;
  }

  private int getTarget(ChannelId scope) {
    if (sessions.isCongestedHub()) {
      return pacer.getTarget(scope);
    }
    return sessions.isCongested()
        ? LinkTargets.MINIMUM_TARGET
        : LinkTargets.getTarget(self.getDescriptor(), scope);
  }

  private boolean startLink(Route route, boolean isHighPriority) {
    if (!isHighPriority && activeView.countFreeSlots(route.member()) <= 0) {
      return false;
    }
    boolean isLocal =
        route.brokers().size() == 1 && activeView.findLink(route.brokers().get(0)) != null;
    return walker.startLink(
        route,
        isHighPriority ? Offer.Purpose.HIGH_PRIORITY : Offer.Purpose.LOW_PRIORITY,
        isLocal ? ActiveLink.Origin.LOCAL : ActiveLink.Origin.DISTANT);
  }

  private int getRequestedCount(ChannelId scope) {
    Request request = requests.get(scope);
    return request == null
            || sessions.isCongestedHub()
            || request.expiryMillis() < self.getTimeMillis()
        ? 0
        : request.linkCount();
  }

  private Tier getTier(PeerDescriptor peer) {
    PeerDescriptor own = self.getDescriptor();
    if (LinkTargets.isBackbone(own, peer)) {
      return peer.isPublic() && !own.isSymmetric() ? Tier.PUBLIC : Tier.PREFERRED;
    }
    if (own.isSymmetric() || peer.isSymmetric()) {
      return peer.isLaptop() ? Tier.RELAYED_LAPTOP : Tier.RELAYED_PHONE;
    }
    return Tier.PHONE;
  }

  /**
   * Returns routes to the unlinked carriers of {@code scope}: the shortest first, else at random.
   */
  private List<Route> findCandidates(ChannelId scope) {
    List<Route> routes = new ArrayList<>();
    for (Session session : sessions.getAll()) {
      PeerDescriptor peer = session.getDescriptor();
      if (peer == null || !sessions.isResponsive(session)) {
        continue;
      }
      if (session.getRole() == Session.Role.SIGNALING
          && session.isInitiator()
          && isCandidate(peer, scope)) {
        routes.add(new Route(peer, List.of()));
      }
      for (PeerDescriptor member : session.getView()) {
        if (isCandidate(member, scope)) {
          routes.add(new Route(member, List.of(session.getPeer())));
        }
      }
    }
    for (Route route : passiveView.getRoutes()) {
      if (isCandidate(route.member(), scope)) {
        routes.add(route);
      }
    }
    Collections.shuffle(routes, self.getRandom());
    routes.sort(Comparator.comparingInt(this::getCost));
    return routes;
  }

  private int getCost(Route route) {
    ActiveLink first =
        route.brokers().isEmpty() ? null : activeView.findLink(route.brokers().get(0));
    return route.brokers().size()
        + (first != null && first.session.isPeerCongested() ? Route.MAX_LENGTH : 0);
  }

  private boolean isCandidate(PeerDescriptor member, ChannelId scope) {
    return Scopes.includesPeer(member, scope)
        && !activeView.isLinked(member.id())
        && !member.id().equals(self.getId());
  }

  /** Releases at most one link that this member opened and that no scope needs, triangles first. */
  void releaseSurplus() {
    long nowMillis = self.getTimeMillis();
    List<ActiveLink> releasable =
        activeView.selectLinks(
            link ->
                link.origin != ActiveLink.Origin.ACCEPTED
                    && link.retainedUntilMillis <= nowMillis
                    && nowMillis - link.openMillis > MIN_LINK_AGE_MILLIS);
    PeerDescriptor own = self.getDescriptor();
    List<PeerDescriptor> peers = getLinkedPeers();
    for (ChannelId scope : Scopes.listScopes(own)) {
      LinkTargets.Coverage coverage = LinkTargets.Coverage.countLinks(own, scope, peers);
      int target = LinkTargets.getTarget(own, scope);
      releasable.removeIf(
          link ->
              Scopes.includesPeer(link.getDescriptor(), scope)
                  && (LinkTargets.isBackbone(own, link.getDescriptor())
                          ? coverage.backboneCount()
                          : coverage.totalCount())
                      <= target);
    }
    for (ActiveLink.Origin origin : List.of(ActiveLink.Origin.LOCAL, ActiveLink.Origin.DISTANT)) {
      for (ActiveLink link : releasable) {
        if (link.origin == origin && activeView.isRedundant(link)) {
          self.incrementCounter(MembershipCounter.LINKS_RELEASED);
          activeView.disconnectPeer(link, MIN_LINK_AGE_MILLIS);
          return;
        }
      }
    }
  }

  private List<PeerDescriptor> getLinkedPeers() {
    List<PeerDescriptor> peers = new ArrayList<>();
    for (ActiveLink link : activeView.getLinks()) {
      if (sessions.isDependable(link.session)) {
        peers.add(link.getDescriptor());
      }
    }
    return peers;
  }
}
