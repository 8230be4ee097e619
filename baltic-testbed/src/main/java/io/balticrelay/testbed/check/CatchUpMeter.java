package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.check.RunResult.CatchUp;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Measures each return, from the {@code online} event to its last required delivery. */
final class CatchUpMeter {
  /** The time that a delivery may take from the store to the app after {@code caughtUp}. */
  private static final long CLAIM_TOLERANCE_MICROS = Micros.SECOND;

  private final MergedRecord run;
  private final Backlogs backlogs;

  CatchUpMeter(MergedRecord run, Backlogs backlogs) {
    this.run = run;
    this.backlogs = backlogs;
  }

  List<CatchUp> measureReturns() {
    List<CatchUp> catchUps = new ArrayList<>();
    for (Device device : run.workload.getDevices()) {
      List<Interval> onlineIntervals =
          run.getTimeline(device.index())
              .findIntervals(run.workload.getDurationMicros(), DeviceState::isOnline);
      long lastOnlineMicros = device.syncedUntilMicros();
      for (int index = 0; index < onlineIntervals.size(); index++) {
        if (index > 0 || !device.isOnline()) {
          catchUps.add(
              measureReturn(
                  run.getDevices().get(device.index()),
                  onlineIntervals.get(index),
                  lastOnlineMicros));
        }
        lastOnlineMicros = onlineIntervals.get(index).endMicros();
      }
      run.getDevices()
          .get(device.index())
          .sessions()
          .forEach(session -> checkClaim(device.index(), session));
    }
    return catchUps;
  }

  private CatchUp measureReturn(DeviceRecord device, Interval online, long lastOnlineMicros) {
    long start = online.startMicros();
    DeviceTimeline timeline = run.getTimeline(device.device());
    DeviceState state = timeline.getState(start);
    List<Session> sessions = backlogs.findSessions(device.device(), start);
    long missingBytes = sessions.stream().mapToLong(backlogs::countMissingBytes).sum();
    long end =
        state.isPaused()
            ? Micros.NEVER
            : sessions.stream().mapToLong(backlogs::findCompletionTime).reduce(start, Math::max);
    if (end == Micros.NEVER) {
      run.getFindings()
          .add(
              Finding.CATCH_UP_UNFINISHED,
              start,
              device.device(),
              Findings.NO_CHANNEL,
              missingBytes
                  + " bytes were missing, and the device stayed for "
                  + Micros.toSeconds(online.getLengthMicros())
                  + " s");
    }
    boolean hasLostDisk = state.diskGeneration() != timeline.getState(start - 1).diskGeneration();
    return new CatchUp(
        device.device(),
        start,
        hasLostDisk || lastOnlineMicros == Device.EMPTY_STORE
            ? Micros.NEVER
            : start - lastOnlineMicros,
        missingBytes,
        Micros.fromSeconds(missingBytes / state.link().getDownBytesPerSecond()),
        findFirstDelay(device.processStartTimes().stream().mapToLong(Long::longValue), online),
        findFirstDelay(device.links().stream().mapToLong(DeviceRecord.Link::upMicros), online),
        findFirstDelay(sessions.stream().mapToLong(Session::firstMessageMicros), online),
        end == Micros.NEVER ? end : end - start);
  }

  private static long findFirstDelay(LongStream times, Interval online) {
    return times
        .filter(online::contains)
        .map(time -> time - online.startMicros())
        .min()
        .orElse(Micros.NEVER);
  }

  private void checkClaim(int device, Session session) {
    long end = Math.min(session.interval().endMicros(), backlogs.findCompletionTime(session));
    if (session.claimMicros() < end - CLAIM_TOLERANCE_MICROS) {
      run.getFindings()
          .add(
              Finding.PREMATURE_CAUGHT_UP,
              session.claimMicros(),
              device,
              session.channel(),
              "saved messages were missing until " + Micros.toSeconds(end) + " s");
    }
  }
}
