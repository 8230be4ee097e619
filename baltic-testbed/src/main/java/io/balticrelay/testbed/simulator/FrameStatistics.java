package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.wire.Frame;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The frames sent from {@code t} = 0 on, by type. */
public final class FrameStatistics {
  private static final int TYPE_COUNT = 256;

  private final @Nullable String[] names = new String[TYPE_COUNT];
  private final long[] frameCounts = new long[TYPE_COUNT];
  private final long[] byteCounts = new long[TYPE_COUNT];

  /** The totals of one frame type. {@code byteCount} leaves out packet headers. */
  public record Total(long frameCount, long byteCount) {}

  /** Returns the totals by the frames' class names. */
  public Map<String, Total> getTotals() {
    Map<String, Total> totals = new TreeMap<>();
    for (int type = 0; type < TYPE_COUNT; type++) {
      if (names[type] != null) {
        totals.put(names[type] + " (" + type + ")", new Total(frameCounts[type], byteCounts[type]));
      }
    }
    return totals;
  }

  public String formatTable() {
    StringBuilder table =
        new StringBuilder(String.format("%-32s %14s %16s%n", "frame", "count", "bytes"));
    getTotals()
        .forEach(
            (name, total) ->
                table.append(
                    String.format(
                        Locale.ROOT,
                        "%-32s %,14d %,16d%n",
                        name,
                        total.frameCount(),
                        total.byteCount())));
    return table.toString();
  }

  void addFrame(Frame frame, int encodedBytes) {
    int type = frame.getType();
    if (frameCounts[type]++ == 0) {
      names[type] = frame.getClass().getSimpleName();
    }
    byteCounts[type] += encodedBytes;
  }

  void addAll(FrameStatistics other) {
    for (int type = 0; type < TYPE_COUNT; type++) {
      names[type] = names[type] != null ? names[type] : other.names[type];
      frameCounts[type] += other.frameCounts[type];
      byteCounts[type] += other.byteCounts[type];
    }
  }
}
