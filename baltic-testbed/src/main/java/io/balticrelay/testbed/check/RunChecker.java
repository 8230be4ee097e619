package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;

/** Merges the shards' summaries and checks the promises against them. */
public final class RunChecker {
  private RunChecker() {}

  /**
   * Checks a run. The result does not depend on how the devices were divided into shards.
   *
   * @throws IllegalArgumentException unless the summaries have each device of the workload once
   */
  public static RunResult checkRun(Workload workload, List<ShardSummary> summaries) {
    MergedRecord run = new MergedRecord(workload, summaries);
    IsolationChecker isolation = new IsolationChecker(run);
    isolation.checkRun();
    Backlogs backlogs = new Backlogs(run);
    checkSessions(run, backlogs, new HolderAvailability(run, isolation));
    return new RunResult(
        workload,
        run.getFindings(),
        run.summary.liveLatency,
        new CatchUpMeter(run, backlogs).measureReturns(),
        PostChecker.checkPosts(run),
        isolation.joinIsolations,
        isolation.faultIsolations,
        isolation.exemptIsolations,
        isolation.overlaySamples,
        run.getDevices().stream().map(device -> measureLoad(run, device)).toList(),
        run.outages);
  }

  private static void checkSessions(
      MergedRecord run, Backlogs backlogs, HolderAvailability availability) {
    CapacityModel capacity = new CapacityModel(run, backlogs, availability);
    DeadlineChecker deadlineChecker = new DeadlineChecker(run, backlogs, availability, capacity);
    LossChecker lossChecker = new LossChecker(run, backlogs, availability, capacity);
    for (DeviceRecord device : run.getDevices()) {
      for (DeviceRecord.Session session : device.sessions()) {
        lossChecker.countUndelivered(device.device(), session);
        if (session.interval().getLengthMicros() >= Limits.CATCH_UP_MICROS) {
          deadlineChecker.checkSession(device.device(), session);
          lossChecker.checkSession(device.device(), session);
        }
      }
    }
  }

  private static RunResult.Load measureLoad(MergedRecord run, DeviceRecord device) {
    long activeMicros =
        run
            .getTimeline(device.device())
            .findIntervals(run.workload.getDurationMicros(), DeviceState::isActive)
            .stream()
            .mapToLong(Interval::getLengthMicros)
            .sum();
    long linkCount = device.links().stream().filter(link -> link.upMicros() >= 0).count();
    return new RunResult.Load(
        device.device(), activeMicros, linkCount, device.traffic(), device.counters());
  }
}
