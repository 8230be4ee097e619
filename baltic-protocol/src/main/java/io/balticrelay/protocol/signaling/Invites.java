package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.link.Session;
import io.balticrelay.protocol.link.SessionTable;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.TokenText;
import io.balticrelay.protocol.wire.WireReader;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tickets that people pass by hand, as text, where two members share no broker and no contact. */
public final class Invites {
  /** People are slower than brokers. */
  private static final int LIFETIME_MILLIS = 10 * 60_000;

  private static final int MAX_OPEN_OFFER_COUNT = 64;

  /** An accepted offer punches until it ends. */
  private static final int MAX_ACCEPTED_COUNT = 8;

  private static final int RESULT_POLL_MILLIS = 100;
  private static final int MAX_USED_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 4096;
  private static final String OFFER_PREFIX = "baltic-offer-2:";
  private static final String ANSWER_PREFIX = "baltic-answer-2:";

  private final LocalMember self;
  private final SessionTable sessions;
  private final HandshakeTable handshakes;
  private final PathNegotiator negotiator;
  private final PathSelector paths;
  private final Predicate<MemberId> isBlocked;
  private final ExpiringSet<Long> usedNonces;
  private @Nullable String lastFailure;
  private long failureMillis;

  public Invites(
      LocalMember self,
      SessionTable sessions,
      TicketExchange tickets,
      PathSelector paths,
      Predicate<MemberId> isBlocked) {
    this.self = self;
    this.sessions = sessions;
    handshakes = tickets.handshakes;
    negotiator = tickets.negotiator;
    this.paths = paths;
    this.isBlocked = isBlocked;
    usedNonces = new ExpiringSet<>(self.getScheduler(), MAX_USED_COUNT);
  }

  /** Returns why the latest invite gave no link, or null if it did or is no longer recent. */
  public @Nullable String getLastFailure() {
    return self.getTimeMillis() - failureMillis < LIFETIME_MILLIS ? lastFailure : null;
  }

  /** Ends the invites that have expired by the wall clock, as during a suspension. */
  public void expireInvites() {
    handshakes.failHandshakes(
        handshake ->
            handshake.broker == null
                && self.getScheduler().getWallTimeMillis() - handshake.startWallMillis
                    > LIFETIME_MILLIS);
  }

  /** Returns a new offer, which the first member to answer it may use. */
  public String createOffer() {
    Offer offer =
        new Offer(
            self.getRandom().nextLong(),
            getShortDescriptor(),
            Offer.ANY_MEMBER,
            Offer.Purpose.MERGE,
            0,
            0,
            paths.createEndpoint(null, false));
    addHandshake(offer, true);
    return encodeFrame(OFFER_PREFIX, offer);
  }

  /** Starts to punch towards the offerer, and returns the answer. */
  public String acceptOffer(String text) {
    Offer offer = decodeFrame(OFFER_PREFIX, text, Offer::readFrom);
    requireOtherMember(offer.offerer().id());
    if (usedNonces.contains(offer.nonce()) || handshakes.findHandshake(offer.nonce()) != null) {
      throw new IllegalArgumentException("the offer has been used already");
    }
    Handshake handshake = addHandshake(offer, false);
    usedNonces.add(offer.nonce(), LIFETIME_MILLIS);
    openConnection(handshake, failure -> {});
    return encodeFrame(
        ANSWER_PREFIX,
        new Answer(
            offer.nonce(),
            getShortDescriptor(),
            offer.offerer().id(),
            paths.createEndpoint(null, false)));
  }

  /**
   * Dials the answerer.
   *
   * @param onResult takes null once the peer has confirmed a link, or else the cause, within {@link
   *     Offer#MAX_TIMEOUT_MILLIS}
   */
  public void acceptAnswer(String text, Consumer<@Nullable String> onResult) {
    Answer answer = decodeFrame(ANSWER_PREFIX, text, Answer::readFrom);
    requireOtherMember(answer.answerer().id());
    expireInvites();
    Handshake handshake = handshakes.findHandshake(answer.nonce());
    if (handshake == null || handshake.broker != null || handshake.peer != null) {
      throw new IllegalArgumentException(
          "the answer matches no open offer of this device: it is expired, used, or for another device");
    }
    handshake.peer = answer.answerer();
    handshake.remote = answer.endpoint();
    startTimeout(handshake, Offer.MAX_TIMEOUT_MILLIS);
    if (hasConfirmedLink(answer.answerer().id())) {
      // The answerer may have dropped the invite for that link. If not, the link may be stale.
      openConnection(handshake, failure -> {});
      onResult.accept(null);
    } else {
      openConnection(handshake, onResult);
    }
  }

  private void openConnection(Handshake handshake, Consumer<@Nullable String> onResult) {
    handshake.callback =
        new Handshake.Callback() {
          @Override
          public void onConnected(Session session) {
            lastFailure = null;
            onResult.accept(null);
          }

          @Override
          public void onFailed(@Nullable Refusal refusal) {
            String failure =
                "the invite gave no link to device "
                    + handshake.getPeerId()
                    + ": "
                    + describeFailure(handshake);
            if (handshake.session == null) {
              reportResult(handshake, failure, onResult);
            } else {
              // A link that replaces this one is registered after this one has closed.
              self.getScheduler().schedule(0, () -> reportResult(handshake, failure, onResult));
            }
          }
        };
    negotiator.openConnection(handshake);
  }

