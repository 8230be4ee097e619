package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.FrameDispatcher;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.Ticket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of tickets. Each handshake ends exactly once, by its connection, a refusal or its
 * timeout, and is forgotten then; so a reused, expired or pre-restart ticket matches nothing here.
 * No frame extends a timeout.
 */
public final class TicketExchange implements SessionTable.Listener {
  private static final int BASE_TIMEOUT_MILLIS = 4000;

  /** An offer and its answer take about two round trips, and the connection up to three. */
  private static final int HANDSHAKE_ROUND_TRIP_COUNT = 5;

  /** Allows for one lost punch. */
  private static final int RETRANSMISSION_MILLIS = 250;

  /** Bounds how long a dead broker or target can delay the next attempt. */
  private static final int MAX_SMOOTHED_MILLIS = 2000;

  private static final int MAX_PENDING_COUNT = 64;
  private static final int OFFERS_PER_SECOND = 50;
  private static final int MAX_RELAY_COUNT = 4;

  /** How long an answered nonce, a rejection and a handshake's duration are remembered. */
  private static final int MEMORY_MILLIS = 40_000;

  /** The membership's part in handshakes. */
  public interface Listener {
    /** Returns whether {@code member} is revoked or has violated the protocol. */
    boolean isBlocked(MemberId member);

    /** Returns null if the active view can accept {@code offer}. */
    @Nullable Refusal checkOffer(Offer offer);

    /**
     * Reports a new link, at either end.
     *
     * @param brokerName a member id, "self" or "invite"
     */
    void onLinkOpened(Session session, Offer.Purpose purpose, String brokerName);
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final PathSelector paths;
  private final Listener listener;
  private final Broker broker;
  private final PathUpgrader upgrader;
  private final Map<Long, Handshake> handshakesByNonce = new LinkedHashMap<>();
  private final ExpiringSet<Long> answeredNonces;
  private final RateLimiter offerLimiter =
      new RateLimiter(OFFERS_PER_SECOND, 2 * OFFERS_PER_SECOND);
  private int refusalCount;
  private long smoothedMillis;
  private long sampleMillis;

  public TicketExchange(
      LocalMember self,
      SessionTable sessions,
      FrameDispatcher dispatcher,
      PathSelector paths,
      Listener listener) {
    this.self = self;
    this.sessions = sessions;
    this.paths = paths;
    this.listener = listener;
    broker = new Broker(self, sessions);
    upgrader = new PathUpgrader(self, paths);
    answeredNonces =
        new ExpiringSet<>(self.getPorts().scheduler(), OFFERS_PER_SECOND * MEMORY_MILLIS / 1000);
    sessions.addListener(this);
    sessions.addListener(upgrader);
    dispatcher.registerHandler(Offer.class, this::onOffer);
    dispatcher.registerHandler(Answer.class, this::onAnswer);
    dispatcher.registerHandler(Refusal.class, this::onRefusal);
    dispatcher.registerHandler(LinkOpen.class, this::onLinkOpen);
    dispatcher.registerHandler(RelayOffer.class, this::onRelayOffer);
    dispatcher.registerHandler(PunchOffer.class, this::onPunchOffer);
    dispatcher.registerHandler(RelayRequest.class, broker::onRelayRequest);
    dispatcher.registerHandler(PunchRequest.class, upgrader::onPunchRequest);
  }

  public int getPendingCount() {
    return handshakesByNonce.size();
  }

  /** Returns how many slots of the active view are reserved for accepted offers. */
  public int countReservedSlots(Predicate<PeerDescriptor> filter) {
    return selectHandshakes(
            handshake ->
                !handshake.isOfferer
                    && !handshake.isTransit()
                    && filter.test(handshake.offer.offerer()))
        .size();
  }

