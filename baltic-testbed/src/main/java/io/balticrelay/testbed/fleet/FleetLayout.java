package io.balticrelay.testbed.fleet;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.fleet.child.AddressSet;
import io.balticrelay.testbed.fleet.child.PortBlock;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.PartitionTimeline;
import io.balticrelay.testbed.workload.Workload;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Assigns devices to shards and ports. Every shard computes the same layout. Immutable. */
final class FleetLayout {
  static final int MAX_PORT = 65_535;
  private static final int SYMMETRIC_PORT_COUNT = 32;
  private static final int CONE_PORT_COUNT = 2;

  private final List<InetAddress> hosts;
  private final List<List<Integer>> devicesByShard;
  private final Map<Integer, PortBlock> blocksByDevice = new LinkedHashMap<>();

  /** Shards whose hosts have the same address get disjoint ports. */
  FleetLayout(Workload workload, List<InetAddress> hosts, int firstPort) {
    this.hosts = hosts;
    devicesByShard = ShardBalancer.assignDevices(workload, hosts.size());
    Map<InetAddress, Integer> nextPorts = new HashMap<>();
    for (int shard = 0; shard < hosts.size(); shard++) {
      InetAddress host = hosts.get(shard);
      for (int device : devicesByShard.get(shard)) {
        int portCount = countPorts(workload, workload.getDevices().get(device));
        int port = nextPorts.getOrDefault(host, firstPort);
        if (port < 1 || port + portCount - 1 > MAX_PORT) {
          throw new IllegalArgumentException(
              "the devices of " + host + " do not fit from port " + firstPort + " to " + MAX_PORT);
        }
        if (portCount > 0) {
          blocksByDevice.put(device, new PortBlock(new InetSocketAddress(host, port), portCount));
          nextPorts.put(host, port + portCount);
        }
      }
    }
  }

  /** Returns the number of ports that all devices need on one machine. */
  static int countPorts(Workload workload) {
    return workload.getDevices().stream().mapToInt(device -> countPorts(workload, device)).sum();
  }

  /** Returns 0 for a device that never runs. */
  private static int countPorts(Workload workload, Device device) {
    List<Event.DeviceEvent> events = workload.getEvents(device.index());
    if (!device.isOnline() && events.stream().noneMatch(Event.Online.class::isInstance)) {
      return 0;
    }
    long rebindCount = events.stream().filter(Event.Rebind.class::isInstance).count();
    return device.natType() == NatType.SYMMETRIC
        ? SYMMETRIC_PORT_COUNT
        : (int) Math.min(SYMMETRIC_PORT_COUNT, CONE_PORT_COUNT + rebindCount);
  }

  List<Integer> getDevices(int shard) {
    return devicesByShard.get(shard);
  }

  /** Returns the shard's devices that have a process at some time. */
  List<Integer> getRunningDevices(int shard) {
    return getDevices(shard).stream().filter(blocksByDevice::containsKey).toList();
  }

  /** Returns the addresses under which others reach those of {@code devices} that ever run. */
  List<PortBlock> getBlocks(Collection<Integer> devices) {
    return devices.stream().map(blocksByDevice::get).filter(Objects::nonNull).toList();
  }

  /** Returns the ports that a device binds: on loopback for a loopback host, else on all. */
  PortBlock getListenBlock(int device) {
    PortBlock block = Objects.requireNonNull(blocksByDevice.get(device));
    return block.firstAddress().getAddress().isLoopbackAddress()
        ? block
        : new PortBlock(new InetSocketAddress(block.firstAddress().getPort()), block.portCount());
  }

  /** Returns the addresses of the devices that a partition separates from {@code group}. */
  AddressSet computeBlockedAddresses(int[] groupByDevice, int group, boolean isPartial) {
    return AddressSet.fromBlocks(
        getBlocks(
            blocksByDevice.keySet().stream()
                .filter(
                    device ->
                        PartitionTimeline.areGroupsSeparated(
                            groupByDevice[device], group, isPartial))
                .toList()));
  }

  int getShardCount() {
    return hosts.size();
  }
}
