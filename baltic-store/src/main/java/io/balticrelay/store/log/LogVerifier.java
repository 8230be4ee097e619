package io.balticrelay.store.log;

import io.balticrelay.store.context.StoreContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;

/**
 * Runs the checks that the open logs' {@link CheckSchedule}s make due, so that peers repair damage
 * while they still have copies. One routine check runs at a time, and each second starts about one
 * segment's worth of reads. Confined to the protocol thread.
 */
public final class LogVerifier {
  /** Urgent checks overlap others, so that a slow read delays only its own log. */
  private static final int MAX_RUNNING_CHECK_COUNT = 4;

  /** A device that never catches up still needs its daily pass. */
  public static final int MAX_POSTPONED_TICK_COUNT = 120;

  /** The caller's tick is not this one, and either may be late. */
  private static final int POSTPONEMENT_TICK_COUNT = 2;

  private final StoreContext context;
  private final Collection<DiskChannelLog> logs;

  /** The logs that have yet to be asked in this round, so that a large one delays no other. */
  private final Queue<DiskChannelLog> waitingLogs = new ArrayDeque<>();

  /** The logs for whose check an acknowledgement waits. */
  private final Set<DiskChannelLog> urgentLogs = new LinkedHashSet<>();

  private final Set<DiskChannelLog> runningLogs = new HashSet<>();
  private long remainingBytes;
  private long postponementStartTick;
  private long postponementEndTick = -1;

  /** Takes a view of the open {@code logs}. */
  public LogVerifier(StoreContext context, Collection<DiskChannelLog> logs) {
    this.context = context;
    this.logs = logs;
  }

  /** Called once a second. */
  public void runMaintenance() {
    remainingBytes = context.limits().segmentBytes();
    if (waitingLogs.isEmpty()) {
      waitingLogs.addAll(logs);
    }
    startNextCheck();
  }

  /** Implements {@code MessageStore.postponeDailyPass}. */
  public void postponeDailyPass() {
    long tick = context.clock().getTickCount();
    postponementStartTick = tick > postponementEndTick ? tick : postponementStartTick;
    postponementEndTick = tick + POSTPONEMENT_TICK_COUNT;
  }

  public boolean isPassPostponed() {
    return context.clock().getTickCount()
        <= Math.min(postponementEndTick, postponementStartTick + MAX_POSTPONED_TICK_COUNT);
  }

  /** Checks the next segment of {@code log} first, and outside the limit on reads. */
  public void prioritizeLog(DiskChannelLog log) {
    urgentLogs.add(log);
    startNextCheck();
  }

  private void startNextCheck() {
    for (DiskChannelLog log : new ArrayList<>(urgentLogs)) {
      if (runningLogs.size() < MAX_RUNNING_CHECK_COUNT
          && !runningLogs.contains(log)
          && urgentLogs.remove(log)) {
        startCheck(log);
      }
    }
    while (runningLogs.isEmpty() && remainingBytes > 0 && !waitingLogs.isEmpty()) {
      startCheck(waitingLogs.remove());
    }
  }

  private void startCheck(DiskChannelLog log) {
    long checkedBytes = log.getOpenLog().startDueCheck(isPassPostponed(), () -> finishCheck(log));
    remainingBytes -= checkedBytes;
    if (checkedBytes > 0) {
      runningLogs.add(log);
    }
  }

  private void finishCheck(DiskChannelLog log) {
    runningLogs.remove(log);
    startNextCheck();
  }
}
