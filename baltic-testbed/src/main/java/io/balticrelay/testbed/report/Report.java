package io.balticrelay.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.testbed.check.RunResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A run's report, as JSON, as a page and as a few lines of text. */
public final class Report {
  /** The distributions that summaries show. */
  static final List<String> MAIN_MEASURES =
      List.of(
          "catch_up_excess_s",
          "catch_up_overhead_s",
          "catch_up_s",
          "recent_ready_s",
          "live_delivery_ms",
          "healthy_live_delivery_ms",
          "save_ms",
          "attachment_save_ms",
          "attachment_open_ms",
          "isolation_s");

  static final List<String> RATIOS =
      List.of(
          "payload_copies",
          "wire_bytes_per_payload_byte",
          "live_wire_bytes_per_payload_byte",
          "uplink_utilization",
          "public_uplink_utilization");
  static final List<String> FINDING_GROUPS = List.of("violations", "exemptions");

  /** The counts of the samples that the distributions lack, and the statistics. */
  static final List<String> COUNTS =
      List.of(
          "catch_up_unfinished_count",
          "recent_ready_unfinished_count",
          "unsaved_post_count",
          "interrupted_save_count",
          "undelivered_live_message_count",
          "unsaved_attachment_count",
          "unopened_attachment_count",
          "premature_caught_up_count",
          "beyond_nat_mappings_count");

  private static final ObjectMapper MAPPER = new ObjectMapper();

  private final ObjectNode json;
  private final String returnTable;

  private Report(ObjectNode json, String returnTable) {
    this.json = json;
    this.returnTable = returnTable;
  }

  /** Creates the report of a run. {@code runner} says whether it was simulated or real. */
  public static Report fromResult(RunResult result, String runner) {
    return new Report(new ReportJson(result).formatReport(runner), ReturnTable.formatCsv(result));
  }

  /** Returns the content of report.json, to which a runner may add keys of its own. */
  public ObjectNode getJson() {
    return json;
  }

  public long getViolationCount() {
    return countViolations(json);
  }

  static long countViolations(JsonNode json) {
    return json.path("violations").valueStream().mapToLong(JsonNode::asLong).sum();
  }

  /**
   * Writes report.json, report.html and returns.csv into {@code outputDirectory}, which is created.
   */
  public void writeFiles(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    Files.writeString(
        outputDirectory.resolve("report.json"),
        MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(json) + "\n");
    ReportPage.writePage(json, outputDirectory.resolve("report.html"));
    Files.writeString(outputDirectory.resolve("returns.csv"), returnTable);
  }

  /** Returns the main figures, and the first example of each kind of violation. */
  public String formatSummary() {
    StringBuilder text = new StringBuilder(formatTitle(json)).append('\n');
    text.append(
        String.format(
            Locale.ROOT, "%-34s %10s %10s %10s %10s%n", "", "count", "p50", "p99", "max"));
    for (String key : MAIN_MEASURES) {
      JsonNode measure = json.path(key);
      text.append(
          String.format(
              Locale.ROOT,
              "%-34s %10s %10s %10s %10s%n",
              key,
              measure.get("count"),
              measure.get("p50"),
              measure.get("p99"),
              measure.get("max")));
    }
    Stream.concat(RATIOS.stream(), COUNTS.stream())
        .forEach(
            key -> text.append(String.format(Locale.ROOT, "%-34s %10s%n", key, json.get(key))));
    FINDING_GROUPS.forEach(
        group ->
            text.append(group).append(": ").append(formatCounts(json.path(group))).append('\n'));
    json.path("violations")
        .propertyStream()
        .filter(violation -> violation.getValue().asLong() > 0)
        .forEach(
            violation ->
                text.append("first ")
                    .append(violation.getKey())
                    .append(": ")
                    .append(json.path("examples").path(violation.getKey()).path(0))
                    .append('\n'));
    return text.toString();
  }

  static String formatTitle(JsonNode json) {
    return String.format(
        Locale.ROOT,
        "%s: %s devices, %s s, seed %s (%s)",
        json.path("workload").asText(),
        json.path("device_count"),
        json.path("duration_s"),
        json.path("seed"),
        json.path("runner").asText());
  }

  /** Lists the counts above 0. */
  static String formatCounts(JsonNode counts) {
    String text =
        counts
            .propertyStream()
            .filter(count -> count.getValue().asLong() > 0)
            .map(count -> count.getKey() + " " + count.getValue())
            .collect(Collectors.joining(", "));
    return text.isEmpty() ? "none" : text;
  }
}
