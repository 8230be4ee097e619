package io.balticrelay.protocol.message;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * What an application posts.
 *
 * @param id unique among one author's posts in one channel, and signed into the message
 * @param payload shared between threads: nobody changes its bytes, position or limit
 */
public record Post(long id, ByteBuffer payload) {
  public static final int MAX_PAYLOAD_BYTES = 65_536;

  public static Post readFrom(WireReader reader) {
    return new Post(reader.readLong(), reader.readBuffer(MAX_PAYLOAD_BYTES));
  }

  public void writeTo(WireWriter writer) {
    writer.writeLong(id);
    writer.writeBuffer(payload);
  }
}
