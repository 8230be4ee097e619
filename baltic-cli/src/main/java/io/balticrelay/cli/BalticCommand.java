package io.balticrelay.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The root of the command tree. Subcommands inherit {@code --help} and {@code --version}. */
@Command(
    name = "baltic",
    description = "Serverless group messaging for firewalled devices.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = BalticCommand.VersionProvider.class)
final class BalticCommand {
  private BalticCommand() {}

  static CommandLine createCommandLine() {
    CommandLine commandLine = new CommandLine(new BalticCommand());
    // Device commands.

    // Workloads.

    // Simulation.

    // Real processes.

    // Benchmarks.

    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (exception, failedCommand, parseResult) ->
                ExitCodes.reportFailure(exception, failedCommand.getErr()));
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"baltic " + Main.class.getPackage().getImplementationVersion()};
    }
  }
}
