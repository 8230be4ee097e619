package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.wire.Lane;
import java.util.List;

/**
 * Passes offers, answers and refusals between two members that are both connected to this one, and
 * opens relays. It keeps no state about a handshake, so its crash leaves nothing half done.
 */
public final class Broker {
  private static final int OFFERS_PER_SECOND = 400;
  private static final int MAX_QUEUED_BYTES = 256 * 1024;
  private static final int RETRY_MILLIS = 500;
  private static final int RELAY_RETRY_MILLIS = 2000;
  private static final int MAX_RETRY_FACTOR = 16;

  private final LocalMember self;
  private final SessionTable sessions;
  private final RateLimiter budget = new RateLimiter(OFFERS_PER_SECOND, OFFERS_PER_SECOND);

  public Broker(LocalMember self, SessionTable sessions) {
    this.self = self;
    this.sessions = sessions;
  }

  /** Forwards an offer that comes from its offerer: an offer never passes two brokers. */
  public void forwardOffer(Session source, Offer offer) {
    if (!offer.offerer().id().equals(source.getPeer()) || offer.target().equals(source.getPeer())) {
      return;
    }
    sessions.keepOpen(source);
    Session target = sessions.findByPeer(offer.target());
    if (target == null || !sessions.isResponsive(target)) {
      refuseOffer(source, offer, Refusal.Reason.NO_ROUTE);
    } else if (!canForward(source, target)
        || !budget.tryAcquire(self.getTimeMillis(), offer.isPrivileged())) {
      refuseOffer(source, offer, Refusal.Reason.BROKER_BUSY);
    } else {
      self.incrementCounter(MembershipCounter.OFFERS_BROKERED);
      target.sendFrame(offer.withObservedAddress(source.getPeerAddress()));
    }
  }

  public void forwardAnswer(Session source, Answer answer) {
    Session target = sessions.findByPeer(answer.target());
    if (target != null
        && answer.answerer().id().equals(source.getPeer())
        && canForward(source, target)) {
      target.sendFrame(answer.withObservedAddress(source.getPeerAddress()));
    }
  }

  public void forwardRefusal(Session source, Refusal refusal) {
    Session target = sessions.findByPeer(refusal.target());
    if (target != null && canForward(source, target)) {
      target.sendFrame(refusal);
    }
  }

  public void openRelay(Session source, RelayRequest request) {
    if (self.getDescriptor().isPublic()
        && source.tryAcquireRequest(self.getTimeMillis())
        && self.getPorts().transport().openRelay(request.nonce())) {
      self.incrementCounter(MembershipCounter.RELAYS_OPENED);
    } else {
      source.sendFrame(
          new Refusal(
              request.nonce(),
              source.getPeer(),
              Refusal.Reason.NO_RELAY,
              self.addJitter(RELAY_RETRY_MILLIS),
              List.of()));
    }
  }

  /** Keeps one member from overflowing the connection to another. */
  private boolean canForward(Session source, Session target) {
    return source.tryAcquireRequest(self.getTimeMillis())
        && target.getConnection().getQueuedBytes(Lane.CONTROL) < MAX_QUEUED_BYTES;
  }

  private void refuseOffer(Session source, Offer offer, Refusal.Reason reason) {
    self.incrementCounter(MembershipCounter.OFFERS_REFUSED_AS_BROKER);
    // Members that have links back off, and leave an overloaded broker to those that have none.
    int retryFactor =
        reason == Refusal.Reason.BROKER_BUSY && offer.purpose() == Offer.Purpose.LOW_PRIORITY
            ? Math.min(MAX_RETRY_FACTOR, 1 + offer.seniority())
            : 1;
    source.sendFrame(Refusal.of(offer, reason, self.addJitter(retryFactor * RETRY_MILLIS)));
  }
}
