package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.PeerRanking;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.LinkPriority;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.protocol.signaling.Route;
import io.balticrelay.protocol.signaling.RouteDialer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * HyParView (Leitão, Pereira and Rodrigues, DSN 2007), with one handler for each message of its
 * section 4. The active view has a target degree in each scope, and one link counts for every scope
 * that its ends share.
 *
 * <p>The paper assumes that any member can dial any other. Here a link needs a ticket, which passes
 * one broker, so:
 *
 * <ul>
 *   <li>NEIGHBOR is the ticket's offer, and a passive entry is a chain of brokers.
 *   <li>JOIN is answered with members that the contact can broker. FORWARDJOIN costs a handshake
 *       for each hop, so it runs later, and replaces the links that cluster the overlay.
 *   <li>The last member of a walk replies along the walk, and the origin opens the link.
 * </ul>
 */
final class HyParView {
  private static final int CHANNEL_TARGET = 4;
  private static final int PHONE_MEMBERSHIP_TARGET = 5;

  /**
   * A member that loses all its links needs a contact. If half the fleet fails, under 1% then do.
   */
  private static final int LAPTOP_MEMBERSHIP_TARGET = 7;

  /** The links that a post needs for its holders, and the target wherever links are expensive. */
  private static final int MINIMUM_TARGET = 3;

  /** A congested member with this many links takes no optional one. */
  private static final int CONGESTED_CAPACITY = 24;

  /**
   * When this many links fall silent at once, the cause may be this member's own access link, so it
   * makes only {@link #THROTTLED_ATTEMPT_COUNT} attempts at a time.
   */
  private static final int CORRELATED_FAILURE_COUNT = 8;

  private static final int THROTTLED_ATTEMPT_COUNT = 6;

  private static final int MAX_INCREMENTED_TARGET = 10;
  private static final int REQUEST_LIFETIME_MILLIS = 3000;

  /** How long a scope with a link waits for laptops before it takes other peers. */
  private static final int PREFERENCE_MILLIS = 700;

  private static final int FULL_RETRY_MILLIS = 30_000;
  private static final int MIN_LINK_AGE_MILLIS = 10_000;

  // The paper's ARWL, ka and kp. A member that is three hops away closes no triangle.
  private static final int FORWARD_JOIN_LENGTH = 3;
  private static final int SHUFFLE_LENGTH = 2;
  private static final int SHUFFLE_ACTIVE_COUNT = 3;
  private static final int SHUFFLE_PASSIVE_COUNT = 4;
  private static final int SHUFFLE_INTERVAL_MILLIS = 15_000;
  private static final int RANDOM_LINK_TARGET = 2;

  /** Leaves a returning device's first seconds to catch-up. */
  private static final int FIRST_WALK_DELAY_MILLIS = 8000;

  // In a small overlay no scan finds a candidate, and no walk leads to a new member.
  private static final Backoff SCAN_BACKOFF = new Backoff(100, 3000);
  private static final Backoff WALK_BACKOFF = new Backoff(2000, 160_000);

  /** A scope below its target. */
  private static final class Deficit {
    final long startMillis;
    long nextScanMillis;
    int scanCount;
    int scannedLinkCount;

    Deficit(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  /** The present and expected links of one scope. */
  private record Degree(int totalCount, int backboneCount) {}

  private record Request(int linkCount, long expiryMillis) {}

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final PassiveView passiveView;
  private final RouteDialer dialer;
  private final Runnable repairRequester;
  private final Map<ChannelId, Deficit> deficits = new HashMap<>();
  private final Map<ChannelId, Request> requests = new HashMap<>();
  private final ExpiringSet<ChannelId> catchUpChannels;
  private long nextWalkMillis;
  private long nextShuffleMillis;
  private int attemptCount;
  private int unsuccessfulWalkCount;
  private int expectedWalkReplyCount;

  /** Creates a protocol that runs {@code repairRequester} when {@link #repairActiveView} is due. */
  HyParView(
      LocalMember self,
      SessionTable sessions,
      ActiveView activeView,
      PassiveView passiveView,
      RouteDialer dialer,
      Runnable repairRequester) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.passiveView = passiveView;
    this.dialer = dialer;
    this.repairRequester = repairRequester;
    catchUpChannels =
        new ExpiringSet<>(self.getPorts().scheduler(), PeerDescriptor.MAX_CHANNEL_COUNT);
  }

