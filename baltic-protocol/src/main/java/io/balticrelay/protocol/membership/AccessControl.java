package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.message.SetSummary;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.signaling.TicketExchange;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides who may be connected: it drops the members that are revoked or violate the protocol. */
final class AccessControl {
  private static final int MAX_REJECTED_COUNT = 1024;

  private final LocalMember self;
  private final SessionTable sessions;
  private final RevocationSet revocations;
  private final Membership.Listener listener;
  private final ExpiringSet<MemberId> rejectedMembers;
  private @Nullable RevocationExchange exchange;

  /** The size of the set when a peer last reported an equal one. The set only grows. */
  private long confirmedCount;

  private boolean hasReceivedNotice;

  AccessControl(
      LocalMember self,
      SessionTable sessions,
      RevocationSet revocations,
      Membership.Listener listener) {
    this.self = self;
    this.sessions = sessions;
    this.revocations = revocations;
    this.listener = listener;
    rejectedMembers = new ExpiringSet<>(self.getScheduler(), MAX_REJECTED_COUNT);
  }

  /** Registers the handlers. {@code links} gets each link once it has compared revocations. */
  void start(FrameDispatcher dispatcher, RevocationExchange.Listener links) {
    exchange = new RevocationExchange(self, sessions, revocations, links);
    dispatcher.setConnectionObserver(this::notifyIfRevoked);
    dispatcher.setDataHandler(exchange::onDataFrame);
    dispatcher.registerHandler(RevocationStep.class, exchange::onStep);
    dispatcher.registerHandler(RevocationNotice.class, this::onNotice);
  }

  private void onNotice(Session sender, RevocationNotice notice) {
    onRevocations(sender, notice.revocations());
    hasReceivedNotice |=
        isRevoked(self.getId())
            && notice.revocations().stream().anyMatch(each -> each.member().equals(self.getId()));
  }

  /**
   * Returns whether a peer has returned this device's revocation, and peers had all others before.
   * Such a peer closes the link instead of reporting its set.
   */
  boolean isOwnRevocationConfirmed() {
    return hasReceivedNotice && revocations.getSummary().count() <= confirmedCount + 1;
  }

  /** Returns whether the peer of one of {@code links} has reported this set, and records that. */
  boolean recordConfirmation(Iterable<ActiveLink> links) {
    SetSummary summary = revocations.getSummary();
    for (ActiveLink link : links) {
      if (link.getDescriptor().revocations().equals(summary)
          && (!self.isRetiring() || link.session.isRetirementAcknowledged())) {
        confirmedCount = summary.count();
        return true;
      }
    }
    return false;
  }

  RevocationExchange getExchange() {
    return Objects.requireNonNull(exchange, "start has not been called");
  }

  SetSummary getRevocationSummary() {
    return revocations.getSummary();
  }

  boolean isRevoked(MemberId member) {
    return revocations.findRevocation(member) != null;
  }

  boolean isBlocked(MemberId member) {
    return isRevoked(member) || rejectedMembers.contains(member);
  }

  void onTick() {
    getExchange().onTick();
    if (!revocations.saveRevocations()) {
      self.incrementCounter(Counter.REVOCATION_WRITE_FAILURES);
    }
  }

  void rejectSession(Session session, String reason) {
    self.incrementCounter(Counter.PEERS_REJECTED);
    rejectedMembers.add(session.getPeer(), TicketExchange.REJECTION_MILLIS);
    listener.onPeerRejected(session.getPeer(), reason);
    sessions.closeSession(session);
  }

  void applyRevocation(Revocation revocation) {
    onMembersRevoked(revocations.addRevocations(List.of(revocation)), null);
  }

  void onRevocations(Session sender, List<Revocation> received) {
    List<MemberId> members;
    try {
      members = revocations.addRevocations(received);
    } catch (IllegalArgumentException e) {
      rejectSession(sender, String.valueOf(e.getMessage()));
      return;
    }
    onMembersRevoked(members, sender);
  }

  private void onMembersRevoked(List<MemberId> members, @Nullable Session sender) {
    if (members.isEmpty()) {
      return;
    }
    for (Session session : new ArrayList<>(sessions.getAll())) {
      if (isRevoked(session.getPeer())) {
        notifyIfRevoked(session.getConnection());
        sessions.closeSession(session);
      }
    }
    PeerDescriptor own = self.getDescriptor();
    self.setDescriptor(
        new PeerDescriptor(
            own.id(),
            own.deviceClass(),
            own.natType(),
            own.channels(),
            revocations.getSummary(),
            own.uplinkClass(),
            own.nonHolderChannels()));
    for (MemberId member : members) {
      listener.onMemberRevoked(member);
    }
    getExchange().onSetChanged(members, sender);
  }

  /** Sends a revoked peer the proof of its revocation, before its connection is closed. */
  private void notifyIfRevoked(Connection connection) {
    Revocation revocation = revocations.findRevocation(connection.getPeer());
    if (revocation != null) {
      connection.sendFrame(
          new Hello(self.getDescriptor().withChannels(List.of()), self.getIncarnation()));
      connection.sendFrame(new RevocationNotice(List.of(revocation)));
    }
  }
}
