package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;
import java.util.List;

/**
 * Ends a handshake at its broker or at one of its ends, or declines a {@link RelayRequest}.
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
  public static final int MAX_RETRY_MILLIS = 600_000;
  public static final int MAX_ALTERNATIVE_COUNT = 4;

  /** The shortest retry delay, for conditions that pass within moments. */
  static final int MIN_RETRY_MILLIS = 500;

  /** Why a handshake is refused. */
  public enum Reason {
    /** The target has exceeded its rate or its limit of pending handshakes. */
    BUSY,
    /** The broker has no connection to the target. */
    NO_ROUTE,
    /** The broker has exceeded its rate. */
    BROKER_BUSY,
    /** The target's active view is full. */
    FULL,
    /** Both ends offered at once, and the target's own offer wins. */
    CROSSED,
    /** The link needs a relay, and none is available. */
    NO_RELAY,
    /** The offer is a replay, or the offerer is revoked or has violated the protocol. */
    REJECTED,
    /** The sender declines a {@link RelayRequest}. The handshake continues. */
    RELAY_FULL
  }

  /** Returns a refusal of {@code offer} without alternatives. */
  public static Refusal of(Offer offer, Reason reason, int retryAfterMillis) {
    return new Refusal(offer.nonce(), offer.offerer().id(), reason, retryAfterMillis, List.of());
  }

  public static Refusal readFrom(WireReader reader) {
    SignalingSchema.Refusal proto = reader.readProto(SignalingSchema.Refusal.parser());
    return new Refusal(
        proto.getNonce(),
        new MemberId(proto.getTarget()),
        WireReader.decodeEnum(proto.getReasonValue(), Reason.values()),
        WireReader.requireCount(
            "retry_after_millis", proto.getRetryAfterMillis(), MAX_RETRY_MILLIS),
        PeerDescriptor.fromProtos(proto.getAlternativesList(), MAX_ALTERNATIVE_COUNT));
  }

  @Override
  public int getType() {
    return FrameTypes.REFUSAL;
  }

  @Override
  public void writeTo(WireWriter writer) {
    SignalingSchema.Refusal.Builder builder =
        SignalingSchema.Refusal.newBuilder()
            .setNonce(nonce)
            .setTarget(target.value())
            .setReasonValue(WireWriter.encodeEnum(reason))
            .setRetryAfterMillis(retryAfterMillis);
    alternatives.forEach(alternative -> builder.addAlternatives(alternative.toProto()));
    writer.writeProto(builder.build());
  }
}
