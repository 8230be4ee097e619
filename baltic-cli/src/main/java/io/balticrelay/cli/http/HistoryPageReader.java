package io.balticrelay.cli.http;

import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads one page of history in parts. The page does not depend on the sizes of the parts. */
final class HistoryPageReader {
  /** Limits the message count of a part with small payloads. */
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  private final Function<HistoryQuery, CompletableFuture<History>> source;
  private final HistoryQuery query;
  private final int limit;
  private int messageCount;
  private int remainingBytes = HistoryQuery.MAX_PAYLOAD_BYTES;
  private @Nullable String next;
  private boolean isComplete = true;

  HistoryPageReader(
      Function<HistoryQuery, CompletableFuture<History>> source, HistoryQuery query, int limit) {
    this.source = source;
    this.query = query;
    this.limit = limit;
  }

  CompletableFuture<PageResponse.Part> readPart(int maxBytes) {
    HistoryQuery partQuery =
        (next == null ? query : query.withBefore(next))
            .withLimit(
                Math.min(limit - messageCount, Math.max(1, maxBytes / MESSAGE_OVERHEAD_BYTES)))
            .withMaxPayloadBytes(Math.min(maxBytes, remainingBytes));
    return source.apply(partQuery).thenApply(this::encodePart);
  }

  /** The messages are the lines of a stream, without their line feeds. */
  private PageResponse.Part encodePart(History history) {
    ByteBuf content = Unpooled.buffer();
    content.writeCharSequence(next == null ? "{\"messages\":[" : "", StandardCharsets.UTF_8);
    List<Message> messages = history.messages();
    boolean isFull = !messages.isEmpty() && messages.get(0).payload().remaining() > remainingBytes;
    if (!isFull) {
      for (Message message : messages) {
        remainingBytes -= message.payload().remaining();
        content.writeCharSequence(messageCount++ == 0 ? "" : ",", StandardCharsets.UTF_8);
        ByteBuffer line = StreamFormat.JSON_LINES.encodeMessage(message);
        content.writeBytes(line.limit(line.limit() - 1));
      }
      next = history.next();
      isComplete &= history.isComplete();
    }
    // An empty part came from a peer and was unreadable, and so may be the whole channel.
    boolean isLast = isFull || next == null || messageCount == limit || messages.isEmpty();
    if (isLast) {
      String fields = Json.encodeValue(Json.createObject("next", next, "complete", isComplete));
      content.writeCharSequence("]," + fields.substring(1) + "\n", StandardCharsets.UTF_8);
    }
    return new PageResponse.Part(content, isLast);
  }
}
