package io.balticrelay.node.internal.state;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One persistent option of the followed channels. Reads are thread-safe; writes need a lock. */
final class ChannelOptionMap<T> {
  private final T defaultValue;
  private final Consumer<Map<String, T>> writer;

  /** The values other than the default, by name. Replaced on each change. */
  private volatile Map<String, T> values;

  ChannelOptionMap(Map<String, T> values, T defaultValue, Consumer<Map<String, T>> writer) {
    this.values = values;
    this.defaultValue = defaultValue;
    this.writer = writer;
  }

  T getValue(String name) {
    return values.getOrDefault(name, defaultValue);
  }

  /** Does nothing if {@code value} is null. */
  void setValue(String name, @Nullable T value) {
    if (value != null && !value.equals(getValue(name))) {
      Map<String, T> newValues = new TreeMap<>(values);
      newValues.put(name, value);
      newValues.remove(name, defaultValue);
      writeValues(newValues);
    }
  }

  void retainChannels(Set<String> names) {
    Map<String, T> newValues = new TreeMap<>(values);
    if (newValues.keySet().retainAll(names)) {
      writeValues(newValues);
    }
  }

  private void writeValues(Map<String, T> newValues) {
    writer.accept(newValues);
    values = newValues;
  }
}
