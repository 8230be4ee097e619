package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.LanEntry;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.ProcessClock;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sends and receives heartbeats, and chooses their interval for each link. Both ends request an
 * interval, and the shorter one applies:
 *
 * <pre>
 * shortest   between laptops; a link in use or suspected; a next hop towards a root; every link in fast mode
 * monitored  a low-power phone's links to the fewest laptops that cover its scopes
 * longest    every other link
 * </pre>
 *
 * So each member watches one link in every scope. When that one fails the member enters <i>fast
 * mode</i>, which probes all the others at once.
 */
final class HeartbeatExchange {
  private static final int SHORTEST_MILLIS = FailureDetector.MIN_INTERVAL_MILLIS;
  private static final int MONITORED_MILLIS = 6000;
  private static final int LONGEST_MILLIS = FailureDetector.MAX_INTERVAL_MILLIS;

  /**
   * How long a link stays in use after a frame of the data plane, and a member stays in fast mode.
   */
  private static final int ACTIVE_TICK_COUNT = 8;

  /**
   * Above this rate heartbeats are a small share of the traffic, and a dead link delays messages.
   */
  private static final double FAST_MODE_PAYLOADS_PER_SECOND = 0.5;

  /** A phone's heartbeat may be this late before a laptop sends its own without it. */
  private static final int FOLLOW_MARGIN_MILLIS = 100;

  /** Batches the extra heartbeats that spread a change. */
  private static final int TRIGGER_DELAY_MILLIS = 50;

  private final LocalMember self;
  private final SessionTable sessions;
  private final ActiveView activeView;
  private final RootElection election;
  private final LanEntry lanEntry;
  private final Predicate<ChannelId> isDiscoveryComplete;
  private final RateLimiter payloadLimiter = new RateLimiter(FAST_MODE_PAYLOADS_PER_SECOND, 4);
  private final Set<ChannelId> changedScopes = new HashSet<>();
  private Set<ActiveLink> monitoredLinks = Set.of();
  private int monitoredIntervalMillis = SHORTEST_MILLIS;
  private int fastModeTickCount;
  private long tickCount;
  private long handledResumeCount;
  private boolean isExitDistanceDue;

  HeartbeatExchange(
      LocalMember self,
      SessionTable sessions,
      ActiveView activeView,
      RootElection election,
      LanEntry lanEntry,
      Predicate<ChannelId> isDiscoveryComplete) {
    this.self = self;
    this.sessions = sessions;
    this.activeView = activeView;
    this.election = election;
    this.lanEntry = lanEntry;
    this.isDiscoveryComplete = isDiscoveryComplete;
    lanEntry.setDistanceListener(this::announceExitDistance);
  }

  /** Returns the longest interval of the links that bring this member its roots' counters. */
  int getMonitoredIntervalMillis() {
    return monitoredIntervalMillis;
  }

  boolean isLowPower() {
    return monitoredIntervalMillis > SHORTEST_MILLIS;
  }

  void recordPayload() {
    if (!payloadLimiter.tryAcquire(self.getTimeMillis(), true)) {
      startFastMode();
    }
  }

  void startFastMode() {
    fastModeTickCount = ACTIVE_TICK_COUNT;
  }

  /** Suspects every peer until it answers a probe, because this process has not run for a while. */
  void reconfirmPeers() {
    handledResumeCount = self.getClock().detectResumption();
    for (Session session : sessions.getAll()) {
      session.getFailureDetector().requireConfirmation();
      sendHeartbeat(session, Heartbeat.Kind.PROBE);
    }
  }

  /** Sends the heartbeats that are due. Returns whether this tick is a heartbeat round. */
  boolean onTick() {
    long elapsedMillis = ++tickCount * ProcessClock.TICK_MILLIS;
    boolean isRound = elapsedMillis % SHORTEST_MILLIS == 0;
    if (isRound) {
      election.advanceCounters();
    }
    selectMonitoredLinks();
    for (ActiveLink link : activeView.getLinks()) {
      int intervalMillis = link.session.getFailureDetector().getIntervalMillis();
      int requestMillis = computeRequestMillis(link);
      link.idleTickCount = Math.min(ACTIVE_TICK_COUNT, link.idleTickCount + 1);
      // All intervals divide the longest, so the heartbeats of a device wake its radio together.
      link.isHeartbeatDue =
          followsPeer(link)
              ? self.getTimeMillis() - link.heartbeatMillis > intervalMillis + FOLLOW_MARGIN_MILLIS
              : elapsedMillis % intervalMillis == 0;
      boolean isProbe = requestMillis < intervalMillis || link.needsProbe;
      link.needsProbe = false;
      if (link.isHeartbeatDue || isProbe) {
        renewLink(link, requestMillis, isProbe);
      }
    }

    if (isRound) {
      sessions
          .getAuxiliaries()
          .forEach(session -> sendHeartbeat(session, Heartbeat.Kind.UNSOLICITED));
    }
    for (Session session : sessions.getAll()) {
      if (session.getFailureDetector().needsPing()) {
        session.getConnection().sendPing();
      }
    }
    return isRound;
  }

