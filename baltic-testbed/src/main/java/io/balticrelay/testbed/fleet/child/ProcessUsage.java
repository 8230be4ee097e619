package io.balticrelay.testbed.fleet.child;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** The CPU time and peak memory of this process. */
public final class ProcessUsage {
  public static final String CPU_COUNTER = "process_cpu_ms";
  public static final String RSS_COUNTER = "max_process_rss_kb";

  private static final Path STATUS_FILE = Path.of("/proc/self/status");
  private static final String PEAK_RSS_FIELD = "VmHWM:";

  private ProcessUsage() {}

  static long readCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  /** Returns the peak resident set size, or 0 on a system without procfs. */
  static long readPeakRssKilobytes() throws IOException {
    if (Files.exists(STATUS_FILE)) {
      for (String line : Files.readAllLines(STATUS_FILE)) {
        if (line.startsWith(PEAK_RSS_FIELD)) {
          return Long.parseLong(
              line.substring(PEAK_RSS_FIELD.length(), line.indexOf("kB")).strip());
        }
      }
    }
    return 0;
  }
}
