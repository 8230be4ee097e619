package io.balticrelay.cli.testbed;

import java.util.List;

/** The subcommands in {@code baltic-testbed.jar}. */
public final class TestbedCommands {
  private TestbedCommands() {}

  public static List<Object> createCommands() {
    return List.of(
        new WorkloadCommand(),
        new PlotCommand(),
        new SimulateCommand(),
        new ExperimentCommand(),
        new FleetCommand(),
        new DemoCommand(),
        new BenchCommand());
  }
}
