package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Delivery;
import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Checks promise 2: a session has each message that was saved before it by that message's {@link
 * HolderReachability#findDeadline deadline}. A session that is incomplete after 60 s gets one
 * finding.
 */
final class DeadlineChecker {
  private static final Comparator<HolderReachability> BY_TOTAL_TIME =
      Comparator.comparingLong(HolderReachability::getTotalMicros);

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final HolderAvailability availability;
  private final CapacityModel capacity;
  private final PunchModel punches;

  DeadlineChecker(
      MergedRecord run,
      Backlogs backlogs,
      HolderAvailability availability,
      CapacityModel capacity) {
    this.run = run;
    this.backlogs = backlogs;
    this.availability = availability;
    this.capacity = capacity;
    punches = new PunchModel(run, backlogs);
  }

  void checkSession(int device, Session session) {
    long startMicros = session.interval().startMicros();
    Interval firstMinute = new Interval(startMicros, startMicros + Limits.CATCH_UP_MICROS);
    List<HolderReachability> overdue =
        availability.new Window(device, session.channel(), firstMinute)
            .measureMessages(
                backlogs.selectCandidates(session.channel(), session.overdue(), startMicros));
    if (overdue.isEmpty()) {
      return;
    }
    Optional<HolderReachability> late =
        overdue.stream()
            .filter(message -> message.findDeadline() != Micros.NEVER)
            .max(BY_TOTAL_TIME)
            .or(() -> findMissedLaterDeadline(device, session));
    HolderReachability witness =
        late.orElseGet(() -> overdue.stream().max(BY_TOTAL_TIME).orElseThrow());
    long timeMicros = late.map(HolderReachability::findDeadline).orElse(firstMinute.endMicros());
    Finding finding;
    if (late.isPresent()) {
      // A capacity exemption requires the node to admit that it is behind.
      finding =
          capacity
              .findExemption(device, session, witness)
              .filter(
                  exemption ->
                      session.claimMicros() >= timeMicros
                          && run.reportsBehind(device, session.channel(), timeMicros))
              .orElse(Finding.INCOMPLETE_AFTER_60_S);
    } else {
      finding =
          witness.getTotalMicros() == 0
              ? Finding.NO_REACHABLE_HOLDER
              : Finding.PARTLY_REACHABLE_HOLDER;
    }
    String detail = backlogs.describeMissing(session, session.overdue(), startMicros, witness);
    Optional<String> cause =
        finding == Finding.INCOMPLETE_AFTER_60_S
            ? punches.describeMappingShortage(device, session)
            : Optional.empty();
    if (cause.isPresent()) {
      detail += "; " + cause.get();
      run.getFindings()
          .add(Finding.BEYOND_NAT_MAPPINGS, timeMicros, device, session.channel(), cause.get());
    }
    run.getFindings().add(finding, timeMicros, device, session.channel(), detail);
  }

  /** Returns the most reachable message that missed a postponed deadline, up to that deadline. */
  private Optional<HolderReachability> findMissedLaterDeadline(int device, Session session) {
    Interval interval = session.interval();
    List<Delivery> lateMessages = backlogs.findLateMessages(session);
    long endMicros =
        lateMessages.stream().mapToLong(Delivery::timeMicros).max().orElse(interval.startMicros());
    HolderAvailability.Window window =
        availability
        .new Window(device, session.channel(), new Interval(interval.startMicros(), endMicros));
    List<HolderReachability> missed = new ArrayList<>();
    for (Delivery message : lateMessages) {
      HolderReachability reachability = window.measureMessage(message.index());
      long deadlineMicros = reachability.findDeadline();
      if (deadlineMicros <= message.timeMicros()) {
        missed.add(reachability.truncateAt(deadlineMicros));
      }
    }
    return missed.stream().max(BY_TOTAL_TIME);
  }
}
