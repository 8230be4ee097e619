package io.balticrelay.protocol.port;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The value of each {@link Counter} on one device. */
@SuppressWarnings("EnumOrdinal") // An index into values only.
public final class Counters {
  private final long[] values = new long[Counter.values().length];

  public void addAmount(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  public void raiseMaximum(Counter counter, long value) {
    values[counter.ordinal()] = Math.max(values[counter.ordinal()], value);
  }

  /** Returns every value by its counter's snake_case name. */
  public Map<String, Long> toMap() {
    Map<String, Long> valuesByName = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      valuesByName.put(counter.name().toLowerCase(Locale.ROOT), values[counter.ordinal()]);
    }
    return valuesByName;
  }
}
