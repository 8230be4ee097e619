package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.FailureDetector;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.ProcessClock;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.membership.Membership.LinkStatus;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.RouteDialer;
import io.balticrelay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes each link from its opening to its end, and reports it. The application learns of it with
 * the peer's first frame, and the data plane once its ends have compared revocations.
 */
final class LinkLifecycle implements SessionTable.Listener, RevocationExchange.Listener {
  /** The rest of the membership. */
  interface Listener {
    Neighbor.Listener getDataPlane();

    /** Reports that a link has opened, has closed, or has other scopes. */
    void onViewChanged();

    void onLinkConfirmed();

    void onLinkAnnounced(ActiveLink link);
  }

  private final LocalMember self;
  private final ActiveView activeView;
  private final HeartbeatExchange heartbeats;
  private final AccessControl access;
  private final RouteDialer dialer;
  private final Membership.Listener application;
  private final Listener listener;

  LinkLifecycle(
      LocalMember self,
      ActiveView activeView,
      HeartbeatExchange heartbeats,
      AccessControl access,
      RouteDialer dialer,
      Membership.Listener application,
      Listener listener) {
    this.self = self;
    this.activeView = activeView;
    this.heartbeats = heartbeats;
    this.access = access;
    this.dialer = dialer;
    this.application = application;
    this.listener = listener;
  }

  ActiveLink openLink(Session session, String brokerName) {
    ActiveLink link = new ActiveLink(session, brokerName, self.getTimeMillis());
    activeView.addLink(link);
    listener.onViewChanged();
    heartbeats.sendHeartbeat(session, Heartbeat.Kind.UNSOLICITED);
    access.getExchange().compareLink(link);
    return link;
  }

  @Override
  public void onLinkConfirmed(Session session) {
    ActiveLink link = activeView.findLink(session);
    if (link != null) {
      listener.onLinkConfirmed();
      reportLink(link);
    }
  }

  private void reportLink(ActiveLink link) {
    if (link.session.isConfirmed()) {
      application.onLinkUp(getStatus(link));
    }
  }

  /** Reports the links whose shared channels this member's new descriptor changes. */
  void onChannelsChanged() {
    for (ActiveLink link : activeView.getLinks()) {
      List<ChannelId> previous = getVisibleChannels(link);
      if (activeView.updateSharedChannels(link) && !previous.equals(getVisibleChannels(link))) {
        reportLink(link);
      }
    }
  }

  LinkStatus getStatus(ActiveLink link) {
    return new LinkStatus(
        link.getPeer(),
        link.brokerName,
        link.isRelayed(),
        getVisibleChannels(link),
        link.getRoundTripMillis());
  }

  private static List<ChannelId> getVisibleChannels(ActiveLink link) {
    List<ChannelId> channels = new ArrayList<>(link.sharedChannels);
    channels.removeIf(ChannelId::isDerivedScope);
    return channels;
  }

  @Override
  public void onDescriptorReceived(Session session, @Nullable PeerDescriptor previous) {
    ActiveLink link = activeView.findLink(session);
    if (link == null) {
      return;
    }
    PeerDescriptor peer = link.getDescriptor();
    if (previous != null
        && (previous.natType() != peer.natType() || !previous.channels().equals(peer.channels()))) {
      activeView.recordChange(link);
      if (activeView.updateSharedChannels(link) || previous.natType() != peer.natType()) {
        link.retainScopes(peer);
        heartbeats.sendHeartbeat(session, Heartbeat.Kind.UNSOLICITED);
        reportLink(link);
        listener.onViewChanged();
      }
      if (link.isAnnounced) {
        listener.getDataPlane().onNeighborChanged(link);
      }
    } else if (previous != null
        && (previous.uplinkClass() != peer.uplinkClass()
            || !previous.nonHolderChannels().equals(peer.nonHolderChannels()))) {
      activeView.recordChange(link);
    }
    access.getExchange().compareLink(link);
  }

  @Override
  public void onWritable(Session session) {
    access.getExchange().onWritable(session);
    ActiveLink link = activeView.findLink(session);
    if (link != null && link.isAnnounced) {
      listener.getDataPlane().onWritable(link);
    }
  }

  @Override
  public void onSessionClosed(Session session) {
    ActiveLink link = activeView.findLink(session);
    if (link == null) {
      return;
    }
    activeView.removeLink(link);
    access.getExchange().removeLink(link);
    if (session.isConfirmed()) {
      application.onLinkDown(link.getPeer());
    }
    listener.onViewChanged();
    if (!session.getFailureDetector().isUnconfirmed()) {
      // Other neighbors may list a dead peer until their next heartbeat.
      dialer.avoidMember(
          link.getPeer(), FailureDetector.MIN_INTERVAL_MILLIS + ProcessClock.TICK_MILLIS);
    }
    if (link.isAnnounced) {
      listener.getDataPlane().onNeighborDown(link);
    }
  }

  @Override
  public void onLinkReady(ActiveLink link) {
    listener.getDataPlane().onNeighborUp(link);
    listener.onLinkAnnounced(link);
  }

  @Override
  public void onDataFrame(ActiveLink link, Frame frame) {
    if (frame.getPayloadCount() > 0 && !self.getDescriptor().isLaptop()) {
      heartbeats.recordPayload();
    }
    listener.getDataPlane().onFrame(link, frame);
  }

  @Override
  public void onRevocations(Session sender, List<Revocation> received) {
    access.onRevocations(sender, received);
  }

  @Override
  public void onViolation(Session sender, String reason) {
    access.rejectSession(sender, reason);
  }
}
