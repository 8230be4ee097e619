package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The valid tickets. Each ends exactly once, by its connection, a refusal or its timeout, and is
 * forgotten then; so a reused, expired or pre-restart ticket matches nothing here.
 */
public final class PendingHandshakes {
  private static final int SMOOTHING_SAMPLE_COUNT = 4;

  /** Bounds how long a dead broker or target can delay the next attempt. */
  private static final int MAX_USUAL_MILLIS = 2000;

  private static final int SAMPLE_LIFETIME_MILLIS = 60_000;

  private final LocalMember self;
  private final SessionTable sessions;
  private final RelaySelector relays;
  private final BiConsumer<Session, Handshake> linkListener;
  private final Map<Long, Handshake> handshakesByNonce = new LinkedHashMap<>();

  private long usualMillis;
  private long sampleMillis;

  /** Creates a table that calls {@code linkListener} for each new link, at either end. */
  public PendingHandshakes(
      LocalMember self,
      SessionTable sessions,
      RelaySelector relays,
      BiConsumer<Session, Handshake> linkListener) {
    this.self = self;
    this.sessions = sessions;
    this.relays = relays;
    this.linkListener = linkListener;
  }

  public int size() {
    return handshakesByNonce.size();
  }

  /**
   * Returns the smoothed duration of the handshakes that have succeeded, or 0 if none is recent.
   * Unlike a round-trip time, it includes the time for which starved processes did not run.
   */
  public long getUsualMillis() {
    return self.getTimeMillis() - sampleMillis < SAMPLE_LIFETIME_MILLIS
        ? Math.min(MAX_USUAL_MILLIS, usualMillis)
        : 0;
  }

  void addHandshake(Handshake handshake, long timeoutMillis) {
    handshake.startMillis = self.getTimeMillis();
    handshakesByNonce.put(handshake.offer.nonce(), handshake);
    handshake.timeout =
        self.getPorts().scheduler().schedule(timeoutMillis, () -> expireHandshake(handshake));
  }

  @Nullable Handshake findHandshake(long nonce) {
    return handshakesByNonce.get(nonce);
  }

  /** Returns a snapshot of the handshakes that match {@code filter}. */
  List<Handshake> selectHandshakes(Predicate<Handshake> filter) {
    List<Handshake> selected = new ArrayList<>(0);
    for (Handshake handshake : handshakesByNonce.values()) {
      if (filter.test(handshake)) {
        selected.add(handshake);
      }
    }
    return selected;
  }

  /** Returns whether a link to {@code peer} is being set up, by either end. */
  public boolean isLinkPending(MemberId peer) {
    for (Handshake handshake : handshakesByNonce.values()) {
      // An invite may wait for minutes, and must not keep a broker from linking the two.
      if (handshake.broker != null
          && handshake.getPurpose() != Offer.Purpose.TRANSIT
          && handshake.getPeerId().equals(peer)) {
        return true;
      }
    }
    return false;
  }

  /** Returns how many slots of the active view are reserved for accepted offers. */
  public int countReservedSlots(Predicate<PeerDescriptor> filter) {
    return selectHandshakes(
            handshake ->
                !handshake.isOfferer
                    && handshake.getPurpose() != Offer.Purpose.TRANSIT
                    && filter.test(handshake.offer.offerer()))
        .size();
  }

  /** Returns whether a handshake still needs {@code session}, as its broker or as its link. */
  public boolean isInUse(Session session) {
    return !selectHandshakes(
            handshake ->
                handshake.connection == null
                    && (session.equals(handshake.broker)
                        || handshake.getPeerId().equals(session.getPeer())))
        .isEmpty();
  }

  /** Starts to punch towards {@code remote}, or towards {@code relay} if it is not null. */
  void openConnection(Handshake handshake, Endpoint remote, @Nullable InetSocketAddress relay) {
    handshake.isRelayed = relay != null;
    handshake.connection =
        self.getPorts()
            .transport()
            .openLink(
                new Ticket(
                    handshake.offer.nonce(),
                    handshake.getPeerId(),
                    relay == null
                        ? remote.addresses().stream()
                            .map(Candidate::createDirect)
                            .collect(Collectors.toList())
                        : List.of(new Candidate(Candidate.Kind.RELAY, relay)),
                    handshake.isOfferer));
  }

