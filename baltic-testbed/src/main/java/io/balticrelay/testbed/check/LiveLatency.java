package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.TimeSearch;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/** Live delivery times in microseconds, by the phase and the timeline bucket of the post. */
public final class LiveLatency {
  private static final int MAX_BUCKET_COUNT = 60;
  private static final long BUCKET_UNIT_MICROS = 5 * Micros.SECOND;

  private final long[] phaseStarts;
  private final long bucketMicros;
  private final List<Distribution> healthyByPhase;
  private final List<Distribution> impairedByPhase;
  private final List<Distribution> byBucket;

  LiveLatency(long[] phaseStarts, long durationMicros) {
    this.phaseStarts = phaseStarts;
    bucketMicros = computeBucketMicros(durationMicros);
    healthyByPhase = Stream.generate(Distribution::new).limit(phaseStarts.length).toList();
    impairedByPhase = Stream.generate(Distribution::new).limit(phaseStarts.length).toList();
    byBucket =
        Stream.generate(() -> new Distribution(1))
            .limit((durationMicros - 1) / bucketMicros + 1)
            .toList();
  }

  /** Returns the width of the timeline's buckets. */
  public static long computeBucketMicros(long durationMicros) {
    return ((durationMicros - 1) / (MAX_BUCKET_COUNT * BUCKET_UNIT_MICROS) + 1)
        * BUCKET_UNIT_MICROS;
  }

  /** Returns the deliveries of the phases from {@code firstPhase} to before {@code endPhase}. */
  public Distribution mergePhases(int firstPhase, int endPhase, boolean isHealthyOnly) {
    Distribution merged = new Distribution();
    healthyByPhase.subList(firstPhase, endPhase).forEach(merged::addAll);
    if (!isHealthyOnly) {
      impairedByPhase.subList(firstPhase, endPhase).forEach(merged::addAll);
    }
    return merged;
  }

  /** Returns the timeline, which is accurate to 10%. */
  public List<Distribution> getBuckets() {
    return byBucket;
  }

  void add(long postMicros, long latencyMicros, boolean isHealthy) {
    (isHealthy ? healthyByPhase : impairedByPhase)
        .get(TimeSearch.findFloorIndex(phaseStarts, postMicros))
        .add(latencyMicros);
    byBucket.get((int) Math.min(byBucket.size() - 1, postMicros / bucketMicros)).add(latencyMicros);
  }

  void addAll(LiveLatency other) {
    Iterator<Distribution> others = other.getDistributions().iterator();
    getDistributions().forEach(distribution -> distribution.addAll(others.next()));
  }

  List<Distribution> getDistributions() {
    return Stream.of(healthyByPhase, impairedByPhase, byBucket).flatMap(List::stream).toList();
  }
}
