package io.balticrelay.cli;

import io.balticrelay.cli.device.NodeRunCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** The entry point of the command line. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    NodeRunCommand nodeRun = NodeRunCommand.parsePlainArguments(arguments);
    System.exit(
        nodeRun == null
            ? BalticCommand.createCommandLine(arguments).execute(arguments)
            : runNode(nodeRun));
  }

  private static int runNode(NodeRunCommand command) {
    try {
      return command.call();
    } catch (IOException | InterruptedException | RuntimeException e) {
      return ExitCodes.reportFailure(e, new PrintWriter(System.err, true, StandardCharsets.UTF_8));
    }
  }
}
