package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Answer;
import io.balticrelay.protocol.handshake.LinkOpen;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.handshake.RelayRequest;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.UnknownFrame;
import java.util.List;

/** Passes the transport's events to the parts of the membership, and data frames to messaging. */
final class FrameRouter implements Transport.Listener {
  private final MembershipParts parts;
  private final Neighbor.Listener neighborListener;

  FrameRouter(MembershipParts parts, Neighbor.Listener neighborListener) {
    this.parts = parts;
    this.neighborListener = neighborListener;
  }

  @Override
  public void onConnected(Connection connection) {
    if (parts.linkEvents.getState() == Membership.State.OFFLINE
        || parts.blocklist.isBlocked(connection.getPeer())) {
      connection.close();
      onClosed(connection);
    } else if (!parts.pending.onConnected(connection) && !parts.dialer.onConnected(connection)) {
      acceptSignaling(connection);
    }
  }

  private void acceptSignaling(Connection connection) {
    if (connection.getPeer().equals(parts.self.getId())
        || !parts.contactService.hasRoomForConnection()
        || !parts.natDiscovery.onUnsolicitedConnection(connection.getRemoteAddress())) {
      connection.close();
      return;
    }
    parts.descriptors.applyNatType();
    parts.sessions.openSession(connection, Session.Role.SIGNALING, false, false);
  }

  @Override
  public void onClosed(Connection connection) {
    Session session = parts.sessions.findByConnection(connection);
    if (session != null) {
      parts.sessions.closeSession(session);
    } else {
      parts.pending.onClosed(connection);
      parts.dialer.onClosed(connection);
    }
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    Session session = parts.sessions.findByConnection(connection);
    if (session == null) {
      return;
    }
    parts.sessions.renewLease(session);
    PeerDescriptor peer = session.getDescriptor();
    if (frame.getLane() != Lane.CONTROL) {
      deliverData(session, frame);
    } else if (!session.tryAcquireFrame(parts.self.getTimeMillis())) {
      parts.sessions.closeSession(session);
    } else if (frame instanceof UnknownFrame) {
      return;
    } else if (frame instanceof Hello hello) {
      onHello(session, hello);
    } else if (peer == null) {
      parts.sessions.closeSession(session);
    } else if (frame instanceof Heartbeat heartbeat) {
      parts.heartbeats.onHeartbeat(session, peer, heartbeat);
    } else if (!routeSignalingFrame(session, peer, frame)
        && session.getRole() == Session.Role.LINK) {
      routeLinkFrame(session, frame);
    }
  }

  private void deliverData(Session session, Frame frame) {
    if (session.getRole() != Session.Role.LINK && !parts.pending.acceptPromotion(session, null)) {
      parts.sessions.closeSession(session);
      return;
    }
    ActiveLink link = parts.activeView.findLink(session.getPeer());
    if (link != null) {
      neighborListener.onFrame(link, frame);
    }
  }

  private void onHello(Session session, Hello hello) {
    PeerDescriptor peer = hello.descriptor();
    if (!peer.id().equals(session.getPeer())) {
      parts.sessions.closeSession(session);
      return;
    }
    PeerDescriptor previous = session.getDescriptor();
    session.setDescriptor(peer);
    parts.directory.addPeer(session);
    if (hello.observedAddress() != null) {
      parts.natDiscovery.onObservation(session, hello.observedAddress());
      parts.descriptors.applyNatType();
    }
    ActiveLink link = parts.activeView.findLink(peer.id());
    if (link != null
        && link.session.equals(session)
        && previous != null
        && (previous.natType() != peer.natType() || !previous.channels().equals(peer.channels()))) {
      parts.linkEvents.onLinkChanged(link);
    }
  }