  /** Until its deadline, a failed invite awaits a link to the same peer that has crossed it. */
  private void reportResult(Handshake failed, String failure, Consumer<@Nullable String> onResult) {
    MemberId peer = failed.getPeerId();
    boolean isLinked = hasConfirmedLink(peer);
    boolean isSuperseded =
        sessions.isLinked(peer)
            || !handshakes.selectHandshakes(other -> other.getPeerId().equals(peer)).isEmpty();
    if (!isLinked
        && isSuperseded
        && self.getTimeMillis() + RESULT_POLL_MILLIS
            <= failed.startMillis + Offer.MAX_TIMEOUT_MILLIS) {
      self.getScheduler()
          .schedule(RESULT_POLL_MILLIS, () -> reportResult(failed, failure, onResult));
      return;
    }
    lastFailure = sessions.isLinked(peer) || handshakes.isLinkPending(peer) ? null : failure;
    failureMillis = self.getTimeMillis();
    onResult.accept(isLinked ? null : failure);
  }

  private boolean hasConfirmedLink(MemberId peer) {
    Session link = sessions.findLink(peer);
    return link != null && link.isAlive() && link.getHello() != null;
  }

  private String describeFailure(Handshake handshake) {
    Endpoint remote = Objects.requireNonNull(handshake.remote);
    Connection.Failure failure = Objects.requireNonNull(handshake.connection).getFailure();
    if (failure != null) {
      return switch (failure) {
        case VERSION_MISMATCH -> "it runs an incompatible release";
        case INTERCEPTED -> "a captive portal or a proxy answers in its place";
        case UNTRUSTED_PEER, REFUSED -> "the two devices do not accept each other's credentials";
        case NO_ROUTE -> "this device has no route to any of its addresses";
      };
    }
    if (self.getTimeMillis() - handshake.startMillis < Offer.MAX_TIMEOUT_MILLIS) {
      return "the attempt was canceled by a disconnect, a suspension or a newer ticket";
    }
    String cause;
    if (paths.mayBypassNat(remote)) {
      cause =
          "it does not respond on the LAN or over IPv6; it may be offline or behind another NAT, or the network isolates its clients";
    } else if (remote.mappedAddresses().isEmpty()
        || paths.createEndpoint(null, false).mappedAddresses().isEmpty()) {
      cause =
          "the devices are on different networks, and without a contact they cannot learn the external addresses of their NATs";
    } else if (PathSelector.needsRelay(
        self.getDescriptor(), Objects.requireNonNull(handshake.peer))) {
      cause = "a symmetric NAT or blocked UDP requires a relay, and therefore a contact";
    } else {
      cause = "it does not respond; it may be offline, or a NAT or firewall drops the packets";
    }
    return handshake.isOfferer ? cause : "either the answer was not used, or " + cause;
  }

  private Handshake addHandshake(Offer offer, boolean isOfferer) {
    List<Handshake> invites =
        handshakes.selectHandshakes(
            handshake -> handshake.broker == null && handshake.isOfferer == isOfferer);
    if (invites.size() >= (isOfferer ? MAX_OPEN_OFFER_COUNT : MAX_ACCEPTED_COUNT)) {
      long remainingMillis = invites.get(0).startMillis + LIFETIME_MILLIS - self.getTimeMillis();
      throw new TooManyInvitesException(
          "this device has its limit of "
              + invites.size()
              + (isOfferer ? " open" : " accepted")
              + " offers: complete one, retry in "
              + (1 + remainingMillis / 1000)
              + " s, or disconnect to cancel all");
    }
    Handshake handshake = new Handshake(offer, isOfferer, null);
    startTimeout(handshake, LIFETIME_MILLIS);
    return handshake;
  }

  private void startTimeout(Handshake handshake, int timeoutMillis) {
    handshake.startWallMillis = self.getScheduler().getWallTimeMillis();
    handshakes.addHandshake(handshake, timeoutMillis);
  }

  /** Leaves the channels out of the text; the first frame on the link carries them. */
  private PeerDescriptor getShortDescriptor() {
    return self.getDescriptor().withChannels(List.of());
  }

  private void requireOtherMember(MemberId peer) {
    if (peer.equals(self.getId())) {
      throw new IllegalArgumentException("the invite comes from this device itself");
    }
    if (isBlocked.test(peer)) {
      throw new IllegalArgumentException("device " + peer + " is revoked or blocked");
    }
  }

  private static String encodeFrame(String prefix, Frame frame) {
    return TokenText.formatToken(prefix, frame::writeTo);
  }

  private static <T> T decodeFrame(String prefix, String text, Function<WireReader, T> decoder) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "an invite has at most " + MAX_TEXT_LENGTH + " characters, got " + text.length());
    }
    if (text.contains(prefix.replace('2', '1'))) {
      throw new IllegalArgumentException("the invite is from release 0.1.0: upgrade that device");
    }
    return TokenText.parseToken("invite", prefix, text, decoder);
  }
}
