package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;

/** A time without power that the workload did not schedule. It counts as a kill and a return. */
public record Outage(int device, long startMicros, long endMicros) {
  static DeviceTimeline applyAll(Workload workload, int device, List<Outage> outages) {
    DeviceTimeline timeline = workload.getTimeline(device);
    for (Outage outage : outages) {
      if (outage.device == device) {
        timeline = timeline.withOutage(new Interval(outage.startMicros, outage.endMicros));
      }
    }
    return timeline;
  }
}
