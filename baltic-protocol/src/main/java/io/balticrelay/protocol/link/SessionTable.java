package io.balticrelay.protocol.link;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * All established connections: for each peer at most one link and one auxiliary (signaling or
 * transit) connection. A newer connection replaces the older one of its kind, so a restarted peer
 * does not wait for its old lease.
 */
public final class SessionTable {
  private static final int MAX_CONTROL_QUEUE_BYTES = 1 << 20;
  private static final int INITIATOR_IDLE_MILLIS = 1500;
  private static final int ACCEPTOR_IDLE_MILLIS = 20_000;

  /** Receives the events of all sessions. */
  public interface Listener {
    default void onSessionOpened(Session session) {}

    default void onLinkConfirmed(Session session) {}

    /** Reports a {@link Hello}; {@code previous} is the ticket's descriptor or an earlier one. */
    default void onDescriptorReceived(Session session, @Nullable PeerDescriptor previous) {}

    default void onPathChanged(Session session) {}

    default void onWritable(Session session) {}

    default void onSessionClosed(Session session) {}

    /** Returns whether {@code session} must stay open although it is idle or surplus. */
    default boolean isInUse(Session session) {
      return false;
    }
  }

  private final LocalMember self;
  private final List<Listener> listeners = new ArrayList<>();
  private final Map<Connection, Session> sessionsByConnection = new LinkedHashMap<>();
  private final Map<MemberId, Session> links = new HashMap<>();
  private final Map<MemberId, Session> auxiliaries = new LinkedHashMap<>();

  public SessionTable(LocalMember self) {
    this.self = self;
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  void notifyListeners(Consumer<Listener> event) {
    listeners.forEach(event);
  }

  /** Registers an established connection, and greets the {@code peer} that a ticket may name. */
  public Session openSession(
      Connection connection,
      Session.Role role,
      boolean isInitiator,
      @Nullable PeerDescriptor peer) {
    Session session = new Session(self, connection, role, isInitiator);
    if (peer != null) {
      session.setDescriptor(peer);
    }
    keepOpen(session);
    sessionsByConnection.put(connection, session);
    registerSession(session);
    session.sendHello(true);
    notifyListeners(listener -> listener.onSessionOpened(session));
    return session;
  }

  /** Replaces this member's descriptor, and tells every peer. */
  public void publishDescriptor(PeerDescriptor descriptor) {
    self.setDescriptor(descriptor);
    getAll().forEach(session -> session.sendHello(false));
  }

  /** Returns false if {@code received} is invalid, or describes another than the peer. */
  boolean acceptHello(Session session, Hello received) {
    Hello previousHello = session.getHello();
    Hello hello =
        received.isDelta() && previousHello != null
            ? received.toggleChannels(previousHello)
            : received;
    if (hello.isDelta()
        || hello.descriptor().channels().size() > PeerDescriptor.MAX_CHANNEL_COUNT
        || !hello.descriptor().id().equals(session.getPeer())) {
      return false;
    }
    PeerDescriptor previous = session.getDescriptor();
    session.setHello(hello);
    // A reply is required for Session.isRetirementAcknowledged.
    session.sendHello(hello.isRetiring() && previousHello != null && !previousHello.isRetiring());
    notifyListeners(listener -> listener.onDescriptorReceived(session, previous));
    return true;
  }

  /** Postpones the idle timeout of an auxiliary connection. Its initiator normally closes it. */
  public void keepOpen(Session session) {
    session.keepOpenUntil(
        self.getTimeMillis()
            + (session.isInitiator() ? INITIATOR_IDLE_MILLIS : ACCEPTOR_IDLE_MILLIS));
  }

  /** Turns an auxiliary connection into the link to its peer. */
  public void promoteSession(Session session) {
    auxiliaries.remove(session.getPeer(), session);
    session.promoteToLink();
    registerSession(session);
  }

  /** Records a frame that the peer sends only if {@code session} is a link at its end too. */
  public void confirmLink(Session session) {
    if (session.getRole() == Session.Role.LINK && !session.isConfirmed() && !session.isClosed()) {
      session.markConfirmed();
      notifyListeners(listener -> listener.onLinkConfirmed(session));
    }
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
    notifyListeners(listener -> listener.onSessionClosed(session));
  }

  public @Nullable Session findByConnection(Connection connection) {
    return sessionsByConnection.get(connection);
  }

  /** Returns a connection to {@code peer}, one that is alive if possible, or null. */
  public @Nullable Session findByPeer(MemberId peer) {
    // An auxiliary connection beside a link is the newer one, often from a restarted process.
    Session link = links.get(peer);
    Session auxiliary = auxiliaries.get(peer);
    return link == null || (auxiliary != null && auxiliary.isAlive()) ? auxiliary : link;
  }

  public @Nullable Session findLink(MemberId peer) {
    return links.get(peer);
  }

  public @Nullable Session findAuxiliary(MemberId peer) {
    return auxiliaries.get(peer);
  }

  /** Returns whether {@code peer} has a link that is alive. A suspected one may be replaced. */
  public boolean isLinked(MemberId peer) {
    Session link = links.get(peer);
    return link != null && link.isAlive();
  }

  /** Returns whether another link of this member runs in a tunnel through {@code session}. */
  public boolean isRelayOfOwnLink(Session session) {
    Connection carrier = session.getConnection();
    return carrier.isCarryingTunnel()
        && links.values().stream()
            .anyMatch(
                link ->
                    !link.equals(session)
                        && link.isRelayed()
                        && link.getConnection()
                            .getRemoteAddress()
                            .equals(carrier.getRemoteAddress()));
  }

  /** Returns whether a handshake, a dial or another link depends on {@code session}. */
  public boolean isInUse(Session session) {
    return session.getConnection().isCarryingTunnel()
        || listeners.stream().anyMatch(listener -> listener.isInUse(session));
  }

  /** Returns a live view, which closing a session modifies. */
  public Collection<Session> getAll() {
    return sessionsByConnection.values();
  }

  /** Returns a live view, which closing a session modifies. */
  public Collection<Session> getAuxiliaries() {
    return auxiliaries.values();
  }

  /**
   * Closes the connections that are silent, idle or not read by their peer, and samples congestion.
   */
  public void onTick() {
    for (Session session : new ArrayList<>(getAll())) {
      if (session.isExpired()
          || session.getConnection().getQueuedBytes(Lane.CONTROL) > MAX_CONTROL_QUEUE_BYTES) {
        self.incrementCounter(Counter.LEASES_EXPIRED);
        closeSession(session);
      } else if (session.isIdle() && !isInUse(session)) {
        closeSession(session);
      }
    }
    CongestionMonitor congestion = self.getCongestion();
    boolean wasCongested = congestion.isCongested();
    congestion.addSample(
        self.getTransport().getUplinkStatus(),
        self.getTransport().takeInboundLossPercent(),
        getAll());
    if (!wasCongested && congestion.isCongested()) {
      self.incrementCounter(Counter.CONGESTION_PERIODS);
    }
  }
}
