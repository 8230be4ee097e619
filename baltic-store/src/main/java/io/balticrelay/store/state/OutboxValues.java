package io.balticrelay.store.state;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.Blocks;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Values by key, whose updates are logged among the posts of a {@link DiskOutbox}. */
final class OutboxValues implements StateStore {
  // The update types continue those of DiskOutbox.
  private static final int WRITTEN = 4;
  private static final int REMOVED = 5;

  private final NavigableMap<String, byte[]> values = new TreeMap<>();
  private final CompactingLog.UpdateSink log;
  private long liveBytes;

  OutboxValues(CompactingLog.UpdateSink log) {
    this.log = log;
  }

  static boolean isUpdateType(int type) {
    return type == WRITTEN || type == REMOVED;
  }

  @Override
  public byte @Nullable [] readValue(String key) {
    byte[] value = values.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void writeValue(String key, byte[] value) {
    if (!Arrays.equals(values.get(key), value)) {
      log.addUpdate(encodeUpdate(key, value));
      applyUpdate(key, value.clone());
    }
  }

  @Override
  public void removeValue(String key) {
    if (values.containsKey(key)) {
      log.addUpdate(encodeUpdate(key, null));
      applyUpdate(key, null);
    }
  }

  @Override
  public List<String> listKeys(String prefix) {
    return new ArrayList<>(values.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  /** Decodes the rest of an update whose first byte is {@code type}. */
  CompactingLog.Update readUpdate(int type, WireReader reader) {
    String key = new String(readBytes(reader), StandardCharsets.UTF_8);
    byte[] value = type == WRITTEN ? readBytes(reader) : null;
    return () -> applyUpdate(key, value);
  }

  void emitSnapshot(CompactingLog.UpdateSink sink) {
    values.forEach((key, value) -> sink.addUpdate(encodeUpdate(key, value)));
  }

  /** Returns at least the size of a snapshot. */
  long getLiveBytes() {
    return liveBytes;
  }

  private void applyUpdate(String key, byte @Nullable [] value) {
    byte[] previous = value == null ? values.remove(key) : values.put(key, value);
    liveBytes += countBytes(key, value) - countBytes(key, previous);
  }

  private static byte[] readBytes(WireReader reader) {
    return reader.readBytes(reader.readCount(Blocks.MAX_CONTENT_BYTES));
  }

  private static long countBytes(String key, byte @Nullable [] value) {
    return value == null ? 0 : 2L * Blocks.FRAME_BYTES + key.length() + value.length;
  }

  private static Consumer<WireWriter> encodeUpdate(String key, byte @Nullable [] value) {
    return writer -> {
      writer.writeByte(value == null ? REMOVED : WRITTEN);
      writer.writeBuffer(ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)));
      if (value != null) {
        writer.writeBuffer(ByteBuffer.wrap(value));
      }
    };
  }
}
