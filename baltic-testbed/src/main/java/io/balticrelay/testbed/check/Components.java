package io.balticrelay.testbed.check;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The connected components of the membership and of each channel, as one disjoint-set forest. Node
 * {@code d} is device {@code d} in the membership; each channel that a device carries adds a node.
 */
final class Components {
  private final int[][] channelsByDevice;
  private final int[] firstNodeByDevice;
  private final int[] parents;

  private final Deque<LinkGraph.Edge> futureEdges;

  /** The working edges as pairs of nodes, in flat arrays because every update reads them all. */
  private int[] firstNodes = new int[1];

  private int[] secondNodes = new int[1];
  private long[] endTimes = new long[1];
  private int pairCount;

  Components(MergedRecord run, List<LinkGraph.Edge> edges) {
    futureEdges = new ArrayDeque<>(edges);
    int deviceCount = run.getDevices().size();
    channelsByDevice = new int[deviceCount][];
    firstNodeByDevice = new int[deviceCount];
    int nodeCount = deviceCount;
    for (DeviceRecord device : run.getDevices()) {
      IntStream linked =
          device.links().stream()
              .flatMap(link -> link.channels().stream())
              .mapToInt(Integer::intValue);
      int[] channels =
          IntStream.concat(linked, IntStream.of(run.getTimeline(device.device()).getChannels()))
              .distinct()
              .sorted()
              .toArray();
      channelsByDevice[device.device()] = channels;
      firstNodeByDevice[device.device()] = nodeCount;
      nodeCount += channels.length;
    }
    parents = new int[nodeCount];
  }

  int getNodeCount() {
    return parents.length;
  }

  /** Recomputes the components at {@code timeMicros}, which must not decrease between calls. */
  void updateComponents(long timeMicros) {
    while (!futureEdges.isEmpty()
        && futureEdges.getFirst().interval().startMicros() <= timeMicros) {
      LinkGraph.Edge edge = futureEdges.removeFirst();
      long end = edge.interval().endMicros();
      addPair(edge.first(), edge.second(), end);
      edge.channels()
          .forEach(
              channel ->
                  addPair(getNode(edge.first(), channel), getNode(edge.second(), channel), end));
    }
    Arrays.setAll(parents, node -> node);
    int previousCount = pairCount;
    pairCount = 0;
    for (int index = 0; index < previousCount; index++) {
      if (endTimes[index] > timeMicros) {
        mergeSets(firstNodes[index], secondNodes[index]);
        addPair(firstNodes[index], secondNodes[index], endTimes[index]);
      }
    }
  }

  /** Returns the lowest node of a device's component of a channel, or of the membership. */
  int findComponent(int device, int channel) {
    return findRoot(channel == Findings.NO_CHANNEL ? device : getNode(device, channel));
  }

  private void addPair(int firstNode, int secondNode, long endMicros) {
    if (pairCount == endTimes.length) {
      firstNodes = Arrays.copyOf(firstNodes, 2 * pairCount);
      secondNodes = Arrays.copyOf(secondNodes, 2 * pairCount);
      endTimes = Arrays.copyOf(endTimes, 2 * pairCount);
    }
    firstNodes[pairCount] = firstNode;
    secondNodes[pairCount] = secondNode;
    endTimes[pairCount++] = endMicros;
  }

  private int getNode(int device, int channel) {
    return firstNodeByDevice[device] + Arrays.binarySearch(channelsByDevice[device], channel);
  }

  private void mergeSets(int first, int second) {
    int firstRoot = findRoot(first);
    int secondRoot = findRoot(second);
    parents[Math.max(firstRoot, secondRoot)] = Math.min(firstRoot, secondRoot);
  }

  private int findRoot(int node) {
    int current = node;
    while (parents[current] != current) {
      parents[current] = parents[parents[current]];
      current = parents[current];
    }
    return current;
  }
}
