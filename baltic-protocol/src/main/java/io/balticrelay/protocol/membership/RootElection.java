package io.balticrelay.protocol.membership;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Identifiers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.membership.Beacon.Proximity;
import io.balticrelay.protocol.overlay.CongestionLevel;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Counter;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Elects one root in each component of each scope, from the beacons that heartbeats carry. The root
 * anchors the scope's broadcast tree, and speaks for its component so that splits are noticed. It
 * has no authority over data.
 *
 * <p>The lowest (penalty, hash of member id and scope) wins. A member declares only its penalty,
 * and every healthy laptop has the lowest, so nobody can promote itself. Only the root can advance
 * its counter (see {@link HashChain}); a root whose counter stands still is dead or in another
 * component.
 *
 * <p>In a small channel every member has a {@link Proximity} that shows it the root's loss. They
 * are then <i>covered</i> and get no counter, so the channel adds nothing to heartbeats.
 *
 * <p>A faulty member can replay a dead root's beacons. {@link RootMonitor} detects that.
 */
final class RootElection {
  /** How long a counter may be overdue. */
  private static final int TIMEOUT_MARGIN_MILLIS = 4000;

  /**
   * The same once neighbors have expired the root. Counters reach members at different times, and
   * each member that expired the root alone would take itself for a component.
   */
  private static final int CONFIRMED_MARGIN_MILLIS = 500;

  /** A joiner listens first, so that it signs nothing where a better root exists. */
  private static final int CANDIDACY_DELAY_MILLIS = 1000;

  /** After this long without any new certificate, a member awaits none from its neighbors. */
  private static final int CERTIFICATE_TIMEOUT_MILLIS = 10_000;

  /** A new neighbor has this long to link to the root, before it makes this member uncovered. */
  private static final int NEW_LINK_MILLIS = 1000;

  /** How long an overloaded member is no root. All routes would depend on its one tree link. */
  private static final int DEMOTION_MILLIS = 600_000;

  private static final int JOINER_MILLIS = 10_000;

  private static final int MAX_EXPIRED_COUNT = 8;

  /** Long enough to join all components, and short enough for a root that was alive after all. */
  private static final int REJECTION_MILLIS = 20_000;

  // Routes to a root avoid the members that leave often, are congested, or are hard to reach.
  private static final int PHONE_DISTANCE = 4;
  private static final int UNRELIABLE_DISTANCE = 8;

  /** A root's certificate, and the latest verified token of its chain. */
  private record Root(RootCertificate certificate, long anchor, int counter, long token) {
    /** Returns whether this is a later sign of life than {@code other}, of the same process. */
    boolean isLaterThan(Root other) {
      long serial = certificate.serial();
      return serial > other.certificate.serial()
          || (anchor == other.anchor && counter > other.counter);
    }
  }

  private record Rejection(ChannelId scope, MemberId root) {}

  private static final class Election {
    final ChannelId scope;

    /** The last signs of life of expired roots. Only a later one revives a root. */
    final ArrayDeque<Root> expiredRoots = new ArrayDeque<>(1);

    /** Null until this member has learned of a root or has become a candidate. */
    @Nullable Root root;

    /** Present while this member is the root. */
    @Nullable HashChain ownChain;

    @Nullable ActiveLink nextHop;
    ByteString delegateDistances = ByteString.EMPTY;
    Proximity proximity = Proximity.DISTANT;
    boolean isCovered;
    boolean isUnanswered;

    // What the neighbors reported until the last tick.
    int adjacentPeerCount;
    boolean hasDistantPeer;
    boolean hasUncoveredNearPeer;
    boolean hasUncoveredPeer;

    long advanceMillis;
    long changeMillis;

    /** The longest expected time from {@link #advanceMillis} to the next counter. */
    long refreshMillis;

    Election(ChannelId scope, long nowMillis) {
      this.scope = scope;
      this.changeMillis = nowMillis;
    }
  }

  private final LocalMember self;
  private final ActiveView activeView;
  private final Predicate<MemberId> isRevoked;
  private final Consumer<ChannelId> changeListener;
  private final Map<ChannelId, Election> elections = new LinkedHashMap<>();
  private final Map<Rejection, Long> rejectionEndMillis = new HashMap<>(0);
  private List<InetSocketAddress> ownSilentContacts = List.of();
  private long joinMillis;
  private long certificateMillis;
  private long demotedUntilMillis;
  private long serial;