  /** Runs the periodic parts of the protocol. A resting phone starts no shuffle. */
  void onTick(boolean isResting) {
    long nowMillis = self.getTimeMillis();
    passiveView.removeExpiredEntries();
    requests.values().removeIf(request -> request.expiryMillis() < nowMillis);
    deficits.keySet().removeIf(scope -> !Scopes.includesPeer(self.getDescriptor(), scope));
    releaseSurplusLink();
    if (self.getCongestion().isCongested()) {
      return;
    }
    if (nowMillis >= nextWalkMillis) {
      startForwardJoinIfClustered();
    }
    if (nowMillis >= nextShuffleMillis && !isResting) {
      startShuffle();
    }
  }

  void onWalk(Session sender, Walk walk) {
    boolean isRequest = walk.kind() == Walk.Kind.FORWARD_JOIN || walk.kind() == Walk.Kind.SHUFFLE;
    if (isRequest
        ? Paths.isRequestFrom(sender.getPeer(), walk.path())
        : activeView.routeReply(sender, walk.path(), walk)) {
      switch (walk.kind()) {
        case FORWARD_JOIN -> onForwardJoin(walk);
        case FORWARD_JOIN_REPLY -> onForwardJoinReply(walk);
        case SHUFFLE -> onShuffle(walk);
        case SHUFFLE_REPLY -> onShuffleReply(walk);
      }
    }
  }

  // Section 4.2, the join mechanism.

  /** Takes the members that {@code contact} has proposed in reply to JOIN. */
  void onJoinReply(Session contact, List<PeerDescriptor> proposals) {
    passiveView.setProposals(contact, proposals);
    rescanDeficits();
  }

  /** Restarts the walks, when this member gets its first link. */
  void onJoined() {
    unsuccessfulWalkCount = 0;
    nextWalkMillis = self.getTimeMillis() + self.addJitter(FIRST_WALK_DELAY_MILLIS);
    nextShuffleMillis = self.getTimeMillis() + self.addJitter(FIRST_WALK_DELAY_MILLIS);
  }

  private void startForwardJoinIfClustered() {
    List<ChannelId> scopes = Scopes.listScopes(self.getDescriptor());
    scopes.removeIf(scope -> !needsRandomLink(scope));
    ChannelId scope = self.pickRandom(scopes);
    if (scope != null) {
      unsuccessfulWalkCount++;
      expectedWalkReplyCount = 0;
      sendForwardJoin(scope, activeView.pickRandomHop(scope, List.of()));
    }
    nextWalkMillis =
        self.getTimeMillis() + WALK_BACKOFF.getDelayMillis(unsuccessfulWalkCount, self.getRandom());
  }

  private boolean needsRandomLink(ChannelId scope) {
    PeerDescriptor own = self.getDescriptor();
    List<ActiveLink> randomLinks =
        activeView.selectLinks(
            link ->
                link.isInScope(scope)
                    && (link.origin == LinkOrigin.FORWARD_JOIN
                        || link.origin == LinkOrigin.SHUFFLE));
    if (scope.equals(Scopes.MEMBERSHIP) && !own.channels().isEmpty()) {
      // One link outside the channels keeps the membership connected whatever they are.
      return own.isLaptop()
          && randomLinks.size() <= RANDOM_LINK_TARGET * own.channels().size()
          && randomLinks.stream()
              .noneMatch(link -> Scopes.getSharedChannels(own, link.getDescriptor()).isEmpty());
    }
    if ((own.isLaptop() || own.channels().isEmpty()) && randomLinks.size() < RANDOM_LINK_TARGET) {
      return activeView.hasAliveLink(scope);
    }
    // A phone is a leaf where it links to laptops, so only its triangles with phones matter.
    return randomLinks.size() < getBaseTarget(scope)
        && !activeView
            .selectLinks(
                link ->
                    link.origin == LinkOrigin.NEIGHBOR_VIEW
                        && link.isInScope(scope)
                        && (own.isLaptop() || !link.getDescriptor().isLaptop()))
            .isEmpty();
  }

  private void sendForwardJoin(ChannelId scope, @Nullable ActiveLink firstHop) {
    // Behind a symmetric NAT every hop of a walk would occupy a relay.
    if (firstHop != null && !self.getDescriptor().isSymmetric()) {
      self.incrementCounter(MembershipCounter.FORWARD_JOINS_SENT);
      expectedWalkReplyCount++;
      firstHop.session.sendFrame(
          new Walk(Walk.Kind.FORWARD_JOIN, scope, List.of(self.getId()), List.of(getOwnRoute())));
    }
  }

