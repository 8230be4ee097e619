package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import java.util.List;

/** The offering end of handshakes. */
public final class Offerer {
  private static final int BASE_TIMEOUT_MILLIS = 4000;
  private static final int TIMEOUT_ROUND_TRIP_COUNT = 6;

  private final LocalMember self;
  private final SessionTable sessions;
  private final PendingHandshakes pending;
  private final RelaySelector relays;
  private int seniority;

  public Offerer(
      LocalMember self, SessionTable sessions, PendingHandshakes pending, RelaySelector relays) {
    this.self = self;
    this.sessions = sessions;
    this.pending = pending;
    this.relays = relays;
  }

  /**
   * Sends an offer to {@code target} through {@code broker}, which is the target's own signaling
   * connection if the target is a contact that no third member can broker.
   *
   * @param isTargetPublic true if the target is known to need no relay
   */
  public void sendOffer(
      Session broker,
      MemberId target,
      boolean isTargetPublic,
      Offer.Purpose purpose,
      Handshake.Callback callback) {
    long nonce = self.getRandom().nextLong();
    Session existing = purpose == Offer.Purpose.TRANSIT ? null : sessions.findAuxiliary(target);
    boolean reusesConnection =
        existing != null && (existing.equals(broker) || sessions.isResponsive(existing));
    boolean needsRelay =
        !isTargetPublic
            && !self.getDescriptor().isPublic()
            && relays.shouldOfferRelay(target, purpose);
    int timeoutMillis =
        sessions.isCongested()
            ? Offer.MAX_TIMEOUT_MILLIS
            : (int)
                Math.min(
                    Offer.MAX_TIMEOUT_MILLIS,
                    BASE_TIMEOUT_MILLIS
                        + 2 * pending.getUsualMillis()
                        + (long) TIMEOUT_ROUND_TRIP_COUNT
                            * broker.getConnection().getRoundTripMillis());
    Offer offer =
        new Offer(
            nonce,
            self.getDescriptor(),
            target,
            purpose,
            seniority,
            timeoutMillis,
            Endpoint.of(self, needsRelay ? relays.allocateRelay(nonce) : null, reusesConnection));
    Handshake handshake = new Handshake(offer, true, broker);
    handshake.callback = callback;
    pending.addHandshake(handshake, timeoutMillis);
    self.incrementCounter(MembershipCounter.OFFERS_SENT);
    sessions.keepOpen(broker);
    broker.sendFrame(offer);
  }

  /** Takes an answer only once, from the offer's target, and through the offer's broker. */
  public void onAnswer(Session source, Answer answer) {
    Handshake handshake = pending.findHandshake(answer.nonce());
    if (handshake == null
        || handshake.peer != null
        || !source.equals(handshake.broker)
        || !answer.answerer().id().equals(handshake.offer.target())) {
      return;
    }
    handshake.peer = answer.answerer();
    seniority = 0;
    if (!answer.endpoint().reusesConnection()) {
      if (source.getPeer().equals(handshake.getPeerId())) {
        pending.failHandshake(handshake, null);
      } else {
        pending.openConnection(handshake, answer.endpoint(), answer.endpoint().relay());
      }
      return;
    }
    Session existing = sessions.findAuxiliary(handshake.getPeerId());
    if (existing == null || !handshake.offer.endpoint().reusesConnection()) {
      pending.failHandshake(handshake, null);
      return;
    }
    existing.sendFrame(new LinkOpen(answer.nonce()));
    // If that frame is held up, the heartbeats of the peer's auxiliary connection renew the lease.
    existing.awaitConfirmation(self.getTimeMillis() + Offer.MAX_TIMEOUT_MILLIS);
    pending.promoteSession(handshake, existing);
  }

  /**
   * Ends the handshake that {@code refusal} names. Only its ends, broker and relay know the nonce.
   */
  public void onRefusal(Session source, Refusal refusal) {
    Handshake handshake = pending.findHandshake(refusal.nonce());
    if (handshake == null) {
      return;
    }
    if (handshake.isOfferer) {
      self.incrementCounter(MembershipCounter.HANDSHAKES_REFUSED);
      seniority = Math.min(Offer.MAX_SENIORITY, seniority + 1);
    }
    Session broker = handshake.broker;
    if (refusal.reason() == Refusal.Reason.NO_ROUTE && broker != null) {
      // Retries would pick the same broker, and keep a signaling connection from being renewed.
      broker.removeProposal(handshake.getPeerId());
    }
    if (refusal.reason() == Refusal.Reason.NO_RELAY
        && broker != null
        && (!handshake.isOfferer || handshake.offer.endpoint().relay() != null)) {
      // The relay has told only this end, and the other would keep its slot until the timeout.
      relays.avoidRelay(source.getPeer(), refusal.retryAfterMillis());
      broker.sendFrame(
          new Refusal(
              refusal.nonce(),
              handshake.getPeerId(),
              Refusal.Reason.BUSY,
              refusal.retryAfterMillis(),
              List.of()));
    }
    pending.failHandshake(handshake, refusal);
  }

  /** Abandons the direct attempts that cannot succeed, now that this member's NAT is symmetric. */
  public void abandonDirectOffers() {
    pending.failAll(
        handshake ->
            handshake.isOfferer
                && handshake.broker != null
                && !handshake.offer.offerer().isSymmetric()
                && !handshake.offer.endpoint().reusesConnection()
                && (handshake.peer == null || !handshake.peer.isPublic()));
  }
}
