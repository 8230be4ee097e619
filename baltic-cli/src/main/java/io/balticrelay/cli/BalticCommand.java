package io.balticrelay.cli;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.device.AttachmentCommand;
import io.balticrelay.cli.device.ChannelCommand;
import io.balticrelay.cli.device.ControlCommands;
import io.balticrelay.cli.device.DeploymentCommand;
import io.balticrelay.cli.device.DeviceCommand;
import io.balticrelay.cli.device.DoctorCommand;
import io.balticrelay.cli.device.HistoryCommand;
import io.balticrelay.cli.device.InviteCommand;
import io.balticrelay.cli.device.NodeCommand;
import io.balticrelay.cli.device.NotifyCommand;
import io.balticrelay.cli.device.PostCommand;
import io.balticrelay.cli.device.PostsCommand;
import io.balticrelay.cli.device.RetireCommand;
import io.balticrelay.cli.device.StatusCommand;
import io.balticrelay.cli.device.SyncCommand;
import io.balticrelay.cli.device.TailCommand;
import io.balticrelay.cli.http.Version;
import io.balticrelay.cli.testbed.TestbedCommands;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
  static {
    // Picocli would otherwise look for Groovy and load these packages, which no option uses.
    System.setProperty("picocli.disable.closures", "true");
    System.setProperty("picocli.converters.excludes", "java.sql.*,java.time.*");
  }

  private BalticCommand() {}

  private static List<Object> createSubcommands() {
    return List.of(
        new DeploymentCommand(),
        new DeviceCommand(),
        new ChannelCommand(),
        new NodeCommand(),
        new PostCommand(),
        new PostsCommand(),
        new AttachmentCommand(),
        new TailCommand(),
        new HistoryCommand(),
        new StatusCommand(),
        new DoctorCommand(),
        new RetireCommand(),
        new SyncCommand(),
        new NotifyCommand(),
        new ControlCommands.Follow(),
        new ControlCommands.Unfollow(),
        new ControlCommands.Connect(),
        new ControlCommands.Disconnect(),
        new ControlCommands.Metered(),
        new ControlCommands.Release(),
        new ControlCommands.ForgetBacklog(),
        new ControlCommands.Dashboard(),
        new InviteCommand());
  }

  /**
   * Returns a parser for {@code arguments}. It omits the other subcommands, whose models are slow
   * to build, and those of the testbed if its jar has been removed.
   */
  static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new BalticCommand());
    List<Object> subcommands = new ArrayList<>(createSubcommands());
    if (selectNamed(subcommands, arguments).isEmpty()
        && BalticCommand.class.getResource("testbed/TestbedCommands.class") != null) {
      subcommands.addAll(TestbedCommands.createCommands());
    }
    List<Object> namedSubcommands = selectNamed(subcommands, arguments);
    (namedSubcommands.isEmpty() ? subcommands : namedSubcommands)
        .forEach(commandLine::addSubcommand);
    // Set after the subcommands are added, so that they do not inherit it.
    commandLine
        .getCommandSpec()
        .usageMessage()
        .footer(
            "",
            "Examples:",
            "  baltic demo",
            "  baltic deployment create authority",
            "  baltic device enroll --help");
    return commandLine
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        // Otherwise the text "-heavy rain" is the option -h, which prints the help and succeeds.
        .setPosixClusteredShortOptionsAllowed(false)
        .registerConverter(Path.class, BalticCommand::parsePath)
        .setExecutionExceptionHandler(
            (exception, failedCommand, parseResult) ->
                ExitCodes.reportFailure(exception, failedCommand.getErr()));
  }

  /** An unset shell variable must not name the current directory. */
  private static Path parsePath(String text) {
    if (text.isEmpty()) {
      throw new CommandLine.TypeConversionException("a path must not be empty");
    }
    return Path.of(text);
  }

  private static List<Object> selectNamed(List<Object> subcommands, String[] arguments) {
    return subcommands.stream()
        .filter(
            subcommand ->
                arguments.length > 0
                    && subcommand
                        .getClass()
                        .getAnnotation(Command.class)
                        .name()
                        .equals(arguments[0]))
        .toList();
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"baltic " + Version.getVersion()};
    }
  }
}