  /** Completes the handshake that opened {@code connection}. Returns false if there is none. */
  public boolean onConnected(Connection connection) {
    for (Handshake handshake :
        selectHandshakes(candidate -> connection.equals(candidate.connection))) {
      if (!connection.getPeer().equals(handshake.getPeerId())) {
        failHandshake(handshake, null);
        return true;
      }
      removeHandshake(handshake);
      Session.Role role =
          handshake.getPurpose() == Offer.Purpose.TRANSIT
              ? Session.Role.TRANSIT
              : Session.Role.LINK;
      Session session =
          sessions.openSession(connection, role, handshake.isOfferer, handshake.isRelayed);
      if (!handshake.isRelayed) {
        relays.recordPunch(Objects.requireNonNull(handshake.peer), true);
      }
      completeHandshake(handshake, session);
      return true;
    }
    return false;
  }

  public void onClosed(Connection connection) {
    failAll(handshake -> connection.equals(handshake.connection));
  }

  /** Fails the unanswered offers that {@code session} carried. */
  public void onSessionClosed(Session session) {
    failAll(handshake -> handshake.peer == null && session.equals(handshake.broker));
  }

  /**
   * Turns an auxiliary connection into the link that this member has answered an offer for.
   *
   * @param nonce null if a frame of another lane has overtaken the {@link LinkOpen}
   * @return false if no such ticket is valid
   */
  public boolean acceptPromotion(Session session, @Nullable Long nonce) {
    for (Handshake handshake :
        selectHandshakes(
            candidate ->
                !candidate.isOfferer
                    && candidate.connection == null
                    && candidate.getPeerId().equals(session.getPeer()))) {
      if (nonce == null || nonce == handshake.offer.nonce()) {
        promoteSession(handshake, session);
        return true;
      }
    }
    return false;
  }

  void promoteSession(Handshake handshake, Session session) {
    removeHandshake(handshake);
    sessions.promoteSession(session);
    completeHandshake(handshake, session);
  }

  public void failAll(Predicate<Handshake> filter) {
    for (Handshake handshake : selectHandshakes(filter)) {
      failHandshake(handshake, null);
    }
  }

  void failHandshake(Handshake handshake, @Nullable Refusal refusal) {
    if (!removeHandshake(handshake)) {
      return;
    }
    if (handshake.connection != null) {
      handshake.connection.close();
    }
    if (handshake.callback != null) {
      handshake.callback.onFailed(refusal);
    }
  }

  private void expireHandshake(Handshake handshake) {
    if (handshake.isOfferer) {
      self.incrementCounter(MembershipCounter.HANDSHAKES_TIMED_OUT);
      if (handshake.peer != null && handshake.connection != null && !handshake.isRelayed) {
        self.incrementCounter(MembershipCounter.PUNCH_FAILURES);
        relays.recordPunch(handshake.peer, false);
      }
    }
    failHandshake(handshake, null);
  }

  private void completeHandshake(Handshake handshake, Session session) {
    if (handshake.broker != null) {
      long previousMillis = getUsualMillis();
      sampleMillis = self.getTimeMillis();
      long durationMillis = self.getTimeMillis() - handshake.startMillis;
      usualMillis =
          previousMillis
              + (durationMillis - previousMillis)
                  / (previousMillis == 0 ? 1 : SMOOTHING_SAMPLE_COUNT);
    }
    if (session.getDescriptor() == null) {
      session.setDescriptor(Objects.requireNonNull(handshake.peer));
    }
    if (session.getRole() == Session.Role.LINK) {
      linkListener.accept(session, handshake);
    }
    if (handshake.callback != null) {
      self.incrementCounter(MembershipCounter.HANDSHAKES_COMPLETED);
      handshake.callback.onConnected(session);
    }
  }

  private boolean removeHandshake(Handshake handshake) {
    if (handshake.timeout != null) {
      handshake.timeout.cancel();
    }
    return handshakesByNonce.remove(handshake.offer.nonce(), handshake);
  }
}
