package io.balticrelay.cli.http;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import io.balticrelay.node.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;

/** The encodings of a message stream. */
enum StreamFormat {
  JSON_LINES("application/x-ndjson", "\n"),
  EVENTS("text/event-stream", ":\n\n"),
  /** A JSON line with the payload's size, then the payload itself and a line feed. */
  RAW("application/vnd.baltic-relay.raw", "\n");

  private static final int MAX_METADATA_BYTES = 320;

  private final String contentType;
  private final String keepAlive;

  StreamFormat(String contentType, String keepAlive) {
    this.contentType = contentType;
    this.keepAlive = keepAlive;
  }

  /** Returns the format that an {@code Accept} header asks for. */
  static StreamFormat fromAcceptHeader(String acceptedTypes) {
    for (StreamFormat format : List.of(EVENTS, RAW)) {
      if (acceptedTypes.contains(format.contentType)) {
        return format;
      }
    }
    return JSON_LINES;
  }

  String getContentType() {
    return contentType;
  }

  ByteBuf encodeKeepAlive() {
    return Unpooled.wrappedBuffer(encodeAscii(keepAlive));
  }

  /**
   * Uses all cores, because base64 limits one to 200 MB/s
   * (journal/measurements/loopback-benchmarks.md).
   */
  ByteBuf encodeMessages(ByteBufAllocator allocator, List<Message> messages) {
    List<ByteBuffer> parts = messages.parallelStream().map(this::encodeMessage).toList();
    ByteBuf buffer = allocator.buffer(parts.stream().mapToInt(ByteBuffer::remaining).sum());
    parts.forEach(buffer::writeBytes);
    return buffer;
  }

  ByteBuffer encodeMessage(Message message) {
    StringBuilder head = new StringBuilder(MAX_METADATA_BYTES);
    String cursor = message.cursor().toString();
    if (this == EVENTS) {
      head.append("id: ").append(cursor).append("\ndata: ");
    }
    if (message.isPreview()) {
      head.append("{\"preview\":true");
    } else {
      head.append("{\"offset\":").append(message.offset());
      head.append(",\"cursor\":\"").append(cursor).append('"');
    }
    head.append(",\"channel\":\"");
    JsonStringEncoder.getInstance().quoteAsString(message.channel(), head);
    head.append("\",\"id\":\"").append(message.id());
    head.append("\",\"author\":\"").append(message.id().author());
    head.append("\",\"sequence\":").append(message.sequence());
    head.append(",\"timestamp\":").append(message.timestampMillis());
    head.append(",\"authorRevoked\":").append(message.isAuthorRevoked());
    if (message.isBackfill()) {
      head.append(",\"backfill\":true");
    }
    String authorName = message.authorName();
    if (authorName != null) {
      head.append(",\"authorName\":\"");
      JsonStringEncoder.getInstance().quoteAsString(authorName, head);
      head.append('"');
    }
    if (this == RAW) {
      head.append(",\"size\":").append(message.payload().remaining()).append("}\n");
      return joinParts(head, message.payload(), "\n");
    }
    return joinParts(
        head.append(",\"payload\":\""),
        Base64.getEncoder().encode(message.payload()),
        this == EVENTS ? "\"}\n\n" : "\"}\n");
  }

  private static ByteBuffer joinParts(StringBuilder head, ByteBuffer payload, String tail) {
    byte[] headBytes = head.toString().getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(headBytes.length + payload.remaining() + tail.length())
        .put(headBytes)
        .put(payload)
        .put(encodeAscii(tail))
        .flip();
  }

  private static byte[] encodeAscii(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
