package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.FetchSchema;
import java.util.List;

/**
 * Requests messages from the receiver's log.
 *
 * @param isBulk true for catch-up, answered on the bulk lane; false for the repair of a broadcast
 * @param isFallback whether no unmetered peer offers the spans to the sender
 * @param maxBytes the payload bytes after which the receiver starts no further range
 * @param meanBytesPerMilli the rate at which the sender's backlog has arrived from all its sources
 */
public record RequestFrame(
    ChannelId channel,
    long requestId,
    boolean isBulk,
    boolean isFallback,
    boolean acceptsCompression,
    int maxBytes,
    int meanBytesPerMilli,
    List<FeedSpan> spans)
    implements ChannelFrame {
  static final int MAX_SPAN_COUNT = 256;
  static final int MAX_RESPONSE_BYTES = 2 * 1024 * 1024;

  public static RequestFrame readFrom(ChannelId channel, WireReader reader) {
    FetchSchema.Request proto = reader.readProto(FetchSchema.Request.parser());
    return new RequestFrame(
        channel,
        proto.getRequestId(),
        proto.getIsBulk(),
        proto.getIsFallback(),
        proto.getAcceptsZstd(),
        WireReader.requireCount("maxBytes", proto.getMaxBytes(), MAX_RESPONSE_BYTES),
        WireReader.requireCount(
            "meanBytesPerMilli", proto.getMeanBytesPerMilli(), Integer.MAX_VALUE),
        WireReader.decodePacked(proto.getSpans(), MAX_SPAN_COUNT, FeedSpan::readFrom));
  }

  RequestFrame withLiveLane() {
    return new RequestFrame(
        channel,
        requestId,
        false,
        isFallback,
        acceptsCompression,
        maxBytes,
        meanBytesPerMilli,
        spans);
  }

  @Override
  public int getType() {
    return FrameTypes.REQUEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        FetchSchema.Request.newBuilder()
            .setRequestId(requestId)
            .setIsBulk(isBulk)
            .setIsFallback(isFallback)
            .setAcceptsZstd(acceptsCompression)
            .setMaxBytes(maxBytes)
            .setMeanBytesPerMilli(meanBytesPerMilli)
            .setSpans(WireWriter.encodePacked(spans, FeedSpan::writeTo))
            .build());
  }
}
