package io.balticrelay.testbed.report;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jsoup.nodes.Element;

/** A line chart as inline SVG. */
final class Chart {
  private static final List<String> COLORS =
      List.of(
          "#0072b2", "#d55e00", "#009e73", "#cc79a7", "#b07d00", "#56b4e9", "#444444", "#6a3d9a",
          "#8c564b", "#7a9a01", "#e41a1c", "#999999");
  private static final int WIDTH = 580;
  private static final int HEIGHT = 250;
  private static final int LEFT = 56;
  private static final int RIGHT = WIDTH - 24;
  private static final int TOP = 10;
  private static final int BOTTOM = HEIGHT - 36;

  record Point(double x, double y) {}

  private final String title;
  private final String xLabel;
  private final Map<String, List<Point>> series = new LinkedHashMap<>();
  private final Map<Double, String> markers = new TreeMap<>();
  private boolean hasLogarithmicX;
  private boolean hasLogarithmicY;

  Chart(String title, String xLabel) {
    this.title = title;
    this.xLabel = xLabel;
  }

  Chart useLogarithmicX() {
    hasLogarithmicX = true;
    return this;
  }

  Chart useLogarithmicY() {
    hasLogarithmicY = true;
    return this;
  }

  /** Adds a line, unless it has no points. */
  Chart addSeries(String name, List<Point> points) {
    if (!points.isEmpty()) {
      series.put(name, points);
    }
    return this;
  }

  /** Adds a labeled vertical line. */
  void addMarker(double x, String label) {
    markers.put(x, label);
  }

  void appendTo(Element parent) {
    Element figure = parent.appendElement("figure");
    Element caption =
        figure.appendElement("figcaption").text(series.isEmpty() ? title + ": no data" : title);
    if (series.isEmpty()) {
      return;
    }
    List<Point> points = series.values().stream().flatMap(List::stream).toList();
    Axis xAxis = Axis.fromValues(points.stream().mapToDouble(Point::x).toArray(), hasLogarithmicX);
    Axis yAxis = Axis.fromValues(points.stream().mapToDouble(Point::y).toArray(), hasLogarithmicY);
    Element svg = figure.appendElement("svg").attr("role", "img").attr("aria-label", title);
    svg.attributes().put("viewBox", "0 0 " + WIDTH + " " + HEIGHT);
    drawGrid(svg, xAxis, yAxis);
    int index = 0;
    for (Map.Entry<String, List<Point>> line : series.entrySet()) {
      String color = COLORS.get(index++ % COLORS.size());
      caption.appendElement("span").attr("style", "color:" + color).text("● " + line.getKey());
      Element polyline = svg.appendElement("polyline").attr("stroke", color);
      List<String> coordinates = new ArrayList<>();
      for (Point point : line.getValue()) {
        String x = formatNumber(toX(xAxis, point.x()));
        String y = formatNumber(toY(yAxis, point.y()));
        coordinates.add(x + "," + y);
        svg.appendElement("circle")
            .attr("cx", x)
            .attr("cy", y)
            .attr("r", "2")
            .attr("fill", color)
            .appendElement("title")
            .text(line.getKey() + ": " + point.x() + ", " + point.y());
      }
      polyline.attr("points", String.join(" ", coordinates));
    }
  }

  private void drawGrid(Element svg, Axis xAxis, Axis yAxis) {
    for (double tick : xAxis.ticks()) {
      drawLine(svg, "grid", toX(xAxis, tick), TOP, toX(xAxis, tick), BOTTOM);
      drawText(svg, Axis.formatTick(tick), toX(xAxis, tick), BOTTOM + 14, "middle");
    }
    for (double tick : yAxis.ticks()) {
      drawLine(svg, "grid", LEFT, toY(yAxis, tick), RIGHT, toY(yAxis, tick));
      drawText(svg, Axis.formatTick(tick), LEFT - 6, toY(yAxis, tick) + 4, "end");
    }
    drawText(svg, xLabel, (LEFT + RIGHT) / 2.0, HEIGHT - 4, "middle");
    markers.forEach(
        (value, label) -> {
          drawLine(svg, "marker", toX(xAxis, value), TOP, toX(xAxis, value), BOTTOM);
          drawText(svg, label, TOP + 2, -toX(xAxis, value) - 4, "start")
              .attr("transform", "rotate(90)");
        });
  }

  private static void drawLine(
      Element svg, String style, double x1, double y1, double x2, double y2) {
    svg.appendElement("line")
        .addClass(style)
        .attr("x1", formatNumber(x1))
        .attr("y1", formatNumber(y1))
        .attr("x2", formatNumber(x2))
        .attr("y2", formatNumber(y2));
  }

  private static Element drawText(Element svg, String text, double x, double y, String anchor) {
    return svg.appendElement("text")
        .attr("x", formatNumber(x))
        .attr("y", formatNumber(y))
        .attr("text-anchor", anchor)
        .text(text);
  }

  private static double toX(Axis axis, double value) {
    return LEFT + axis.getFraction(value) * (RIGHT - LEFT);
  }

  private static double toY(Axis axis, double value) {
    return BOTTOM - axis.getFraction(value) * (BOTTOM - TOP);
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, "%.1f", value);
  }
}
