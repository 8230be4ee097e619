package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.SignalingSchema;

/**
 * One step of the agreement to punch a direct path for the ticket {@code nonce}. It names no
 * address, and passes through the ticket's broker until the link is up.
 *
 * @param target the other end of the ticket
 * @param isSymmetric the sender's NAT type, which a joiner learns only after its offer
 * @param retryAfterMillis positive in a rejection
 */
public record PunchFrame(
    long nonce,
    MemberId target,
    Step step,
    LinkPriority priority,
    boolean isSymmetric,
    int retryAfterMillis)
    implements ControlFrame {
  public static final int TYPE = 9;

  /** What the sender has done. */
  public enum Step {
    /** It holds no lease. */
    REJECT,
    /** It holds a lease, and starts its half when the receiver has one too. */
    PROPOSE,
    /** It has started its half. */
    ACCEPT
  }

  static PunchFrame readFrom(WireReader reader) {
    SignalingSchema.Punch proto = reader.readProto(SignalingSchema.Punch.parser());
    return new PunchFrame(
        proto.getNonce(),
        new MemberId(proto.getTarget()),
        ProtoFields.decodeEnum(Step.values(), proto.getStepValue()),
        ProtoFields.decodeEnum(LinkPriority.values(), proto.getPriorityValue()),
        proto.getIsSymmetric(),
        WireReader.requireCount(
            "retry_after_millis", proto.getRetryAfterMillis(), Refusal.MAX_RETRY_MILLIS));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        SignalingSchema.Punch.newBuilder()
            .setNonce(nonce)
            .setTarget(target.value())
            .setStepValue(ProtoFields.encodeEnum(step))
            .setPriorityValue(ProtoFields.encodeEnum(priority))
            .setIsSymmetric(isSymmetric)
            .setRetryAfterMillis(retryAfterMillis)
            .build());
  }
}