  private void onForwardJoin(Walk walk) {
    List<MemberId> path = Paths.extendPath(walk.path(), self.getId());
    // A full member stays silent: the joiner would pay for every hop, and then be refused.
    if (!forwardWalk(walk, path, FORWARD_JOIN_LENGTH) && hasFreeSlot(0)) {
      activeView.sendTowardsOrigin(
          path, new Walk(Walk.Kind.FORWARD_JOIN_REPLY, walk.scope(), path, List.of(getOwnRoute())));
    }
  }

  /** Passes {@code walk} to a random neighbor. Returns false if it ends at this member. */
  private boolean forwardWalk(Walk walk, List<MemberId> path, int walkLength) {
    ActiveLink next =
        path.size() <= walkLength ? activeView.pickRandomHop(walk.scope(), path) : null;
    if (next != null) {
      ActiveView.forwardFrame(next, new Walk(walk.kind(), walk.scope(), path, walk.entries()));
    }
    return next != null;
  }

  private void onForwardJoinReply(Walk reply) {
    Route route = Paths.joinRoute(reply.path(), reply.entries().get(0));
    if (expectedWalkReplyCount == 0 || !Scopes.includesPeer(route.member(), reply.scope())) {
      return;
    }
    expectedWalkReplyCount--;
    ActiveLink existing = activeView.findLink(route.member().id());
    if (existing != null) {
      existing.origin = existing.origin == null ? null : LinkOrigin.FORWARD_JOIN;
    } else if (sendNeighborRequest(
        new PassiveView.Entry(route, LinkOrigin.FORWARD_JOIN), Offer.Purpose.LOW_PRIORITY)) {
      unsuccessfulWalkCount = 0;
    }
  }

  // Section 4.3, active view management.

  /**
   * Handles NEIGHBOR. A request of high priority is always accepted, and one of low priority needs
   * a free slot.
   *
   * @param reservedSlotCount the requests that are accepted and whose links are not yet open
   * @return null to accept, or a refusal that names neighbors to try instead
   */
  @Nullable Refusal onNeighborRequest(Offer offer, int reservedSlotCount) {
    PeerDescriptor peer = offer.offerer();
    if (offer.purpose() != Offer.Purpose.LOW_PRIORITY
        || activeView.findLink(peer.id()) != null
        || hasFreeSlot(reservedSlotCount)) {
      return null;
    }
    List<ActiveLink> suitable =
        activeView.selectLinks(
            link ->
                link.getDescriptor().isLaptop()
                    && !link.isCongested()
                    && !Scopes.getSharedChannels(link.getDescriptor(), peer).isEmpty());
    List<PeerDescriptor> alternatives = new ArrayList<>();
    self.pickSample(suitable, Refusal.MAX_ALTERNATIVE_COUNT)
        .forEach(link -> alternatives.add(link.getDescriptor()));
    return new Refusal(
        offer.nonce(),
        peer.id(),
        Refusal.Reason.FULL,
        self.addJitter(FULL_RETRY_MILLIS),
        alternatives);
  }

  boolean hasFreeSlot(int reservedSlotCount) {
    return activeView.countFreeSlots() > reservedSlotCount
        && (!self.getCongestion().isCongested()
            || activeView.getLinks().size() < CONGESTED_CAPACITY);
  }

  /**
   * Completes NEIGHBOR at either end. A full view evicts only now, so a failed handshake costs no
   * link.
   */
  void onLinkOpened(ActiveLink link, Offer.Purpose purpose) {
    if (purpose == Offer.Purpose.MERGE) {

      // Walks through the only link between two former components add others.
      for (ChannelId scope : Scopes.listScopes(self.getDescriptor())) {
        if (link.isInScope(scope) && !self.getCongestion().isCongested()) {
          sendForwardJoin(scope, link);
        }
      }
    }
    if (activeView.countFreeSlots() < 0) {
      evictRandomLink(link);
    }
  }

  /**
   * Evicts a suspected link if there is one, and otherwise spares the peers that have few others.
   */
  private void evictRandomLink(ActiveLink added) {
    for (Predicate<ActiveLink> filter :
        List.<Predicate<ActiveLink>>of(ActiveLink::isSuspected, this::isRedundant, link -> true)) {
      ActiveLink evicted =
          self.pickRandom(activeView.selectLinks(link -> !link.equals(added) && filter.test(link)));
      if (evicted != null) {
        self.incrementCounter(MembershipCounter.LINKS_EVICTED);
        sendDisconnect(evicted, self.addJitter(MIN_LINK_AGE_MILLIS));
        return;
      }
    }
  }

