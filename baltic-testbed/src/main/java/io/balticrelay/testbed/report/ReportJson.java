package io.balticrelay.testbed.report;

import static io.balticrelay.testbed.report.Measures.MILLISECONDS;
import static io.balticrelay.testbed.report.Measures.SECONDS;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.testbed.check.Finding;
import io.balticrelay.testbed.check.Findings;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Phase;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Builds the content of report.json. */
final class ReportJson {
  private final RunResult result;
  private final Workload workload;

  ReportJson(RunResult result) {
    this.result = result;
    workload = result.workload();
  }

  static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  ObjectNode formatReport(String runner) {
    ObjectNode node =
        JsonNodeFactory.instance
            .objectNode()
            .put("workload", workload.getName())
            .put("runner", runner)
            .put("seed", workload.getSeed())
            .put("device_count", workload.getDevices().size())
            .put("channel_count", workload.getChannelNames().size())
            .put(
                "post_count",
                workload.getEvents().stream().filter(Event.Post.class::isInstance).count())
            .put("duration_s", Micros.toSeconds(workload.getDurationMicros()));
    putFindings(node);
    int phaseCount = workload.getPhases().size();
    putMeasures(node, 0, phaseCount);
    LoadSection.putRatios(node, result);
    ArrayNode phases = node.putArray("phases");
    for (int index = 0; index < phaseCount; index++) {
      Phase phase = workload.getPhases().get(index);
      putMeasures(
          phases
              .addObject()
              .put("name", phase.name())
              .put("from_s", Micros.toSeconds(phase.startMicros())),
          index,
          index + 1);
    }
    CatchUpSection.putDetails(node, result);
    LoadSection.putDetails(node, result);
    node.set("timeline", TimelineSection.formatTimeline(result));
    putExamples(node.putObject("examples"));
    return node;
  }

  private void putFindings(ObjectNode node) {
    for (Finding finding : Finding.values()) {
      long count = result.findings().getCount(finding);
      if (finding.getCategory() == Finding.Category.CENSORED_SAMPLE
          || finding.getCategory() == Finding.Category.STATISTIC) {
        node.put(finding.getKey() + "_count", count);
      } else {
        node.withObjectProperty(formatEnum(finding.getCategory()) + "s")
            .put(finding.getKey(), count);
      }
    }
  }

  /** Adds the measures of what starts in the phases from {@code first} to before {@code end}. */
  private void putMeasures(ObjectNode node, int first, int end) {
    List<Phase> phases = workload.getPhases();
    Interval span =
        new Interval(
            phases.get(first).startMicros(),
            end < phases.size() ? phases.get(end).startMicros() : Micros.NEVER);
    CatchUpSection.putTotals(
        node,
        result.catchUps().stream()
            .filter(catchUp -> span.contains(catchUp.startMicros()))
            .toList());
    node.set(
        "live_delivery_ms",
        Measures.formatWithCurve(
            result.liveLatency().mergePhases(first, end, false), MILLISECONDS));
    node.set(
        "healthy_live_delivery_ms",
        Measures.formatWithCurve(result.liveLatency().mergePhases(first, end, true), MILLISECONDS));
    node.set("save_ms", formatLengths(result.saves().stream(), span, MILLISECONDS));
    node.set(
        "attachment_save_ms", formatLengths(result.attachmentSaves().stream(), span, MILLISECONDS));
    node.set(
        "attachment_open_ms", formatLengths(result.attachmentOpens().stream(), span, MILLISECONDS));
    node.set(
        "isolation_s",
        formatLengths(
            Stream.concat(result.joinIsolations().stream(), result.faultIsolations().stream()),
            span,
            SECONDS));
    node.set(
        "isolation_after_fault_s", formatLengths(result.faultIsolations().stream(), span, SECONDS));
    node.set(
        "exempt_isolation_s", formatLengths(result.exemptIsolations().stream(), span, SECONDS));
  }

  private static ObjectNode formatLengths(Stream<Interval> intervals, Interval span, double unit) {
    return Measures.formatWithCurve(
        Measures.collectValues(
            intervals
                .filter(interval -> span.contains(interval.startMicros()))
                .mapToLong(Interval::getLengthMicros)),
        unit);
  }

  private void putExamples(ObjectNode node) {
    for (Finding finding : Finding.values()) {
      for (Findings.Example example : result.findings().getExamples(finding)) {
        node.withArrayProperty(finding.getKey())
            .addObject()
            .put("t", Measures.roundValue(Micros.toSeconds(example.timeMicros())))
            .put("device", workload.getDevices().get(example.device()).id())
            .put(
                "channel",
                example.channel() == Findings.NO_CHANNEL
                    ? null
                    : workload.getChannelNames().get(example.channel()))
            .put("detail", example.detail());
      }
    }
  }
}
