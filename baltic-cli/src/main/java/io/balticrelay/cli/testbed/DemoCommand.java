package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.testbed.demo.Demo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code baltic demo}: the main job on a local fleet. */
@Command(
    name = "demo",
    description = {
      "Run 20 devices as processes behind simulated firewalls. A phone returns after eight hours"
          + " and catches up; then devices are killed and the overlay heals."
    },
    footer = {"%nExample:", "  baltic demo --duration-s 600"})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DemoCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--duration-s",
      paramLabel = "SECONDS",
      description = "The length of the run after the warm-up. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 60;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The loopback port of the live view. Default: a free one.")
  private int httpPort;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "The directory for the report and the logs. Default: nothing is kept.")
  private @Nullable Path outputDirectory;

  @Override
  public Integer call() throws IOException {
    Demo demo = new Demo(durationSeconds, httpPort, spec.commandLine().getOut());
    return InterruptibleTask.runUntilShutdown(
        () -> demo.runDemo(outputDirectory) ? ExitCodes.SUCCESS : ExitCodes.FAILURE);
  }
}