  /**
   * Creates elections that pass each scope whose root or delegates have changed to {@code
   * changeListener}.
   */
  RootElection(
      LocalMember self,
      ActiveView activeView,
      Predicate<MemberId> isRevoked,
      Consumer<ChannelId> changeListener) {
    this.self = self;
    this.activeView = activeView;
    this.isRevoked = isRevoked;
    this.changeListener = changeListener;
    Scopes.DIRECTORIES.forEach(scope -> elections.put(scope, new Election(scope, getTimeMillis())));
  }

  /** Adds and removes the elections of this member's channels. */
  void onChannelsChanged() {
    PeerDescriptor own = self.getDescriptor();
    elections.keySet().removeIf(scope -> !Scopes.includesPeer(own, scope));
    activeView.getLinks().forEach(link -> link.retainScopes(own));
    own.channels()
        .forEach(
            channel ->
                elections.computeIfAbsent(channel, scope -> new Election(scope, getTimeMillis())));
  }

  /** Restarts the roots' ages, since a member without links has been a component of its own. */
  void onJoined() {
    joinMillis = getTimeMillis();
    elections.values().forEach(election -> election.changeMillis = joinMillis);
  }

  /**
   * Replaces the roots that are silent or that this member outranks, and selects the next hops.
   *
   * @param refreshMillis the heartbeat interval of the links on which this member expects counters
   */
  void onTick(int refreshMillis) {
    long nowMillis = getTimeMillis();
    if (self.getCongestion().getLevel() == CongestionLevel.OVERLOADED) {
      demotedUntilMillis = nowMillis + DEMOTION_MILLIS;
    }
    rejectionEndMillis.values().removeIf(endMillis -> endMillis <= nowMillis);
    selectNextHops();
    for (Election election : elections.values()) {
      Root root = election.root;
      if (root == null) {
        if (nowMillis - election.changeMillis >= CANDIDACY_DELAY_MILLIS
            && !isAwaitingCertificate(election)
            && activeView.hasAliveLink(election.scope)) {
          becomeRoot(election);
        }
      } else if (election.ownChain == null) {
        ActiveLink hop = election.nextHop;
        long delayMillis = hop == null ? 0 : hop.session.getFailureDetector().getDelayMillis();
        election.refreshMillis = Math.max(election.refreshMillis, refreshMillis + delayMillis);
        if (election.isCovered) {
          // The next counter is due as soon as this member stops being covered.
          election.advanceMillis = nowMillis - election.refreshMillis + CONFIRMED_MARGIN_MILLIS;
        }
        if (isOverdue(election, TIMEOUT_MARGIN_MILLIS)) {
          expireRoot(election, root);
          becomeRoot(election);
        } else if (nowMillis - joinMillis >= CANDIDACY_DELAY_MILLIS
            && outranksCandidate(election.scope, root.certificate())) {
          becomeRoot(election);
        }
      }
    }
  }

  /** Reveals the next token in each scope whose root this member is. */
  void advanceCounters() {
    for (Election election : elections.values()) {
      Root root = election.root;
      if (root == null || election.ownChain == null) {
        continue;
      }
      if (root.counter() == HashChain.LENGTH
          || root.certificate().penalty() != getOwnPenalty(election.scope)) {
        becomeRoot(election);
      } else if (election.hasUncoveredPeer || election.hasDistantPeer) {
        election.root =
            new Root(
                root.certificate(),
                root.anchor(),
                root.counter() + 1,
                election.ownChain.getToken(root.counter() + 1));
      }
    }
  }

  /** Takes the beacons of one heartbeat. Returns false if one is forged. */
  boolean onBeacons(ActiveLink link, List<Beacon> beacons) {
    link.hasHeartbeat = true;
    for (Beacon beacon : beacons) {
      Election election = elections.get(beacon.scope());
      if (election != null && link.isInScope(beacon.scope()) && !onBeacon(election, link, beacon)) {
        return false;
      }
    }
    // Where neither end knows a root, listening longer would only delay the first tree.
    for (Election election : listSharedElections(link)) {
      if (election.root == null && !isAwaitingCertificate(election)) {
        becomeRoot(election);
      }
    }
    return true;
  }

