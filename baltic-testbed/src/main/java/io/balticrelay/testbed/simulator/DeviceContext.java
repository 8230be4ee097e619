package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.simulator.engine.EventLoop;
import io.balticrelay.testbed.simulator.network.Host;
import io.balticrelay.testbed.workload.Device;

/** What stays the same for one device throughout a simulation. */
record DeviceContext(
    Device device,
    Directory directory,
    SimulationOptions options,
    EventLoop loop,
    Host host,
    DeviceObserver observer) {
  long getTimeMicros() {
    return loop.getTimeMicros();
  }

  MemberId getMemberId() {
    return directory.getMemberId(device.index());
  }
}
