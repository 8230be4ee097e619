package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.FetchSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the response to a request, with ranges in the order of the request's spans.
 *
 * @param block the compressed ranges, in which case {@code ranges} is empty
 * @param spanStatuses in the last part, the status of each span that the sender has tried to read
 * @param uplinkQueueMillis the part of this frame's delay that is due to the sender's uplink
 * @param retryMillis the delay before the next request, after a status of {@link Status#RETRY}
 * @param pageHashes in the last part of a page of history, the first word of the hash of each of
 *     its messages. A range extends to a signature, and so may have further messages
 */
public record ResponseFrame(
    ChannelId channel,
    long requestId,
    boolean isBulk,
    List<MessageRange> ranges,
    RangeCompressor.@Nullable Block block,
    boolean isLast,
    List<Status> spanStatuses,
    int retryMillis,
    int uplinkQueueMillis,
    List<Long> pageHashes)
    implements ChannelFrame {
  public static final int MAX_RANGE_COUNT = 256;

  /** The limit on the ranges of a frame that has several, and so on a compressed block. */
  static final int MAX_BLOCK_BYTES = 240 * 1024;

  /** The outcome of one span. The ordinals are the numbers in the schema. */
  public enum Status {
    OK,
    /** The sender is overloaded, or a read has failed. */
    RETRY,
    /** The sender does not hold the span's head. */
    NOT_FOUND,
    /** The span starts below the sender's floor. */
    PRUNED,
    /** The sender serves the span only as a last resort. */
    METERED
  }

  /** Returns a response on the live lane that serves none of the spans. */
  public static ResponseFrame createRefusal(
      ChannelId channel, long requestId, Status status, int retryMillis) {
    return new ResponseFrame(
        channel,
        requestId,
        false,
        List.of(),
        null,
        true,
        List.of(status),
        retryMillis,
        0,
        List.of());
  }

  public static ResponseFrame readFrom(ChannelId channel, WireReader reader) {
    FetchSchema.Response proto = reader.readProto(FetchSchema.Response.parser());
    int spanCount =
        WireReader.requireCount(
            "spanCount", proto.getSpanStatusesCount(), RequestFrame.MAX_SPAN_COUNT);
    Status[] knownStatuses = Status.values();
    List<Status> statuses = new ArrayList<>(spanCount);
    for (int index = 0; index < spanCount; index++) {
      int number = proto.getSpanStatusesValue(index);
      statuses.add(
          number >= 0 && number < knownStatuses.length ? knownStatuses[number] : Status.RETRY);
    }
    WireReader.requireCount(
        "page_hashes", proto.getPageHashesCount(), PreviewRequestFrame.MAX_PAGE_COUNT);
    ByteBuffer compressed = proto.getIsZstd() ? reader.readBuffer(MAX_BYTES) : null;
    return new ResponseFrame(
        channel,
        proto.getRequestId(),
        proto.getIsBulk(),
        compressed == null ? reader.readList(MAX_RANGE_COUNT, MessageRange::readFrom) : List.of(),
        compressed == null ? null : () -> compressed,
        proto.getIsLast(),
        statuses,
        WireReader.requireCount("retryMillis", proto.getRetryMillis(), MAX_RETRY_MILLIS),
        WireReader.requireCount(
            "uplinkQueueMillis", proto.getUplinkQueueMillis(), Integer.MAX_VALUE),
        proto.getPageHashesList());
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
  @SuppressWarnings("EnumOrdinal") // The order of Status is part of the format.
  public void writeFields(WireWriter writer) {
    FetchSchema.Response.Builder proto =
        FetchSchema.Response.newBuilder()
            .setRequestId(requestId)
            .setIsBulk(isBulk)
            .setIsLast(isLast)
            .setIsZstd(block != null)
            .setRetryMillis(retryMillis)
            .setUplinkQueueMillis(uplinkQueueMillis)
            .addAllPageHashes(pageHashes);
    for (Status status : spanStatuses) {
      proto.addSpanStatusesValue(status.ordinal());
    }
    writer.writeProto(proto.build());
    if (block == null) {
      writer.writeList(ranges, MessageRange::writeTo);
    } else {
      writer.writeBuffer(block.getBytes());
    }
  }

  /** Returns this frame with the uncompressed {@code newRanges}. */
  public ResponseFrame withRanges(List<MessageRange> newRanges) {
    return new ResponseFrame(
        channel,
        requestId,
        isBulk,
        newRanges,
        null,
        isLast,
        spanStatuses,
        retryMillis,
        uplinkQueueMillis,
        pageHashes);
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
