package io.balticrelay.testbed.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.testbed.check.Distribution;
import io.balticrelay.testbed.workload.Micros;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The JSON form of numbers and distributions in reports. */
final class Measures {
  /** The percentiles of a curve, from which the page draws a cumulative distribution. */
  static final List<Double> CURVE_PERCENTS =
      List.of(
          0.0, 1.0, 5.0, 10.0, 20.0, 30.0, 40.0, 50.0, 60.0, 70.0, 80.0, 90.0, 95.0, 98.0, 99.0,
          99.9, 100.0);

  static final double SECONDS = Micros.SECOND;
  static final double MILLISECONDS = 1_000;

  private Measures() {}

  /** Returns the distribution of {@code values}, without those that are NEVER. */
  static Distribution collectValues(LongStream values) {
    Distribution distribution = new Distribution();
    values.filter(value -> value != Micros.NEVER).forEach(distribution::add);
    return distribution;
  }

  static <T> Distribution collectValues(List<T> items, ToLongFunction<T> getter) {
    return collectValues(items.stream().mapToLong(getter));
  }

  /** Formats a distribution in multiples of {@code unit}. All values of an empty one are 0. */
  static ObjectNode formatDistribution(Distribution distribution, double unit) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("count", distribution.getCount())
        .put("p50", roundValue(distribution.getPercentile(50) / unit))
        .put("p90", roundValue(distribution.getPercentile(90) / unit))
        .put("p99", roundValue(distribution.getPercentile(99) / unit))
        .put("max", roundValue(distribution.getPercentile(100) / unit));
  }

  /** Formats a distribution with its values at {@link #CURVE_PERCENTS}. */
  static ObjectNode formatWithCurve(Distribution distribution, double unit) {
    ObjectNode node = formatDistribution(distribution, unit);
    ArrayNode curve = node.putArray("curve");
    CURVE_PERCENTS.forEach(
        percent -> curve.add(roundValue(distribution.getPercentile(percent) / unit)));
    return node;
  }

  /** Returns the rounded quotient, or 0 if {@code divisor} is 0. */
  static double computeRatio(double dividend, double divisor) {
    return divisor == 0 ? 0 : roundValue(dividend / divisor);
  }

  static double roundValue(double value) {
    return Math.round(value * 1_000) / 1_000.0;
  }
}
