package io.balticrelay.testbed.bench;

import io.balticrelay.testbed.jvm.ProcessMemory;
import java.io.BufferedReader;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Named figures, and the line through which a child process reports them. */
final class Measurements {
  private static final String LINE_PREFIX = "measurements";

  private final Map<String, Number> values = new LinkedHashMap<>();

  /** Returns the next figures that {@code process} prints. Its other lines go to standard error. */
  static Measurements readFrom(Process process) throws IOException {
    BufferedReader output = process.inputReader(StandardCharsets.UTF_8);
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      String[] words = line.split(" ", -1);
      if (words[0].equals(LINE_PREFIX)) {
        Measurements measurements = new Measurements();
        for (int index = 1; index < words.length; index += 2) {
          measurements.values.put(words[index], new BigDecimal(words[index + 1]));
        }
        return measurements;
      }
      System.err.println(line);
    }
    throw new IOException("a benchmark process has ended without a result");
  }

  /** Copies the rest of the output of {@code process}, and requires that it exits with 0. */
  static void awaitExit(Process process) throws IOException {
    process.inputReader(StandardCharsets.UTF_8).lines().forEach(System.err::println);
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException("a benchmark process has exited with code " + exitCode);
    }
  }

  static double getSecondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  Map<String, Number> getValues() {
    return values;
  }

  Number getValue(String name) {
    return Objects.requireNonNull(values.get(name), name);
  }

  Measurements addCount(String name, long count) {
    values.put(name, count);
    return this;
  }

  /** Adds {@code value} with three decimal places. */
  Measurements addDecimal(String name, double value) {
    values.put(name, Math.round(value * 1000) / 1000.0);
    return this;
  }

  Measurements addRate(String name, long count, double seconds) {
    return addCount(name, Math.round(count / seconds));
  }

  /** Adds the time since {@code startMillis}, which another process may have read. */
  Measurements addSecondsSinceEpochMillis(String name, long startMillis) {
    return addDecimal(name, (System.currentTimeMillis() - startMillis) / 1e3);
  }

  /** Adds the peak resident set size of {@code process}, on Linux only. */
  Measurements addPeakRss(ProcessHandle process) throws IOException {
    long kilobytes = ProcessMemory.readPeakRssKilobytes(process);
    if (kilobytes > 0) {
      addCount("peakRssMiB", kilobytes / 1024);
    }
    return this;
  }

  void printLine() {
    StringBuilder line = new StringBuilder(LINE_PREFIX);
    values.forEach((name, value) -> line.append(' ').append(name).append(' ').append(value));
    System.out.println(line);
  }
}
