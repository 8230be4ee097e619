package io.balticrelay.testbed.report;

import static io.balticrelay.testbed.report.Measures.SECONDS;
import static io.balticrelay.testbed.report.Measures.collectValues;
import static io.balticrelay.testbed.report.Measures.formatDistribution;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.check.RunResult.CatchUp;
import io.balticrelay.testbed.workload.Micros;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The catch-up figures of a report, by absence, by NAT type and by part. */
final class CatchUpSection {
  private static final int SLOWEST_COUNT = 10;
  private static final long LONG_ABSENCE_MICROS = 2 * 3_600 * Micros.SECOND;
  private static final long SHORT_ABSENCE_MICROS = 300 * Micros.SECOND;

  private CatchUpSection() {}

  static void putTotals(ObjectNode node, List<CatchUp> catchUps) {
    node.set(
        "catch_up_s",
        Measures.formatWithCurve(collectValues(catchUps, CatchUp::durationMicros), SECONDS));
    node.set(
        "catch_up_excess_s",
        Measures.formatWithCurve(collectValues(catchUps, CatchUp::getExcessMicros), SECONDS));
    node.set(
        "catch_up_overhead_s",
        Measures.formatWithCurve(collectValues(catchUps, CatchUp::getOverheadMicros), SECONDS));
    node.set(
        "recent_ready_s",
        Measures.formatWithCurve(collectValues(catchUps, CatchUp::recentReadyMicros), SECONDS));
    node.put(
        "recent_ready_unfinished_count",
        catchUps.stream()
            .filter(catchUp -> !catchUp.isFinished() && catchUp.recentReadyMicros() == Micros.NEVER)
            .count());
    node.put(
        "catch_up_unfinished_count",
        catchUps.stream().filter(catchUp -> !catchUp.isFinished()).count());
  }

  static void putDetails(ObjectNode node, RunResult result) {
    List<CatchUp> catchUps = result.catchUps();
    Function<CatchUp, String> natName =
        catchUp ->
            ReportJson.formatEnum(result.workload().getDevices().get(catchUp.device()).natType());
    putParts(node.putObject("catch_up_parts_s"), catchUps);
    putGroups(node.putObject("catch_up_by_absence"), catchUps, CatchUpSection::classifyAbsence);
    putGroups(node.putObject("catch_up_by_nat"), catchUps, natName);
    putGroups(
        node.putObject("catch_up_by_absence_and_nat"),
        catchUps,
        catchUp -> classifyAbsence(catchUp) + "/" + natName.apply(catchUp));
    ArrayNode slowest = node.putArray("slowest_catch_ups");
    catchUps.stream()
        .sorted(Comparator.comparingLong(CatchUp::getOverheadMicros).reversed())
        .limit(SLOWEST_COUNT)
        .forEach(
            catchUp ->
                slowest
                    .addObject()
                    .put("device", result.workload().getDevices().get(catchUp.device()).id())
                    .put("nat", natName.apply(catchUp))
                    .put("t", toSeconds(catchUp.startMicros()))
                    .put("finished", catchUp.isFinished())
                    .put("online_s", toSeconds(catchUp.onlineMicros()))
                    .put("missing_bytes", catchUp.missingBytes())
                    .put("first_link_s", toSeconds(catchUp.firstLinkMicros()))
                    .put("first_message_s", toSeconds(catchUp.firstMessageMicros()))
                    .put("catch_up_s", toSeconds(catchUp.durationMicros()))
                    .put("excess_s", toSeconds(catchUp.getExcessMicros()))
                    .put("overhead_s", toSeconds(catchUp.getOverheadMicros())));
  }

  private static void putGroups(
      ObjectNode node, List<CatchUp> catchUps, Function<CatchUp, String> classifier) {
    catchUps.stream()
        .collect(Collectors.groupingBy(classifier, TreeMap::new, Collectors.toList()))
        .forEach(
            (name, group) -> {
              ObjectNode groupNode = node.putObject(name);
              putTotals(groupNode, group);
              putParts(groupNode.putObject("parts_s"), group);
            });
  }

  /**
   * The first three count from the {@code online} event. The last is the excess after the third.
   */
  private static void putParts(ObjectNode node, List<CatchUp> catchUps) {
    BiConsumer<String, ToLongFunction<CatchUp>> putPart =
        (name, getter) ->
            node.set(name, formatDistribution(collectValues(catchUps, getter), SECONDS));
    putPart.accept("process_start", CatchUp::processStartMicros);
    putPart.accept("first_link", CatchUp::firstLinkMicros);
    putPart.accept("first_message", CatchUp::firstMessageMicros);
    putPart.accept("transfer_bound", CatchUp::transferBoundMicros);
    putPart.accept(
        "transfer_excess",
        catchUp ->
            catchUp.isFinished() && catchUp.firstMessageMicros() != Micros.NEVER
                ? catchUp.getExcessMicros() - catchUp.firstMessageMicros()
                : Micros.NEVER);
  }

  private static String classifyAbsence(CatchUp catchUp) {
    long absence = catchUp.absenceMicros();
    if (absence == Micros.NEVER) {
      return "empty_or_old_disk";
    }
    if (absence < SHORT_ABSENCE_MICROS) {
      return "under_5_min";
    }
    return absence < LONG_ABSENCE_MICROS ? "5_min_to_2_h" : "over_2_h";
  }

  private static @Nullable Double toSeconds(long micros) {
    return micros == Micros.NEVER ? null : Measures.roundValue(micros / SECONDS);
  }
}
