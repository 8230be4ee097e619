package io.balticrelay.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.testbed.check.Findings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws report.html from the content of report.json. */
final class ReportPage {
  private static final List<String> STATISTICS = List.of("count", "p50", "p90", "p99", "max");

  private final JsonNode report;
  private final Page page;

  private ReportPage(JsonNode report) {
    this.report = report;
    page = new Page(Report.formatTitle(report));
  }

  static void writePage(JsonNode report, Path file) throws IOException {
    ReportPage writer = new ReportPage(report);
    writer.addSummary();
    writer.addCatchUp();
    writer.addLiveTraffic();
    writer.addTimeline();
    writer.addLoad();
    writer.page.addGlossary();
    writer.page.writeHtml(file);
  }

  private void addSummary() {
    long unfinishedCount = report.path("catch_up_unfinished_count").asLong();
    String cleanClass = unfinishedCount == 0 ? "passed" : "incomplete";
    page.addElement("p")
        .addClass(Report.countViolations(report) == 0 ? cleanClass : "failed")
        .text(
            "Promise violations: "
                + Report.formatCounts(report.path("violations"))
                + (unfinishedCount == 0
                    ? ""
                    : ". Returns that never finished: "
                        + unfinishedCount
                        + ". They head the slowest returns, and are in no percentile."));
    page.addElement("p")
        .text(
            "Exemptions: "
                + Report.formatCounts(report.path("exemptions"))
                + ". The last section explains each key.");
    addDistributions(
        "Measure", Report.MAIN_MEASURES.stream().map(key -> Map.entry(key, report.path(key))));
    for (List<String> keys : List.of(Report.RATIOS, Report.COUNTS)) {
      page.addTable(keys, List.of(keys.stream().map(key -> report.path(key).asText()).toList()));
    }
    if (report.path("phases").size() > 1) {
      page.addTable(
          prependCell("p99 by phase", Report.MAIN_MEASURES.stream()),
          report
              .path("phases")
              .valueStream()
              .map(
                  phase ->
                      prependCell(
                          phase.path("name").asText(),
                          Report.MAIN_MEASURES.stream()
                              .map(key -> formatStatistic(phase.path(key), "p99"))))
              .toList());
    }
    report
        .path("examples")
        .forEachEntry(
            (kind, examples) ->
                page.addRecords(
                    "First cases of " + kind,
                    examples.valueStream().limit(Findings.EXAMPLE_COUNT).toList()));
  }

  private void addCatchUp() {
    page.addElement("h2").text("Catch-up");
    for (String measure : List.of("catch_up_excess_s", "catch_up_s")) {
      page.addChart(
          createCurves(
              measure + " by absence", "seconds", report.path("catch_up_by_absence"), measure));
      page.addChart(
          createCurves(
              measure + " by NAT type", "seconds", report.path("catch_up_by_nat"), measure));
    }
    addDistributions("Part (s)", report.path("catch_up_parts_s").propertyStream());
    page.addRecords("The slowest returns", report.path("slowest_catch_ups").valueStream().toList());
  }

  private void addLiveTraffic() {
    page.addElement("h2").text("Live delivery, saving and isolation");
    page.addChart(
        createCurves(
            "Latency", "milliseconds", "live_delivery_ms", "healthy_live_delivery_ms", "save_ms"));
    page.addChart(
        createCurves(
            "Isolation",
            "seconds",
            "isolation_s",
            "isolation_after_fault_s",
            "exempt_isolation_s"));
  }

  private void addTimeline() {
    page.addElement("h2").text("Timeline");
    page.addChart(createTimeline("Members", "online_count", "isolated_count"));
    String[] faults =
        report
            .path("timeline")
            .valueStream()
            .flatMap(bucket -> bucket.path("events").propertyStream())
            .map(count -> "events/" + count.getKey())
            .filter(path -> !path.equals("events/post"))
            .distinct()
            .toArray(String[]::new);
    page.addChart(createTimeline("Returns and faults per bucket", faults));
    page.addChart(
        createTimeline(
                "Latency (ms)", "live_delivery_ms/p50", "live_delivery_ms/p99", "save_ms/p99")
            .useLogarithmicY());
    page.addChart(createTimeline("Catch-up (s)", "catch_up_excess_s/p50", "catch_up_excess_s/max"));
    page.addElement("h2").text("Overlay quality");
    page.addChart(createTimeline("Links per member", "mean_degree", "max_degree"));
    page.addChart(createTimeline("Hops between members", "mean_path"));
    page.addChart(createTimeline("Clustering coefficient", "clustering"));
  }

  private void addLoad() {
    page.addElement("h2").text("Load per node");
    page.addChart(
        createCurves("Sent while online", "kB/s", report.path("load_by_role"), "sent_kb_s"));
    page.addChart(
        createCurves(
            "Received while online", "kB/s", report.path("load_by_role"), "received_kb_s"));
    page.addRecords("The busiest senders", report.path("busiest_devices").valueStream().toList());
    addDistributions("Counter per device", report.path("counters").propertyStream());
  }

  private void addDistributions(String title, Stream<Map.Entry<String, JsonNode>> rows) {
    page.addTable(
        prependCell(title, STATISTICS.stream()),
        rows.map(
                row ->
                    prependCell(
                        row.getKey(),
                        STATISTICS.stream().map(name -> formatStatistic(row.getValue(), name))))
            .toList());
  }

  private static String formatStatistic(JsonNode distribution, String name) {
    return distribution.path("count").asLong() == 0
        ? "–"
        : Axis.formatTick(distribution.path(name).asDouble());
  }

  private static List<String> prependCell(String first, Stream<String> rest) {
    return Stream.concat(Stream.of(first), rest).toList();
  }

  private Chart createCurves(String title, String unit, String... measures) {
    Chart chart = createCurveChart(title, unit);
    Stream.of(measures)
        .forEach(measure -> chart.addSeries(measure, getCurve(report.path(measure))));
    return chart;
  }

  private static Chart createCurves(String title, String unit, JsonNode groups, String measure) {
    Chart chart = createCurveChart(title, unit);
    groups.forEachEntry((name, group) -> chart.addSeries(name, getCurve(group.path(measure))));
    return chart;
  }

  private static Chart createCurveChart(String title, String unit) {
    return new Chart(title + ", cumulative %", unit).useLogarithmicX();
  }

  private static List<Chart.Point> getCurve(JsonNode distribution) {
    return IntStream.range(
            0, distribution.path("count").asLong() == 0 ? 0 : Measures.CURVE_PERCENTS.size())
        .mapToObj(
            index ->
                new Chart.Point(
                    distribution.path("curve").path(index).asDouble(),
                    Measures.CURVE_PERCENTS.get(index)))
        .toList();
  }

  /** Plots fields of the timeline's buckets, given as JSON pointers without the leading slash. */
  private Chart createTimeline(String title, String... paths) {
    Chart chart = new Chart(title, "seconds");
    for (String path : paths) {
      chart.addSeries(
          path.replace("events/", "").replace('/', ' '),
          report
              .path("timeline")
              .valueStream()
              .filter(
                  bucket -> bucket.path(path.replaceFirst("/.*", "")).path("count").asLong(1) > 0)
              .map(
                  bucket ->
                      new Chart.Point(
                          bucket.path("t").asDouble(), bucket.at("/" + path).asDouble()))
              .toList());
    }
    report
        .path("phases")
        .valueStream()
        .skip(1)
        .forEach(
            phase -> chart.addMarker(phase.path("from_s").asDouble(), phase.path("name").asText()));
    return chart;
  }
}
