package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Records the observations of some of a workload's devices. Use it from one thread at a time. */
public final class ShardRecorder {
  private final ShardSummary summary;
  private final Map<Integer, DeviceRecorder> recorders = new TreeMap<>();

  public ShardRecorder(Workload workload, List<Integer> devices) {
    this(workload, devices, List.of());
  }

  public ShardRecorder(Workload workload, List<Integer> devices, List<Outage> outages) {
    summary = ShardSummary.createEmpty(workload, outages);
    for (int device : devices) {
      DeviceTimeline timeline = Outage.applyAll(workload, device, outages);
      recorders.put(
          device,
          new DeviceRecorder(
              new RecorderContext(
                  workload,
                  device,
                  timeline,
                  new Traffic(),
                  summary.findings,
                  summary.liveLatency)));
    }
  }

  public DeviceObserver getObserver(int device) {
    DeviceRecorder recorder = recorders.get(device);
    if (recorder == null) {
      throw new IllegalArgumentException("device " + device + " is not in this shard");
    }
    return recorder;
  }

  /** Ends the record at the workload's duration. The observers must not be used afterwards. */
  public ShardSummary finishSummary() {
    recorders.values().forEach(recorder -> summary.devices.add(recorder.finishRecord()));
    recorders.clear();
    return summary;
  }
}
