package io.balticrelay.testbed.simulator;

import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.testbed.check.InjectedFaults;
import io.balticrelay.testbed.simulator.disk.SimulatedDisk;
import io.balticrelay.testbed.workload.Interval;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Records how long a device's logs lack the messages that injected damage has destroyed. */
final class DamageMonitor {
  final List<InjectedFaults.Damage> damages = new ArrayList<>();

  private final DeviceContext context;
  private final Map<Integer, List<FeedPosition>> earlierHeadsByChannel = new TreeMap<>();

  DamageMonitor(DeviceContext context) {
    this.context = context;
  }

  /** Notes the heads of a log that is about to be damaged. */
  void recordHeads(SimulatedDisk disk, int channel) {
    earlierHeadsByChannel
        .computeIfAbsent(channel, unused -> new ArrayList<>())
        .addAll(getLog(disk, channel).getHeads());
  }

  /** Samples the damaged logs, once a second. */
  void checkLogs(SimulatedDisk disk) {
    long nowMicros = context.getTimeMicros();
    earlierHeadsByChannel.forEach(
        (channel, heads) -> {
          heads.removeIf(head -> getLog(disk, channel).contains(head));
          if (!heads.isEmpty()) {
            damages.add(
                new InjectedFaults.Damage(
                    context.device().index(),
                    channel,
                    new Interval(nowMicros - Micros.SECOND, nowMicros)));
          }
        });
  }

  private ChannelLog getLog(SimulatedDisk disk, int channel) {
    return disk.getLog(context.directory().getChannelId(channel));
  }
}
