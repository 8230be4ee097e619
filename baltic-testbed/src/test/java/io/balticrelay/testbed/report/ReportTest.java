package io.balticrelay.testbed.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.balticrelay.testbed.check.RunChecker;
import io.balticrelay.testbed.check.ScriptedRun;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final String MARKUP = "</title><script>alert(1)</script>";

  @TempDir Path directory;

  @BeforeEach
  void writeReport() throws IOException {
    Workload workload =
        ScriptedRun.createBuilder()
            .addPost(0, 1, 0, 10)
            .addOnline(Micros.SECOND, 5, Event.Disk.INTACT)
            .build();
    Report.fromResult(
            RunChecker.checkRun(workload, new ScriptedRun(workload).recordShards(1)), MARKUP)
        .writeFiles(directory);
  }

  @Test
  void writesEveryKeyOfThePublicInterface() throws IOException {
    JsonNode report = new ObjectMapper().readTree(directory.resolve("report.json").toFile());
    for (String key :
        List.of("catch_up_s", "catch_up_excess_s", "live_delivery_ms", "save_ms", "isolation_s")) {
      assertThat(report.path(key).fieldNames())
          .toIterable()
          .as(key)
          .contains("count", "p50", "p99", "max");
    }
    assertThat(report.fieldNames())
        .toIterable()
        .contains(
            "catch_up_unfinished_count",
            "payload_copies",
            "wire_bytes_per_payload_byte",
            "exemptions");
    assertThat(report.path("violations").fieldNames())
        .toIterable()
        .containsExactly(
            "lost",
            "incomplete_after_60_s",
            "order",
            "gap",
            "duplicate",
            "corrupt",
            "isolated_over_30_s",
            "half_done",
            "unticketed_link",
            "false_caught_up",
            "caught_up_overdue",
            "saving_stalled");
  }

  @Test
  void listsEachReturnWithOneFieldForEachColumn() throws IOException {
    List<String> lines = Files.readAllLines(directory.resolve("returns.csv"));

    assertThat(lines).hasSize(2);
    assertThat(lines.get(0)).startsWith("device,nat,missing_bytes,t_s,");
    assertThat(lines.get(1).split(",", -1))
        .hasSameSizeAs(lines.get(0).split(",", -1))
        .startsWith("5", "cone", "100010", "1.0")
        .endsWith("", "1.0", "2.0", "2.0");
  }

  @Test
  void drawsChartsAndKeepsNamesAsText() throws IOException {
    ScalePlot.writePlots(
        List.of(directory.resolve("report.json")), directory.resolve("scale.html"));
    for (String name : List.of("report.html", "scale.html")) {
      Document page = Jsoup.parse(directory.resolve(name));
      assertThat(page.select("svg polyline")).as(name).isNotEmpty();
      assertThat(page.select("script")).as(name).isEmpty();
      assertThat(page.body().text()).as(name).contains(MARKUP);
    }
  }

  @Test
  void refusesToPlotAFileThatIsNoReport() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                ScalePlot.writePlots(
                    List.of(directory.resolve("report.html")), directory.resolve("scale.html")))
        .withMessageContaining("not valid JSON");
  }
}