  void sendDisconnect(ActiveLink link, int retryAfterMillis) {
    link.session.sendFrame(new Disconnect(retryAfterMillis));
    sessions.closeSession(link.session);
  }

  void onDisconnect(Session sender, Disconnect disconnect) {
    dialer.avoidMember(sender.getPeer(), disconnect.retryAfterMillis());
    sessions.closeSession(sender);
  }

  /** Raises the target of {@code channel} to one above its present links, for a few seconds. */
  void requestLink(ChannelId channel) {
    requestLinks(
        channel, Math.min(MAX_INCREMENTED_TARGET, activeView.countAliveLinks(channel) + 1));
  }

  /** Raises the target of {@code channel} to {@code linkCount}, for a few seconds. */
  void requestLinks(ChannelId channel, int linkCount) {
    int previousCount = getRequestedCount(channel);
    if (linkCount >= previousCount) {
      requests.put(channel, new Request(linkCount, self.getTimeMillis() + REQUEST_LIFETIME_MILLIS));
    }
    if (linkCount > previousCount) {
      Deficit deficit = deficits.get(channel);
      if (deficit != null) {
        deficit.nextScanMillis = 0;
      }
      repairRequester.run();
    }
  }

  /** Promotes the best passive entry that does not carry {@code channel}. */
  void requestNonCarrier(ChannelId channel) {
    for (PassiveView.Entry entry : rankEntries(Scopes.MEMBERSHIP, true)) {
      if (!entry.getMember().carriesChannel(channel)
          && sendNeighborRequest(entry, Offer.Purpose.LOW_PRIORITY)) {
        return;
      }
    }
  }

  /** Like {@link #requestLinks}, and gives the links of {@code channel} the priority CATCH_UP. */
  void requestSources(ChannelId channel, int linkCount) {
    if (!catchUpChannels.contains(channel)) {
      repairRequester.run();
    }
    catchUpChannels.add(channel, REQUEST_LIFETIME_MILLIS);
    requestLinks(channel, linkCount);
  }

  /** Returns the highest priority of the scopes that {@code peer} shares. */
  LinkPriority getLinkPriority(PeerDescriptor peer) {
    List<ChannelId> channels = Scopes.getSharedChannels(self.getDescriptor(), peer);
    if (!activeView.hasAliveLink(Scopes.MEMBERSHIP)
        || !channels.stream().allMatch(activeView::hasAliveLink)) {
      return LinkPriority.ISOLATED;
    }

    return channels.stream().anyMatch(catchUpChannels::contains)
        ? LinkPriority.CATCH_UP
        : LinkPriority.UPGRADE;
  }

  private int getRequestedCount(ChannelId scope) {
    Request request = requests.get(scope);
    return request == null || self.getCongestion().getLevel() == CongestionLevel.OVERLOADED
        ? 0
        : request.linkCount();
  }

  private int getBaseTarget(ChannelId scope) {
    if (self.getDescriptor().isSymmetric() || self.getCongestion().isCongested()) {
      return MINIMUM_TARGET;
    }
    if (!scope.equals(Scopes.MEMBERSHIP)) {
      return CHANNEL_TARGET;
    }
    return self.getDescriptor().isLaptop() ? LAPTOP_MEMBERSHIP_TARGET : PHONE_MEMBERSHIP_TARGET;
  }

  /**
   * Promotes passive entries in each scope that is below its target. Returns whether to call again
   * before the next tick.
   */
  boolean repairActiveView() {
    if (sessions.getAll().isEmpty()) {
      deficits.clear();
      return false;
    }
    List<PeerDescriptor> peers = listCountedPeers();
    peers.addAll(dialer.getExpectedPeers());
    boolean isWaiting = false;
    List<ChannelId> scopes = Scopes.listScopes(self.getDescriptor());
    if (!deficits.isEmpty()) {
      // Attempts may be limited, so the channels without a link come first.
      scopes.sort(
          Comparator.comparing(
              scope -> scope.equals(Scopes.MEMBERSHIP) || activeView.hasAliveLink(scope)));
    }
    for (ChannelId scope : scopes) {
      isWaiting |= repairScope(scope, peers);
    }
    return isWaiting || dialer.hasAttempts();
  }