  /** Certificates arrive in batches, and the first heartbeat of many scopes takes time too. */
  private boolean isAwaitingCertificate(Election election) {
    return elections.size() > Scopes.MANY_SCOPE_COUNT
        && !Scopes.isDirectory(election.scope)
        && getTimeMillis() - Math.max(election.changeMillis, certificateMillis)
            < CERTIFICATE_TIMEOUT_MILLIS
        && activeView.getLinks().stream()
            .anyMatch(
                link ->
                    link.hasHeartbeat
                        ? link.peerRoots.containsKey(election.scope)
                        : link.isInScope(election.scope));
  }

  private boolean onBeacon(Election election, ActiveLink link, Beacon beacon) {
    RootCertificate certificate = recordPeerRoot(election, link, beacon);
    Root current = election.root;
    if (current != null && beacon.anchor() == current.anchor()) {
      if (beacon.counter() > current.counter()) {
        if (HashChain.deriveToken(
                election.scope, beacon.token(), beacon.counter(), current.counter())
            != current.token()) {
          return false;
        }
        setRoot(
            election,
            new Root(current.certificate(), beacon.anchor(), beacon.counter(), beacon.token()));
      }
      return true;
    }
    if (certificate == null || isRevoked.test(certificate.getMember())) {
      return true;
    }
    Root candidate = new Root(certificate, beacon.anchor(), beacon.counter(), beacon.token());
    boolean isAcceptable =
        !certificate.getMember().equals(self.getId())
            && !isExpired(election, candidate)
            && (isRootLink(link, certificate)
                || !rejectionEndMillis.containsKey(
                    new Rejection(election.scope, certificate.getMember())));
    if (current != null && !replacesRoot(election.scope, candidate, current)) {
      if (election.ownChain != null
          || certificate.isFromSameProcess(current.certificate())
          || !isAcceptable
          || !isOverdue(election, CONFIRMED_MARGIN_MILLIS)
          || !haveNeighborsExpiredRoot(election.scope)) {
        return true;
      }
      expireRoot(election, current);
    }
    if (!isAcceptable) {
      return true;
    }
    if (!certificate.isAuthentic(self.getAuthenticator(), election.scope, beacon.anchor())
        || HashChain.deriveToken(election.scope, beacon.token(), beacon.counter(), 0)
            != beacon.anchor()) {
      return false;
    }
    if (current != null && certificate.isFromSameProcess(current.certificate())) {
      // The superseded certificate may have a lower penalty, and must not come back.
      expireRoot(election, new Root(current.certificate(), current.anchor(), HashChain.LENGTH, 0));
    }
    election.ownChain = null;
    election.nextHop = link;
    election.isCovered = false;
    certificateMillis = getTimeMillis();
    election.proximity = isRootLink(link, certificate) ? Proximity.ADJACENT : Proximity.DISTANT;
    setRoot(election, candidate);
    return true;
  }

  /** Sets {@link Beacon#isUnanswered}. */
  void setUnanswered(ChannelId scope, boolean isUnanswered) {
    Objects.requireNonNull(elections.get(scope)).isUnanswered = isUnanswered;
  }

  boolean isUnanswered(ChannelId scope) {
    return Objects.requireNonNull(elections.get(scope)).isUnanswered;
  }

  /**
   * Ignores the beacons of all of the root's processes for a while, unless it sends them itself.
   */
  void rejectRoot(ChannelId scope) {
    rejectionEndMillis.put(
        new Rejection(scope, getRoot(scope)), getTimeMillis() + REJECTION_MILLIS);
    becomeRoot(Objects.requireNonNull(elections.get(scope)));
  }

  private boolean hasRejectedRoot(ChannelId scope) {
    return !rejectionEndMillis.isEmpty()
        && rejectionEndMillis.keySet().stream().anyMatch(each -> each.scope().equals(scope));
  }

