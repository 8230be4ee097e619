package io.balticrelay.testbed.check;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The connected components of the membership and of each channel, as one disjoint-set forest. Node
 * {@code d} is device {@code d} in the membership; each channel that a device carries adds a node.
 */
final class Components implements LinkGraph.Visitor {
  private final int[][] channelsByDevice;
  private final int[] firstNodeByDevice;
  private final int[] parents;

  Components(MergedRecord run) {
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

  void clear() {
    Arrays.setAll(parents, node -> node);
  }

  @Override
  public void visitLink(int first, int second, int[] firstChannels, int[] secondChannels) {
    mergeSets(first, second);
    for (int channel : firstChannels) {
      if (Arrays.binarySearch(secondChannels, channel) >= 0) {
        mergeSets(getNode(first, channel), getNode(second, channel));
      }
    }
  }

  /** Returns the lowest node of a device's component of a channel, or of the membership. */
  int findComponent(int device, int channel) {
    return findRoot(channel == Findings.NO_CHANNEL ? device : getNode(device, channel));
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
