package io.balticrelay.testbed.check;

import io.balticrelay.testbed.check.DeviceRecord.Session;
import io.balticrelay.testbed.check.RunResult.CatchUp;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** Measures each return, from the {@code online} event to its last required delivery. */
final class CatchUpMeter {

  private final MergedRecord run;
  private final Backlogs backlogs;
  private final TransferFloors floors;

  CatchUpMeter(MergedRecord run, Backlogs backlogs) {
    this.run = run;
    this.backlogs = backlogs;
    floors = new TransferFloors(run, backlogs);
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
    long processStartMicros =
        findFirstDelay(device.processStartTimes().stream().mapToLong(Long::longValue), online);
    return new CatchUp(
        device.device(),
        start,
        hasLostDisk || lastOnlineMicros == Device.EMPTY_STORE
            ? Micros.NEVER
            : start - lastOnlineMicros,
        online.getLengthMicros(),
        missingBytes,
        Micros.fromSeconds(missingBytes / state.link().getDownBytesPerSecond()),
        floors.computeFloorMicros(device.device(), start),
        processStartMicros,
        findFirstDelay(device.links().stream().mapToLong(DeviceRecord.Link::upMicros), online),
        findFirstDelay(sessions.stream().mapToLong(Session::firstMessageMicros), online),
        findRecentReadyDelay(device.device(), start, sessions, processStartMicros),
        end == Micros.NEVER ? end : end - start);
  }

  private static long findFirstDelay(LongStream times, Interval online) {
    return times
        .filter(online::contains)
        .map(time -> time - online.startMicros())
        .min()
        .orElse(Micros.NEVER);
  }

  /**
   * Returns the time until the app could read the newest messages of its priority channel, or
   * NEVER.
   */
  private long findRecentReadyDelay(
      int device, long startMicros, List<Session> sessions, long processStartMicros) {
    Optional<Integer> channel =
        run.workload.getEvents(device).stream()
            .filter(event -> event.timeMicros() == startMicros && event instanceof Event.Online)
            .findFirst()
            .flatMap(event -> run.workload.findPriorityChannel((Event.Online) event));
    return sessions.stream()
        .filter(session -> channel.equals(Optional.of(session.channel())))
        .mapToLong(backlogs::findRecentReadyTime)
        .filter(time -> time != Micros.NEVER)
        .map(
            time ->
                Math.max(
                    time - startMicros,
                    processStartMicros == Micros.NEVER ? 0 : processStartMicros))
        .findFirst()
        .orElse(Micros.NEVER);
  }
}
