package io.balticrelay.cli.device;

import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code baltic doctor}. */
@Command(
    name = "doctor",
    description =
        "Check the data directory, disk, NAT type, contacts and links, and give advice. Exits with 1 on an error.",
    footer = {"", "Example:", "  baltic doctor --data phone1"})
public final class DoctorCommand implements Callable<Integer> {
  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Override
  public Integer call() throws IOException {
    List<Finding> findings = new ArrayList<>(DirectoryChecks.checkDirectory(data.directory));
    try {
      findings.addAll(
          StatusChecks.checkStatus(ApiClient.forDataDirectory(data.directory).getStatus()));
    } catch (IOException e) {
      findings.add(
          Finding.createError(
              "node", String.valueOf(e.getMessage()), "The network checks need a running node."));
    }
    boolean isHealthy =
        findings.stream().noneMatch(finding -> finding.level() == Finding.Level.ERROR);
    json.printResult(
        String.join("\n", findings.stream().map(DoctorCommand::formatFinding).toList()),
        Json.createObject(
            "healthy",
            isHealthy,
            "checks",
            findings.stream().map(DoctorCommand::describeFinding).toList()));
    return isHealthy ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private static String formatFinding(Finding finding) {
    String format = "%-8s %-14s %s";
    String level = finding.level().name().toLowerCase(Locale.ROOT);
    String line = String.format(format, level, finding.check(), finding.message());
    return finding.advice().isEmpty()
        ? line
        : line + "\n" + String.format(format, "", "", finding.advice());
  }

  private static Map<String, Object> describeFinding(Finding finding) {
    return Json.createObject(
        "check", finding.check(),
        "level", finding.level(),
        "message", finding.message(),
        "advice", finding.advice());
  }
}
