package io.balticrelay.testbed.workload.generator;

import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.OptionalDouble;

/**
 * The parameters of a generated workload.
 *
 * @param durationSeconds if empty, the scenario's default; faults keep their relative positions
 * @param publicPercent the share of all devices that is public, which is at least three laptops
 * @param symmetricPercent the share of all devices behind a symmetric NAT
 */
public record GeneratorOptions(
    int deviceCount,
    long seed,
    OptionalDouble durationSeconds,
    double publicPercent,
    double symmetricPercent) {
  public static final int MIN_DEVICE_COUNT = 20;
  public static final double DEFAULT_PUBLIC_PERCENT = 1;
  public static final double DEFAULT_SYMMETRIC_PERCENT = 20;

  public GeneratorOptions {
    requireRange(
        "the device count", deviceCount, MIN_DEVICE_COUNT, WorkloadBuilder.MAX_DEVICE_COUNT);
    durationSeconds.ifPresent(
        seconds -> requireRange("the duration in seconds", seconds, 1, 86_400));
    requireRange("the public percentage", publicPercent, 0, 20);
    requireRange("the symmetric percentage", symmetricPercent, 0, 80);
  }

  public static GeneratorOptions of(int deviceCount, long seed) {
    return new GeneratorOptions(
        deviceCount,
        seed,
        OptionalDouble.empty(),
        DEFAULT_PUBLIC_PERCENT,
        DEFAULT_SYMMETRIC_PERCENT);
  }

  public GeneratorOptions withDurationSeconds(double seconds) {
    return new GeneratorOptions(
        deviceCount, seed, OptionalDouble.of(seconds), publicPercent, symmetricPercent);
  }

  private static void requireRange(String name, Number value, int minimum, int maximum) {
    if (!(value.doubleValue() >= minimum && value.doubleValue() <= maximum)) {
      throw new IllegalArgumentException(
          name + " must be from " + minimum + " to " + maximum + ", got " + value);
    }
  }
}
