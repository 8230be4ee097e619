package io.balticrelay.protocol;

import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Values in a map, whose writes can be made to fail. */
public record FakeState(Map<String, byte[]> values, BooleanSupplier isDiskFull)
    implements StateStore {
  @Override
  public byte[] readValue(String key) {
    return values.get(key);
  }

  @Override
  public void writeValue(String key, byte[] value) {
    removeValue(key);
    values.put(key, value);
  }

  @Override
  public void removeValue(String key) {
    if (isDiskFull.getAsBoolean()) {
      throw new StoreException("the disk is full", true, null);
    }
    values.remove(key);
  }

  @Override
  public List<String> listKeys(String prefix) {
    return values.keySet().stream().filter(key -> key.startsWith(prefix)).sorted().toList();
  }
}