  /**
   * Returns whether the root may have been elected because of a rejection. The rejected one may be
   * alive, and have the registrations of its neighbors.
   */
  boolean isProvisional(ChannelId scope) {
    int rejectionCount = 0;
    int peerCount = 0;
    for (ActiveLink link : activeView.getLinks()) {
      ActiveLink.PeerRoot peerRoot = link.peerRoots.get(scope);
      if (peerRoot != null && !link.isSuspected()) {
        peerCount++;
        rejectionCount += peerRoot.beacon().hasRejectedRoot() ? 1 : 0;
      }
    }
    return hasRejectedRoot(scope) || rejectionCount >= (peerCount == 1 ? 1 : 2);
  }

  /** Two neighbors must agree, unless there is only one, so that a faulty one deposes no root. */
  private boolean haveNeighborsExpiredRoot(ChannelId scope) {
    List<ActiveLink> links =
        activeView.selectLinks(link -> link.peerRoots.containsKey(scope) && !link.isSuspected());
    return links.stream().filter(link -> !hasSameRoot(scope, link)).count()
        >= Math.min(2, links.size());
  }

  /** Returns the certificate of {@code beacon}, which may have been sent earlier, or null. */
  private static @Nullable RootCertificate recordPeerRoot(
      Election election, ActiveLink link, Beacon beacon) {
    ActiveLink.PeerRoot previous = link.peerRoots.get(election.scope);
    RootCertificate certificate = beacon.certificate();
    if (election.root != null && beacon.anchor() == election.root.anchor()) {
      certificate = election.root.certificate();
    } else if (certificate == null
        && previous != null
        && previous.beacon().anchor() == beacon.anchor()) {
      certificate = previous.certificate();
    }
    link.peerRoots.put(election.scope, new ActiveLink.PeerRoot(beacon.toRoute(), certificate));
    return certificate;
  }

  private static boolean isRootLink(ActiveLink link, RootCertificate root) {
    return link.getPeer().equals(root.getMember());
  }

  /**
   * Of two processes of one member, the earlier one expires; until then the choice is arbitrary.
   */
  private static boolean replacesRoot(ChannelId scope, Root candidate, Root current) {
    RootCertificate certificate = candidate.certificate();
    if (certificate.isFromSameProcess(current.certificate())) {
      return candidate.isLaterThan(current);
    }
    return compareRanks(
            scope, certificate.penalty(), certificate.getMember(), current.certificate())
        < 0;
  }

  /** A joiner does not replace a root with the same penalty, since that would rebuild the tree. */
  private boolean outranksCandidate(ChannelId scope, RootCertificate other) {
    return Scopes.isDirectory(scope)
        ? compareRanks(scope, getOwnPenalty(scope), self.getId(), other) < 0
        : getOwnPenalty(scope) / 2 < other.penalty() / 2;
  }

  private static int compareRanks(
      ChannelId scope, int penalty, MemberId member, RootCertificate other) {
    return penalty != other.penalty()
        ? Integer.compare(penalty, other.penalty())
        : Long.compare(hashMember(scope, member), hashMember(scope, other.getMember()));
  }

  private static long hashMember(ChannelId scope, MemberId member) {
    return scope.equals(Scopes.REVERSED_MEMBERSHIP)
        ? ~hashMember(Scopes.MEMBERSHIP, member)
        : Identifiers.mixBits(member.value() ^ scope.value());
  }

  private int getOwnPenalty(ChannelId scope) {
    PeerDescriptor own = self.getDescriptor();
    // A tree's root forwards the most, which a public or relayed uplink should not.
    boolean isUplinkReserved = !Scopes.isDirectory(scope) && own.natType() != NatType.CONE;
    int unsuitability =
        (getTimeMillis() < demotedUntilMillis ? 4 : 0)
            + (own.isLaptop() ? 0 : 2)
            + (isUplinkReserved ? 1 : 0);
    // The lowest bit only breaks ties, against a joiner that has learned of no root in time.
    boolean isJoiner = !Scopes.isDirectory(scope) && getTimeMillis() - joinMillis < JOINER_MILLIS;
    return 2 * unsuitability + (isJoiner ? 1 : 0);
  }

