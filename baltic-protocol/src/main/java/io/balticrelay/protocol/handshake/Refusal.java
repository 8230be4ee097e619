package io.balticrelay.protocol.handshake;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Ends a handshake at its broker, its relay or its target.
 *
 * @param target the member whose request is refused
 * @param alternatives neighbors of the refusing target that may have a free slot
 */
public record Refusal(
    long nonce,
    MemberId target,
    Reason reason,
    int retryAfterMillis,
    List<PeerDescriptor> alternatives)
    implements ControlFrame {
  public static final int TYPE = 4;
  public static final int MAX_RETRY_MILLIS = 600_000;
  public static final int MAX_ALTERNATIVE_COUNT = 4;

  /** Why a handshake is refused. */
  public enum Reason {
    /** The broker has no connection to the target. */
    NO_ROUTE,
    /** The broker has exceeded its rate. */
    BROKER_BUSY,
    /** The target has exceeded its rate or its limit of pending handshakes. */
    BUSY,
    /** The target's active view is full. */
    FULL,
    /** Both ends offered at once, and the target's own offer wins. */
    CROSSED,
    /** The link needs a relay, and none is available. */
    NO_RELAY,
    /** The offer is a replay, or the offerer is revoked or has violated the protocol. */
    REJECTED
  }

  public static Refusal readFrom(WireReader reader) {
    return new Refusal(
        reader.readLong(),
        MemberId.readFrom(reader),
        reader.readEnum(Reason.values()),
        reader.readCount(MAX_RETRY_MILLIS),
        reader.readList(MAX_ALTERNATIVE_COUNT, PeerDescriptor::readFrom));
  }

  /** Returns a refusal of {@code offer} without alternatives. */
  public static Refusal of(Offer offer, Reason reason, int retryAfterMillis) {
    return new Refusal(offer.nonce(), offer.offerer().id(), reason, retryAfterMillis, List.of());
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(nonce);
    target.writeTo(writer);
    writer.writeEnum(reason);
    writer.writeVarint(retryAfterMillis);
    writer.writeList(alternatives, PeerDescriptor::writeTo);
  }
}
