package io.balticrelay.testbed.fleet.child;

import io.balticrelay.testbed.jvm.ProcessMemory;
import java.io.IOException;
import java.time.Duration;

/** The CPU time and peak memory of this process. */
public final class ProcessUsage {
  public static final String CPU_COUNTER = "process_cpu_ms";
  public static final String RSS_COUNTER = "max_process_rss_kb";

  private ProcessUsage() {}

  static long readCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }

  static long readPeakRssKilobytes() throws IOException {
    return ProcessMemory.readPeakRssKilobytes(ProcessHandle.current());
  }
}