  /**
   * Returns whether routes should avoid this member. With many channels that outlasts an overload,
   * since advertising the recovery in each channel would congest the uplink again.
   */
  boolean isLastResort() {
    return self.getCongestion().isCongested()
        || (elections.size() > Scopes.MANY_SCOPE_COUNT && getTimeMillis() < demotedUntilMillis);
  }

  private boolean isOverdue(Election election, int marginMillis) {
    return getTimeMillis() - election.advanceMillis > election.refreshMillis + marginMillis;
  }

  private void expireRoot(Election election, Root root) {
    election.expiredRoots.removeIf(
        expired -> expired.certificate().isFromSameProcess(root.certificate()));
    if (election.expiredRoots.size() == MAX_EXPIRED_COUNT) {
      election.expiredRoots.removeFirst();
    }
    election.expiredRoots.add(root);
  }

  private static boolean isExpired(Election election, Root candidate) {
    for (Root expired : election.expiredRoots) {
      if (candidate.certificate().isFromSameProcess(expired.certificate())
          && !candidate.isLaterThan(expired)) {
        return true;
      }
    }
    return false;
  }

  private void becomeRoot(Election election) {
    becomeRoot(election, election.ownChain == null ? List.of() : getDelegates(election.scope));
  }

  private void becomeRoot(Election election, List<Long> delegates) {
    HashChain chain = new HashChain(election.scope, self.getRandom().nextLong());
    long anchor = chain.getToken(0);
    election.ownChain = chain;
    election.nextHop = null;
    election.proximity = Proximity.ADJACENT;
    election.isCovered = !Scopes.isDirectory(election.scope);
    setRoot(
        election,
        new Root(
            RootCertificate.signCertificate(
                self, election.scope, anchor, ++serial, getOwnPenalty(election.scope), delegates),
            anchor,
            0,
            anchor));
  }

  private void setRoot(Election election, Root root) {
    Root previous = election.root;
    election.root = root;
    election.advanceMillis = getTimeMillis();
    election.refreshMillis = FailureDetector.MIN_INTERVAL_MILLIS;
    if (previous == null || !previous.certificate().isFromSameProcess(root.certificate())) {
      self.incrementCounter(Counter.ROOT_CHANGES);
      election.changeMillis = getTimeMillis();
    } else if (previous.certificate().delegates().equals(root.certificate().delegates())) {
      return;
    }
    election.delegateDistances = ByteString.EMPTY;
    changeListener.accept(election.scope);
  }

  private void selectNextHops() {
    for (Election election : elections.values()) {
      election.nextHop = null;
      election.adjacentPeerCount = 0;
      election.hasDistantPeer = Scopes.isDirectory(election.scope);
      election.hasUncoveredNearPeer = false;
      election.hasUncoveredPeer = false;
    }
    // The beacons that a new route in each of many scopes causes would prolong the congestion.
    boolean keepsSuspected = elections.size() > Scopes.MANY_SCOPE_COUNT && isLastResort();
    for (ActiveLink link : activeView.selectLinks(each -> keepsSuspected || !each.isSuspected())) {
      boolean isNew = self.getTimeMillis() - link.openMillis < NEW_LINK_MILLIS;
      link.peerRoots.forEach(
          (scope, peerRoot) -> {
            Election election = Objects.requireNonNull(elections.get(scope));
            int distance = getPeerDistance(scope, link);
            if (election.ownChain == null && distance < getPeerDistance(scope, election.nextHop)) {
              election.nextHop = link;
            }
            Proximity proximity =
                distance < Integer.MAX_VALUE ? peerRoot.beacon().proximity() : Proximity.DISTANT;
            boolean isUncovered = !peerRoot.beacon().isCovered();
            election.adjacentPeerCount += proximity == Proximity.ADJACENT ? 1 : 0;
            election.hasDistantPeer |= !isNew && proximity == Proximity.DISTANT;
            election.hasUncoveredNearPeer |= !isNew && isUncovered && proximity == Proximity.NEAR;
            election.hasUncoveredPeer |= isUncovered;
          });
    }
    elections.values().forEach(this::updateCoverage);
  }

