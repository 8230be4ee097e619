package io.balticrelay.cli.http;

import io.balticrelay.node.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;

/** The encodings of a message stream. No field needs escaping: all are numbers, hex or base64. */
enum StreamFormat {
  JSON_LINES("application/x-ndjson", "\n"),
  EVENTS("text/event-stream", ":\n\n");

  private static final int MAX_METADATA_BYTES = 224;

  private final String contentType;
  private final String keepAlive;

  StreamFormat(String contentType, String keepAlive) {
    this.contentType = contentType;
    this.keepAlive = keepAlive;
  }

  String getContentType() {
    return contentType;
  }

  ByteBuf encodeKeepAlive(ByteBufAllocator allocator) {
    ByteBuf buffer = allocator.buffer(keepAlive.length());
    writeAscii(buffer, keepAlive);
    return buffer;
  }

  ByteBuf encodeMessages(ByteBufAllocator allocator, List<Message> messages) {
    int capacity = 0;
    for (Message message : messages) {
      capacity += MAX_METADATA_BYTES + message.payload().remaining() * 4 / 3;
    }
    ByteBuf buffer = allocator.buffer(capacity);
    for (Message message : messages) {
      if (this == EVENTS) {
        writeAscii(buffer, "id: " + message.cursor() + "\ndata: ");
      }
      writeAscii(
          buffer,
          "{\"offset\":"
              + message.offset()
              + ",\"cursor\":\""
              + message.cursor()
              + "\",\"id\":\""
              + message.id()
              + "\",\"author\":\""
              + message.id().author()
              + "\",\"sequence\":"
              + message.sequence()
              + ",\"payload\":\"");
      buffer.writeBytes(Base64.getEncoder().encode(message.payload()));
      writeAscii(buffer, this == EVENTS ? "\"}\n\n" : "\"}\n");
    }
    return buffer;
  }

  private static void writeAscii(ByteBuf buffer, String text) {
    buffer.writeBytes(text.getBytes(StandardCharsets.ISO_8859_1));
  }
}