  /**
   * Adds the promoted members to {@code peers}. Returns whether the scope still waits for laptops.
   */
  private boolean repairScope(ChannelId scope, List<PeerDescriptor> peers) {
    Degree degree = countDegree(scope, peers);
    boolean isIsolated = !activeView.hasAliveLink(scope);
    if (!needsPeer(scope, degree, PeerRanking.LAPTOP)) {
      deficits.remove(scope);
      return false;
    }
    long nowMillis = self.getTimeMillis();
    Deficit deficit = deficits.computeIfAbsent(scope, unused -> new Deficit(nowMillis));
    if (isThrottled()) {
      return false;
    }
    boolean isWaiting = nowMillis - deficit.startMillis < PREFERENCE_MILLIS;
    if (isWaiting || degree.totalCount() < deficit.scannedLinkCount) {
      deficit.scanCount = 0;
    } else if (nowMillis < deficit.nextScanMillis) {
      return false;
    }
    deficit.nextScanMillis =
        nowMillis + SCAN_BACKOFF.getDelayMillis(++deficit.scanCount, self.getRandom());

    boolean isRequested = getRequestedCount(scope) > getBaseTarget(scope);
    for (PassiveView.Entry entry :
        rankEntries(scope, isRequested || activeView.countAliveLinks(scope) < MINIMUM_TARGET)) {
      PeerRanking rank = PeerRanking.rankPeer(self.getDescriptor(), entry.getMember());
      if (!needsPeer(scope, degree, rank)
          || (isWaiting && !isRequested && rank != PeerRanking.LAPTOP && degree.totalCount() > 0)) {
        break;
      }
      boolean isHighPriority =
          degree.totalCount() == 0 && (isIsolated || !self.getCongestion().isCongested());
      if ((isHighPriority || peers.size() < activeView.getCapacity())
          && sendNeighborRequest(
              entry, isHighPriority ? Offer.Purpose.HIGH_PRIORITY : Offer.Purpose.LOW_PRIORITY)) {
        peers.add(entry.getMember());
        degree = countDegree(scope, peers);
      }
    }
    deficit.scannedLinkCount = degree.totalCount();
    return isWaiting;
  }

  private boolean needsPeer(ChannelId scope, Degree degree, PeerRanking rank) {
    int target = getBaseTarget(scope);
    boolean lacksBackbone = degree.backboneCount() < target && !self.getCongestion().isCongested();
    return degree.totalCount() < getRequestedCount(scope)
        || switch (rank) {
          case LAPTOP -> degree.totalCount() < target || lacksBackbone;
          case PUBLIC_LAPTOP ->
              degree.totalCount() < target || (lacksBackbone && self.getDescriptor().isLaptop());
          case PHONE -> degree.totalCount() < target;
          case SYMMETRIC_LAPTOP, SYMMETRIC_PHONE -> degree.totalCount() < MINIMUM_TARGET;
        };
  }

  /**
   * Orders the passive entries of {@code scope} by the rank of their members, then by their routes,
   * and otherwise at random.
   */
  private List<PassiveView.Entry> rankEntries(ChannelId scope, boolean isUrgent) {
    List<PassiveView.Entry> entries = passiveView.listEntries(scope);
    Collections.shuffle(entries, self.getRandom());
    entries.sort(
        Comparator.comparing((PassiveView.Entry entry) -> rankCandidate(scope, entry.getMember()))
            .thenComparingInt(entry -> getRouteCost(entry, isUrgent)));
    return entries;
  }

  /**
   * The many sources of a large backlog include phones, whose uplinks would otherwise be idle.
   * Behind a symmetric NAT they precede laptops, whose NAT mappings other members' punches have
   * used up.
   */
  private PeerRanking rankCandidate(ChannelId scope, PeerDescriptor candidate) {
    PeerRanking rank = PeerRanking.rankPeer(self.getDescriptor(), candidate);
    int requestedCount = getRequestedCount(scope);
    if (self.getDescriptor().isSymmetric()
        && requestedCount > CHANNEL_TARGET
        && !candidate.isSymmetric()
        && !candidate.isPublic()) {
      return candidate.isLaptop() ? PeerRanking.PHONE : PeerRanking.PUBLIC_LAPTOP;
    }
    return rank == PeerRanking.PHONE && requestedCount > MAX_INCREMENTED_TARGET
        ? PeerRanking.LAPTOP
        : rank;
  }

