package io.balticrelay.testbed.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A chart's axis, with round tick values that enclose the data. */
record Axis(List<Double> ticks, boolean isLogarithmic) {
  private static final int MAX_STEP_COUNT = 6;

  /** Creates a linear axis from 0, or a logarithmic one over the positive values. */
  static Axis fromValues(double[] values, boolean isLogarithmic) {
    double max = DoubleStream.of(values).filter(value -> value > 0).max().orElse(1);
    if (isLogarithmic) {
      double min = DoubleStream.of(values).filter(value -> value > 0).min().orElse(1);
      int first = (int) Math.floor(Math.log10(min));
      int last = Math.max(first + 1, (int) Math.ceil(Math.log10(max)));
      return new Axis(
          IntStream.rangeClosed(first, last).mapToObj(power -> Math.pow(10, power)).toList(), true);
    }
    double magnitude = Math.pow(10, Math.floor(Math.log10(max / MAX_STEP_COUNT)));
    double step =
        DoubleStream.of(1, 2, 5)
            .map(factor -> factor * magnitude)
            .filter(size -> size * MAX_STEP_COUNT >= max)
            .min()
            .orElse(10 * magnitude);
    return new Axis(
        IntStream.rangeClosed(0, (int) Math.ceil(max / step))
            .mapToObj(index -> index * step)
            .toList(),
        false);
  }

  static String formatTick(double value) {
    return BigDecimal.valueOf(value).round(new MathContext(6)).stripTrailingZeros().toPlainString();
  }

  /** Returns the position of {@code value} from 0 to 1. */
  double getFraction(double value) {
    double first = ticks.get(0);
    double last = ticks.get(ticks.size() - 1);
    return isLogarithmic
        ? Math.log(Math.max(first, value) / first) / Math.log(last / first)
        : value / last;
  }
}
