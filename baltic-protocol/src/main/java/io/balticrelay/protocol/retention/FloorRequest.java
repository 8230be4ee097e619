package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;
import java.util.List;

/**
 * Asks where the sender may start each chain that leads to one of {@code positions}.
 *
 * @param sinceMillis the timestamp of the oldest history that the sender needs, or 0
 * @param sinceAgeMillis how long ago that was, by the sender's clock
 * @param maxBytes the size of the newest part of the log that the sender needs, or 0 for all
 * @param needsContentHashes whether the sender may have pruned one of the messages
 */
public record FloorRequest(
    ChannelId channel,
    long id,
    long sinceMillis,
    long sinceAgeMillis,
    long maxBytes,
    boolean needsContentHashes,
    List<FeedPosition> positions)
    implements ChannelFrame {
  static final int MAX_POSITION_COUNT = 256;

  public static FloorRequest readFrom(ChannelId channel, WireReader reader) {
    RetentionSchema.FloorRequest fields = reader.readProto(RetentionSchema.FloorRequest.parser());
    return new FloorRequest(
        channel,
        fields.getId(),
        MessageHeader.clampTimestamp(fields.getSinceMillis()),
        MessageHeader.clampTimestamp(fields.getSinceAgeMillis()),
        WireReader.requireRange("max_bytes", fields.getMaxBytes(), 0, Long.MAX_VALUE),
        fields.getNeedsContentHashes(),
        FeedPosition.decodeList(fields.getPositions(), MAX_POSITION_COUNT));
  }

  @Override
  public int getType() {
    return FrameTypes.FLOOR_REQUEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        RetentionSchema.FloorRequest.newBuilder()
            .setId(id)
            .setSinceMillis(sinceMillis)
            .setSinceAgeMillis(sinceAgeMillis)
            .setMaxBytes(maxBytes)
            .setNeedsContentHashes(needsContentHashes)
            .setPositions(FeedPosition.encodeList(positions))
            .build());
  }
}
