package io.balticrelay.testbed.report;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Plots each measure of several reports against their fleet size, by workload and runner. */
public final class ScalePlot {
  private static final List<String> POINTERS =
      List.of(
          "/catch_up_excess_s/p50",
          "/catch_up_excess_s/p99",
          "/live_delivery_ms/p50",
          "/live_delivery_ms/p99",
          "/healthy_live_delivery_ms/p99",
          "/save_ms/p99",
          "/isolation_s/max",
          "/payload_copies",
          "/live_wire_bytes_per_payload_byte",
          "/load_by_role/phone/sent_kb_s/p50",
          "/load_by_role/laptop/sent_kb_s/p50",
          "/load_by_role/public/sent_kb_s/max",
          "/load_by_role/laptop/new_links_per_min/p50");

  private ScalePlot() {}

  /**
   * Writes the plots as one HTML page.
   *
   * @throws IllegalArgumentException if one of {@code reportFiles} is not a report.json
   */
  public static void writePlots(List<Path> reportFiles, Path outputFile) throws IOException {
    List<JsonNode> reports = new ArrayList<>();
    for (Path file : reportFiles) {
      reports.add(readReport(file));
    }
    reports.sort(Comparator.comparingInt(report -> report.path("device_count").asInt()));
    Page page = new Page("Measures by fleet size");
    page.addTable(
        List.of("Run", "Violations", "Exemptions"),
        reports.stream()
            .map(
                report ->
                    List.of(
                        Report.formatTitle(report),
                        Report.formatCounts(report.path("violations")),
                        Report.formatCounts(report.path("exemptions"))))
            .toList());
    Map<String, List<JsonNode>> bySeries =
        reports.stream()
            .collect(
                Collectors.groupingBy(
                    report ->
                        report.path("workload").asText()
                            + " ("
                            + report.path("runner").asText()
                            + ")",
                    TreeMap::new,
                    Collectors.toList()));
    for (String pointer : POINTERS) {
      Chart chart = new Chart(pointer.substring(1).replace('/', ' '), "devices").useLogarithmicX();
      bySeries.forEach(
          (name, series) ->
              chart.addSeries(
                  name,
                  series.stream()
                      .filter(report -> report.at(pointer).asDouble() > 0)
                      .map(
                          report ->
                              new Chart.Point(
                                  report.path("device_count").asDouble(),
                                  report.at(pointer).asDouble()))
                      .toList()));
      page.addChart(chart);
    }
    page.writeHtml(outputFile);
  }

  private static JsonNode readReport(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory, expected a report.json");
    }
    try {
      JsonNode report = new ObjectMapper().readTree(Files.readAllBytes(file));
      if (!report.has("device_count") || !report.has("violations")) {
        throw new IllegalArgumentException(
            file + " is not a report: it lacks device_count or violations");
      }
      return report;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + " is not valid JSON: " + e.getOriginalMessage(), e);
    }
  }
}
