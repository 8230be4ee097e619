package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.workload.Workload;
import java.util.List;

/** The part of a workload that one shard runs. */
record ShardPlan(Workload workload, FleetLayout layout, int shardIndex, int mtuBytes) {
  /** Returns the devices that the shard checks. */
  List<Integer> getDevices() {
    return layout.getDevices(shardIndex);
  }

  /** Returns those of the shard's devices that have a process at some time. */
  List<Integer> getRunningDevices() {
    return layout.getRunningDevices(shardIndex);
  }
}
