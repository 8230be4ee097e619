package io.balticrelay.testbed.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.DocumentType;
import org.jsoup.nodes.Element;
import org.jspecify.annotations.Nullable;

/** A self-contained HTML page of headings, tables and charts. All text is escaped. */
final class Page {
  private final Document document = Document.createShell("");
  private @Nullable Element chartGrid;

  Page(String title) {
    document.prependChild(new DocumentType("html", "", ""));
    document.charset(StandardCharsets.UTF_8);
    document.title(title);
    document
        .head()
        .appendElement("meta")
        .attr("name", "viewport")
        .attr("content", "width=device-width");
    document.head().appendElement("style").text(readResource("report.css"));
    addElement("h1").text(title);
  }

  Element addElement(String tag) {
    chartGrid = null;
    return document.body().appendElement(tag);
  }

  void addChart(Chart chart) {
    if (chartGrid == null) {
      chartGrid = addElement("div").addClass("charts");
    }
    chart.appendTo(chartGrid);
  }

  void addTable(List<String> header, List<List<String>> rows) {
    appendTable(addElement("div"), header, rows);
  }

  /**
   * Adds a table of JSON objects that have the same fields, unless there are none. It is collapsed,
   * unless the first is not {@code finished}.
   */
  void addRecords(String title, List<? extends JsonNode> records) {
    if (!records.isEmpty()) {
      Element details = addElement("details");
      details.attr("open", !records.get(0).path("finished").asBoolean(true));
      details.appendElement("summary").text(title);
      appendTable(
          details.appendElement("div"),
          records.get(0).propertyStream().map(Map.Entry::getKey).toList(),
          records.stream()
              .map(record -> record.valueStream().map(value -> value.asText("")).toList())
              .toList());
    }
  }

  /** Adds the meaning of each key of a report. */
  void addGlossary() {
    addElement("h2").text("Keys");
    addTable(
        List.of("Key", "Meaning"),
        readResource("keys.txt").lines().map(line -> List.of(line.split(": ", 2))).toList());
  }

  void writeHtml(Path file) throws IOException {
    Files.writeString(file, document.outerHtml());
  }

  private static void appendTable(Element parent, List<String> header, List<List<String>> rows) {
    Element table = parent.addClass("table").appendElement("table");
    Element headerRow = table.appendElement("tr");
    header.forEach(cell -> headerRow.appendElement("th").text(cell));
    for (List<String> row : rows) {
      Element bodyRow = table.appendElement("tr");
      row.forEach(cell -> bodyRow.appendElement("td").text(cell));
    }
  }

  private static String readResource(String name) {
    try (InputStream input = Objects.requireNonNull(Page.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
