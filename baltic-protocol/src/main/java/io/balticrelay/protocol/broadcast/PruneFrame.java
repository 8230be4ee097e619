package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.BroadcastSchema;

/**
 * Ends a graft.
 *
 * @param retryMillis 0 from a child that leaves; otherwise the sender refuses or sheds the child,
 *     which confirms with a prune of its own and may graft again after this delay
 */
public record PruneFrame(ChannelId channel, int retryMillis) implements ChannelFrame {
  public static PruneFrame readFrom(ChannelId channel, WireReader reader) {
    int retryMillis = reader.readProto(BroadcastSchema.Prune.parser()).getRetryMillis();
    return new PruneFrame(
        channel, WireReader.requireCount("retry_millis", retryMillis, MAX_RETRY_MILLIS));
  }

  @Override
  public int getType() {
    return FrameTypes.PRUNE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(BroadcastSchema.Prune.newBuilder().setRetryMillis(retryMillis).build());
  }
}
