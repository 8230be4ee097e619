package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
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
    return checkRun(workload, summaries, InjectedFaults.NONE);
  }

  /** Checks a run with further {@code faults}. */
  public static RunResult checkRun(
      Workload workload, List<ShardSummary> summaries, InjectedFaults faults) {
    MergedRecord run = new MergedRecord(workload, summaries, faults);
    IsolationChecker isolation = new IsolationChecker(run);
    isolation.checkRun();
    Backlogs backlogs = new Backlogs(run);
    HolderAvailability availability = new HolderAvailability(run, isolation);
    checkSessions(run, backlogs, isolation, availability);
    AttachmentChecker attachments = new AttachmentChecker(run, availability);
    attachments.checkRun();
    return new RunResult(
        workload,
        run.getFindings(),
        run.summary.liveLatency,
        new CatchUpMeter(run, backlogs).measureReturns(),
        PostChecker.checkPosts(run),
        attachments.saves,
        attachments.opens,
        isolation.joinIsolations,
        isolation.faultIsolations,
        isolation.exemptIsolations,
        isolation.overlaySamples,
        run.getDevices().stream().map(device -> measureLoad(run, device)).toList(),
        run.outages);
  }

  private static void checkSessions(
      MergedRecord run,
      Backlogs backlogs,
      IsolationChecker isolation,
      HolderAvailability availability) {
    ClaimChecker claimChecker = new ClaimChecker(run, backlogs, availability);
    ProgressChecker progressChecker = new ProgressChecker(run, backlogs, isolation);
    CapacityModel capacity = new CapacityModel(run, backlogs, availability);
    DeadlineChecker deadlineChecker = new DeadlineChecker(run, backlogs, availability, capacity);
    LossChecker lossChecker = new LossChecker(run, backlogs, availability, capacity);
    for (DeviceRecord device : run.getDevices()) {
      claimChecker.checkPeers(device);
      for (DeviceRecord.Session session : device.sessions()) {
        claimChecker.checkSession(device.device(), session);
        claimChecker.countPrematureClaim(device.device(), session);
        progressChecker.checkSession(device, session);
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
        device.device(),
        activeMicros,
        computeUplinkCapacity(run, device.device()),
        linkCount,
        device.traffic(),
        device.counters());
  }

  /**
   * Returns the bytes that a device's share of its uplink could carry while the device was active.
   */
  private static double computeUplinkCapacity(MergedRecord run, int device) {
    DeviceTimeline timeline = run.getTimeline(device);
    long endMicros = run.workload.getDurationMicros();
    double byteCount = 0;
    for (long time = 0; time < endMicros; time = timeline.findNextChange(time)) {
      DeviceState state = timeline.getState(time);
      if (state.isActive()) {
        byteCount +=
            state.link().getUpBytesPerSecond()
                * Micros.toSeconds(Math.min(endMicros, timeline.findNextChange(time)) - time);
      }
    }
    return byteCount / run.workload.getSiteDevices(device).size();
  }
}
