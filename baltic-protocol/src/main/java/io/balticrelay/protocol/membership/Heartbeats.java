package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Counter;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Session;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends heartbeats, and compares leaders across signaling connections to merge islands. */
final class Heartbeats {
  /** Two members whose leaders are both this old and differ are in different components. */
  private static final int STABLE_LEADER_MILLIS = 2500;

  /** Batches the extra heartbeats that spread a change of leader. */
  private static final int TRIGGER_DELAY_MILLIS = 50;

  private final Components parts;
  private boolean isTriggered;

  Heartbeats(Components parts) {
    this.parts = parts;
  }

  void sendToAll() {
    for (Session session : parts.sessions.getAll()) {
      send(session);
    }
  }

  /** Sends the links a heartbeat ahead of the tick. */
  void trigger() {
    if (isTriggered) {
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
              for (Link link : parts.activeView.getLinks()) {
                send(link.session);
              }
            });
  }

  void send(Session session) {
    PeerDescriptor peer = session.getDescriptor();
    if (peer != null && session.getRole() == Session.Role.LINK) {
      session.send(new Heartbeat(parts.election.getBeacons(peer)));
      return;
    }
    Beacon beacon =
        session.getRole() == Session.Role.SIGNALING && !session.isInitiator()
            ? getStableBeacon()
            : null;
    session.send(new Heartbeat(beacon == null ? List.of() : List.of(beacon)));
  }

  void onHeartbeat(Session session, PeerDescriptor peer, Heartbeat heartbeat) {
    for (Beacon beacon : heartbeat.beacons()) {
      if (session.getRole() == Session.Role.LINK) {
        parts.election.onBeacon(beacon);
      } else if (session.isInitiator()
          && !parts.activeView.isEmpty()
          && beacon.scope().equals(Scopes.MEMBERSHIP)) {
        mergeIfSeparate(peer, beacon);
      }
    }
  }

  private void mergeIfSeparate(PeerDescriptor contact, Beacon contactBeacon) {
    Beacon own = getStableBeacon();
    if (own != null
        && own.comparePrecedence(contactBeacon) != 0
        && parts.walker.startLink(
            new Route(contact, List.of()), Offer.Purpose.MERGE, Link.Origin.DISTANT)) {
      parts.self.increment(Counter.MERGES_STARTED);
    }
  }

  private @Nullable Beacon getStableBeacon() {
    return parts.election.getStableBeacon(Scopes.MEMBERSHIP, STABLE_LEADER_MILLIS);
  }
}
