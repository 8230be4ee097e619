package io.balticrelay.store.state;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.Blocks;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Values by key, whose updates are logged among the posts of a {@link DiskOutbox}. */
final class OutboxValues extends LoggedValues {
  // The update types continue those of DiskOutbox.
  private static final int WRITTEN = 4;
  private static final int REMOVED = 5;

  private final CompactingLog.UpdateSink log;

  OutboxValues(CompactingLog.UpdateSink log) {
    this.log = log;
  }

  static boolean isUpdateType(int type) {
    return type == WRITTEN || type == REMOVED;
  }

  /** Decodes the rest of an update whose first byte is {@code type}. */
  CompactingLog.Update readUpdate(int type, WireReader reader) {
    String key = new String(readBytes(reader), StandardCharsets.UTF_8);
    byte[] value = type == WRITTEN ? readBytes(reader) : null;
    return () -> applyUpdate(key, value);
  }

  private static byte[] readBytes(WireReader reader) {
    return reader.readBytes(reader.readCount(Blocks.MAX_CONTENT_BYTES));
  }

  @Override
  void logUpdate(Consumer<WireWriter> encoder) {
    log.addUpdate(encoder);
  }

  @Override
  Consumer<WireWriter> encodeUpdate(String key, byte @Nullable [] value) {
    return writer -> {
      writer.writeByte(value == null ? REMOVED : WRITTEN);
      writer.writeBuffer(ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)));
      if (value != null) {
        writer.writeBuffer(ByteBuffer.wrap(value));
      }
    };
  }
}
