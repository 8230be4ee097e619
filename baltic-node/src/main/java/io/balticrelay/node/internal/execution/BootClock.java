package io.balticrelay.node.internal.execution;

import io.balticrelay.protocol.port.BootTime;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Reads the machine's boot clock. On Linux and Android it also counts suspensions. */
final class BootClock {
  private static final long BOOT_ID = readBootId();

  private BootClock() {}

  static BootTime readBootTime() {
    try {
      String seconds = readLine("/proc/uptime").split(" ", 2)[0];
      return new BootTime(BOOT_ID, (long) (1_000 * Double.parseDouble(seconds)));
    } catch (IOException | NumberFormatException e) {
      return readPlatformTime();
    }
  }

  /** Android denies apps {@code /proc/uptime}, and other systems lack it. */
  private static BootTime readPlatformTime() {
    try {
      Class<?> clock = Class.forName("android.os.SystemClock");
      return new BootTime(BOOT_ID, (Long) clock.getMethod("elapsedRealtime").invoke(null));
    } catch (ReflectiveOperationException e) {
      // Without BOOT_ID, since this clock is not comparable with the others.
      return new BootTime(0, Math.max(0, System.nanoTime() / 1_000_000));
    }
  }

  private static long readBootId() {
    try {
      return UUID.fromString(readLine("/proc/sys/kernel/random/boot_id")).getMostSignificantBits();
    } catch (IOException | IllegalArgumentException e) {
      return 0;
    }
  }

  /** Uses a stream, because an interrupt of the thread would fail a file channel. */
  private static String readLine(String path) throws IOException {
    try (BufferedReader reader =
        new BufferedReader(
            new InputStreamReader(new FileInputStream(path), StandardCharsets.US_ASCII), 64)) {
      String line = reader.readLine();
      return line == null ? "" : line;
    }
  }
}
