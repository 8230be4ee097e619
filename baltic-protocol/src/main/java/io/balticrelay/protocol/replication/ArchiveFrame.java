package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;

/**
 * Tells a carrier that the sender holds a log of the channel without carrying it.
 *
 * @param isRequest true in the carrier's answer, which asks the holder to open that log on the link
 */
public record ArchiveFrame(ChannelId channel, boolean isRequest) implements ChannelFrame {
  public static ArchiveFrame readFrom(ChannelId channel, WireReader reader) {
    return new ArchiveFrame(
        channel, reader.readProto(ReplicationSchema.Archive.parser()).getIsRequest());
  }

  @Override
  public int getType() {
    return FrameTypes.ARCHIVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(ReplicationSchema.Archive.newBuilder().setIsRequest(isRequest).build());
  }
}
