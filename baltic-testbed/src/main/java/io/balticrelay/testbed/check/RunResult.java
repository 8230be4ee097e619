package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;
import java.util.Map;

/**
 * The merged and checked record of a run. Times are microseconds.
 *
 * @param saves from each post's scheduled time until it was saved
 * @param joinIsolations the isolation periods that began as a device became active
 * @param faultIsolations all other isolation periods with a route
 * @param exemptIsolations the periods without a route
 * @param loads by device index
 */
public record RunResult(
    Workload workload,
    Findings findings,
    LiveLatency liveLatency,
    List<CatchUp> catchUps,
    List<Interval> saves,
    List<Interval> attachmentSaves,
    List<Interval> attachmentOpens,
    List<Interval> joinIsolations,
    List<Interval> faultIsolations,
    List<Interval> exemptIsolations,
    List<OverlaySample> overlay,
    List<Load> loads,
    List<Outage> outages) {

  /** Returns whether a counter is a maximum, and not a sum, over processes and devices. */
  public static boolean isMaximum(String counterName) {
    return counterName.startsWith("max_");
  }

  /**
   * One return. The last five times count from its start, and are NEVER if they did not occur.
   *
   * @param absenceMicros since the end of the device's last session; NEVER with an empty store
   * @param onlineMicros until the device left or the run ended
   * @param transferBoundMicros the missing payload bytes divided by the downlink
   * @param floorMicros the same with headers, loss, live traffic, compression and a site's shared
   *     link
   */
  public record CatchUp(
      int device,
      long startMicros,
      long absenceMicros,
      long onlineMicros,
      long missingBytes,
      long transferBoundMicros,
      long floorMicros,
      long processStartMicros,
      long firstLinkMicros,
      long firstMessageMicros,
      long recentReadyMicros,
      long durationMicros) {
    public boolean isFinished() {
      return durationMicros != Micros.NEVER;
    }

    /** Returns the wait beyond the floor; of an unfinished return, until its device left. */
    public long getOverheadMicros() {
      return Math.max(0, (isFinished() ? durationMicros : onlineMicros) - floorMicros);
    }

    public long getExcessMicros() {
      return isFinished() ? Math.max(0, durationMicros - transferBoundMicros) : Micros.NEVER;
    }
  }

  /** The graph of working links at one time. Clustering and path length are sampled. */
  public record OverlaySample(
      long timeMicros,
      int onlineCount,
      int isolatedCount,
      double meanDegree,
      int maxDegree,
      double clustering,
      double meanPathLength) {}

  /** One device's work. */
  public record Load(
      int device,
      long activeMicros,
      double uplinkCapacityBytes,
      long linkCount,
      Traffic traffic,
      Map<String, Long> counters) {}
}