  private void updateCoverage(Election election) {
    ActiveLink hop = election.nextHop;
    if (election.ownChain != null) {
      return;
    }
    boolean wasCovered = election.isCovered;
    boolean isAdjacent = getPeerDistance(election.scope, hop) == 0;
    Proximity indirect = election.adjacentPeerCount > 1 ? Proximity.NEAR : Proximity.DISTANT;
    election.proximity = isAdjacent ? Proximity.ADJACENT : indirect;
    election.isCovered =
        election.proximity != Proximity.DISTANT
            && !election.hasDistantPeer
            && !(isAdjacent && election.hasUncoveredNearPeer);
    if (wasCovered && !election.isCovered && hop != null) {
      // The root is dead, or counters are needed soon. The reply tells which.
      hop.needsProbe = true;
      hop.idleTickCount = 0;
    }
  }

  /** Returns {@link Integer#MAX_VALUE} unless the peer of {@code link} has this member's root. */
  int getPeerDistance(ChannelId scope, @Nullable ActiveLink link) {
    ActiveLink.PeerRoot peerRoot = link == null ? null : link.peerRoots.get(scope);
    Election election = elections.get(scope);
    if (link == null || peerRoot == null || election == null || election.root == null) {
      return Integer.MAX_VALUE;
    }
    RootCertificate root = election.root.certificate();
    RootCertificate other = peerRoot.certificate();
    if (peerRoot.beacon().anchor() != election.root.anchor()
        && (other == null || !other.getMember().equals(root.getMember()))) {
      return Integer.MAX_VALUE;
    }
    return isRootLink(link, root) ? 0 : Math.max(1, peerRoot.beacon().distance());
  }

  /** Returns whether the peer of {@code link} would report the loss of this member's root. */
  boolean canSupplyCounters(ChannelId scope, ActiveLink link) {
    int distance = getPeerDistance(scope, link);
    return distance == 0
        || (distance < Integer.MAX_VALUE
            && (Objects.requireNonNull(elections.get(scope)).isCovered
                || !Objects.requireNonNull(link.peerRoots.get(scope)).beacon().isCovered()));
  }

  boolean hasManyChannelsOnPhone() {
    return !self.getDescriptor().isLaptop() && self.getDescriptor().hasManyChannels();
  }

  boolean hasSameRoots(ActiveLink link) {
    return hasSameRoots(Scopes.DIRECTORIES, link) && hasSameRoots(link.sharedChannels, link);
  }

  private boolean hasSameRoots(List<ChannelId> scopes, ActiveLink link) {
    for (ChannelId scope : scopes) {
      if (!hasSameRoot(scope, link)) {
        return false;
      }
    }
    return true;
  }

  boolean hasSameRoot(ChannelId scope, ActiveLink link) {
    return getPeerDistance(scope, link) < Integer.MAX_VALUE;
  }

  @Nullable RootCertificate findCertificate(ChannelId scope) {
    Election election = elections.get(scope);
    return election == null || election.root == null ? null : election.root.certificate();
  }

  List<Long> getDelegates(ChannelId scope) {
    RootCertificate certificate = findCertificate(scope);
    return certificate == null ? List.of() : certificate.delegates();
  }

  boolean hasSameDelegates(ChannelId scope, ActiveLink link) {
    ActiveLink.PeerRoot peerRoot = link.peerRoots.get(scope);
    RootCertificate other = peerRoot == null ? null : peerRoot.certificate();
    return getDelegates(scope).equals(other == null ? List.of() : other.delegates());
  }

  /** Signs a new certificate if {@code delegates} differ. This member must be the root. */
  void setDelegates(ChannelId scope, List<Long> delegates) {
    if (!delegates.equals(getDelegates(scope))) {
      becomeRoot(Objects.requireNonNull(elections.get(scope)), delegates);
    }
  }

  void setDelegateDistances(ChannelId scope, ByteString distances) {
    Objects.requireNonNull(elections.get(scope)).delegateDistances = distances;
  }

