package io.balticrelay.testbed.check;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The count and the earliest examples of each finding. Merging is commutative. */
public final class Findings {
  public static final int NO_CHANNEL = -1;

  /** The number of examples that are kept of other findings than violations, and shown of any. */
  public static final int EXAMPLE_COUNT = 10;

  private static final int VIOLATION_EXAMPLE_COUNT = 1000;
  private static final Comparator<Example> EARLIEST_FIRST =
      Comparator.comparingLong(Example::timeMicros)
          .thenComparingInt(Example::device)
          .thenComparingInt(Example::channel)
          .thenComparing(Example::detail);

  /** One occurrence, for debugging. */
  public record Example(long timeMicros, int device, int channel, String detail) {}

  private final Map<Finding, Long> counts = new EnumMap<>(Finding.class);
  private final Map<Finding, TreeSet<Example>> examples = new EnumMap<>(Finding.class);

  private Set<Integer> ignoredDevices = Set.of();

  public long getCount(Finding finding) {
    return counts.getOrDefault(finding, 0L);
  }

  public List<Example> getExamples(Finding finding) {
    return List.copyOf(examples.getOrDefault(finding, new TreeSet<>(EARLIEST_FIRST)));
  }

  /** Drops the later findings about {@code devices}. */
  void ignoreDevices(Set<Integer> devices) {
    ignoredDevices = devices;
  }

  void add(Finding finding, long timeMicros, int device, int channel, String detail) {
    if (!ignoredDevices.contains(device)) {
      addAll(finding, 1, List.of(new Example(timeMicros, device, channel, detail)));
    }
  }

  void addAll(Finding finding, long count, List<Example> newExamples) {
    counts.merge(finding, count, Long::sum);
    TreeSet<Example> earliest =
        examples.computeIfAbsent(finding, unused -> new TreeSet<>(EARLIEST_FIRST));
    earliest.addAll(newExamples);
    int limit =
        finding.getCategory() == Finding.Category.VIOLATION
            ? VIOLATION_EXAMPLE_COUNT
            : EXAMPLE_COUNT;
    while (earliest.size() > limit) {
      earliest.pollLast();
    }
  }

  void addAll(Findings other) {
    other.counts.forEach((finding, count) -> addAll(finding, count, other.getExamples(finding)));
  }
}
