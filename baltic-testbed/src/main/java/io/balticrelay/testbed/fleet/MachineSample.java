package io.balticrelay.testbed.fleet;

import com.sun.management.OperatingSystemMXBean;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.lang.management.ManagementFactory;

/**
 * One second of a machine's load.
 *
 * @param cpuPercent the busy share of all cores, whichever process used them
 * @param latenessMicros the longest delay from an event's scheduled time to its execution
 */
record MachineSample(long cpuPercent, long processCount, long latenessMicros) {
  /** Measures the CPU load since the previous call. */
  static MachineSample measureLoad(long processCount, long latenessMicros) {
    double cpuLoad = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    return new MachineSample(Math.max(0, Math.round(100 * cpuLoad)), processCount, latenessMicros);
  }

  static MachineSample readFrom(WireReader reader) {
    return new MachineSample(reader.readVarint(), reader.readVarint(), reader.readVarint());
  }

  void writeTo(WireWriter writer) {
    writer.writeVarint(cpuPercent);
    writer.writeVarint(processCount);
    writer.writeVarint(latenessMicros);
  }
}