  /**
   * Returns the last tick's next hop of each scope that needs prompt heartbeats. A phone with many
   * channels cannot afford those for the covered ones, in which an idle link must do.
   */
  Map<ChannelId, ActiveLink> getNextHops() {
    Map<ChannelId, ActiveLink> nextHops = new LinkedHashMap<>();
    boolean omitsCovered = hasManyChannelsOnPhone();
    for (Election election : elections.values()) {
      if (election.nextHop != null && !(omitsCovered && election.isCovered)) {
        nextHops.put(election.scope, election.nextHop);
      }
    }
    return nextHops;
  }

  /** Returns the directories' scopes and the channels that {@code peer} shares. */
  List<ChannelId> listSharedScopes(PeerDescriptor peer) {
    List<ChannelId> scopes = self.getDescriptor().getSharedChannels(peer);
    scopes.addAll(Scopes.DIRECTORIES);
    return scopes;
  }

  private List<Election> listSharedElections(ActiveLink link) {
    List<Election> shared = new ArrayList<>();
    link.sharedChannels.forEach(scope -> shared.add(Objects.requireNonNull(elections.get(scope))));
    Scopes.DIRECTORIES.forEach(scope -> shared.add(Objects.requireNonNull(elections.get(scope))));
    return shared;
  }

  List<Beacon> createBeacons(ActiveLink link, Predicate<ChannelId> isDiscoveryComplete) {
    List<Beacon> beacons = new ArrayList<>();
    for (Election election : listSharedElections(link)) {
      Root root = election.root;
      if (root != null) {
        beacons.add(
            new Beacon(
                election.scope,
                root.anchor(),
                root.counter(),
                root.token(),
                getOwnDistance(election),
                isDiscoveryComplete.test(election.scope),
                root.certificate(),
                getSilentContacts(election.scope),
                Scopes.isDirectory(election.scope) ? Proximity.DISTANT : election.proximity,
                election.isCovered,
                election.delegateDistances,
                election.isUnanswered,
                hasRejectedRoot(election.scope)));
      }
    }
    return beacons;
  }

  /** Sets what this member's beacons report in the directories whose root it is. */
  void setSilentContacts(List<InetSocketAddress> addresses) {
    ownSilentContacts = addresses;
  }

  /** Returns the contacts that the root of {@code scope} reports, according to the next hop. */
  List<InetSocketAddress> getSilentContacts(ChannelId scope) {
    Election election = elections.get(scope);
    if (election == null || !Scopes.isDirectory(scope)) {
      return List.of();
    }
    if (election.ownChain != null) {
      return ownSilentContacts;
    }
    ActiveLink.PeerRoot peerRoot =
        election.nextHop == null ? null : election.nextHop.peerRoots.get(scope);
    return peerRoot == null ? List.of() : peerRoot.beacon().silentContacts();
  }

  private int getOwnDistance(Election election) {
    return election.ownChain != null
        ? 0
        : extendDistance(election.scope, getPeerDistance(election.scope, election.nextHop));
  }

  /** Returns the length of a route through this member and a neighbor at {@code peerDistance}. */
  int extendDistance(ChannelId scope, int peerDistance) {
    Election election = Objects.requireNonNull(elections.get(scope));
    PeerDescriptor own = self.getDescriptor();
    long hopDistance =
        (own.isLaptop() ? 1L : PHONE_DISTANCE)
            + (own.isSymmetric() || (isLastResort() && !election.isCovered)
                ? UNRELIABLE_DISTANCE
                : 0);
    return (int) Math.min(Beacon.MAX_DISTANCE, peerDistance + hopDistance);
  }

  /** Returns the root of {@code scope}: this member if it knows no other. */
  MemberId getRoot(ChannelId scope) {
    Election election = elections.get(scope);
    return election == null || election.root == null
        ? self.getId()
        : election.root.certificate().getMember();
  }

  boolean isRoot(ChannelId scope) {
    Election election = elections.get(scope);
    return getRoot(scope).equals(self.getId())
        && (election == null || election.root != null || !isAwaitingCertificate(election));
  }

  /**
   * Returns whether the root of {@code scope} has been the same for {@code minMillis} of this
   * member's time with links.
   */
  boolean isStable(ChannelId scope, long minMillis) {
    Election election = elections.get(scope);
    return election != null && getTimeMillis() - election.changeMillis >= minMillis;
  }

  private long getTimeMillis() {
    return self.getClock().getRunningMillis();
  }
}
