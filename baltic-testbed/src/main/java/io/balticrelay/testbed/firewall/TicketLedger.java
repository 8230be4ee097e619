package io.balticrelay.testbed.firewall;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.Offer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The offers and answers that one member was an end of, as seen on its live connections. */
final class TicketLedger {
  /** Far more than an overloaded contact sees within the lifetime of a ticket. */
  private static final int MAX_EXCHANGE_COUNT = 16_384;

  /** An offer, and perhaps its answer, that passed over one connection. */
  static final class Exchange {
    private final MemberId peer;
    private final boolean isOfferer;
    private final Carrier carrier;
    private boolean isAnswered;
    private boolean isUsed;

    private Exchange(MemberId peer, boolean isOfferer, Carrier carrier) {
      this.peer = peer;
      this.isOfferer = isOfferer;
      this.carrier = carrier;
    }

    boolean isAnswered() {
      return isAnswered;
    }

    private boolean hasThirdMember() {
      return !carrier.peer().equals(peer);
    }
  }

  /** Identifies a connection without retaining it. */
  record Carrier(long serialNumber, MemberId peer, boolean isSignaling, List<Offer> joinOffers) {
    boolean isSameConnection(Carrier other) {
      return serialNumber == other.serialNumber;
    }
  }

  private final MemberId self;
  private final Map<Long, Exchange> exchanges = new LinkedHashMap<>();

  TicketLedger(MemberId self) {
    this.self = self;
  }

  /** Ignores an offer that this member only brokers, and one whose nonce it has seen before. */
  void recordOffer(Offer offer, Carrier carrier, boolean isSent) {
    MemberId offerer = offer.offerer().id();
    if (self.equals(isSent ? offerer : offer.target())) {
      exchanges.putIfAbsent(
          offer.nonce(), new Exchange(isSent ? offer.target() : offerer, isSent, carrier));
      if (exchanges.size() > MAX_EXCHANGE_COUNT) {
        exchanges.remove(exchanges.keySet().iterator().next());
      }
    }
  }

  /** Remembers the offers of the latest join on {@code carrier}. They justify nothing yet. */
  void recordJoin(List<Offer> offers, Carrier carrier) {
    carrier.joinOffers().clear();
    carrier.joinOffers().addAll(offers);
  }

  /** Records those offers as sent to the targets that the contact's first reply names. */
  void recordTargets(List<PeerDescriptor> targets, Carrier carrier) {
    List<Offer> offers = carrier.joinOffers();
    for (int index = 0; index < Math.min(offers.size(), targets.size()); index++) {
      if (!targets.get(index).id().equals(carrier.peer())) {
        recordOffer(offers.get(index).withTarget(targets.get(index).id()), carrier, true);
      }
    }
    offers.clear();
  }

  void recordAnswer(Answer answer, Carrier carrier, boolean isSent) {
    Exchange exchange = exchanges.get(answer.nonce());
    if (exchange != null
        && exchange.isOfferer != isSent
        && exchange.carrier.isSameConnection(carrier)
        && answer.answerer().id().equals(isSent ? self : exchange.peer)
        && answer.target().equals(isSent ? exchange.peer : self)) {
      exchange.isAnswered = true;
    }
  }

  /**
   * Uses up the exchange that justifies {@code ticket}, or returns null. The answerer opens its
   * link before it sends the answer, so the caller must check for that answer later.
   */
  @Nullable Exchange consumeForNewLink(Ticket ticket) {
    Exchange exchange = exchanges.get(ticket.nonce());
    if (exchange == null
        || exchange.isUsed
        || !exchange.peer.equals(ticket.peer())
        || exchange.isOfferer != ticket.isDialer()
        || (exchange.isOfferer && !exchange.isAnswered)
        || !exchange.hasThirdMember()) {
      return null;
    }
    exchange.isUsed = true;
    return exchange;
  }

  /** Uses up the ticket {@code nonce}, if it lets the existing {@code connection} become a link. */
  boolean consumeForPromotion(Carrier connection, long nonce) {
    Exchange exchange = exchanges.get(nonce);
    return exchange != null && consumeForPromotion(connection, exchange);
  }

  /** Uses up any such ticket: a link's first frames may overtake the one that names the nonce. */
  boolean consumeForPromotion(Carrier connection) {
    for (Exchange exchange : exchanges.values()) {
      if (consumeForPromotion(connection, exchange)) {
        return true;
      }
    }
    return false;
  }

  private static boolean consumeForPromotion(Carrier connection, Exchange exchange) {
    boolean isDirectWithContact =
        connection.isSignaling() && exchange.carrier.isSameConnection(connection);
    if (exchange.isUsed
        || !exchange.isAnswered
        || !exchange.peer.equals(connection.peer())
        || !(exchange.hasThirdMember() || isDirectWithContact)) {
      return false;
    }
    exchange.isUsed = true;
    return true;
  }
}
