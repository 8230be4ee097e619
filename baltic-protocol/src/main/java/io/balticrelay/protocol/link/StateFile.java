package io.balticrelay.protocol.link;

import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One versioned value in the store's state, which the membership can rebuild from its peers. */
public final class StateFile {
  private static final int FORMAT_VERSION = 1;

  private final MessageStore store;
  private final String key;

  public StateFile(MessageStore store, String key) {
    this.store = store;
    this.key = key;
  }

  /** Returns the stored value, or null if it is absent or damaged. */
  public <T> @Nullable T readState(Function<WireReader, T> decoder) {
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

  /** Writes and syncs a value. Returns false if the disk refuses it. */
  public boolean writeState(Consumer<WireWriter> encoder) {
    try {
      store.writeState(
          key,
          WireWriter.encodeValue(
              writer -> {
                writer.writeByte(FORMAT_VERSION);
                encoder.accept(writer);
              }));
    } catch (StoreException e) {
      return false;
    }
    store.syncWrites(failure -> {});
    return true;
  }
}
