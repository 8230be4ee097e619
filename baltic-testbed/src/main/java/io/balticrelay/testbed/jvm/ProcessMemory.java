package io.balticrelay.testbed.jvm;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The memory use of processes, as the operating system reports it. */
public final class ProcessMemory {
  private static final String PEAK_RSS_FIELD = "VmHWM:";

  private ProcessMemory() {}

  /** Returns the peak resident set size of {@code process}, or 0 on a system without procfs. */
  public static long readPeakRssKilobytes(ProcessHandle process) throws IOException {
    Path statusFile = Path.of("/proc", Long.toString(process.pid()), "status");
    if (Files.exists(statusFile)) {
      for (String line : Files.readAllLines(statusFile)) {
        if (line.startsWith(PEAK_RSS_FIELD)) {
          return Long.parseLong(
              line.substring(PEAK_RSS_FIELD.length(), line.indexOf("kB")).strip());
        }
      }
    }
    return 0;
  }
}
