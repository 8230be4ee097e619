package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;
import java.util.List;

/**
 * A contact's reply to {@link Join}.
 *
 * @param retryAfterMillis positive if the join is refused
 * @param candidates members that the contact can broker
 * @param targets the members that get the first offers of the join, in their order
 */
public record JoinReply(
    int retryAfterMillis, List<PeerDescriptor> candidates, List<PeerDescriptor> targets)
    implements ControlFrame {
  static final int MAX_CANDIDATE_COUNT = 256;

  public static JoinReply readFrom(WireReader reader) {
    DiscoverySchema.JoinReply proto = reader.readProto(DiscoverySchema.JoinReply.parser());
    return new JoinReply(
        WireReader.requireCount(
            "retry_after_millis", proto.getRetryAfterMillis(), Refusal.MAX_RETRY_MILLIS),
        PeerDescriptor.fromProtos(proto.getCandidatesList(), MAX_CANDIDATE_COUNT),
        PeerDescriptor.fromProtos(proto.getTargetsList(), Join.MAX_OFFER_COUNT));
  }

  @Override
  public int getType() {
    return FrameTypes.JOIN_REPLY;
  }

  @Override
  public void writeTo(WireWriter writer) {
    DiscoverySchema.JoinReply.Builder builder =
        DiscoverySchema.JoinReply.newBuilder().setRetryAfterMillis(retryAfterMillis);
    candidates.forEach(candidate -> builder.addCandidates(candidate.toProto()));
    targets.forEach(target -> builder.addTargets(target.toProto()));
    writer.writeProto(builder.build());
  }
}
