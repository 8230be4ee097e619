package io.balticrelay.testbed.demo;

import io.balticrelay.testbed.workload.Micros;
import java.io.PrintWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;

/**
 * Prints what has changed between successive snapshots of the demo. Only {@link #getLines} is
 * thread-safe.
 */
final class Narrator {
  private static final int BAR_WIDTH = 30;

  private final PrintWriter output;
  private final List<String> lines = new CopyOnWriteArrayList<>();
  private List<String> previousOnlineIds = List.of();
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
    List<String> onlineIds =
        devices.stream()
            .filter(FleetView.DeviceSnapshot::online)
            .map(FleetView.DeviceSnapshot::id)
            .toList();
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
    } else if (onlineIds.size() < previousOnlineIds.size()) {
      isHealing = true;
      printLine(snapshot, "Killed %s.", formatDifference(previousOnlineIds, onlineIds));
    } else if (isHealing && hasHealed(devices)) {
      isHealing = false;
      printLine(snapshot, "Healed: %d devices, %d links, none dead.", onlineIds.size(), linkCount);
    } else if (hasAnnouncedCatchUp && onlineIds.size() > previousOnlineIds.size()) {
      printLine(snapshot, "Restarted %s.", formatDifference(onlineIds, previousOnlineIds));
    }
    previousOnlineIds = onlineIds;
    if (!hasAnnouncedCatchUp) {
      printProgress(snapshot);
    }
  }

  /** Returns the lines so far, without the progress bars. */
  List<String> getLines() {
    return List.copyOf(lines);
  }

  private static String formatDifference(List<String> ids, List<String> excludedIds) {
    return ids.stream().filter(id -> !excludedIds.contains(id)).collect(Collectors.joining(", "));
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
    output.printf(
        Locale.ROOT,
        "%5.1f s  [%s%s] %,d of %,d messages%n",
        snapshot.timeSeconds(),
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
    String line =
        String.format(Locale.ROOT, "%5.1f s  ", snapshot.timeSeconds())
            + String.format(Locale.ROOT, format, arguments);
    lines.add(line);
    output.println(line);
  }
}
