package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.List;

/**
 * Asks the receiver to acknowledge each position once it has synced it, with its predecessors.
 *
 * @param isOffer whether the receiver fetches what it lacks from the sender; otherwise it waits for
 *     the tree
 * @param isForwardable whether the receiver also asks its own peers, and relays their answers
 */
public record ReplicateRequest(
    ChannelId channel, List<FeedPosition> positions, boolean isOffer, boolean isForwardable)
    implements ChannelFrame {
  public static ReplicateRequest readFrom(ChannelId channel, WireReader reader) {
    ReplicationSchema.ReplicateRequest fields =
        reader.readProto(ReplicationSchema.ReplicateRequest.parser());
    return new ReplicateRequest(
        channel,
        FeedPosition.decodeList(fields.getPositions(), Acknowledgement.MAX_POSITION_COUNT),
        fields.getIsOffer(),
        fields.getIsForwardable());
  }

  @Override
  public int getType() {
    return FrameTypes.REPLICATE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        ReplicationSchema.ReplicateRequest.newBuilder()
            .setPositions(FeedPosition.encodeList(positions))
            .setIsOffer(isOffer)
            .setIsForwardable(isForwardable)
            .build());
  }
}
