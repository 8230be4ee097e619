package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ExpiringSet;
import io.balticrelay.protocol.link.LocalMember;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** Tickets that people pass by hand, as text, where two members share no broker and no contact. */
public final class Invites {
  /** People are slower than brokers. */
  private static final int LIFETIME_MILLIS = 10 * 60_000;

  private static final int MAX_PENDING_COUNT = 8;
  private static final int MAX_USED_COUNT = 256;
  private static final int MAX_TEXT_LENGTH = 4096;
  private static final String OFFER_PREFIX = "baltic-offer-1:";
  private static final String ANSWER_PREFIX = "baltic-answer-1:";
  private static final MemberId ANY_MEMBER = new MemberId(0);

  private final LocalMember self;
  private final PendingHandshakes pending;
  private final Predicate<MemberId> isBlocked;
  private final ExpiringSet<Long> usedNonces;

  public Invites(LocalMember self, PendingHandshakes pending, Predicate<MemberId> isBlocked) {
    this.self = self;
    this.pending = pending;
    this.isBlocked = isBlocked;
    this.usedNonces = new ExpiringSet<>(self.getPorts().scheduler(), MAX_USED_COUNT);
  }

  /** Returns a new offer, which the first member to answer it may use. */
  public String createOffer() {
    Offer offer =
        new Offer(
            self.getRandom().nextLong(),
            getShortDescriptor(),
            ANY_MEMBER,
            Offer.Purpose.MERGE,
            0,
            0,
            Endpoint.of(self, null, false));
    addHandshake(offer, true);
    return encodeFrame(OFFER_PREFIX, offer);
  }

  /** Starts to punch towards the offerer, and returns the answer. */
  public String acceptOffer(String text) {
    Offer offer = decodeFrame(OFFER_PREFIX, text, Offer::readFrom);
    requireOtherMember(offer.offerer().id());
    if (usedNonces.contains(offer.nonce()) || pending.findHandshake(offer.nonce()) != null) {
      throw new IllegalArgumentException("the offer has been used already");
    }
    usedNonces.add(offer.nonce(), LIFETIME_MILLIS);
    pending.openConnection(addHandshake(offer, false), offer.endpoint(), null);
    return encodeFrame(
        ANSWER_PREFIX,
        new Answer(
            offer.nonce(),
            getShortDescriptor(),
            offer.offerer().id(),
            Endpoint.of(self, null, false)));
  }

  /** Dials the answerer. */
  public void acceptAnswer(String text) {
    Answer answer = decodeFrame(ANSWER_PREFIX, text, Answer::readFrom);
    requireOtherMember(answer.answerer().id());
    Handshake handshake = pending.findHandshake(answer.nonce());
    if (handshake == null || handshake.broker != null || handshake.peer != null) {
      throw new IllegalArgumentException(
          "the answer matches no open offer of this device: it is expired, used, or for another device");
    }
    handshake.peer = answer.answerer();
    pending.openConnection(handshake, answer.endpoint(), null);
  }

  private Handshake addHandshake(Offer offer, boolean isOfferer) {
    List<Handshake> invites = pending.selectHandshakes(handshake -> handshake.broker == null);
    if (invites.size() >= MAX_PENDING_COUNT) {
      pending.failHandshake(invites.get(0), null);
    }
    Handshake handshake = new Handshake(offer, isOfferer, null);
    pending.addHandshake(handshake, LIFETIME_MILLIS);
    return handshake;
  }

  /** Leaves the channels out of the text; the first {@link Hello} carries them. */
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
    return prefix
        + Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString(WireWriter.encodeValue(frame::writeTo));
  }

  private static <T> T decodeFrame(String prefix, String text, Function<WireReader, T> decoder) {
    if (text.length() > MAX_TEXT_LENGTH) {
      throw new IllegalArgumentException(
          "an invite has at most " + MAX_TEXT_LENGTH + " characters, got " + text.length());
    }
    String compact = text.replaceAll("[\\s\\uFEFF]", "");
    if (!compact.startsWith(prefix)) {
      throw new IllegalArgumentException("expected text that starts with " + prefix);
    }
    try {
      return WireReader.decodeValue(
          ByteBuffer.wrap(Base64.getUrlDecoder().decode(compact.substring(prefix.length()))),
          decoder);
    } catch (MalformedDataException | IllegalArgumentException e) {
      throw new IllegalArgumentException("the invite is malformed: " + e.getMessage(), e);
    }
  }
}
