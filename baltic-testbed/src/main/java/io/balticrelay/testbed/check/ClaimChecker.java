package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;

/** Finds the times in which a node reported {@code caughtUp} and must not have. */
final class ClaimChecker {
  /** The time that a delivery or a withdrawal may take from the node to the app. */
  private static final long TOLERANCE_MICROS = Micros.SECOND;

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final HolderAvailability availability;

  ClaimChecker(MergedRecord run, Backlogs backlogs, HolderAvailability availability) {
    this.run = run;
    this.backlogs = backlogs;
    this.availability = availability;
  }

  /** The loss of all peers ends a claim, also while the device is offline. */
  void checkPeers(DeviceRecord device) {
    List<Interval> excluded =
        new ArrayList<>(
            run.getTimeline(device.device())
                .findIntervals(run.workload.getDurationMicros(), DeviceState::isFrozen));
    device.links().forEach(link -> excluded.add(new Interval(link.upMicros(), link.downMicros())));
    for (DeviceRecord.Claim claim : device.claims()) {
      claim.interval().subtractAll(excluded).stream()
          .filter(interval -> interval.getLengthMicros() > TOLERANCE_MICROS)
          .findFirst()
          .ifPresent(
              interval ->
                  run.getFindings()
                      .add(
                          Finding.FALSE_CAUGHT_UP,
                          interval.startMicros(),
                          device.device(),
                          claim.channel(),
                          "true for "
                              + Micros.toSeconds(interval.getLengthMicros())
                              + " s without a link"));
    }
  }

  /** Counts a first claim that precedes the end of the backlog, also within the allowed 30 s. */
  void countPrematureClaim(int device, DeviceRecord.Session session) {
    long endMicros = Math.min(session.interval().endMicros(), backlogs.findCompletionTime(session));
    if (session.claimMicros() < endMicros - TOLERANCE_MICROS) {
      run.getFindings()
          .add(
              Finding.PREMATURE_CAUGHT_UP,
              session.claimMicros(),
              device,
              session.channel(),
              "saved messages were missing until " + Micros.toSeconds(endMicros) + " s");
    }
  }

  /**
   * No claim is true without a message that was saved before the session and within reach for 30 s
   * of it.
   */
  void checkSession(int device, DeviceRecord.Session session) {
    HolderAvailability.Window window =
        availability.new Window(device, session.channel(), session.interval());
    List<Interval> claims = run.findClaims(device, session.channel());
    for (DeviceRecord.Delivery message : backlogs.findLateMessages(session)) {
      Interval late =
          new Interval(
              session.interval().startMicros() + Limits.CLAIM_MICROS, message.timeMicros());
      for (Interval claim : claims) {
        if (!claim.overlaps(late)
            || claim.startMicros() + TOLERANCE_MICROS >= message.timeMicros()) {
          continue;
        }
        long dueMicros =
            window.measureMessage(message.index()).findTimeOfTotal(Limits.CLAIM_MICROS);
        if (claim.overlaps(new Interval(dueMicros, message.timeMicros()))) {
          run.getFindings()
              .add(
                  Finding.FALSE_CAUGHT_UP,
                  Math.max(dueMicros, claim.startMicros()),
                  device,
                  session.channel(),
                  run.workload.describeMessage(session.channel(), message.index())
                      + " had been within reach for 30 s, and was missing until "
                      + Micros.toSeconds(message.timeMicros())
                      + " s");
          return;
        }
      }
    }
  }
}
