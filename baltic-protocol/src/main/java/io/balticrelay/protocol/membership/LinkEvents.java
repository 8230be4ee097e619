package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Handshake;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Applies links that open, change or close to the active view, and reports them to the listeners.
 */
final class LinkEvents {
  private static final int PIN_MILLIS = 300_000;

  private final MembershipParts parts;
  private final Membership.Listener listener;
  private Neighbor.@Nullable Listener neighborListener;
  private Membership.State state = Membership.State.OFFLINE;

  LinkEvents(MembershipParts parts, Membership.Listener listener) {
    this.parts = parts;
    this.listener = listener;
  }

  void setNeighborListener(Neighbor.Listener neighborListener) {
    this.neighborListener = neighborListener;
  }

  Membership.State getState() {
    return state;
  }

  /**
   * Reports the links whose shared channels differ from those of the {@code previous} descriptor.
   */
  void onOwnChannelsChanged(PeerDescriptor previous) {
    for (ActiveLink link : parts.activeView.getLinks()) {
      Membership.LinkStatus status = getStatus(link);
      if (!status.channels().equals(Scopes.getSharedChannels(previous, link.getDescriptor()))) {
        listener.onLinkUp(status);
      }
    }
  }

  void onLinkOpened(Session session, Handshake handshake) {
    ActiveLink link =
        new ActiveLink(
            parts.sessions, session, handshake.getBrokerName(), parts.self.getTimeMillis());
    if (parts.activeView.isEmpty()) {
      parts.randomWalks.onJoined();
      parts.search.restartSearches();
    }

    parts.activeView.addLink(link);
    parts.heartbeats.sendHeartbeats(session);
    parts.blocklist.sendSetHash(session, false);
    setState(Membership.State.CONNECTED);
    listener.onLinkUp(getStatus(link));
    getNeighborListener().onNeighborUp(link);
    if (handshake.getPurpose() == Offer.Purpose.MERGE) {
      link.pinnedUntilMillis = parts.self.getTimeMillis() + PIN_MILLIS;
      if (!parts.sessions.isCongested()) {
        parts.randomWalks.onMerged(link);
      }
    }
    parts.activeView.evictForLink(link);
    parts.maintenance.requestMaintenance();
  }

  void onLinkChanged(ActiveLink link) {
    parts.activeView.markChanged(link);
    parts.heartbeats.sendHeartbeats(link.session);
    listener.onLinkUp(getStatus(link));
    getNeighborListener().onNeighborChanged(link);
    parts.maintenance.requestMaintenance();
  }

  void onSessionClosed(Session session) {
    parts.pending.onSessionClosed(session);
    parts.dialer.onSessionClosed(session);
    parts.contactService.onSessionClosed(session);
    ActiveLink link = parts.activeView.removeLink(session);
    if (link == null) {
      return;
    }
    // Other neighbors may list a dead peer until their next heartbeat.
    parts.walker.avoidMember(
        link.getPeer(), SessionTable.HEARTBEAT_MILLIS + Maintenance.TICK_MILLIS);
    listener.onLinkDown(link.getPeer());
    getNeighborListener().onNeighborDown(link);
    if (parts.activeView.isEmpty() && state == Membership.State.CONNECTED) {
      setState(Membership.State.JOINING);
    }
    parts.maintenance.requestMaintenance();
  }

  void setState(Membership.State next) {
    if (next != state) {
      state = next;
      listener.onStateChanged(next);
    }
  }

  Membership.LinkStatus getStatus(ActiveLink link) {
    return new Membership.LinkStatus(
        link.getPeer(),
        link.brokerName,
        link.isRelayed(),
        Scopes.getSharedChannels(parts.self.getDescriptor(), link.getDescriptor()),
        link.getRoundTripMillis());
  }

  Neighbor.Listener getNeighborListener() {
    return Objects.requireNonNull(neighborListener, "start has not been called");
  }
}