  /** Returns whether a link to {@code peer} is being set up, by either end. */
  boolean isLinkPending(MemberId peer) {
    for (Handshake handshake : handshakesByNonce.values()) {
      // An invite may wait for minutes, and must not keep a broker from linking the two.
      if (handshake.broker != null
          && !handshake.isTransit()
          && handshake.getPeerId().equals(peer)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the smoothed duration of the handshakes that have succeeded, or 0 if none is recent.
   * Unlike a round-trip time, it includes the time for which starved processes did not run.
   */
  long getSmoothedMillis() {
    return self.getTimeMillis() - sampleMillis < MEMORY_MILLIS
        ? Math.min(MAX_SMOOTHED_MILLIS, smoothedMillis)
        : 0;
  }

  /** Returns the duration after which a handshake through {@code brokerSession} is overdue. */
  long getExpectedMillis(Session brokerSession) {
    long roundTripMillis = brokerSession.getConnection().getRoundTripMillis();
    return RETRANSMISSION_MILLIS
        + Math.max(2 * getSmoothedMillis(), HANDSHAKE_ROUND_TRIP_COUNT * roundTripMillis);
  }

  public void onTick() {
    upgrader.onTick();
  }

  // The offerer.

  /**
   * Sends an offer to {@code target} through {@code brokerSession}, which is the target's own
   * signaling connection if the target is a contact that no third member can broker.
   *
   * @param needsRelay whether the NAT types are known to rule out an ordinary punch
   */
  void sendOffer(
      Session brokerSession,
      MemberId target,
      boolean needsRelay,
      Offer.Purpose purpose,
      Handshake.Callback callback) {
    long nonce = self.getRandom().nextLong();
    Session existing = purpose == Offer.Purpose.TRANSIT ? null : sessions.findAuxiliary(target);
    boolean reusesConnection =
        existing != null && (existing.equals(brokerSession) || existing.isAlive());
    Relay relay =
        needsRelay && !reusesConnection ? allocateRelay(nonce, null, Set.of(target)) : null;
    int timeoutMillis =
        self.getCongestion().isCongested()
            ? Offer.MAX_TIMEOUT_MILLIS
            : (int)
                Math.min(
                    Offer.MAX_TIMEOUT_MILLIS,
                    BASE_TIMEOUT_MILLIS + 3 * getExpectedMillis(brokerSession) / 2);
    Offer offer =
        new Offer(
            nonce,
            self.getDescriptor(),
            target,
            purpose,
            refusalCount,
            timeoutMillis,
            paths.createEndpoint(relay, reusesConnection));
    Handshake handshake = new Handshake(offer, true, brokerSession);
    handshake.callback = callback;
    addHandshake(handshake, timeoutMillis);
    addRelay(handshake, relay);
    self.incrementCounter(MembershipCounter.OFFERS_SENT);
    sessions.keepOpen(brokerSession);
    brokerSession.sendFrame(offer);
  }

  /** Takes an answer only once, from the offer's target, and through the offer's broker. */
  private void onAnswer(Session source, Answer answer) {
    if (!answer.target().equals(self.getId())) {
      broker.forwardAnswer(source, answer);
      return;
    }
    Handshake handshake = findHandshake(answer.nonce());
    if (handshake == null) {
      // A slow broker has outlasted the offer, and the answerer would keep its slot in vain.
      sendWithdrawal(source, answer.nonce(), answer.answerer().id());
      return;
    }
    if (handshake.peer != null
        || !source.equals(handshake.broker)
        || !answer.answerer().id().equals(handshake.offer.target())) {
      return;
    }
    handshake.peer = answer.answerer();
    handshake.remote = answer.endpoint();
    refusalCount = 0;
    Session existing = sessions.findAuxiliary(handshake.getPeerId());
    if (!answer.endpoint().reusesConnection() && !source.getPeer().equals(handshake.getPeerId())) {
      addRelay(handshake, answer.endpoint().relay());
      openConnection(handshake);
      // The direct round trip is rarely longer than the answer's, through the broker.
      long answerMillis = self.getTimeMillis() - handshake.startMillis;
      scheduleRelay(
          handshake, RETRANSMISSION_MILLIS + Math.max(2 * answerMillis, getSmoothedMillis()));
    } else if (answer.endpoint().reusesConnection()
        && handshake.offer.endpoint().reusesConnection()
        && existing != null) {
      existing.sendFrame(new LinkOpen(answer.nonce()));
      // If that frame is held up, the heartbeats of the peer's auxiliary connection renew the
      // lease.
      existing.awaitConfirmation(self.getTimeMillis() + Offer.MAX_TIMEOUT_MILLIS);
      promoteSession(handshake, existing);
    } else {
      failHandshake(handshake, null);
    }
  }

  // The answerer.

  private void onOffer(Session source, Offer offer) {
    if (!offer.target().equals(self.getId())) {
      broker.forwardOffer(source, offer);
      return;
    }
    MemberId peer = offer.offerer().id();
    boolean reusesConnection =
        offer.endpoint().reusesConnection()
            && offer.purpose() != Offer.Purpose.TRANSIT
            && sessions.findAuxiliary(peer) != null;
    Handshake handshake = new Handshake(offer, false, source);
    addRelay(handshake, offer.endpoint().relay());
    Refusal refusal = checkOffer(source, offer, reusesConnection);
    Relay relay = null;
    if (refusal == null && !reusesConnection && lacksRelay(handshake)) {
      relay = allocateRelay(offer.nonce(), offer.endpoint(), Set.of(peer));
      if (relay == null
          && !paths.requestRelay()
          && !paths.mayBypassNat(offer.endpoint())
          && !upgrader.canPunch(handshake)) {
        refusal = paths.createRelayRefusal(offer.nonce(), peer);
      }
    }
    if (refusal != null) {
      self.incrementCounter(MembershipCounter.OFFERS_REFUSED_AS_TARGET);
      source.sendFrame(refusal);
      return;
    }
    answeredNonces.add(offer.nonce(), MEMORY_MILLIS);
    addHandshake(handshake, offer.timeoutMillis());
    // The peer has abandoned its earlier offers, and this one wins over any of this member's own.
    for (Handshake other : selectHandshakes(candidate -> isCompeting(candidate, offer))) {
      if (!other.equals(handshake)) {
        sendWithdrawal(other.broker, other.offer.nonce(), peer);
        failHandshake(other, null);
      }
    }
    if (!reusesConnection) {
      addRelay(handshake, relay);
      openConnection(handshake);
    }
    source.sendFrame(
        new Answer(
            offer.nonce(),
            self.getDescriptor(),
            peer,
            paths.createEndpoint(relay, reusesConnection)));
    if (!reusesConnection) {
      // The offerer adds a relay first.
      scheduleRelay(handshake, offer.timeoutMillis() / 3);
    }
  }

  private @Nullable Refusal checkOffer(Session source, Offer offer, boolean reusesConnection) {
    MemberId peer = offer.offerer().id();
    if (answeredNonces.contains(offer.nonce())
        || findHandshake(offer.nonce()) != null
        || peer.equals(self.getId())
        || listener.isBlocked(peer)) {
      return Refusal.of(offer, Refusal.Reason.REJECTED, MEMORY_MILLIS);
    }
    if (source.getPeer().equals(peer)
        && !(reusesConnection && source.getRole() == Session.Role.SIGNALING)) {
      return createRefusal(offer, Refusal.Reason.NO_ROUTE);
    }
    if (self.getId().compareTo(peer) < 0
        && !selectHandshakes(
                other -> other.isOfferer && other.broker != null && isCompeting(other, offer))
            .isEmpty()) {
      return createRefusal(offer, Refusal.Reason.CROSSED);
    }
    Refusal refusal = listener.checkOffer(offer);
    if (refusal != null) {
      return refusal;
    }
    boolean isAdmitted =
        getPendingCount() < MAX_PENDING_COUNT
            && offerLimiter.tryAcquire(self.getTimeMillis(), offer.isPrivileged());
    return isAdmitted ? null : createRefusal(offer, Refusal.Reason.BUSY);
  }

  private static boolean isCompeting(Handshake handshake, Offer offer) {
    return handshake.getPeerId().equals(offer.offerer().id())
        && handshake.isTransit() == (offer.purpose() == Offer.Purpose.TRANSIT);
  }

  private Refusal createRefusal(Offer offer, Refusal.Reason reason) {
    return Refusal.of(offer, reason, self.addJitter(Refusal.MIN_RETRY_MILLIS));
  }

  private void onLinkOpen(Session session, LinkOpen open) {
    if (session.getRole() != Session.Role.LINK && !acceptPromotion(session, open.nonce())) {
      sessions.closeSession(session);
    }
  }

  /**
   * Turns an auxiliary connection into the link that this member has answered an offer for.
   *
   * @param nonce null if a frame of another lane has overtaken the {@link LinkOpen}
   * @return false if no such ticket is valid
   */
  public boolean acceptPromotion(Session session, @Nullable Long nonce) {
    for (Handshake handshake : handshakesByNonce.values()) {
      if (!handshake.isOfferer
          && handshake.connection == null
          && handshake.getPeerId().equals(session.getPeer())
          && (nonce == null || nonce == handshake.offer.nonce())) {
        promoteSession(handshake, session);
        return true;
      }
    }
    return false;
  }

  // Relays and refusals, at both ends.

  private @Nullable Relay allocateRelay(
      long nonce, @Nullable Endpoint remote, Set<MemberId> excluded) {
    List<MemberId> pendingRelays = new ArrayList<>();
    handshakesByNonce
        .values()
        .forEach(handshake -> pendingRelays.addAll(handshake.relays.keySet()));
    return paths.allocateRelay(nonce, remote, excluded, pendingRelays);
  }

  /** Returns whether the NAT types call for a relay, and the ticket has none. */
  private boolean lacksRelay(Handshake handshake) {
    return handshake.relays.isEmpty()
        && handshake.peer != null
        && PathSelector.needsRelay(self.getDescriptor(), handshake.peer);
  }

  /** Adds a relay unless the handshake ends within {@code delayMillis}; at once if it cannot. */
  private void scheduleRelay(Handshake handshake, long delayMillis) {
    if (lacksRelay(handshake)) {
      offerRelay(handshake);
    } else {
      setRelayTimer(handshake, delayMillis);
    }
  }

  private void setRelayTimer(Handshake handshake, long delayMillis) {
    cancelTimer(handshake.relayTimer);
    handshake.relayTimer =
        self.getPorts().scheduler().schedule(delayMillis, () -> offerRelay(handshake));
  }

  /** Allocates a further relay for an answered ticket. The paths that it has keep racing. */
  private void offerRelay(Handshake handshake) {
    Session brokerSession = Objects.requireNonNull(handshake.broker);
    Endpoint remote = Objects.requireNonNull(handshake.remote);
    long nonce = handshake.offer.nonce();
    Set<MemberId> excluded = new HashSet<>(handshake.relays.keySet());
    excluded.add(handshake.getPeerId());
    Relay relay = allocateRelay(nonce, remote, excluded);
    if (relay != null) {
      self.incrementCounter(MembershipCounter.RELAY_FALLBACKS);
      addRelay(handshake, relay);
      brokerSession.sendFrame(new RelayOffer(nonce, handshake.getPeerId(), relay));
      return;
    }
    boolean isRelayExpected = paths.requestRelay();
    boolean isOverdue =
        self.getTimeMillis() - handshake.startMillis > getExpectedMillis(brokerSession);
    boolean canPunch = handshake.isPunching || upgrader.canPunch(handshake);
    if (lacksRelay(handshake) && (isOverdue || !isRelayExpected) && canPunch) {
      sendPunchOffer(brokerSession, handshake);
    }
    if (isRelayExpected) {
      setRelayTimer(handshake, RETRANSMISSION_MILLIS / 4);
    } else if (lacksRelay(handshake) && !canPunch && !paths.mayBypassNat(remote)) {
      // The other end would keep its slot until the timeout.
      Refusal refusal = paths.createRelayRefusal(nonce, handshake.getPeerId());
      brokerSession.sendFrame(refusal);
      failHandshake(handshake, refusal);
    }
  }

  /**
   * Agrees to a birthday punch, once. Each end starts only on the other's {@link PunchOffer}: a
   * one-sided punch cannot succeed, and occupies its NAT mappings for about 30 s.
   */
  private static void sendPunchOffer(Session brokerSession, Handshake handshake) {
    if (!handshake.hasOfferedPunch) {
      handshake.hasOfferedPunch = true;
      brokerSession.sendFrame(new PunchOffer(handshake.offer.nonce(), handshake.getPeerId()));
    }
  }

  private void onPunchOffer(Session source, PunchOffer offer) {
    Handshake handshake = findHandshake(offer.nonce());
    if (!offer.target().equals(self.getId())) {
      broker.forwardFrame(source, offer.target(), offer);
    } else if (handshake != null
        && source.equals(handshake.broker)
        && upgrader.startPunch(handshake)) {
      sendPunchOffer(source, handshake);
    }
  }

  private void onRelayOffer(Session source, RelayOffer offer) {
    Handshake handshake = findHandshake(offer.nonce());
    if (!offer.target().equals(self.getId())) {
      broker.forwardFrame(source, offer.target(), offer);
    } else if (handshake != null && source.equals(handshake.broker)) {
      addRelay(handshake, offer.relay());
    }
  }

  private void addRelay(Handshake handshake, @Nullable Relay relay) {
    if (relay != null
        && handshake.relays.size() < MAX_RELAY_COUNT
        && handshake.relays.putIfAbsent(relay.member(), relay) == null
        && handshake.connection != null) {
      handshake.connection.addCandidates(paths.getRelayCandidates(relay));
    }
  }

  /**
   * Ends the handshake that {@code refusal} names. Only its ends, broker and relays know the nonce.
   */
  private void onRefusal(Session source, Refusal refusal) {
    if (!refusal.target().equals(self.getId())) {
      broker.forwardFrame(source, refusal.target(), refusal);
      return;
    }
    Handshake handshake = findHandshake(refusal.nonce());
    if (handshake == null || handshake.broker == null) {
      return;
    }
    if (refusal.reason() != Refusal.Reason.RELAY_FULL) {
      failHandshake(handshake, refusal);
    } else if (handshake.relays.remove(source.getPeer()) != null) {
      paths.onRelayRefused(
          source.getPeer(), Math.max(Refusal.MIN_RETRY_MILLIS, refusal.retryAfterMillis()));
      if (handshake.connection != null) {
        offerRelay(handshake);
      }
    }
  }

  /** Tells the other end of a ticket that this one has abandoned it. */
  private static void sendWithdrawal(@Nullable Session brokerSession, long nonce, MemberId peer) {
    if (brokerSession != null) {
      brokerSession.sendFrame(
          new Refusal(nonce, peer, Refusal.Reason.BUSY, Refusal.MIN_RETRY_MILLIS, List.of()));
    }
  }

  // The table of handshakes.

  /** Adds {@code handshake}, or restarts its timeout. */
  void addHandshake(Handshake handshake, long timeoutMillis) {
    cancelTimer(handshake.timeout);
    handshake.startMillis = self.getTimeMillis();
    handshakesByNonce.put(handshake.offer.nonce(), handshake);
    handshake.timeout =
        self.getPorts().scheduler().schedule(timeoutMillis, () -> expireHandshake(handshake));
  }

  @Nullable Handshake findHandshake(long nonce) {
    return handshakesByNonce.get(nonce);
  }

  /** Returns a snapshot of the handshakes that match {@code filter}, the oldest first. */
  List<Handshake> selectHandshakes(Predicate<Handshake> filter) {
    List<Handshake> selected = new ArrayList<>(0);
    for (Handshake handshake : handshakesByNonce.values()) {
      if (filter.test(handshake)) {
        selected.add(handshake);
      }
    }
    return selected;
  }

  /** Starts to race the direct paths and the relays of an answered ticket. */
  void openConnection(Handshake handshake) {
    List<Candidate> candidates =
        paths.getDirectCandidates(Objects.requireNonNull(handshake.remote));
    if (Objects.requireNonNull(handshake.peer).isPublic()) {
      candidates = paths.addContactPaths(handshake.getPeerId(), candidates);
    }
    for (Relay relay : handshake.relays.values()) {
      candidates.addAll(paths.getRelayCandidates(relay));
    }
    Ticket ticket =
        new Ticket(
            handshake.offer.nonce(),
            handshake.getPeerId(),
            paths.orderCandidates(candidates),
            handshake.isOfferer);
    handshake.connection = self.getPorts().transport().openLink(ticket);
  }

  /** Completes the handshake that opened {@code connection}. Returns false if there is none. */
  public boolean onConnected(Connection connection) {
    List<Handshake> matches =
        selectHandshakes(handshake -> connection.equals(handshake.connection));
    for (Handshake handshake : matches) {
      if (connection.getPeer().equals(handshake.getPeerId())) {
        removeHandshake(handshake);
        Session.Role role = handshake.isTransit() ? Session.Role.TRANSIT : Session.Role.LINK;
        completeHandshake(handshake, sessions.openSession(connection, role, handshake.isOfferer));
      } else {
        failHandshake(handshake, null);
      }
    }
    return !matches.isEmpty();
  }

  public void onClosed(Connection connection) {
    failHandshakes(handshake -> connection.equals(handshake.connection));
  }

  /** Fails the unanswered offers that {@code session} carried. */
  @Override
  public void onSessionClosed(Session session) {
    failHandshakes(handshake -> handshake.peer == null && session.equals(handshake.broker));
  }

  /** Returns whether a handshake still needs {@code session}, as its broker or as its link. */
  @Override
  public boolean isInUse(Session session) {
    return !selectHandshakes(
            handshake ->
                session.equals(handshake.broker)
                    || (handshake.connection == null
                        && handshake.getPeerId().equals(session.getPeer())))
        .isEmpty();
  }

  public void abandonHandshakes() {
    failHandshakes(handshake -> true);
  }

  private void promoteSession(Handshake handshake, Session session) {
    removeHandshake(handshake);
    sessions.promoteSession(session);
    completeHandshake(handshake, session);
  }

  private void completeHandshake(Handshake handshake, Session session) {
    // The duration of a fallback to a relay includes a delay that is derived from this estimate.
    boolean isFallback =
        session.getConnection().getPath().isRelayed()
            && !PathSelector.needsRelay(
                self.getDescriptor(), Objects.requireNonNull(handshake.peer));
    if (handshake.broker != null && !isFallback) {
      long previousMillis = getSmoothedMillis();
      sampleMillis = self.getTimeMillis();
      long durationMillis = sampleMillis - handshake.startMillis;
      smoothedMillis =
          previousMillis == 0 ? durationMillis : (3 * previousMillis + durationMillis) / 4;
    }
    if (session.getDescriptor() == null) {
      session.setDescriptor(Objects.requireNonNull(handshake.peer));
    }
    if (session.getRole() == Session.Role.LINK) {
      upgrader.onLinkOpened(session, Objects.requireNonNull(handshake.remote));
      listener.onLinkOpened(session, handshake.offer.purpose(), handshake.getBrokerName());
    }
    if (handshake.isOfferer) {
      self.incrementCounter(MembershipCounter.HANDSHAKES_COMPLETED);
    }
    if (handshake.callback != null) {
      handshake.callback.onConnected(session);
    }
  }

  private void expireHandshake(Handshake handshake) {
    if (handshake.isOfferer) {
      self.incrementCounter(MembershipCounter.HANDSHAKES_TIMED_OUT);
      if (handshake.connection != null) {
        self.incrementCounter(MembershipCounter.PUNCH_FAILURES);
        paths.onPathsTimedOut(handshake.relays.keySet());
      }
    }
    failHandshake(handshake, null);
  }

  private void failHandshakes(Predicate<Handshake> filter) {
    for (Handshake handshake : selectHandshakes(filter)) {
      failHandshake(handshake, null);
    }
  }

  void failHandshake(Handshake handshake, @Nullable Refusal refusal) {
    if (!removeHandshake(handshake)) {
      return;
    }
    if (refusal != null && handshake.isOfferer) {
      self.incrementCounter(MembershipCounter.HANDSHAKES_REFUSED);
      refusalCount = Math.min(Offer.MAX_REFUSAL_COUNT, refusalCount + 1);
    }
    if (handshake.connection != null) {
      handshake.connection.close();
    }
    if (handshake.callback != null) {
      handshake.callback.onFailed(refusal);
    }
  }

  private boolean removeHandshake(Handshake handshake) {
    cancelTimer(handshake.timeout);
    cancelTimer(handshake.relayTimer);
    return handshakesByNonce.remove(handshake.offer.nonce(), handshake);
  }

  private static void cancelTimer(Scheduler.@Nullable Timer timer) {
    if (timer != null) {
      timer.cancel();
    }
  }
}