  private void renewLink(ActiveLink link, int requestMillis, boolean isProbe) {
    link.ownRequestMillis = requestMillis;
    applyInterval(link);
    sendHeartbeat(link.session, isProbe ? Heartbeat.Kind.PROBE : Heartbeat.Kind.UNSOLICITED);
  }

  /** A laptop sends its heartbeats right after a resting phone's, whose radio is awake then. */
  private boolean followsPeer(ActiveLink link) {
    return self.getDescriptor().isLaptop()
        && link.session.getFailureDetector().getIntervalMillis() > SHORTEST_MILLIS;
  }

  private void selectMonitoredLinks() {
    fastModeTickCount = Math.max(0, fastModeTickCount - 1);
    boolean hasWatchedLink = false;
    boolean isShortestRequested = false;
    for (ActiveLink link : activeView.getLinks()) {
      hasWatchedLink = hasWatchedLink || (!isIdle(link) && !link.isSuspected());
      isShortestRequested |= link.peerRequestMillis == SHORTEST_MILLIS;
    }
    for (ActiveLink link : monitoredLinks) {
      hasWatchedLink &= !link.isSuspected() && !link.session.isClosed();
    }
    if (!hasWatchedLink) {
      startFastMode();
    }
    // A neighbor that asks for the shortest interval may depend on this member's counters.
    boolean isLowPower =
        !self.getDescriptor().isLaptop() && fastModeTickCount == 0 && !isShortestRequested;
    monitoredIntervalMillis = isLowPower ? MONITORED_MILLIS : SHORTEST_MILLIS;
    Map<ChannelId, ActiveLink> nextHops = election.getNextHops();
    monitoredLinks = new HashSet<>();
    if (isLowPower) {
      List<ActiveLink> laptops =
          activeView.selectLinks(link -> link.getDescriptor().isLaptop() && !link.isCongested());
      laptops.sort(Comparator.comparingInt(link -> -link.peerRoots.size()));
      for (ActiveLink laptop : laptops) {
        if (nextHops.keySet().removeIf(scope -> election.canSupplyCounters(scope, laptop))) {
          monitoredLinks.add(laptop);
        }
      }
    }
    monitoredLinks.addAll(nextHops.values());
  }

  private int computeRequestMillis(ActiveLink link) {
    boolean isPeerLaptop = link.getDescriptor().isLaptop();
    if (fastModeTickCount > 0
        || link.isSuspected()
        || (isPeerLaptop && self.getDescriptor().isLaptop())
        || link.idleTickCount < ACTIVE_TICK_COUNT
        || !election.hasSameRoots(link)) {
      return SHORTEST_MILLIS;
    }
    if (monitoredLinks.contains(link)) {
      return isPeerLaptop ? monitoredIntervalMillis : SHORTEST_MILLIS;
    }
    return LONGEST_MILLIS;
  }

  private static void applyInterval(ActiveLink link) {
    link.session
        .getFailureDetector()
        .setIntervalMillis(Math.min(link.ownRequestMillis, link.peerRequestMillis));
  }

  private static boolean isIdle(ActiveLink link) {
    return link.session.getFailureDetector().getIntervalMillis() == LONGEST_MILLIS;
  }

  /**
   * Tells the neighbors that lack it about a new root of {@code scope}, or its completed discovery.
   */
  void announceChange(ChannelId scope) {
    if (self.getCongestion().isCongested()) {
      return;
    }
    if (changedScopes.isEmpty()) {
      self.getScheduler().schedule(TRIGGER_DELAY_MILLIS, this::sendChanges);
    }
    changedScopes.add(scope);
  }

  private void announceExitDistance() {
    if (!isExitDistanceDue && activeView.getLinks().stream().anyMatch(this::lacksExitDistance)) {
      isExitDistanceDue = true;
      self.getScheduler().schedule(TRIGGER_DELAY_MILLIS, this::sendExitDistance);
    }
  }

