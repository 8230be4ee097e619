package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.testbed.report.ScalePlot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic plot}: compares the reports of runs of different sizes. */
@Command(
    name = "plot",
    description = "Plot each measure of several runs against their fleet size.",
    footer = "%nExample: baltic plot runs/*/report.json -o scale.html")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class PlotCommand implements Callable<Integer> {
  @Parameters(paramLabel = "REPORT", arity = "1..*", description = "report.json files.")
  List<Path> reportFiles;

  @Option(
      names = {"-o", "--output"},
      required = true,
      paramLabel = "FILE",
      description = "The HTML page.")
  Path outputFile;

  @Override
  public Integer call() throws IOException {
    ScalePlot.writePlots(reportFiles, outputFile);
    return ExitCodes.SUCCESS;
  }
}
