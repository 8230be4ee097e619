package io.balticrelay.testbed.check;

import io.balticrelay.testbed.workload.DeviceTimeline;
import io.balticrelay.testbed.workload.Workload;

/** What the recorders of one device share. The findings and latencies belong to its shard. */
record RecorderContext(
    Workload workload,
    int device,
    DeviceTimeline timeline,
    Traffic traffic,
    Findings findings,
    LiveLatency liveLatency) {}
