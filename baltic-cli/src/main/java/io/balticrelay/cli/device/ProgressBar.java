package io.balticrelay.cli.device;

import java.io.PrintStream;
import java.util.Locale;

/** Shows progress: redrawn in place on a terminal, and otherwise one line per change. */
final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;

  private final PrintStream output = System.err;

  @SuppressWarnings("SystemConsoleNull") // Console.isTerminal needs Java 22.
  private final boolean isTerminal = System.console() != null;

  private String lastLine = "";

  void showProgress(long receivedCount, long totalCount, String state) {
    showBar(
        receivedCount,
        totalCount,
        String.format(Locale.ROOT, "%,d of %,d messages, %s", receivedCount, totalCount, state));
  }

  /** Shows nothing unless this is a terminal. Takes a {@code totalBytes} of -1 if it is unknown. */
  void showBytes(long doneBytes, long totalBytes) {
    if (isTerminal) {
      String total = totalBytes < 0 ? "" : String.format(Locale.ROOT, " of %,d", totalBytes / 1024);
      showBar(
          doneBytes, totalBytes, String.format(Locale.ROOT, "%,d%s KiB", doneBytes / 1024, total));
    }
  }

  private void showBar(long doneCount, long totalCount, String text) {
    int filledWidth = totalCount <= 0 ? 0 : (int) (WIDTH * Math.max(0, doneCount) / totalCount);
    String line = String.format("[%-" + WIDTH + "s] %s", "#".repeat(filledWidth), text);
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
