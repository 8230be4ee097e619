package io.balticrelay.cli;

import io.balticrelay.cli.device.ControlCommands;
import io.balticrelay.cli.device.DeploymentCommand;
import io.balticrelay.cli.device.DeviceCommand;
import io.balticrelay.cli.device.DoctorCommand;
import io.balticrelay.cli.device.InviteCommand;
import io.balticrelay.cli.device.NodeCommand;
import io.balticrelay.cli.device.PostCommand;
import io.balticrelay.cli.device.StatusCommand;
import io.balticrelay.cli.device.TailCommand;
import io.balticrelay.cli.testbed.BenchCommand;
import io.balticrelay.cli.testbed.DemoCommand;
import io.balticrelay.cli.testbed.ExperimentCommand;
import io.balticrelay.cli.testbed.FleetCommand;
import io.balticrelay.cli.testbed.PlotCommand;
import io.balticrelay.cli.testbed.SimulateCommand;
import io.balticrelay.cli.testbed.WorkloadCommand;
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
    commandLine.addSubcommand(new DeploymentCommand());
    commandLine.addSubcommand(new DeviceCommand());

    commandLine.addSubcommand(new NodeCommand());
    commandLine.addSubcommand(new PostCommand());
    commandLine.addSubcommand(new TailCommand());
    commandLine.addSubcommand(new StatusCommand());
    commandLine.addSubcommand(new DoctorCommand());
    commandLine.addSubcommand(new ControlCommands.Follow());
    commandLine.addSubcommand(new ControlCommands.Unfollow());
    commandLine.addSubcommand(new ControlCommands.Connect());
    commandLine.addSubcommand(new ControlCommands.Disconnect());
    commandLine.addSubcommand(new ControlCommands.Dashboard());
    commandLine.addSubcommand(new InviteCommand());

    // Workloads.
    commandLine.addSubcommand(new WorkloadCommand());
    commandLine.addSubcommand(new PlotCommand());

    // Simulation.
    commandLine.addSubcommand(new SimulateCommand());
    commandLine.addSubcommand(new ExperimentCommand());

    // Real processes.
    commandLine.addSubcommand(new FleetCommand());
    commandLine.addSubcommand(new DemoCommand());

    // Benchmarks.
    commandLine.addSubcommand(new BenchCommand());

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
