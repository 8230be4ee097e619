package io.balticrelay.cli.testbed;

import picocli.CommandLine.Command;

/** {@code baltic experiment}: simulations that build their own workloads. */
@Command(
    name = "experiment",
    description = "Run a built-in simulation.",
    subcommands = {RandomFaultsCommand.class})
public final class ExperimentCommand {}
