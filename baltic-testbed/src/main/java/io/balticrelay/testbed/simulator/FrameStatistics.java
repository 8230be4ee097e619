package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.wire.Frame;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The frames sent from {@code t} = 0 on, by type. */
public final class FrameStatistics {
  private static final int TYPE_COUNT = 256;

  private final @Nullable Class<?>[] classes = new Class<?>[TYPE_COUNT];
  private final long[] frameCounts = new long[TYPE_COUNT];
  private final long[] byteCounts = new long[TYPE_COUNT];

  public long countFrames(Class<? extends Frame> frameClass) {
    return IntStream.range(0, TYPE_COUNT)
        .filter(type -> classes[type] != null && frameClass.isAssignableFrom(classes[type]))
        .mapToLong(type -> frameCounts[type])
        .sum();
  }

  /** Returns each type's frames and their bytes, without packet headers. */
  public String formatTable() {
    StringBuilder table =
        new StringBuilder(String.format("%-32s %14s %16s%n", "frame", "count", "bytes"));
    for (int type = 0; type < TYPE_COUNT; type++) {
      Class<?> frameClass = classes[type];
      if (frameClass != null) {
        table.append(
            String.format(
                Locale.ROOT,
                "%-32s %,14d %,16d%n",
                frameClass.getSimpleName(),
                frameCounts[type],
                byteCounts[type]));
      }
    }
    return table.toString();
  }

  void addFrame(Frame frame, int encodedBytes) {
    int type = frame.getType();
    if (frameCounts[type]++ == 0) {
      classes[type] = frame.getClass();
    }
    byteCounts[type] += encodedBytes;
  }

  void addAll(FrameStatistics other) {
    for (int type = 0; type < TYPE_COUNT; type++) {
      classes[type] = classes[type] != null ? classes[type] : other.classes[type];
      frameCounts[type] += other.frameCounts[type];
      byteCounts[type] += other.byteCounts[type];
    }
  }
}
