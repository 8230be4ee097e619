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

  /** A smaller batch is encoded sooner than other threads wake up. */
  private static final int MIN_PARALLEL_COUNT = 32;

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
    List<Parts> encoded =
        (messages.size() < MIN_PARALLEL_COUNT ? messages.stream() : messages.parallelStream())
            .map(this::encodeParts)
            .toList();
    ByteBuf buffer = allocator.buffer(encoded.stream().mapToInt(Parts::getByteCount).sum());
    encoded.forEach(parts -> parts.writeTo(buffer));
    return buffer;
  }

  ByteBuffer encodeMessage(Message message) {
    Parts parts = encodeParts(message);
    ByteBuf buffer = Unpooled.buffer(parts.getByteCount());
    parts.writeTo(buffer);
    return buffer.nioBuffer();
  }

  private Parts encodeParts(Message message) {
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
      return new Parts(head, message.payload(), "\n");
    }
    return new Parts(
        head.append(",\"payload\":\""),
        Base64.getEncoder().encode(message.payload()),
        this == EVENTS ? "\"}\n\n" : "\"}\n");
  }

  /** One message's encoding, whose payload is copied only into the response. */
  @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
  private record Parts(byte[] head, ByteBuffer payload, String tail) {
    Parts(StringBuilder head, ByteBuffer payload, String tail) {
      this(head.toString().getBytes(StandardCharsets.UTF_8), payload, tail);
    }

    int getByteCount() {
      return head.length + payload.remaining() + tail.length();
    }

    void writeTo(ByteBuf buffer) {
      buffer
          .writeBytes(head)
          .writeBytes(payload.duplicate())
          .writeCharSequence(tail, StandardCharsets.US_ASCII);
    }
  }

  private static byte[] encodeAscii(String text) {
    return text.getBytes(StandardCharsets.ISO_8859_1);
  }
}
