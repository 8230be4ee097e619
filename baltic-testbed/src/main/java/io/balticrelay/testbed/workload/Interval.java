package io.balticrelay.testbed.workload;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** The time from {@code startMicros} to before {@code endMicros}. */
public record Interval(long startMicros, long endMicros) {
  public long getLengthMicros() {
    return endMicros - startMicros;
  }

  public boolean contains(long timeMicros) {
    return startMicros <= timeMicros && timeMicros < endMicros;
  }

  /** Returns the common part, whose length is not positive if there is none. */
  public Interval intersect(Interval other) {
    return new Interval(
        Math.max(startMicros, other.startMicros), Math.min(endMicros, other.endMicros));
  }

  public boolean overlaps(Interval other) {
    return Math.max(startMicros, other.startMicros) < Math.min(endMicros, other.endMicros);
  }

  /** Returns the maximal parts of this interval that none of {@code others} covers, in order. */
  public List<Interval> subtractAll(Collection<Interval> others) {
    List<Interval> parts = new ArrayList<>();
    long fromMicros = startMicros;
    for (Interval other :
        others.stream()
            .filter(this::overlaps)
            .sorted(Comparator.comparingLong(Interval::startMicros))
            .toList()) {
      if (other.startMicros > fromMicros) {
        parts.add(new Interval(fromMicros, other.startMicros));
      }
      fromMicros = Math.max(fromMicros, other.endMicros);
    }
    if (fromMicros < endMicros) {
      parts.add(new Interval(fromMicros, endMicros));
    }
    return parts;
  }
}
