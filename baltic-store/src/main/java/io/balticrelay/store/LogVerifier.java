package io.balticrelay.store;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Runs the checks that the open logs' {@link CheckSchedule}s make due, so that peers repair damage
 * while they still have copies. One check runs at a time, and each second starts about one
 * segment's worth of reads. Confined to the protocol thread.
 */
final class LogVerifier {
  private final StoreContext context;
  private final Collection<DiskChannelLog> logs;

  /** The logs that have yet to be asked in this round, so that a large one delays no other. */
  private final Queue<DiskChannelLog> waitingLogs = new ArrayDeque<>();

  /** The logs for whose check an acknowledgement waits. */
  private final Set<DiskChannelLog> urgentLogs = new LinkedHashSet<>();

  private long remainingBytes;
  private boolean isCheckRunning;

  /** Takes a view of the open {@code logs}. */
  LogVerifier(StoreContext context, Collection<DiskChannelLog> logs) {
    this.context = context;
    this.logs = logs;
  }

  /** Called once a second. */
  void runMaintenance() {
    remainingBytes = context.limits().segmentBytes();
    if (waitingLogs.isEmpty()) {
      waitingLogs.addAll(logs);
    }
    startNextCheck();
  }

  /** Checks the next segment of {@code log} first, and outside the limit on reads. */
  void prioritizeLog(DiskChannelLog log) {
    urgentLogs.add(log);
    startNextCheck();
  }

  private void startNextCheck() {
    while (!isCheckRunning
        && (!urgentLogs.isEmpty() || (remainingBytes > 0 && !waitingLogs.isEmpty()))) {
      DiskChannelLog log =
          urgentLogs.isEmpty() ? waitingLogs.remove() : urgentLogs.iterator().next();
      urgentLogs.remove(log);
      long checkedBytes = log.getOpenLog().startDueCheck(this::finishCheck);
      isCheckRunning = checkedBytes > 0;
      remainingBytes -= checkedBytes;
    }
  }

  private void finishCheck() {
    isCheckRunning = false;
    startNextCheck();
  }
}