  private void sendExitDistance() {
    isExitDistanceDue = false;
    activeView
        .selectLinks(this::lacksExitDistance)
        .forEach(link -> sendHeartbeat(link.session, Heartbeat.Kind.UNSOLICITED));
  }

  private boolean lacksExitDistance(ActiveLink link) {
    return link.sentExitDistance != getExitDistance(link);
  }

  private int getExitDistance(ActiveLink link) {
    return link.isOnLan() ? lanEntry.getExitDistance() : 0;
  }

  private void sendChanges() {
    for (ActiveLink link : activeView.getLinks()) {
      if (changedScopes.stream()
          .anyMatch(scope -> link.isInScope(scope) && isPeerOutdated(link, scope))) {
        sendHeartbeat(link.session, Heartbeat.Kind.UNSOLICITED);
      }
    }
    changedScopes.clear();
  }

  private boolean isPeerOutdated(ActiveLink link, ChannelId scope) {
    ActiveLink.PeerRoot peerRoot = link.peerRoots.get(scope);
    return peerRoot == null
        || !election.hasSameRoot(scope, link)
        || !election.hasSameDelegates(scope, link)
        || (election.isUnanswered(scope) && !peerRoot.beacon().isUnanswered())
        || (!peerRoot.beacon().isDiscoveryComplete() && isDiscoveryComplete.test(scope));
  }

  void sendHeartbeat(Session session, Heartbeat.Kind kind) {
    ActiveLink link = activeView.findLink(session);
    List<Beacon> beacons = new ArrayList<>();
    if (link != null) {
      link.heartbeatMillis = self.getTimeMillis();
      link.sentExitDistance = getExitDistance(link);
      beacons.addAll(
          link.beaconFilter.selectBeacons(
              election.createBeacons(link, isDiscoveryComplete),
              link,
              kind,
              !isIdle(link) || kind != Heartbeat.Kind.UNSOLICITED,
              election.hasManyChannelsOnPhone()));
    }
    session.sendFrame(
        new Heartbeat(
            kind,
            link == null ? SHORTEST_MILLIS : link.ownRequestMillis,
            self.getCongestion().isCongested(),
            beacons,
            link == null ? 0 : link.sentExitDistance));
    if (link != null && link.beaconFilter.isBatchDue()) {
      sendHeartbeat(session, Heartbeat.Kind.PROBE);
    }
  }

  /**
   * The peer may have resumed together with this member. It trusts this member's claims from the
   * reply on, so their withdrawal, which {@link ProcessClock} has then scheduled, must come first.
   */
  private void answerProbe(Session session) {
    if (self.getClock().detectResumption() == handledResumeCount) {
      sendHeartbeat(session, Heartbeat.Kind.REPLY);
    } else {
      self.getScheduler().schedule(0, () -> sendHeartbeat(session, Heartbeat.Kind.REPLY));
    }
  }

  /** Returns false if {@code heartbeat} has a forged beacon. */
  boolean onHeartbeat(Session session, Heartbeat heartbeat) {
    session.setPeerCongested(heartbeat.isCongested());
    if (heartbeat.kind() == Heartbeat.Kind.REPLY) {
      session.getFailureDetector().confirmPeer();
    }
    ActiveLink link = activeView.findLink(session);
    if (link != null) {
      int requestMillis = heartbeat.requestedIntervalMillis();
      int slowMillis = requestMillis >= LONGEST_MILLIS ? LONGEST_MILLIS : MONITORED_MILLIS;
      link.peerRequestMillis = requestMillis >= MONITORED_MILLIS ? slowMillis : SHORTEST_MILLIS;
      applyInterval(link);
      lanEntry.onHeartbeat(session, heartbeat.exitDistance());
      if (!election.onBeacons(link, heartbeat.beacons())) {
        return false;
      }
    }
    if (heartbeat.kind() == Heartbeat.Kind.PROBE) {
      answerProbe(session);
    } else if (heartbeat.kind() == Heartbeat.Kind.REPLY && link != null) {
      link.beaconFilter.recordReply();
      if (link.beaconFilter.isBatchDue()) {
        sendHeartbeat(session, Heartbeat.Kind.PROBE);
      }
    } else if (link != null
        && followsPeer(link)
        && self.getTimeMillis() - link.heartbeatMillis >= SHORTEST_MILLIS / 4) {
      int requestMillis = computeRequestMillis(link);
      renewLink(link, requestMillis, requestMillis < link.ownRequestMillis);
      activeView.publishChanges(link);
    }
    return true;
  }
}
