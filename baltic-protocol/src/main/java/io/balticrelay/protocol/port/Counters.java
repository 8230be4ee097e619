package io.balticrelay.protocol.port;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/** The value of each {@link Counter} on one device. */
@SuppressWarnings("EnumOrdinal") // An index into values only.
public final class Counters {
  private static final String[] NAMES = listNames();

  private final long[] values = new long[NAMES.length];

  private static String[] listNames() {
    String[] names = new String[Counter.values().length];
    for (Counter counter : Counter.values()) {
      names[counter.ordinal()] = counter.name().toLowerCase(Locale.ROOT);
    }
    return names;
  }

  public void addAmount(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  public void raiseMaximum(Counter counter, long value) {
    values[counter.ordinal()] = Math.max(values[counter.ordinal()], value);
  }

  /** Returns every value by its counter's snake_case name. */
  public Map<String, Long> toMap() {
    Map<String, Long> valuesByName = new LinkedHashMap<>(2 * NAMES.length);
    for (int index = 0; index < NAMES.length; index++) {
      valuesByName.put(NAMES[index], values[index]);
    }
    return valuesByName;
  }
}
