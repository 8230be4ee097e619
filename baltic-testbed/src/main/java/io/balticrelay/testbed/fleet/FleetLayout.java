package io.balticrelay.testbed.fleet;

import io.balticrelay.testbed.firewall.Placement;
import io.balticrelay.testbed.firewall.VirtualAddresses;
import io.balticrelay.testbed.fleet.child.AddressSet;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.DeviceState;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.PartitionTimeline;
import io.balticrelay.testbed.workload.Workload;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Assigns devices to shards and ports. Every shard computes the same layout. Immutable. */
final class FleetLayout {
  static final int MAX_PORT = 65_535;

  private final Workload workload;
  private final List<InetAddress> hosts;
  private final List<List<Integer>> devicesByShard;
  private final Map<Integer, InetSocketAddress> addressesByDevice = new LinkedHashMap<>();

  /** Shards whose hosts have the same address get disjoint ports. */
  FleetLayout(Workload workload, List<InetAddress> hosts, int firstPort) {
    if (hosts.size() > VirtualAddresses.MAX_HOST_COUNT) {
      throw new IllegalArgumentException(
          "a fleet has at most " + VirtualAddresses.MAX_HOST_COUNT + " hosts, got " + hosts.size());
    }
    this.workload = workload;
    this.hosts = hosts;
    devicesByShard =
        ShardBalancer.assignDevices(workload, hosts.size()).stream()
            .map(this::gatherSites)
            .toList();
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
          List<Integer> site = workload.getSiteDevices(device);
          for (int index = 0; index < site.size(); index++) {
            addressesByDevice.put(
                site.get(index),
                new InetSocketAddress(host, port + 1 + VirtualAddresses.PORT_STRIDE * index));
          }
          nextPorts.put(host, port + portCount);
        }
      }
    }
  }

  /** Returns the number of ports that all devices need on one machine. */
  static int countPorts(Workload workload) {
    return workload.getDevices().stream().mapToInt(device -> countPorts(workload, device)).sum();
  }

  /** Returns 0 for a device that never runs. The first device of a site counts for all of them. */
  private static int countPorts(Workload workload, Device device) {
    List<Integer> site = workload.getSiteDevices(device.index());
    if (site.size() > VirtualAddresses.MAX_SITE_DEVICE_COUNT) {
      throw new IllegalArgumentException(
          "site "
              + device.network().site()
              + " must have at most "
              + VirtualAddresses.MAX_SITE_DEVICE_COUNT
              + " devices in a fleet, got "
              + site.size());
    }
    boolean isUsed =
        site.stream()
            .anyMatch(
                member ->
                    workload.getTimeline(member).findTime(-1, DeviceState::isRunning)
                        != Micros.NEVER);
    return isUsed && site.get(0) == device.index()
        ? VirtualAddresses.PORT_STRIDE * VirtualAddresses.countSlots(site.size())
        : 0;
  }

  /** Moves the devices of each site to the shard of the first of them. */
  private List<Integer> gatherSites(List<Integer> devices) {
    return devices.stream()
        .filter(device -> workload.getSiteDevices(device).get(0).equals(device))
        .flatMap(device -> workload.getSiteDevices(device).stream())
        .sorted()
        .toList();
  }

  List<Integer> getDevices(int shard) {
    return devicesByShard.get(shard);
  }

  /** Returns the shard's devices that have a process at some time. */
  List<Integer> getRunningDevices(int shard) {
    return getDevices(shard).stream().filter(addressesByDevice::containsKey).toList();
  }

  /** Returns the real addresses of those of {@code devices} that ever run. */
  List<InetSocketAddress> getAddresses(Collection<Integer> devices) {
    return devices.stream().map(addressesByDevice::get).filter(Objects::nonNull).toList();
  }

  /** Returns the address that a device binds: loopback for a loopback host, else the wildcard. */
  InetSocketAddress getListenAddress(int device) {
    InetSocketAddress address = Objects.requireNonNull(addressesByDevice.get(device));
    return address.getAddress().isLoopbackAddress()
        ? address
        : new InetSocketAddress(address.getPort());
  }

  Placement getPlacement(int device, Path siteDirectory) {
    List<Integer> site = workload.getSiteDevices(device);
    return new Placement(
        hosts,
        hosts.indexOf(Objects.requireNonNull(addressesByDevice.get(device)).getAddress()),
        site.indexOf(device),
        site.size(),
        site.size() == 1 ? null : siteDirectory.resolve(site.get(0).toString()));
  }

  /** Returns the addresses of the devices that a partition separates from {@code group}. */
  AddressSet computeBlockedAddresses(int[] groupByDevice, int group, boolean isPartial) {
    return AddressSet.copyOf(
        getAddresses(
            addressesByDevice.keySet().stream()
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
