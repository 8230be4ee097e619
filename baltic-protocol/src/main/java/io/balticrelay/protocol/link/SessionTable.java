package io.balticrelay.protocol.link;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All established connections: for each peer at most one link and one auxiliary (signaling or
 * transit) connection. A newer connection replaces the older one of its kind, so a restarted peer
 * does not wait for its old lease.
 */
public final class SessionTable {
  /** The period of heartbeats, which cost more packets than anything else on most links. */
  public static final int HEARTBEAT_MILLIS = 2000;

  /** The silence after which a connection is dropped, before allowing for the round trip. */
  public static final int LEASE_MILLIS = 5000;

  /** Allows for the retransmissions of one heartbeat, and for a late timer at its sender. */
  private static final int RESPONSIVE_MILLIS = HEARTBEAT_MILLIS + 1200;

  /** The lease while either end is congested: a new link would cost it more than waiting does. */
  private static final int CONGESTED_LEASE_MILLIS = 12_000;

  /**
   * The lease of a hub's links. When its access link collapses, retransmissions back off for this
   * long, and its neighbors cannot be told in time.
   */
  private static final int HUB_LEASE_MILLIS = 20_000;

  private static final int MAX_LEASE_EXTENSION_MILLIS = 4000;
  private static final int MAX_CONTROL_QUEUE_BYTES = 1 << 20;
  private static final int INITIATOR_IDLE_MILLIS = 1500;
  private static final int ACCEPTOR_IDLE_MILLIS = 20_000;

  /** Receives the events of all sessions. */
  public interface Listener {
    default void onSessionOpened(Session session) {}

    /** Reports a {@link Hello}; {@code previous} is the ticket's descriptor or an earlier one. */
    default void onDescriptorReceived(Session session, @Nullable PeerDescriptor previous) {}

    default void onSessionClosed(Session session) {}

    /** Returns whether an auxiliary session must outlive its idle timeout. */
    default boolean isInUse(Session session) {
      return false;
    }
  }

  private final List<Listener> listeners = new ArrayList<>();
  private final LocalMember self;
  private final Consumer<Session> closeListener;
  private final CongestionMonitor congestion;
  private final Map<Connection, Session> sessionsByConnection = new LinkedHashMap<>();
  private final Map<MemberId, Session> links = new HashMap<>();
  private final Map<MemberId, Session> auxiliaries = new LinkedHashMap<>();

  /** Time beyond this is a stall of this process, and does not count as a peer's silence. */
  private long tickDueMillis;

  /** Creates a table that calls {@code closeListener} after any session has closed. */
  public SessionTable(LocalMember self, Consumer<Session> closeListener) {
    this.self = self;
    this.closeListener = closeListener;
    this.congestion = self.getCongestion();
  }

  public void setTickDueMillis(long tickDueMillis) {
    this.tickDueMillis = tickDueMillis;
  }

