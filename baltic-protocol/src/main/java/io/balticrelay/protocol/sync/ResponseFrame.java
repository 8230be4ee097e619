package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * A part of the answer to a request, with ranges in the order of the request's spans.
 *
 * @param attemptedSpanCount the spans that the sender has tried to read so far; one that yielded no
 *     range is not available from it
 * @param retryMillis positive if the request is refused
 */
public record ResponseFrame(
    ChannelId channel,
    long requestId,
    boolean isBulk,
    List<MessageRange> ranges,
    int attemptedSpanCount,
    boolean isLast,
    int retryMillis)
    implements ChannelFrame {
  static final int MAX_RANGE_COUNT = 256;

  public static ResponseFrame readFrom(ChannelId channel, WireReader reader) {
    return new ResponseFrame(
        channel,
        reader.readVarint(),
        reader.readBoolean(),
        reader.readList(MAX_RANGE_COUNT, MessageRange::readFrom),
        reader.readCount(RequestFrame.MAX_SPAN_COUNT),
        reader.readBoolean(),
        reader.readCount(MAX_RETRY_MILLIS));
  }

  @Override
  public int getType() {
    return FrameTypes.RESPONSE;
  }

  @Override
  public Lane getLane() {
    return isBulk ? Lane.BULK : Lane.LIVE;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeVarint(requestId);
    writer.writeBoolean(isBulk);
    writer.writeList(ranges, MessageRange::writeTo);
    writer.writeVarint(attemptedSpanCount);
    writer.writeBoolean(isLast);
    writer.writeVarint(retryMillis);
  }

  @Override
  public int getPayloadBytes() {
    int byteCount = 0;
    for (MessageRange range : ranges) {
      byteCount += range.getPayloadBytes();
    }
    return byteCount;
  }

  @Override
  public int getPayloadCount() {
    int messageCount = 0;
    for (MessageRange range : ranges) {
      messageCount += range.posts().size();
    }
    return messageCount;
  }
}