  /**
   * An urgent repair takes the shortest route. Any other takes a shuffled entry, which keeps the
   * overlay random, and leaves the contacts to joiners.
   */
  private int getRouteCost(PassiveView.Entry entry, boolean isUrgent) {
    List<MemberId> brokers = entry.route().brokers();
    Session first = brokers.isEmpty() ? null : sessions.findLink(brokers.get(0));
    int cost =
        brokers.size() + (first != null && first.isPeerCongested() ? 3 * Paths.MAX_LENGTH : 0);
    if (isUrgent || self.getDescriptor().isSymmetric() || entry.origin() == LinkOrigin.SHUFFLE) {
      return cost;
    }
    return cost + (entry.origin() == LinkOrigin.CONTACT ? 2 : 1) * Paths.MAX_LENGTH;
  }

  /** Sends NEIGHBOR along the route of {@code entry}. Returns false if no attempt has started. */
  private boolean sendNeighborRequest(PassiveView.Entry entry, Offer.Purpose priority) {
    if ((priority == Offer.Purpose.LOW_PRIORITY && !hasFreeSlot(0)) || isThrottled()) {
      return false;
    }
    RouteDialer.Callback callback =
        new RouteDialer.Callback() {
          @Override
          public void onLinked(Session session) {
            attemptCount--;
            activeView.recordOrigin(session, entry.origin());
          }

          @Override
          public void onFailed(@Nullable Refusal refusal) {
            attemptCount--;
            if (refusal != null) {
              onNeighborRefusal(entry.route(), refusal);
            }
            repairRequester.run();
          }
        };
    boolean hasStarted = dialer.startLink(entry.route(), priority, callback);
    if (hasStarted) {
      attemptCount++;
      passiveView.removeDistantEntry(entry.getMember().id());
    }
    return hasStarted;
  }

  private boolean isThrottled() {
    return attemptCount >= THROTTLED_ATTEMPT_COUNT
        && activeView.selectLinks(link -> link.session.getFailureDetector().isOverdue()).size()
            >= CORRELATED_FAILURE_COUNT;
  }

  private void onNeighborRefusal(Route route, Refusal refusal) {
    if (refusal.reason() == Refusal.Reason.NO_ROUTE) {
      passiveView.removeProposal(route);
    }
    for (PeerDescriptor alternative : refusal.alternatives()) {
      passiveView.addRoute(
          new Route(alternative, Paths.extendPath(route.brokers(), route.member().id())),
          LinkOrigin.REFERRAL);
    }
  }

  /**
   * Releases one link that this member has opened and that no scope needs, triangles first. A
   * congested member with many links releases any, since each brings it announcements.
   */
  private void releaseSurplusLink() {
    boolean isOverCapacity =
        self.getCongestion().isCongested() && activeView.getLinks().size() > CONGESTED_CAPACITY;
    long nowMillis = self.getTimeMillis();
    List<ActiveLink> releasable =
        activeView.selectLinks(
            link ->
                (isOverCapacity || (link.origin != null && link.origin != LinkOrigin.FORWARD_JOIN))
                    && link.retainedUntilMillis <= nowMillis
                    && nowMillis - link.openMillis > MIN_LINK_AGE_MILLIS);
    List<PeerDescriptor> peers = listCountedPeers();
    for (ChannelId scope : Scopes.listScopes(self.getDescriptor())) {
      if (releasable.isEmpty()) {
        return;
      }
      Degree degree = countDegree(scope, peers);
      releasable.removeIf(
          link ->
              link.isInScope(scope)
                  && (degree.totalCount() <= getRequestedCount(scope)
                      || (isBackbone(link.getDescriptor())
                              ? degree.backboneCount()
                              : degree.totalCount())
                          <= getBaseTarget(scope)));
    }
    releasable.sort(
        Comparator.comparing(link -> link.origin == null ? LinkOrigin.NEIGHBOR_VIEW : link.origin));
    for (ActiveLink link : releasable) {
      if (isRedundant(link)) {
        self.incrementCounter(MembershipCounter.LINKS_RELEASED);
        sendDisconnect(link, MIN_LINK_AGE_MILLIS);
        return;
      }
    }
  }

