package io.balticrelay.testbed.simulator;

import io.balticrelay.testbed.check.Finding;
import io.balticrelay.testbed.check.Findings;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Describes a run's violations as text. */
public final class Problems {
  private Problems() {}

  /** Returns a line for each of the earliest examples of each kind of violation. */
  public static List<String> describeViolations(RunResult result) {
    List<String> lines = new ArrayList<>();
    Workload workload = result.workload();
    for (Finding finding : Finding.values()) {
      if (finding.getCategory() != Finding.Category.VIOLATION) {
        continue;
      }
      for (Findings.Example example :
          result.findings().getExamples(finding).stream().limit(Findings.EXAMPLE_COUNT).toList()) {
        boolean hasChannel = example.channel() != Findings.NO_CHANNEL;
        lines.add(
            String.format(
                Locale.ROOT,
                "%s: %s%s at t = %.3f s: %s",
                finding.getKey(),
                workload.getDevices().get(example.device()).id(),
                hasChannel ? " in " + workload.getChannelNames().get(example.channel()) : "",
                Micros.toSeconds(example.timeMicros()),
                example.detail()));
      }
    }
    return lines;
  }
}
