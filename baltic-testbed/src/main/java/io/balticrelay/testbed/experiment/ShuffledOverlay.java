package io.balticrelay.testbed.experiment;

import io.balticrelay.testbed.check.OverlayMeter;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.workload.Device;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A copy of a simulation's links that can be shuffled into a random graph. Each device keeps its
 * degree, and each link keeps its shared channels and the class and NAT type of its ends. These
 * constraints cause clustering whatever the protocol does.
 */
final class ShuffledOverlay {
  private static final int SWAPS_PER_LINK = 30;

  /** A link whose first end does not sort after the second by {@link #getKind}. */
  private record Edge(int first, int second) {}

  private record Group(String firstKind, String secondKind, List<Integer> sharedChannels) {}

  private final int[] runningDevices;
  private final List<List<Integer>> neighbors;
  private final Map<Group, List<Edge>> edgesByGroup = new LinkedHashMap<>();

  ShuffledOverlay(Simulation simulation) {
    List<Device> devices = simulation.getWorkload().getDevices();
    runningDevices =
        IntStream.range(0, devices.size())
            .filter(index -> simulation.getDevice(index).isRunning())
            .toArray();
    neighbors = Stream.<List<Integer>>generate(ArrayList::new).limit(devices.size()).toList();
    for (int device : runningDevices) {
      simulation.getDevice(device).getMembership().getLinks().stream()
          .map(link -> simulation.getDirectory().findDevice(link.peer()))
          .filter(peer -> peer > device && simulation.getDevice(peer).isRunning())
          .forEach(peer -> addLink(devices.get(device), devices.get(peer)));
    }
  }

  RunResult.OverlaySample measureOverlay() {
    return new OverlayMeter(runningDevices, neighbors).measureOverlay(0, 0);
  }

  /** Exchanges the ends of random pairs of links within each group. */
  void shuffleLinks(Random random) {
    edgesByGroup.forEach(
        (group, edges) -> {
          boolean isReversible = group.firstKind().equals(group.secondKind());
          for (int count = 0; count < SWAPS_PER_LINK * edges.size(); count++) {
            int index = random.nextInt(edges.size());
            if (isReversible && random.nextBoolean()) {
              edges.set(
                  index,
                  new Edge(
                      /* first= */ edges.get(index).second(),
                      /* second= */ edges.get(index).first()));
            }
            swapEnds(edges, index, random.nextInt(edges.size()));
          }
        });
  }

  private void swapEnds(List<Edge> edges, int leftIndex, int rightIndex) {
    Edge left = new Edge(edges.get(leftIndex).first(), edges.get(rightIndex).second());
    Edge right = new Edge(edges.get(rightIndex).first(), edges.get(leftIndex).second());
    if (isNew(left) && isNew(right)) {
      removeEdge(edges.set(leftIndex, left));
      removeEdge(edges.set(rightIndex, right));
      addEdge(left);
      addEdge(right);
    }
  }

  private void addLink(Device first, Device second) {
    if (getKind(first).compareTo(getKind(second)) > 0) {
      addLink(second, first);
      return;
    }
    List<Integer> sharedChannels =
        first.channels().stream().filter(second.channels()::contains).sorted().toList();
    Edge edge = new Edge(first.index(), second.index());
    edgesByGroup
        .computeIfAbsent(
            new Group(getKind(first), getKind(second), sharedChannels), unused -> new ArrayList<>())
        .add(edge);
    addEdge(edge);
  }

  private boolean isNew(Edge edge) {
    return edge.first() != edge.second() && !neighbors.get(edge.first()).contains(edge.second());
  }

  private void addEdge(Edge edge) {
    neighbors.get(edge.first()).add(edge.second());
    neighbors.get(edge.second()).add(edge.first());
  }

  private void removeEdge(Edge edge) {
    neighbors.get(edge.first()).remove(Integer.valueOf(edge.second()));
    neighbors.get(edge.second()).remove(Integer.valueOf(edge.first()));
  }

  private static String getKind(Device device) {
    return device.deviceClass() + " " + device.natType();
  }
}