  /** Handles the frames that any connection may carry. Returns false for the others. */
  private boolean routeSignalingFrame(Session session, PeerDescriptor peer, Frame frame) {
    MemberId ownId = parts.self.getId();
    if (frame instanceof Offer offer) {
      if (offer.target().equals(ownId)) {
        parts.answerer.onOffer(session, offer);
      } else {
        parts.broker.forwardOffer(session, offer);
      }
    } else if (frame instanceof Answer answer) {
      if (answer.target().equals(ownId)) {
        parts.offerer.onAnswer(session, answer);
      } else {
        parts.broker.forwardAnswer(session, answer);
      }
    } else if (frame instanceof Refusal refusal) {
      if (refusal.target().equals(ownId)) {
        parts.offerer.onRefusal(session, refusal);
      } else {
        parts.broker.forwardRefusal(session, refusal);
      }
    } else if (frame instanceof LinkOpen open) {
      if (session.getRole() != Session.Role.LINK
          && !parts.pending.acceptPromotion(session, open.nonce())) {
        parts.sessions.closeSession(session);
      }
    } else if (frame instanceof RelayRequest request) {
      parts.broker.openRelay(session, request);
    } else if (frame instanceof Join join) {
      if (parts.self.getDescriptor().isPublic()) {
        parts.contactService.onJoin(session, peer, join);
        parts.heartbeats.sendHeartbeats(session);
      }
    } else if (frame instanceof JoinReply reply) {
      onJoinReply(session, reply);
    } else {
      return false;
    }
    return true;
  }

  private void onJoinReply(Session session, JoinReply reply) {
    Join.Purpose purpose = parts.dialer.onJoinReply(session, reply);
    if (purpose == null) {
      return;
    }
    parts.backgroundDialer.onJoinReply(session, purpose, reply);
    if (parts.relays.isPunchingFailing()) {
      // Peers that a punch could not reach may now be reached through this contact as a relay.
      parts.walker.forgetFailures();
    }
    parts.maintenance.requestMaintenance();
  }

  private void routeLinkFrame(Session session, Frame frame) {
    if (frame instanceof ViewUpdate update) {
      session.confirmLink();
      session.updateView(update.added(), update.removed());
      parts.maintenance.onCandidatesChanged();
    } else if (frame instanceof Disconnect disconnect) {
      parts.walker.avoidMember(session.getPeer(), disconnect.retryAfterMillis());
      parts.sessions.closeSession(session);
    } else if (frame instanceof Search search && isSentBy(session, search.path())) {
      parts.search.onSearch(search);
    } else if (frame instanceof ForwardJoin request && isSentBy(session, request.path())) {
      parts.randomWalks.onForwardJoin(request);
    } else if (frame instanceof Shuffle request && isSentBy(session, request.path())) {
      parts.randomWalks.onShuffle(request);
    } else if (frame instanceof PathReply reply) {
      onPathReply(session, reply);
    } else if (frame instanceof ContactMove move) {
      parts.directory.addAndAnnounce(move.contact());
      parts.directory.trimEntries();
    } else if (frame instanceof RevocationList list) {
      onRevocations(session, list);
    }
  }

  /** Returns whether {@code path} ends at the sender, and has room for this member. */
  private static boolean isSentBy(Session session, List<MemberId> path) {
    return !path.isEmpty()
        && path.size() < Route.MAX_LENGTH
        && path.get(path.size() - 1).equals(session.getPeer());
  }

  private void onPathReply(Session session, PathReply reply) {
    int ownIndex = reply.path().indexOf(parts.self.getId());
    if (ownIndex < 0 || reply.path().indexOf(session.getPeer()) != ownIndex + 1) {
      return;
    }
    if (ownIndex > 0) {
      parts.activeView.sendTowardsOrigin(reply);
      return;
    }
    List<Route> routes = reply.getRoutesFromOrigin();
    switch (reply.request()) {
      case FORWARD_JOIN ->
          routes.forEach(route -> parts.randomWalks.onForwardJoinReply(reply.scope(), route));
      case SEARCH -> parts.search.onReply(reply);
      case SHUFFLE -> routes.forEach(parts.passiveView::addRoute);
    }
  }

  private void onRevocations(Session session, RevocationList list) {
    if (list.revocations().isEmpty()) {
      parts.blocklist.onSetHash(session, list.setHash());
      return;
    }
    try {
      parts.blocklist.applyRevocations(list.revocations());
    } catch (IllegalArgumentException e) {
      parts.blocklist.rejectMember(session.getPeer());
      parts.sessions.closeSession(session);
    }
  }
}
