package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.FetchSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests messages ahead of their predecessors. Each range of the response has its credential.
 *
 * @param afterClock the highest clock in the sender's log, or 0; older ranges are omitted
 * @param head the one message to send on the live lane, or null for the channel's newest {@link
 *     #MESSAGE_COUNT} messages on the bulk lane
 * @param pageCount 0, or the size of a page of history to send instead, which ends at {@code
 *     before}
 * @param pageBytes 0, or a limit: the response's oldest message is the one with which the sum of
 *     {@link Post#getMaxMessageBytes} reaches it. That sum tells the sender that older messages may
 *     exist
 * @param isFallback whether the sender has found no unmetered source
 */
public record PreviewRequestFrame(
    ChannelId channel,
    long requestId,
    boolean acceptsCompression,
    long afterClock,
    @Nullable FeedPosition head,
    int pageCount,
    @Nullable ConversationPosition before,
    int pageBytes,
    boolean isFallback)
    implements ChannelFrame {
  /** A page of 50 messages, and a margin for those posted while the device was joining. */
  public static final int MESSAGE_COUNT = 72;

  public static final int MAX_PAGE_COUNT = 200;

  public static PreviewRequestFrame readFrom(ChannelId channel, WireReader reader) {
    FetchSchema.PreviewRequest proto = reader.readProto(FetchSchema.PreviewRequest.parser());
    List<FeedPosition> heads = FeedPosition.decodeList(proto.getHead(), 1);
    return new PreviewRequestFrame(
        channel,
        proto.getRequestId(),
        proto.getAcceptsZstd(),
        proto.getAfterClock(),
        heads.isEmpty() ? null : heads.get(0),
        WireReader.requireCount("page_count", proto.getPageCount(), MAX_PAGE_COUNT),
        proto.getBefore().isEmpty() ? null : parsePosition(proto.getBefore()),
        WireReader.requireCount("page_bytes", proto.getPageBytes(), Integer.MAX_VALUE),
        proto.getIsFallback());
  }

  private static ConversationPosition parsePosition(String text) {
    try {
      return ConversationPosition.parse(text);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("before is invalid: " + e.getMessage());
    }
  }

  @Override
  public int getType() {
    return FrameTypes.PREVIEW_REQUEST;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        FetchSchema.PreviewRequest.newBuilder()
            .setRequestId(requestId)
            .setAcceptsZstd(acceptsCompression)
            .setAfterClock(afterClock)
            .setPageCount(pageCount)
            .setPageBytes(pageBytes)
            .setIsFallback(isFallback)
            .setBefore(before == null ? "" : before.toString())
            .setHead(FeedPosition.encodeList(head == null ? List.of() : List.of(head)))
            .build());
  }
}
