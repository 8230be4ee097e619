package io.balticrelay.store.state;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.Blocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Values by key, held in memory. A subclass encodes and logs each update before it applies. */
abstract class LoggedValues implements StateStore {
  final NavigableMap<String, byte[]> values = new TreeMap<>();
  private long liveBytes;

  /** Encodes a write, or a removal if {@code value} is null. */
  abstract Consumer<WireWriter> encodeUpdate(String key, byte @Nullable [] value);

  abstract void logUpdate(Consumer<WireWriter> encoder);

  @Override
  public byte @Nullable [] readValue(String key) {
    byte[] value = values.get(key);
    return value == null ? null : value.clone();
  }

  @Override
  public void writeValue(String key, byte[] value) {
    if (!Arrays.equals(values.get(key), value)) {
      logUpdate(encodeUpdate(key, value));
      applyUpdate(key, value.clone());
    }
  }

  @Override
  public void removeValue(String key) {
    if (values.containsKey(key)) {
      logUpdate(encodeUpdate(key, null));
      applyUpdate(key, null);
    }
  }

  @Override
  public List<String> listKeys(String prefix) {
    return new ArrayList<>(values.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  public void emitSnapshot(CompactingLog.UpdateSink sink) {
    values.forEach((key, value) -> sink.addUpdate(encodeUpdate(key, value)));
  }

  /** Returns at least the size of a snapshot. */
  public long getLiveBytes() {
    return liveBytes;
  }

  void applyUpdate(String key, byte @Nullable [] value) {
    byte[] previous = value == null ? values.remove(key) : values.put(key, value);
    liveBytes += countBytes(key, value) - countBytes(key, previous);
  }

  private static long countBytes(String key, byte @Nullable [] value) {
    return value == null ? 0 : 2L * Blocks.FRAME_BYTES + key.length() + value.length;
  }
}
