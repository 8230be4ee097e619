package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks what is required of a member while it is complete and connected: {@code caughtUp}, and
 * saves.
 */
final class ProgressChecker {
  /** An author and three holders. */
  private static final int SAVING_MEMBER_COUNT = 4;

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final IsolationChecker isolation;

  ProgressChecker(MergedRecord run, Backlogs backlogs, IsolationChecker isolation) {
    this.run = run;
    this.backlogs = backlogs;
    this.isolation = isolation;
  }

  void checkSession(DeviceRecord device, DeviceRecord.Session session) {
    List<Interval> excluded = new ArrayList<>(backlogs.findIncompleteIntervals(session));
    run.damages.stream()
        .filter(
            damage -> damage.device() == device.device() && damage.channel() == session.channel())
        .forEach(damage -> excluded.add(damage.interval()));
    excluded.addAll(isolation.getDisconnectedIntervals(device.device()));
    excluded.addAll(isolation.findIntervalsWithFewerMembers(2));
    for (Interval ready : session.interval().subtractAll(excluded)) {
      for (Interval unclaimed :
          ready.subtractAll(run.findClaims(device.device(), session.channel()))) {
        checkLength(Finding.CAUGHT_UP_OVERDUE, device, session, unclaimed, Limits.CLAIM_MICROS);
      }
      ready
          .subtractAll(isolation.findIntervalsWithFewerMembers(SAVING_MEMBER_COUNT))
          .forEach(interval -> checkSaving(device, session, interval));
    }
  }

  /** Any save of the device is progress, so that a slow uplink is no violation. */
  private void checkSaving(DeviceRecord device, DeviceRecord.Session session, Interval ready) {
    for (DeviceRecord.OwnPost post : device.posts()) {
      long postMicros = run.workload.getMessages(post.channel()).getTimeMicros(post.index());
      Interval pending = ready.intersect(new Interval(postMicros, post.savedMicros()));
      if (post.channel() != session.channel()
          || !session.interval().contains(postMicros)
          || pending.getLengthMicros() <= Limits.CATCH_UP_MICROS) {
        continue;
      }
      List<Interval> saves =
          device.posts().stream()
              .map(other -> new Interval(other.savedMicros() - 1, other.savedMicros()))
              .toList();
      for (Interval stall : pending.subtractAll(saves)) {
        if (!checkLength(Finding.SAVING_STALLED, device, session, stall, Limits.CATCH_UP_MICROS)) {
          return;
        }
      }
    }
  }

  /** Reports {@code finding} and returns false if {@code interval} exceeds {@code limitMicros}. */
  private boolean checkLength(
      Finding finding,
      DeviceRecord device,
      DeviceRecord.Session session,
      Interval interval,
      long limitMicros) {
    boolean isWithinLimit = interval.getLengthMicros() <= limitMicros;
    if (!isWithinLimit) {
      run.getFindings()
          .add(
              finding,
              interval.startMicros(),
              device.device(),
              session.channel(),
              "for "
                  + Micros.toSeconds(interval.getLengthMicros())
                  + " s while complete and connected");
    }
    return isWithinLimit;
  }
}
