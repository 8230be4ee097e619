package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.port.StateStore;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One file of small values. */
final class SimulatedState implements StateStore {
  private final WriteCache writeCache;
  private final TreeMap<String, byte[]> values = new TreeMap<>();

  SimulatedState(WriteCache writeCache) {
    this.writeCache = writeCache;
  }

  void copyFrom(SimulatedState source) {
    values.putAll(source.values);
  }

  boolean isEmpty() {
    return values.isEmpty();
  }

  @Override
  public byte @Nullable [] readValue(String key) {
    return values.get(key);
  }

  @Override
  public void writeValue(String key, byte[] value) {
    writeCache.requireSpace();
    recordWrite(key, values.put(key, value.clone()));
  }

  @Override
  public void removeValue(String key) {
    writeCache.requireSpace();
    recordWrite(key, values.remove(key));
  }

  @Override
  public List<String> listKeys(String prefix) {
    return List.copyOf(values.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  private void recordWrite(String key, byte @Nullable [] previous) {
    writeCache.add(key, () -> values.compute(key, (unusedKey, unusedValue) -> previous));
  }
}
