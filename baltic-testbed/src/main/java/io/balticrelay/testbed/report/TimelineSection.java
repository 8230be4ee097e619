package io.balticrelay.testbed.report;

import static io.balticrelay.testbed.report.Measures.roundValue;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.testbed.check.LiveLatency;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;

/** The report's figures over time, with the faults that explain them. */
final class TimelineSection {
  private TimelineSection() {}

  static ArrayNode formatTimeline(RunResult result) {
    long bucketMicros = LiveLatency.computeBucketMicros(result.workload().getDurationMicros());
    Map<Long, List<RunResult.CatchUp>> catchUps =
        result.catchUps().stream()
            .collect(Collectors.groupingBy(catchUp -> catchUp.startMicros() / bucketMicros));
    Map<Long, List<Interval>> saves =
        result.saves().stream()
            .collect(Collectors.groupingBy(save -> save.startMicros() / bucketMicros));
    Map<Long, Map<String, Integer>> eventCounts = countEvents(result, bucketMicros);
    ArrayNode timeline = JsonNodeFactory.instance.arrayNode();
    for (RunResult.OverlaySample sample : result.overlay()) {
      long bucket = sample.timeMicros() / bucketMicros;
      ObjectNode node =
          timeline
              .addObject()
              .put("t", Micros.toSeconds(sample.timeMicros()))
              .put("online_count", sample.onlineCount())
              .put("isolated_count", sample.isolatedCount())
              .put("mean_degree", roundValue(sample.meanDegree()))
              .put("max_degree", sample.maxDegree())
              .put("clustering", roundValue(sample.clustering()))
              .put("mean_path", roundValue(sample.meanPathLength()));
      node.set(
          "live_delivery_ms",
          Measures.formatDistribution(
              result.liveLatency().getBuckets().get((int) bucket), Measures.MILLISECONDS));
      node.set(
          "save_ms",
          Measures.formatDistribution(
              Measures.collectValues(
                  saves.getOrDefault(bucket, List.of()), Interval::getLengthMicros),
              Measures.MILLISECONDS));
      node.set(
          "catch_up_excess_s",
          Measures.formatDistribution(
              Measures.collectValues(
                  catchUps.getOrDefault(bucket, List.of()), RunResult.CatchUp::getExcessMicros),
              Measures.SECONDS));
      eventCounts.getOrDefault(bucket, Map.of()).forEach(node.putObject("events")::put);
    }
    return timeline;
  }

  private static Map<Long, Map<String, Integer>> countEvents(RunResult result, long bucketMicros) {
    Map<Long, Map<String, Integer>> counts = new HashMap<>();
    BiConsumer<Long, String> countEvent =
        (time, type) ->
            counts
                .computeIfAbsent(time / bucketMicros, unused -> new TreeMap<>())
                .merge(type, 1, Integer::sum);
    result
        .workload()
        .getEvents()
        .forEach(event -> countEvent.accept(event.timeMicros(), event.getType()));
    result.outages().forEach(outage -> countEvent.accept(outage.startMicros(), "outage"));
    return counts;
  }
}
