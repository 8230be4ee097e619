package io.balticrelay.testbed.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures the graph of the links that work at one time, on evenly spaced members. */
public final class OverlayMeter {
  private static final int CLUSTERING_SAMPLE_COUNT = 1_000;
  private static final int PATH_SOURCE_COUNT = 16;

  private final int[] activeDevices;
  private final List<List<Integer>> neighbors;

  /** Takes each device's neighbors, by device index. */
  public OverlayMeter(int[] activeDevices, List<List<Integer>> neighbors) {
    this.activeDevices = activeDevices.clone();
    this.neighbors = neighbors;
  }

  OverlayMeter(int[] activeDevices, int deviceCount, Stream<LinkGraph.Edge> edges) {
    this(activeDevices, Stream.<List<Integer>>generate(ArrayList::new).limit(deviceCount).toList());
    edges.forEach(
        edge -> {
          neighbors.get(edge.first()).add(edge.second());
          neighbors.get(edge.second()).add(edge.first());
        });
  }

  public RunResult.OverlaySample measureOverlay(long timeMicros, int isolatedCount) {
    var degrees =
        IntStream.of(activeDevices).map(device -> neighbors.get(device).size()).summaryStatistics();
    return new RunResult.OverlaySample(
        timeMicros,
        activeDevices.length,
        isolatedCount,
        degrees.getAverage(),
        Math.max(0, degrees.getMax()),
        sampleDevices(CLUSTERING_SAMPLE_COUNT)
            .mapToDouble(this::computeClustering)
            .average()
            .orElse(0),
        sampleDevices(PATH_SOURCE_COUNT).flatMap(this::computeDistances).average().orElse(0));
  }

  private IntStream sampleDevices(int limit) {
    int count = Math.min(limit, activeDevices.length);
    return IntStream.range(0, count)
        .map(index -> activeDevices[(int) ((long) index * activeDevices.length / count)]);
  }

  private double computeClustering(int device) {
    Set<Integer> adjacent = new HashSet<>(neighbors.get(device));
    long closedCount =
        adjacent.stream()
            .flatMap(peer -> neighbors.get(peer).stream())
            .filter(adjacent::contains)
            .count();
    return adjacent.size() < 2 ? 0 : closedCount / (adjacent.size() * (adjacent.size() - 1.0));
  }

  /** Returns the hop counts to the other members of the source's component. */
  private IntStream computeDistances(int source) {
    int[] distances = new int[neighbors.size()];
    Deque<Integer> queue = new ArrayDeque<>(List.of(source));
    while (!queue.isEmpty()) {
      int device = queue.removeFirst();
      for (int peer : neighbors.get(device)) {
        if (peer != source && distances[peer] == 0) {
          distances[peer] = distances[device] + 1;
          queue.addLast(peer);
        }
      }
    }
    return IntStream.of(distances).filter(distance -> distance > 0);
  }
}
