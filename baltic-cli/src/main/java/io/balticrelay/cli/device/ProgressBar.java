package io.balticrelay.cli.device;

import java.io.PrintStream;
import java.util.Locale;

/** Shows catch-up progress: redrawn in place on a terminal, and otherwise one line per change. */
final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;

  private final PrintStream output = System.err;

  @SuppressWarnings("SystemConsoleNull") // Console.isTerminal needs Java 22.
  private final boolean isTerminal = System.console() != null;

  private String lastLine = "";

  void showProgress(long receivedCount, long totalCount, String state) {
    int filledWidth = totalCount <= 0 ? 0 : (int) (WIDTH * Math.max(0, receivedCount) / totalCount);
    String line =
        String.format(
            Locale.ROOT,
            "[%-" + WIDTH + "s] %,d of %,d messages, %s",
            "#".repeat(filledWidth),
            receivedCount,
            totalCount,
            state);
    if (!line.equals(lastLine)) {
      lastLine = line;
      output.print(isTerminal ? "\r" + line + "\u001B[K" : line + "\n");
      output.flush();
    }
  }

  @Override
  public void close() {
    if (isTerminal && !lastLine.isEmpty()) {
      output.println();
    }
  }
}
