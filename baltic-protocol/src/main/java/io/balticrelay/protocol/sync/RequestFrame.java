package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Asks for messages from the receiver's log.
 *
 * @param isBulk true for catch-up, answered on the bulk lane; false for the repair of a broadcast
 * @param maxBytes the payload bytes after which the receiver starts no further range
 */
public record RequestFrame(
    ChannelId channel, long requestId, boolean isBulk, int maxBytes, List<FeedSpan> spans)
    implements ChannelFrame {
  static final int MAX_SPAN_COUNT = 256;
  static final int MAX_BYTES_LIMIT = 2 * 1024 * 1024;

  /** The limit on the messages that a request for the live lane names. */
  static final int MAX_REPAIR_MESSAGE_COUNT = 64;

  /** The limit on the requests that are open on one link. */
  static final int MAX_OPEN_COUNT = 32;

  public static RequestFrame readFrom(ChannelId channel, WireReader reader) {
    return new RequestFrame(
        channel,
        reader.readVarint(),
        reader.readBoolean(),
        reader.readCount(MAX_BYTES_LIMIT),
        reader.readList(MAX_SPAN_COUNT, FeedSpan::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.REQUEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeVarint(requestId);
    writer.writeBoolean(isBulk);
    writer.writeVarint(maxBytes);
    writer.writeList(spans, FeedSpan::writeTo);
  }
}