  /** Returns whether the link leaves the LAN, and its peer has two others in every shared scope. */
  private boolean isRedundant(ActiveLink link) {
    if (link.isOnLan()) {
      return false;
    }
    List<PeerDescriptor> others = new ArrayList<>(passiveView.getNeighborView(link.session));
    others.removeIf(member -> member.id().equals(self.getId()));
    for (ChannelId scope : Scopes.listScopes(self.getDescriptor())) {
      if (link.isInScope(scope) && countDegree(scope, others).totalCount() < 2) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the neighbors that count towards the targets. A congested one may itself be cut off.
   */
  private List<PeerDescriptor> listCountedPeers() {
    List<PeerDescriptor> peers = new ArrayList<>();
    activeView
        .selectLinks(link -> !link.isCongested())
        .forEach(link -> peers.add(link.getDescriptor()));
    return peers;
  }

  private Degree countDegree(ChannelId scope, List<PeerDescriptor> peers) {
    int totalCount = 0;
    int backboneCount = 0;
    for (PeerDescriptor peer : peers) {
      if (Scopes.includesPeer(peer, scope)) {
        totalCount++;
        backboneCount += isBackbone(peer) ? 1 : 0;
      }
    }
    return new Degree(totalCount, backboneCount);
  }

  private boolean isBackbone(PeerDescriptor peer) {
    return PeerRanking.rankPeer(self.getDescriptor(), peer).isBackbone();
  }

  // Section 4.4, passive view management.

  /** Takes a change of a neighbor's active view. The paper has no such message. */
  void onViewUpdate(Session sender, ViewUpdate update) {
    sender.confirmLink();
    if (passiveView.updateNeighborView(sender, update)) {
      rescanDeficits();
    }
  }

  private void rescanDeficits() {
    deficits.values().forEach(deficit -> deficit.nextScanMillis = 0);
    repairRequester.run();
  }

  /** Walks within a random scope, since few members of the whole fleet carry a given channel. */
  private void startShuffle() {
    nextShuffleMillis = self.getTimeMillis() + self.addJitter(SHUFFLE_INTERVAL_MILLIS);
    ChannelId scope =
        Objects.requireNonNull(self.pickRandom(Scopes.listScopes(self.getDescriptor())));
    ActiveLink firstHop = activeView.pickRandomHop(scope, List.of());
    if (firstHop != null && !self.getDescriptor().isSymmetric()) {
      self.incrementCounter(MembershipCounter.SHUFFLES_SENT);
      firstHop.session.sendFrame(
          new Walk(Walk.Kind.SHUFFLE, scope, List.of(self.getId()), sampleRoutes(scope)));
    }
  }

  private void onShuffle(Walk walk) {
    List<MemberId> path = Paths.extendPath(walk.path(), self.getId());
    if (!forwardWalk(walk, path, SHUFFLE_LENGTH)) {
      activeView.sendTowardsOrigin(
          path, new Walk(Walk.Kind.SHUFFLE_REPLY, walk.scope(), path, sampleRoutes(walk.scope())));
      addShuffledRoutes(Paths.reversePath(path), walk.entries());
    }
  }

  private void onShuffleReply(Walk reply) {
    addShuffledRoutes(reply.path(), reply.entries());
  }

  private void addShuffledRoutes(List<MemberId> pathToSender, List<Route> routes) {
    routes.forEach(
        route -> passiveView.addRoute(Paths.joinRoute(pathToSender, route), LinkOrigin.SHUFFLE));
  }

  /**
   * Returns this member, ka of its neighbors, laptops first, and kp of its distant passive entries.
   */
  private List<Route> sampleRoutes(ChannelId scope) {
    List<Route> routes = new ArrayList<>(List.of(getOwnRoute()));
    List<ActiveLink> neighbors =
        activeView.selectLinks(link -> link.isInScope(scope) && !link.isCongested());
    Collections.shuffle(neighbors, self.getRandom());
    neighbors.sort(Comparator.comparing(link -> !isBackbone(link.getDescriptor())));
    for (ActiveLink link : neighbors.subList(0, Math.min(SHUFFLE_ACTIVE_COUNT, neighbors.size()))) {
      routes.add(new Route(link.getDescriptor(), List.of()));
    }
    self.pickSample(passiveView.listDistantEntries(scope), SHUFFLE_PASSIVE_COUNT)
        .forEach(entry -> routes.add(entry.route()));
    return routes;
  }

  private Route getOwnRoute() {
    return new Route(self.getDescriptor(), List.of());
  }
}
