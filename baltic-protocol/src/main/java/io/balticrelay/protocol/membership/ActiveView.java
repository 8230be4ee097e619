package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.PendingHandshakes;
import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** HyParView's active view: the links, their capacity, and what neighbors know about them. */
final class ActiveView {
  private static final int PHONE_BASE_CAPACITY = 6;
  private static final int LAPTOP_BASE_CAPACITY = 25;
  private static final int CAPACITY_PER_CHANNEL = 5;
  private static final int MAX_CAPACITY = 512;
  private static final int CONGESTED_CAPACITY = 24;

  /** A public member's separate capacity for the members that can reach nobody else. */
  private static final int SYMMETRIC_CAPACITY = 192;

  private static final int FULL_RETRY_MILLIS = 30_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final Map<MemberId, ActiveLink> links = new LinkedHashMap<>();

  /** The members whose entry has changed since neighbors were last told. */
  private final Set<MemberId> changedMembers = new LinkedHashSet<>();

  ActiveView(LocalMember self, SessionTable sessions) {
    this.self = self;
    this.sessions = sessions;
  }

  /** Returns a live view, which closing a link modifies. */
  Collection<ActiveLink> getLinks() {
    return links.values();
  }

  List<ActiveLink> selectLinks(Predicate<ActiveLink> filter) {
    List<ActiveLink> selected = new ArrayList<>();
    for (ActiveLink link : links.values()) {
      if (filter.test(link)) {
        selected.add(link);
      }
    }
    return selected;
  }

  @Nullable ActiveLink findLink(MemberId peer) {
    return links.get(peer);
  }

  /** Returns whether {@code peer} has a link. A dormant one may be replaced, and does not count. */
  boolean isLinked(MemberId peer) {
    ActiveLink link = links.get(peer);
    return link != null && !link.isDormant();
  }

  boolean isEmpty() {
    return links.isEmpty();
  }

  boolean hasLink(ChannelId scope) {
    for (ActiveLink link : links.values()) {
      if (Scopes.includesPeer(link.getDescriptor(), scope) && !link.isDormant()) {
        return true;
      }
    }
    return false;
  }

  void addLink(ActiveLink link) {
    List<PeerDescriptor> view = new ArrayList<>();
    for (ActiveLink other : links.values()) {
      view.add(other.getDescriptor());
    }
    ViewUpdate.splitUpdate(view, List.of()).forEach(link::sendFrame);
    links.put(link.getPeer(), link);
    markChanged(link);
  }

  /** Removes and returns the link of {@code session}, if it is one. */
  @Nullable ActiveLink removeLink(Session session) {
    ActiveLink link = links.get(session.getPeer());
    if (link == null || !link.session.equals(session)) {
      return null;
    }
    links.remove(session.getPeer());
    markChanged(link);
    return link;
  }

  void markChanged(ActiveLink link) {
    changedMembers.add(link.getPeer());
  }

  /** Tells all neighbors what has changed since they were last told. A congested hub defers it. */
  void publishChanges() {
    if (changedMembers.isEmpty()
        || (sessions.isCongested()
            && links.size() > CONGESTED_CAPACITY
            && changedMembers.size() < MAX_CAPACITY)) {
      return;
    }
    List<PeerDescriptor> added = new ArrayList<>();
    List<MemberId> removed = new ArrayList<>();
    for (MemberId member : changedMembers) {
      ActiveLink link = links.get(member);
      if (link == null) {
        removed.add(member);
      } else {
        added.add(link.getDescriptor());
      }
    }
    changedMembers.clear();
    for (ViewUpdate update : ViewUpdate.splitUpdate(added, removed)) {
      sendToAll(update);
    }
  }

  void sendToAll(Frame frame) {
    for (ActiveLink link : links.values()) {
      link.sendFrame(frame);
    }
  }

  /** Returns the neighbor outside {@code path} that is closest to {@code leader}, or null. */
  @Nullable ActiveLink findNextHop(MemberId leader, List<MemberId> path) {
    ActiveLink best = null;
    for (ActiveLink link : links.values()) {
      if (leader.equals(link.leader)
          && (best == null || link.leaderDistance < best.leaderDistance)
          && sessions.isResponsive(link.session)
          && !path.contains(link.getPeer())) {
        best = link;
      }
    }
    return best;
  }

  /** Sends {@code reply} to the member that precedes this one on its path, if they are linked. */
  void sendTowardsOrigin(PathReply reply) {
    int index = reply.path().indexOf(self.getId());
    ActiveLink previous = index > 0 ? links.get(reply.path().get(index - 1)) : null;
    if (previous != null) {
      previous.sendFrame(reply);
    }
  }

  /** Returns the free slots among those that {@code peer} would use; negative above capacity. */
  int countFreeSlots(PeerDescriptor peer) {
    PeerDescriptor own = self.getDescriptor();
    int capacity =
        usesSymmetricSlot(peer)
            ? SYMMETRIC_CAPACITY
            : Math.min(
                MAX_CAPACITY,
                (own.isLaptop() ? LAPTOP_BASE_CAPACITY : PHONE_BASE_CAPACITY)
                    + CAPACITY_PER_CHANNEL * Math.max(1, own.channels().size()));
    return capacity - selectLinks(link -> sharesSlots(link.getDescriptor(), peer)).size();
  }

