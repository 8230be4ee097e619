package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.MembershipCounter;
import io.balticrelay.protocol.link.RateLimiter;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** The answering end of handshakes, with admission control. */
public final class Answerer {
  private static final int MAX_PENDING_COUNT = 64;
  private static final int OFFERS_PER_SECOND = 50;
  private static final int RETRY_MILLIS = 500;
  private static final int REJECTED_RETRY_MILLIS = 60_000;
  private static final int NONCE_MEMORY_MILLIS = 30_000;
  private static final int MAX_NONCE_COUNT = 2048;

  /** Decides whether the active view has room. */
  public interface Admission {
    /** Returns null to accept {@code offer}. */
    @Nullable Refusal checkOffer(Offer offer);
  }

  private final LocalMember self;
  private final SessionTable sessions;
  private final PendingHandshakes pending;
  private final RelaySelector relays;
  private final Admission admission;
  private final RateLimiter budget = new RateLimiter(OFFERS_PER_SECOND, 2 * OFFERS_PER_SECOND);
  private final ExpiringSet<Long> answeredNonces;

  public Answerer(
      LocalMember self,
      SessionTable sessions,
      PendingHandshakes pending,
      RelaySelector relays,
      Admission admission) {
    this.self = self;
    this.sessions = sessions;
    this.pending = pending;
    this.relays = relays;
    this.admission = admission;
    this.answeredNonces = new ExpiringSet<>(self.getPorts().scheduler(), MAX_NONCE_COUNT);
  }

  /** Returns the refusal of a peer that gets no link. */
  public static Refusal createRejection(Offer offer) {
    return Refusal.of(offer, Refusal.Reason.REJECTED, REJECTED_RETRY_MILLIS);
  }

  public void onOffer(Session source, Offer offer) {
    PeerDescriptor peer = offer.offerer();
    boolean reusesConnection =
        offer.endpoint().reusesConnection()
            && offer.purpose() != Offer.Purpose.TRANSIT
            && sessions.findAuxiliary(peer.id()) != null;
    Refusal refusal = checkOffer(source, offer, reusesConnection);
    InetSocketAddress relay = null;
    if (refusal == null && !reusesConnection && !self.getDescriptor().isPublic()) {
      relay = offer.endpoint().relay();
      if (relay == null && RelaySelector.needsRelay(peer, self.getDescriptor())) {
        relay = relays.allocateRelay(offer.nonce());
        refusal = relay == null ? createRefusal(offer, Refusal.Reason.NO_RELAY) : null;
      }
    }
    if (refusal != null) {
      self.incrementCounter(MembershipCounter.OFFERS_REFUSED_AS_TARGET);
      source.sendFrame(refusal);
      return;
    }
    answeredNonces.add(offer.nonce(), NONCE_MEMORY_MILLIS);
    Handshake handshake = new Handshake(offer, false, source);
    pending.addHandshake(handshake, offer.timeoutMillis());
    // The peer has abandoned its earlier offers, and this one wins over any of this member's own.
    pending.failAll(other -> !other.equals(handshake) && isCompeting(other, offer));
    if (!reusesConnection) {
      pending.openConnection(handshake, offer.endpoint(), relay);
    }
    source.sendFrame(
        new Answer(
            offer.nonce(),
            self.getDescriptor(),
            peer.id(),
            Endpoint.of(self, relay, reusesConnection)));
  }

  private @Nullable Refusal checkOffer(Session source, Offer offer, boolean reusesConnection) {
    MemberId peer = offer.offerer().id();
    if (answeredNonces.contains(offer.nonce())
        || pending.findHandshake(offer.nonce()) != null
        || peer.equals(self.getId())) {
      return createRejection(offer);
    }
    if (source.getPeer().equals(peer)
        && !(reusesConnection && source.getRole() == Session.Role.SIGNALING)) {
      return createRefusal(offer, Refusal.Reason.NO_ROUTE);
    }
    if (self.getId().compareTo(peer) < 0
        && !pending
            .selectHandshakes(
                other -> other.isOfferer && other.broker != null && isCompeting(other, offer))
            .isEmpty()) {
      return createRefusal(offer, Refusal.Reason.CROSSED);
    }
    Refusal refusal = admission.checkOffer(offer);
    if (refusal != null) {
      return refusal;
    }
    boolean isAdmitted =
        pending.size() < MAX_PENDING_COUNT
            && budget.tryAcquire(self.getTimeMillis(), offer.isPrivileged());
    return isAdmitted ? null : createRefusal(offer, Refusal.Reason.BUSY);
  }

  private static boolean isCompeting(Handshake handshake, Offer offer) {
    return handshake.getPeerId().equals(offer.offerer().id())
        && (handshake.getPurpose() == Offer.Purpose.TRANSIT)
            == (offer.purpose() == Offer.Purpose.TRANSIT);
  }

  private Refusal createRefusal(Offer offer, Refusal.Reason reason) {
    return Refusal.of(offer, reason, self.addJitter(RETRY_MILLIS));
  }
}
