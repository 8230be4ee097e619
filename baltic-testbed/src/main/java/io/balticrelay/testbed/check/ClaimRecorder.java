package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;

/** Records when a node reported {@code caughtUp} for one channel. */
final class ClaimRecorder {
  private final RecorderContext context;
  private final int channel;
  private final List<DeviceRecord.Claim> claims = new ArrayList<>();
  private long startMicros = Micros.NEVER;

  ClaimRecorder(RecorderContext context, int channel) {
    this.context = context;
    this.channel = channel;
  }

  void recordChange(long nowMicros, boolean isCaughtUp) {
    endClaim(nowMicros);
    startMicros = isCaughtUp ? nowMicros : Micros.NEVER;
  }

  /** No comparison can precede the first status after a start or a wake-up. */
  void checkFirstStatus(long nowMicros, boolean isCaughtUp) {
    List<Interval> stops =
        context.timeline().findIntervals(nowMicros, state -> !state.isExecuting());
    Interval stop =
        stops.stream()
            .filter(interval -> interval.getLengthMicros() > 0)
            .reduce((earlier, later) -> later)
            .orElse(null);
    if (isCaughtUp
        && stop != null
        && (stop.getLengthMicros() > Limits.WAKE_UP_MICROS
            || !context.timeline().getState(stop.endMicros() - 1).isRunning())) {
      context
          .findings()
          .add(
              Finding.FALSE_CAUGHT_UP,
              nowMicros,
              context.device(),
              channel,
              "true in the first status after "
                  + Micros.toSeconds(stop.getLengthMicros())
                  + " s without execution");
    }
  }

  /** Returns whether one claim lasts from {@code sinceMicros} to the run's end. */
  boolean isClaimedSince(long sinceMicros) {
    return startMicros <= sinceMicros
        && findInterruptionTime() > context.workload().getDurationMicros();
  }

  List<DeviceRecord.Claim> finishClaims() {
    recordChange(context.workload().getDurationMicros(), false);
    return claims;
  }

  /** A kill and an unfollow end a claim without a report. */
  private long findInterruptionTime() {
    return context
        .timeline()
        .findTime(startMicros, state -> !state.isRunning() || !state.channels().contains(channel));
  }

  private void endClaim(long nowMicros) {
    if (startMicros != Micros.NEVER) {
      long endMicros = Math.min(nowMicros, findInterruptionTime());
      Interval interval = new Interval(Math.max(0, startMicros), endMicros);
      if (interval.getLengthMicros() > 0) {
        claims.add(new DeviceRecord.Claim(channel, interval));
      }
    }
  }
}
