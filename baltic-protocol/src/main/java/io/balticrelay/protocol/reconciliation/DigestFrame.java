package io.balticrelay.protocol.reconciliation;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.sync.Digest;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.AntiEntropySchema;
import java.util.List;

/**
 * One step of the exchange of an application's {@link Digest}.
 *
 * @param passedMembers the members before the sender, from the frame's origin on
 * @param remainingMembers the members after the receiver, up to the frame's target
 */
public record DigestFrame(
    ChannelId channel,
    Step step,
    ByteString body,
    List<Long> passedMembers,
    List<Long> remainingMembers)
    implements ChannelFrame {
  static final int MAX_HOP_COUNT = 48;

  /** What the body is. The order is part of the wire format. */
  public enum Step {
    /** A step of a later release. */
    UNKNOWN,
    SUMMARY,
    /** A summary for a lazy peer, which first waits for the tree. */
    LAZY_SUMMARY,
    /** A summary that asks for the receiver's summary in return. */
    QUERY,
    REQUEST,
    DELTA,
    /** No body: the sender has no digest to answer with. */
    ABSENT,
    /** No body: members without a digest pass it along the tree, and one with a digest queries. */
    NOTICE,
    /** No body: the sender's digest has failed to answer a request. */
    REJECTED
  }

  public static DigestFrame readFrom(ChannelId channel, WireReader reader) {
    AntiEntropySchema.DigestStep fields = reader.readProto(AntiEntropySchema.DigestStep.parser());
    WireReader.requireCount(
        "the size of body",
        fields.getBody().size(),
        Digest.MAX_BYTES + Post.MAX_ENVELOPE_OVERHEAD_BYTES);
    WireReader.requireCount(
        "the hop count",
        fields.getPassedMembersCount() + fields.getRemainingMembersCount(),
        MAX_HOP_COUNT);
    return new DigestFrame(
        channel,
        WireReader.decodeEnum(fields.getStep(), Step.values(), Step.UNKNOWN),
        fields.getBody(),
        fields.getPassedMembersList(),
        fields.getRemainingMembersList());
  }

  @Override
  public int getType() {
    return FrameTypes.APPLICATION_DIGEST;
  }

  @Override
  public Lane getLane() {
    return step == Step.DELTA ? Lane.BULK : Lane.LIVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        AntiEntropySchema.DigestStep.newBuilder()
            .setStep(WireWriter.encodeEnum(step))
            .setBody(body)
            .addAllPassedMembers(passedMembers)
            .addAllRemainingMembers(remainingMembers)
            .build());
  }
}
