package io.balticrelay.cli;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.console.StandardOutput;
import io.balticrelay.cli.device.NodeRunCommand;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** The entry point of the command line. */
public final class Main {
  private Main() {}

  public static void main(String[] processArguments) {
    try {
      String[] arguments =
          ProcessArguments.readArguments(
              processArguments,
              System.getenv(),
              File.separatorChar == '\\'
                  && !"UTF-8".equals(System.getProperty("sun.jnu.encoding")));
      NodeRunCommand nodeRun = NodeRunCommand.parsePlainArguments(arguments);
      int exitCode =
          nodeRun == null
              ? BalticCommand.createCommandLine(arguments).execute(arguments)
              : nodeRun.call();
      StandardOutput.checkWrites(arguments);
      System.exit(exitCode);
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.exit(
          ExitCodes.reportFailure(e, new PrintWriter(System.err, true, StandardCharsets.UTF_8)));
    }
  }
}
