package io.balticrelay.testbed.demo;

import io.balticrelay.testbed.workload.Micros;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Prints what has changed between successive snapshots of the demo. Not thread-safe. */
final class Narrator {
  private static final int BAR_WIDTH = 30;

  private final PrintWriter output;
  private long previousOnlineCount;
  private boolean hasAnnouncedReturn;
  private boolean hasAnnouncedCatchUp;
  private boolean isHealing;

  Narrator(PrintWriter output) {
    this.output = output;
  }

  void printChanges(FleetView.Snapshot snapshot) {
    if (snapshot.timeSeconds() < Micros.toSeconds(DemoWorkload.RETURN_MICROS)) {
      return;
    }
    List<FleetView.DeviceSnapshot> devices = snapshot.devices();
    long onlineCount = devices.stream().filter(FleetView.DeviceSnapshot::online).count();
    long linkCount = devices.stream().mapToLong(device -> device.peers().size()).sum() / 2;
    if (!hasAnnouncedReturn) {
      hasAnnouncedReturn = true;
      printLine(
          snapshot,
          "%d links; every channel carries 4 messages/s. %s returns, %,d messages by %,d authors behind.",
          linkCount,
          devices.get(DemoWorkload.RETURNING_PHONE).id(),
          snapshot.expectedCount(),
          DemoWorkload.AUTHOR_COUNT);
    } else if (onlineCount < previousOnlineCount) {
      isHealing = true;
      printLine(snapshot, "Killed %d devices.", previousOnlineCount - onlineCount);
    } else if (isHealing && hasHealed(devices)) {
      isHealing = false;
      printLine(snapshot, "Healed: %d devices, %d links, none dead.", onlineCount, linkCount);
    } else if (hasAnnouncedCatchUp && onlineCount > previousOnlineCount) {
      printLine(snapshot, "Restarted %d devices.", onlineCount - previousOnlineCount);
    }
    previousOnlineCount = onlineCount;
    if (!hasAnnouncedCatchUp) {
      printProgress(snapshot);
    }
  }

  /** Returns whether links join all online devices, and none leads to a dead one. */
  private static boolean hasHealed(List<FleetView.DeviceSnapshot> devices) {
    Set<Integer> reached = new HashSet<>(List.of(DemoWorkload.RETURNING_PHONE));
    Deque<Integer> queue = new ArrayDeque<>(reached);
    while (!queue.isEmpty()) {
      devices.get(queue.remove()).peers().stream().filter(reached::add).forEach(queue::add);
    }
    for (int index = 0; index < devices.size(); index++) {
      if (devices.get(index).online() != reached.contains(index)) {
        return false;
      }
    }
    return true;
  }

  private void printProgress(FleetView.Snapshot snapshot) {
    int filledWidth = BAR_WIDTH * snapshot.verifiedCount() / snapshot.expectedCount();
    printLine(
        snapshot,
        "[%s%s] %,d of %,d messages",
        "#".repeat(filledWidth),
        ".".repeat(BAR_WIDTH - filledWidth),
        snapshot.verifiedCount(),
        snapshot.expectedCount());
    if (snapshot.catchUpSeconds() != null) {
      hasAnnouncedCatchUp = true;
      printLine(snapshot, "%s", describeCatchUp(snapshot));
    }
  }

  /** Describes the result of the phone's catch-up so far. */
  static String describeCatchUp(FleetView.Snapshot snapshot) {
    if (snapshot.catchUpSeconds() == null) {
      return String.format(
          Locale.ROOT,
          "The phone has not caught up: it has %,d of %,d messages.",
          snapshot.verifiedCount(),
          snapshot.expectedCount());
    }
    return String.format(
        Locale.ROOT,
        "Caught up in %.1f s, process start included: all %,d messages verified."
            + " Its %.0f Mbit/s downlink needs %.1f s for the payloads.",
        snapshot.catchUpSeconds(),
        snapshot.verifiedCount(),
        DemoWorkload.RETURNING_LINK.downMbitPerSecond(),
        (double) snapshot.expectedCount()
            * DemoWorkload.PAYLOAD_BYTES
            / DemoWorkload.RETURNING_LINK.getDownBytesPerSecond());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void printLine(FleetView.Snapshot snapshot, String format, Object... arguments) {
    output.printf(Locale.ROOT, "%5.1f s  ", snapshot.timeSeconds());
    output.println(String.format(Locale.ROOT, format, arguments));
  }
}
