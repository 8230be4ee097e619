package io.balticrelay.protocol.context;

import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One value of the device's state, which is written again until a write and its sync succeed. */
public final class StoredValue {
  private static final int FORMAT_VERSION = 1;

  private final PortContext context;
  private final String key;
  private final Consumer<WireWriter> encoder;
  private byte[] storedBytes;
  private boolean isDirty;
  private boolean hasSyncFailed;
  private boolean hasUnsyncedWrite;

  /** Takes the {@code encoder} of the current value. An absent value equals an empty one. */
  public StoredValue(PortContext context, String key, Consumer<WireWriter> encoder) {
    this.context = context;
    this.key = key;
    this.encoder = encoder;
    byte[] bytes = context.getStore().readState(key);
    this.storedBytes = bytes == null ? new byte[0] : bytes;
  }

  /** Creates a value that starts with a format version, for {@link #readVersioned}. */
  public static StoredValue createVersioned(
      PortContext context, String key, Consumer<WireWriter> encoder) {
    Consumer<WireWriter> versionEncoder = writer -> writer.writeByte(FORMAT_VERSION);
    return new StoredValue(context, key, versionEncoder.andThen(encoder));
  }

  /** Returns a value that peers can supply again, or null if it is absent or damaged. */
  public static <T> @Nullable T readVersioned(
      MessageStore store, String key, Function<WireReader, T> decoder) {
    byte[] bytes = store.readState(key);
    if (bytes == null || bytes.length == 0 || bytes[0] != FORMAT_VERSION) {
      return null;
    }
    try {
      return WireReader.decodeValue(ByteBuffer.wrap(bytes, 1, bytes.length - 1), decoder);
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Calls {@code decoder} until it has read the whole stored value. */
  public void readEntries(Consumer<WireReader> decoder) {
    WireReader reader = new WireReader(storedBytes);
    while (reader.hasRemaining()) {
      decoder.accept(reader);
    }
  }

  /** Returns whether the stored value is empty or absent. */
  public boolean isEmpty() {
    return storedBytes.length == 0;
  }

  public void markDirty() {
    isDirty = true;
  }

  /** Writes and syncs the value now. Returns false if the disk refuses it. */
  public boolean tryWrite() {
    markDirty();
    flush();
    return !isDirty;
  }

  /**
   * Writes a dirty value, which then survives a kill. The next {@link #flush} syncs it, or retries.
   */
  public void writeWithoutSync() {
    try {
      if (isDirty) {
        context.getStore().writeState(key, WireWriter.encodeValue(encoder));
        hasUnsyncedWrite = true;
      }
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }

  /** Writes and syncs the value if it is dirty and differs from the stored one. */
  public void flush() {
    if (!isDirty) {
      return;
    }
    byte[] bytes = WireWriter.encodeValue(encoder);
    try {
      if (hasSyncFailed || hasUnsyncedWrite || !Arrays.equals(bytes, storedBytes)) {
        context.getStore().writeState(key, bytes);
        context.getStore().syncDeviceWrites(this::onSynced);
      }
      storedBytes = bytes;
      isDirty = false;
      hasUnsyncedWrite = false;
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }

  private void onSynced(@Nullable StoreException failure) {
    hasSyncFailed = failure != null;
    isDirty |= hasSyncFailed;
  }
}