  /** Refuses an offer of low priority if no slot is free, and names neighbors to try instead. */
  @Nullable Refusal checkCapacity(Offer offer, PendingHandshakes pending) {
    PeerDescriptor peer = offer.offerer();
    boolean hasRoom =
        countFreeSlots(peer) > pending.countReservedSlots(other -> sharesSlots(other, peer))
            && (!sessions.isCongested()
                || usesSymmetricSlot(peer)
                || links.size() < CONGESTED_CAPACITY);
    if (offer.purpose() != Offer.Purpose.LOW_PRIORITY || links.containsKey(peer.id()) || hasRoom) {
      return null;
    }
    List<PeerDescriptor> alternatives = new ArrayList<>();
    for (ActiveLink link :
        self.pickSample(
            selectLinks(
                link ->
                    link.getDescriptor().isLaptop()
                        && !Scopes.getSharedChannels(link.getDescriptor(), peer).isEmpty()),
            Refusal.MAX_ALTERNATIVE_COUNT)) {
      alternatives.add(link.getDescriptor());
    }
    return new Refusal(
        offer.nonce(),
        peer.id(),
        Refusal.Reason.FULL,
        self.addJitter(FULL_RETRY_MILLIS),
        alternatives);
  }

  /**
   * Evicts a random link if {@code added} has exceeded the capacity. It happens only once the new
   * link is up, so a failed handshake costs no link. Peers with few links are spared if possible.
   */
  void evictForLink(ActiveLink added) {
    if (countFreeSlots(added.getDescriptor()) >= 0) {
      return;
    }
    List<ActiveLink> candidates =
        selectLinks(
            link ->
                !link.equals(added) && sharesSlots(link.getDescriptor(), added.getDescriptor()));
    List<ActiveLink> redundant = new ArrayList<>(candidates);
    redundant.removeIf(link -> !isRedundant(link));
    ActiveLink evictedLink = self.pickRandom(redundant.isEmpty() ? candidates : redundant);
    if (evictedLink != null) {
      self.incrementCounter(MembershipCounter.LINKS_EVICTED);
      disconnectPeer(evictedLink, self.addJitter(FULL_RETRY_MILLIS));
    }
  }

  /**
   * Drops the links that no channel needs for its minimum, those with the fewest shared channels
   * first. On a congested hub, the heartbeats alone may exceed the bandwidth.
   */
  void shedLinks() {
    PeerDescriptor own = self.getDescriptor();
    List<ActiveLink> candidates = selectLinks(link -> !usesSymmetricSlot(link.getDescriptor()));
    int excessCount = candidates.size() - CONGESTED_CAPACITY;
    if (excessCount <= 0) {
      return;
    }
    Map<ChannelId, Integer> linkCounts = new HashMap<>();
    for (ActiveLink link : candidates) {
      Scopes.getSharedChannels(own, link.getDescriptor())
          .forEach(channel -> linkCounts.merge(channel, getWeight(link), Integer::sum));
    }
    candidates.sort(
        Comparator.comparingInt(
            link ->
                link.session.isPeerCongested()
                        || !link.getDescriptor().isLaptop()
                        || !sessions.isResponsive(link.session)
                    ? 0
                    : 1 + Scopes.getSharedChannels(own, link.getDescriptor()).size()));
    for (ActiveLink link : candidates) {
      List<ChannelId> shared = Scopes.getSharedChannels(own, link.getDescriptor());
      if (excessCount > 0
          && link.pinnedUntilMillis <= self.getTimeMillis()
          && shared.stream()
              .allMatch(
                  channel ->
                      linkCounts.getOrDefault(channel, 0) - getWeight(link)
                          >= LinkTargets.MINIMUM_TARGET)) {
        excessCount--;
        shared.forEach(channel -> linkCounts.merge(channel, -getWeight(link), Integer::sum));
        self.incrementCounter(MembershipCounter.LINKS_RELEASED);
        disconnectPeer(link, self.addJitter(FULL_RETRY_MILLIS));
      }
    }
  }

  /** Returns what {@code link} counts towards a channel's minimum. */
  private int getWeight(ActiveLink link) {
    return sessions.isDependable(link.session) ? 1 : 0;
  }

  /** Returns whether the link is not pinned, and its peer has two others in every shared scope. */
  boolean isRedundant(ActiveLink link) {
    if (link.pinnedUntilMillis > self.getTimeMillis()) {
      return false;
    }
    for (ChannelId scope : Scopes.listScopes(self.getDescriptor())) {
      if (Scopes.includesPeer(link.getDescriptor(), scope) && countOtherCarriers(link, scope) < 2) {
        return false;
      }
    }
    return true;
  }

  void disconnectPeer(ActiveLink link, int retryAfterMillis) {
    link.sendFrame(new Disconnect(retryAfterMillis));
    sessions.closeSession(link.session);
  }

  private int countOtherCarriers(ActiveLink link, ChannelId scope) {
    int carrierCount = 0;
    for (PeerDescriptor member : link.session.getView()) {
      if (Scopes.includesPeer(member, scope) && !member.id().equals(self.getId())) {
        carrierCount++;
      }
    }
    return carrierCount;
  }

  private boolean sharesSlots(PeerDescriptor first, PeerDescriptor second) {
    return usesSymmetricSlot(first) == usesSymmetricSlot(second);
  }

  private boolean usesSymmetricSlot(PeerDescriptor peer) {
    return self.getDescriptor().isPublic() && peer.isSymmetric();
  }
}
