package io.balticrelay.cli.testbed;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.PayloadKind;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadReader;
import io.balticrelay.testbed.workload.WorkloadWriter;
import io.balticrelay.testbed.workload.generator.GeneratorOptions;
import io.balticrelay.testbed.workload.generator.PhotoTraffic;
import io.balticrelay.testbed.workload.generator.WorkloadGenerator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baltic workload}: generates and validates workload files. */
@Command(
    name = "workload",
    description = "Generate or validate workload files.",
    subcommands = {WorkloadCommand.Generate.class, WorkloadCommand.Validate.class})
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class WorkloadCommand {
  private static int printDescription(CommandSpec spec, Workload workload) {
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "%s: %d devices, %d channels, %d events, %s s%n",
            workload.getName(),
            workload.getDevices().size(),
            workload.getChannelNames().size(),
            workload.getEvents().size(),
            Micros.toSeconds(workload.getDurationMicros()));
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "generate",
      description = "Write one of the standard workloads.",
      showDefaultValues = true,
      footer = "%nExample: baltic workload generate churn30 --devices 2000 -o churn30.jsonl.gz")
  static final class Generate implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(
        paramLabel = "NAME",
        description =
            "steady, churn30, overnight, hubs, faults, phases, field, morning, morning-faults,"
                + " morning-satellite, scarce-relays, direct-channels, direct-channels-busy"
                + " or storm.")
    String name;

    @Option(names = "--devices", required = true, paramLabel = "N", description = "At least 20.")
    int deviceCount;

    @Option(names = "--seed", paramLabel = "S", description = "The seed of all random choices.")
    long seed = 1;

    @Option(
        names = "--duration-s",
        paramLabel = "D",
        description = "Scales the times of the faults too. Without it, 240 to 900.")
    @Nullable Double durationSeconds;

    @Option(
        names = "--public-percent",
        paramLabel = "P",
        description = "The share of public devices. There are at least three.")
    double publicPercent = GeneratorOptions.DEFAULT_PUBLIC_PERCENT;

    @Option(
        names = "--symmetric-percent",
        paramLabel = "P",
        description = "The share of devices behind a symmetric NAT.")
    double symmetricPercent = GeneratorOptions.DEFAULT_SYMMETRIC_PERCENT;

    @Option(names = "--text", description = "Post JSON text instead of incompressible bytes.")
    boolean hasTextPayloads;

    @Option(
        names = "--photos-within-s",
        paramLabel = "W",
        description =
            "Attach 300 KB to a tenth of the posts. A tenth of the online followers open each"
                + " within W seconds; with 0, as soon as they have the post.")
    @Nullable Double openWindowSeconds;

    @Option(
        names = {"-o", "--output"},
        required = true,
        paramLabel = "FILE",
        description = "Compressed if it ends in .gz.")
    Path outputFile;

    @Override
    public Integer call() throws IOException {
      OptionalDouble duration =
          durationSeconds == null ? OptionalDouble.empty() : OptionalDouble.of(durationSeconds);
      Workload workload =
          WorkloadGenerator.generateWorkload(
              name,
              new GeneratorOptions(deviceCount, seed, duration, publicPercent, symmetricPercent));
      if (openWindowSeconds != null) {
        workload = PhotoTraffic.addPhotos(workload, openWindowSeconds);
      }
      WorkloadWriter.writeWorkload(
          hasTextPayloads ? workload.withPayloadKind(PayloadKind.TEXT) : workload, outputFile);
      return printDescription(spec, workload);
    }
  }

  @Command(
      name = "validate",
      description = "Check a workload file and print its size.",
      footer = "%nExample: baltic workload validate churn30.jsonl.gz")
  static final class Validate implements Callable<Integer> {
    @Spec CommandSpec spec;

    @Parameters(paramLabel = "FILE", description = "The workload.")
    Path file;

    @Override
    public Integer call() throws IOException {
      return printDescription(spec, WorkloadReader.readWorkload(file));
    }
  }
}
