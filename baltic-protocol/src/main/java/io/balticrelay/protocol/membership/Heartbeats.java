package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends heartbeats, and compares leaders across signaling connections to merge islands. */
final class Heartbeats {
  /** Two members whose leaders are both this old and differ are in different components. */
  static final int STABLE_LEADER_MILLIS = 2500;

  /** Batches the extra heartbeats that spread a change of leader. */
  private static final int TRIGGER_DELAY_MILLIS = 50;

  // Routes to the leader avoid the members that leave often, are congested, or need a relay.
  private static final int PHONE_DISTANCE = 4;
  private static final int UNRELIABLE_DISTANCE = 8;

  private final MembershipParts parts;
  private boolean isTriggered;

  Heartbeats(MembershipParts parts) {
    this.parts = parts;
  }

  void sendToAll() {
    int distance = getLeaderDistance();
    for (Session session : parts.sessions.getAll()) {
      sendHeartbeats(session, distance);
    }
  }

  /** Sends the links a heartbeat ahead of the tick, unless the access link is congested. */
  void triggerHeartbeat() {
    if (isTriggered || parts.sessions.isCongested()) {
      return;
    }
    isTriggered = true;
    parts
        .self
        .getPorts()
        .scheduler()
        .schedule(
            TRIGGER_DELAY_MILLIS,
            () -> {
              isTriggered = false;
              int distance = getLeaderDistance();
              for (ActiveLink link : parts.activeView.getLinks()) {
                sendHeartbeats(link.session, distance);
              }
            });
  }

  void sendHeartbeats(Session session) {
    sendHeartbeats(session, getLeaderDistance());
  }

  private int getLeaderDistance() {
    if (parts.election.isLeader(Scopes.MEMBERSHIP)) {
      return 0;
    }
    ActiveLink next =
        parts.activeView.findNextHop(parts.election.getLeader(Scopes.MEMBERSHIP), List.of());
    PeerDescriptor own = parts.self.getDescriptor();
    int ownDistance =
        (own.isLaptop() ? 1 : PHONE_DISTANCE)
            + (own.isSymmetric() || parts.sessions.isCongested() ? UNRELIABLE_DISTANCE : 0);
    return next == null
        ? Heartbeat.MAX_DISTANCE
        : Math.min(Heartbeat.MAX_DISTANCE, next.leaderDistance + ownDistance);
  }

  private void sendHeartbeats(Session session, int leaderDistance) {
    PeerDescriptor peer = session.getDescriptor();
    if (peer != null && session.getRole() == Session.Role.LINK) {
      session.sendFrame(
          new Heartbeat(
              parts.election.getBeacons(peer), leaderDistance, parts.sessions.isCongested()));
      return;
    }
    List<Beacon> beacons = new ArrayList<>();
    if (peer != null && session.getRole() == Session.Role.SIGNALING && !session.isInitiator()) {
      beacons.addAll(parts.election.getBeacons(peer));
      beacons.removeIf(beacon -> getStableBeacon(beacon.scope()) == null);
    }
    session.sendFrame(new Heartbeat(beacons, Heartbeat.MAX_DISTANCE, parts.sessions.isCongested()));
  }

  void onHeartbeat(Session session, PeerDescriptor peer, Heartbeat heartbeat) {
    session.setPeerCongested(heartbeat.isCongested());
    ActiveLink link =
        session.getRole() == Session.Role.LINK ? parts.activeView.findLink(peer.id()) : null;
    for (Beacon beacon : heartbeat.beacons()) {
      if (link != null) {
        if (beacon.scope().equals(Scopes.MEMBERSHIP)) {
          link.leader = beacon.leader();
          link.leaderDistance = heartbeat.leaderDistance();
        }
        parts.election.onBeacon(beacon);
      } else if (session.isInitiator() && !parts.activeView.isEmpty()) {
        mergeIfSeparate(peer, beacon);
      }
    }
  }

  private void mergeIfSeparate(PeerDescriptor contact, Beacon contactBeacon) {
    Beacon own = getStableBeacon(contactBeacon.scope());
    if (own != null
        && own.comparePrecedence(contactBeacon) != 0
        && parts.walker.startLink(
            new Route(contact, List.of()), Offer.Purpose.MERGE, ActiveLink.Origin.DISTANT)) {
      parts.self.incrementCounter(MembershipCounter.MERGES_STARTED);
    }
  }

  private @Nullable Beacon getStableBeacon(ChannelId scope) {
    return parts.election.getStableBeacon(scope, STABLE_LEADER_MILLIS);
  }
}
