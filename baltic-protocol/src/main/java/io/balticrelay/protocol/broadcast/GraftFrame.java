package io.balticrelay.protocol.broadcast;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.BroadcastSchema;
import org.jspecify.annotations.Nullable;

/**
 * Makes a link eager. It carries the sender's digests in place of the paper's message id, and the
 * receiver answers with the difference.
 *
 * @param applicationSummary the summary of the digest that the sender has attached, if any
 */
public record GraftFrame(
    ChannelId channel, long vectorHash, @Nullable ByteString applicationSummary)
    implements ChannelFrame {
  public static GraftFrame readFrom(ChannelId channel, WireReader reader) {
    BroadcastSchema.Graft fields = reader.readProto(BroadcastSchema.Graft.parser());
    return new GraftFrame(
        channel,
        fields.getVectorHash(),
        fields.hasApplicationSummary() ? fields.getApplicationSummary() : null);
  }

  @Override
  public int getType() {
    return FrameTypes.GRAFT;
  }

  @Override
  public void writeFields(WireWriter writer) {
    BroadcastSchema.Graft.Builder fields =
        BroadcastSchema.Graft.newBuilder().setVectorHash(vectorHash);
    if (applicationSummary != null) {
      fields.setApplicationSummary(applicationSummary);
    }
    writer.writeProto(fields.build());
  }
}
