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
    new CompletenessChecker(run, backlogs, new HolderAvailability(run, isolation)).checkRun();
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
