package io.balticrelay.protocol.port;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Small values by key. A write appends only its own value, so a large set takes one key for each
 * element. Writes are durable after {@link MessageStore#syncWrites}.
 */
public interface StateStore {
  /** Returns the value last written under {@code key}, or null. */
  byte @Nullable [] readValue(String key);

  /** Atomically replaces the value under {@code key}. */
  void writeValue(String key, byte[] value);

  void removeValue(String key);

  /** Returns the keys that start with {@code prefix}, in ascending order. */
  List<String> listKeys(String prefix);
}