  /** Registers an established connection and greets its peer. */
  public Session openSession(
      Connection connection, Session.Role role, boolean isInitiator, boolean isRelayed) {
    Session session = new Session(this, connection, role, isInitiator, isRelayed);
    session.setReceiveMillis(self.getTimeMillis());
    keepOpen(session);
    sessionsByConnection.put(connection, session);
    registerSession(session);
    session.sendHello(self.getDescriptor());
    listeners.forEach(listener -> listener.onSessionOpened(session));
    return session;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public @Nullable Session findLink(MemberId peer) {
    return links.get(peer);
  }

  /** Returns whether {@code peer} has a link that is alive. A suspected one may be replaced. */
  public boolean isLinked(MemberId peer) {
    Session link = links.get(peer);
    return link != null && link.isAlive();
  }

  /** Returns false if {@code hello} describes another member than the authenticated one. */
  boolean acceptHello(Session session, Hello hello) {
    if (!hello.descriptor().id().equals(session.getPeer())) {
      return false;
    }
    PeerDescriptor previous = session.getDescriptor();
    session.setDescriptor(hello.descriptor());
    listeners.forEach(listener -> listener.onDescriptorReceived(session, previous));
    return true;
  }

  /** Postpones the idle timeout of an auxiliary connection. Its initiator normally closes it. */
  public void keepOpen(Session session) {
    session.keepOpenUntil(
        self.getTimeMillis()
            + (session.isInitiator() ? INITIATOR_IDLE_MILLIS : ACCEPTOR_IDLE_MILLIS));
  }

  public void promoteSession(Session session) {
    auxiliaries.remove(session.getPeer(), session);
    session.setRole(Session.Role.LINK);
    registerSession(session);
  }

  private void registerSession(Session session) {
    Map<MemberId, Session> table = session.getRole() == Session.Role.LINK ? links : auxiliaries;
    Session previous = table.get(session.getPeer());
    if (previous != null) {
      closeSession(previous);
    }
    table.put(session.getPeer(), session);
  }

  public void closeSession(Session session) {
    if (session.isClosed()) {
      return;
    }
    session.close();
    sessionsByConnection.remove(session.getConnection());
    links.remove(session.getPeer(), session);
    auxiliaries.remove(session.getPeer(), session);
    closeListener.accept(session);
    listeners.forEach(listener -> listener.onSessionClosed(session));
  }

  public @Nullable Session findByConnection(Connection connection) {
    return sessionsByConnection.get(connection);
  }

  /** Returns the connection to {@code peer} that was heard from last, or null. */
  public @Nullable Session findByPeer(MemberId peer) {
    Session link = links.get(peer);
    Session auxiliary = auxiliaries.get(peer);
    return link == null
            || (auxiliary != null && auxiliary.getReceiveMillis() > link.getReceiveMillis())
        ? auxiliary
        : link;
  }

  public @Nullable Session findAuxiliary(MemberId peer) {
    return auxiliaries.get(peer);
  }

  /** Returns a live view, which closing a session modifies. */
  public Collection<Session> getAll() {
    return sessionsByConnection.values();
  }

  /** Returns a live view, which closing a session modifies. */
  public Collection<Session> getAuxiliaries() {
    return auxiliaries.values();
  }

  /** Returns the direct, responsive connections to public members. */
  public List<Session> getPublicSessions() {
    List<Session> selected = new ArrayList<>();
    for (Session session : getAll()) {
      PeerDescriptor peer = session.getDescriptor();
      if (peer != null && peer.isPublic() && !session.isRelayed() && isResponsive(session)) {
        selected.add(session);
      }
    }
    return selected;
  }

  /** Renews the lease of {@code session}, on which a frame has arrived. */
  public void renewLease(Session session) {
    if (!isResponsive(session) && !session.isPeerCongested()) {
      congestion.recordResumption(sessionsByConnection.size());
    }
    session.setReceiveMillis(self.getTimeMillis());
  }

  /** Records that the data plane has found the access link overloaded. */
  public void recordCongestion() {
    congestion.recordCongestion();
  }

  /** Returns whether this member's own access link has lately been overloaded. */
  public boolean isCongested() {
    return congestion.isCongested();
  }

  /** Returns whether this member is a hub and is congested. */
  public boolean isCongestedHub() {
    return isCongested() && self.getDescriptor().isHub();
  }

  /** Returns whether {@code session} stays open only because of the long lease of a hub's links. */
  public boolean isDormant(Session session) {
    return getSilenceMillis(session) > getOrdinaryLeaseMillis(session) && isHubLink(session);
  }

  /** Returns whether {@code session} has no overdue heartbeat. */
  public boolean isResponsive(Session session) {
    return getSilenceMillis(session) < RESPONSIVE_MILLIS;
  }

  private long getSilenceMillis(Session session) {
    return Math.min(self.getTimeMillis(), tickDueMillis) - session.getReceiveMillis();
  }

  /** Returns whether {@code session} counts towards a target of links, or needs a replacement. */
  public boolean isDependable(Session session) {
    // A congested peer may itself be cut off.
    return !session.isPeerCongested()
        && (isCongested() ? !isDormant(session) : isResponsive(session));
  }

  private boolean isHubLink(Session session) {
    PeerDescriptor peer = session.getDescriptor();
    return session.getRole() == Session.Role.LINK
        && (self.getDescriptor().isHub() || (peer != null && peer.isHub()));
  }

  private int getLeaseMillis(Session session) {
    return isHubLink(session) ? HUB_LEASE_MILLIS : getOrdinaryLeaseMillis(session);
  }

  private int getOrdinaryLeaseMillis(Session session) {
    return isCongested() || session.isPeerCongested() ? CONGESTED_LEASE_MILLIS : LEASE_MILLIS;
  }

  /**
   * Closes the connections that are silent, idle, or not read by their peer, and tells peers their
   * new addresses.
   *
   * @param stallMillis how long this process did not run; frames of that time are still unread
   */
  public void expireSessions(long stallMillis, Predicate<Session> isInUse) {
    long nowMillis = self.getTimeMillis();
    for (Session session : new ArrayList<>(getAll())) {
      Connection connection = session.getConnection();
      if (stallMillis < LEASE_MILLIS) {
        session.setReceiveMillis(Math.min(nowMillis, session.getReceiveMillis() + stallMillis));
      }
      long overdueMillis = nowMillis - session.getReceiveMillis() - getLeaseMillis(session);
      if ((overdueMillis > 0
              && overdueMillis
                  > Math.min(MAX_LEASE_EXTENSION_MILLIS, connection.getRoundTripMillis()))
          || nowMillis > session.getConfirmationDeadlineMillis()
          || connection.getQueuedBytes(Lane.CONTROL) > MAX_CONTROL_QUEUE_BYTES) {
        self.incrementCounter(MembershipCounter.LEASES_EXPIRED);
        closeSession(session);
      } else if (session.getRole() != Session.Role.LINK
          && nowMillis > session.getExpiryMillis()
          && !isInUse.test(session)
          && listeners.stream().noneMatch(listener -> listener.isInUse(session))) {
        closeSession(session);
      } else if (session.hasPeerMoved()) {
        session.sendHello(self.getDescriptor());
      }
    }
  }
}
