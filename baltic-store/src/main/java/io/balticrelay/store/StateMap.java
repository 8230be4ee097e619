package io.balticrelay.store;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Small values by key, held in memory and logged to one file. */
final class StateMap implements CompactingLog.State, Closeable {
  static final String FILE_NAME = "state";

  private final Map<String, byte[]> values = new TreeMap<>();
  private long liveBytes;
  private final CompactingLog log;

  StateMap(StoreContext context) throws IOException {
    log = new CompactingLog(context, FILE_NAME, this);
  }

  byte @Nullable [] getValue(String key) {
    byte[] value = values.get(key);
    return value == null ? null : value.clone();
  }

  void setValue(String key, byte[] value) {
    if (!Arrays.equals(values.get(key), value)) {
      log.appendUpdate(encodeUpdate(key, value));
      applyUpdate(key, value.clone());
    }
  }

  @Override
  public Runnable readUpdate(WireReader reader) {
    String key = new String(readArray(reader), StandardCharsets.UTF_8);
    byte[] value = readArray(reader);
    return () -> applyUpdate(key, value);
  }

  @Override
  public void emitSnapshot(OutputStream output) throws IOException {
    for (Map.Entry<String, byte[]> entry : values.entrySet()) {
      output.write(Blocks.encodeBlock(encodeUpdate(entry.getKey(), entry.getValue())));
    }
  }

  @Override
  public long getLiveBytes() {
    return liveBytes;
  }

  @Override
  public void close() throws IOException {
    log.close();
  }

  private void applyUpdate(String key, byte[] value) {
    byte[] previous = values.put(key, value);
    liveBytes +=
        value.length
            + (previous == null ? 2L * Blocks.FRAME_BYTES + key.length() : -previous.length);
  }

  private static byte[] readArray(WireReader reader) {
    return reader.readBytes(reader.readCount(Blocks.MAX_CONTENT_BYTES));
  }

  private static Consumer<WireWriter> encodeUpdate(String key, byte[] value) {
    return writer -> {
      writer.writeBuffer(ByteBuffer.wrap(key.getBytes(StandardCharsets.UTF_8)));
      writer.writeBuffer(ByteBuffer.wrap(value));
    };
  }
}
