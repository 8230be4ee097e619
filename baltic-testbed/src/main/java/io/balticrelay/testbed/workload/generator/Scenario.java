package io.balticrelay.testbed.workload.generator;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The standard workloads. Times in a scenario scale with the requested duration. */
public enum Scenario {
  STEADY(600),
  CHURN30(600),
  OVERNIGHT(660),
  HUBS(600),
  FAULTS(900),
  PHASES(720),
  FIELD(600);

  final double defaultSeconds;

  Scenario(double defaultSeconds) {
    this.defaultSeconds = defaultSeconds;
  }

  /** Returns the scenario {@code name}, or throws {@link IllegalArgumentException}. */
  public static Scenario fromName(String name) {
    List<String> names = Stream.of(values()).map(Scenario::getName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("the workload must be one of " + names + ", got " + name);
    }
    return values()[names.indexOf(name)];
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
