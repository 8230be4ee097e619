package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One value of the device's state, which is written again until a write and its sync succeed. */
public final class StoredValue {
  private final NodeContext context;
  private final String key;
  private final Consumer<WireWriter> encoder;
  private byte[] storedBytes;
  private boolean isDirty;
  private boolean hasSyncFailed;

  /** Takes the {@code encoder} of the current value. An absent value equals an empty one. */
  public StoredValue(NodeContext context, String key, Consumer<WireWriter> encoder) {
    this.context = context;
    this.key = key;
    this.encoder = encoder;
    byte[] bytes = context.getStore().readState(key);
    this.storedBytes = bytes == null ? new byte[0] : bytes;
  }

  /** Calls {@code decoder} until it has read the whole stored value. */
  public void readEntries(Consumer<WireReader> decoder) {
    ByteBuffer buffer = ByteBuffer.wrap(storedBytes);
    WireReader reader = new WireReader(buffer);
    while (buffer.hasRemaining()) {
      decoder.accept(reader);
    }
  }

  public void markDirty() {
    isDirty = true;
  }

  /** Writes and syncs the value if it is dirty and differs from the stored one. */
  public void flush() {
    if (!isDirty) {
      return;
    }
    byte[] bytes = WireWriter.encodeValue(encoder);
    try {
      if (hasSyncFailed || !Arrays.equals(bytes, storedBytes)) {
        context.getStore().writeState(key, bytes);
        context.getStore().syncWrites(this::onSynced);
      }
      storedBytes = bytes;
      isDirty = false;
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }

  private void onSynced(@Nullable StoreException failure) {
    hasSyncFailed = failure != null;
    isDirty |= hasSyncFailed;
  }
}
