package io.balticrelay.testbed.experiment;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.simulator.FrameInterceptor;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.TreeMode;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Micros;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** Plumtree's measures on a stable overlay, for one sender, rotating senders and overlap. */
public final class BroadcastExperiment implements FrameInterceptor {
  /** The first broadcasts form the tree, and are not measured. */
  private static final int FORMATION_COUNT = 5;

  private static final int MEASURED_COUNT = 20;

  /** Longer than a broadcast takes, even on a tree that is 100 hops deep. */
  private static final double INTERVAL_SECONDS = 3;

  private static final double OVERLAP_PER_SECOND = 20;
  private static final double SEQUENTIAL_SECONDS = MEASURED_COUNT * INTERVAL_SECONDS;
  private static final double ONE_SENDER_START = FORMATION_COUNT * INTERVAL_SECONDS;
  private static final double ROTATION_START = ONE_SENDER_START + SEQUENTIAL_SECONDS;
  private static final double OVERLAP_START = ROTATION_START + SEQUENTIAL_SECONDS;
  private static final double OVERLAP_SECONDS = 5;
  private static final double DURATION_SECONDS = OVERLAP_START + OVERLAP_SECONDS + 15;

  private final Simulation simulation;
  private final LongAdder payloadCount = new LongAdder();
  private final LongAdder controlFrameCount = new LongAdder();
  private final Map<FeedPosition, Integer> lastHopCounts = new ConcurrentHashMap<>();

  /**
   * The means for one broadcast.
   *
   * @param redundancy payloads sent / (nodes - 1) - 1
   * @param controlFrameCount IHAVE, GRAFT and PRUNE frames
   * @param lastDeliveryHop the longest chain of eager pushes; a repair starts a new chain
   */
  public record Row(
      TreeMode treeMode,
      String senders,
      double reliability,
      double redundancy,
      long controlFrameCount,
      double lastDeliveryHop) {}

  private BroadcastExperiment(Simulation simulation) {
    this.simulation = simulation;
  }

  public static List<Row> runExperiment(PaperFleet fleet, TreeMode treeMode) {
    Scenario scenario = fleet.createScenario(DURATION_SECONDS);
    List<Integer> nodes = fleet.shuffleNodes();
    String channel = PaperFleet.CHANNEL_NAME;
    scenario.addPosts(0, ROTATION_START - 1, 1 / INTERVAL_SECONDS, nodes.subList(0, 1), channel);
    scenario.addPosts(
        ROTATION_START,
        OVERLAP_START - 1,
        1 / INTERVAL_SECONDS,
        nodes.subList(1, nodes.size()),
        channel);
    scenario.addPosts(
        OVERLAP_START, OVERLAP_START + OVERLAP_SECONDS, OVERLAP_PER_SECOND, nodes, channel);
    try (Simulation simulation = fleet.createSimulation(scenario, treeMode)) {
      simulation.runUntil(Micros.fromSeconds(ONE_SENDER_START));
      return List.of(
          new BroadcastExperiment(simulation).measureBroadcasts(treeMode, "one", ROTATION_START),
          new BroadcastExperiment(simulation)
              .measureBroadcasts(treeMode, "rotating", OVERLAP_START),
          new BroadcastExperiment(simulation)
              .measureBroadcasts(treeMode, "overlapping", DURATION_SECONDS));
    }
  }

  @Override
  public long getDelayMillis(int sender, int receiver, Frame frame) {
    payloadCount.add(frame.getPayloadCount());
    if (frame instanceof GossipFrame gossip && !getLog(receiver).contains(gossip.end())) {
      lastHopCounts.merge(gossip.end(), gossip.hopCount(), Math::max);
    } else if (frame instanceof IHaveFrame
        || frame instanceof GraftFrame
        || frame instanceof PruneFrame) {
      controlFrameCount.increment();
    }
    return 0;
  }

  private Row measureBroadcasts(TreeMode treeMode, String senders, double endSeconds) {
    ChannelMessages messages = simulation.getWorkload().getMessages(0);
    int endCount = messages.countBefore(Micros.fromSeconds(endSeconds));
    int broadcastCount = endCount - messages.countBefore(simulation.getTimeMicros());
    simulation.setInterceptor(this);
    simulation.runUntil(Micros.fromSeconds(endSeconds));
    int nodeCount = simulation.getDevices().size();
    double missingCount = 0;
    for (int node = 0; node < nodeCount; node++) {
      missingCount += endCount - getLog(node).getMessageCount();
    }
    return new Row(
        treeMode,
        senders,
        1 - missingCount / nodeCount / broadcastCount,
        payloadCount.doubleValue() / broadcastCount / (nodeCount - 1) - 1,
        controlFrameCount.sum() / broadcastCount,
        lastHopCounts.values().stream().mapToInt(Integer::intValue).average().orElse(0));
  }

  private ChannelLog getLog(int node) {
    return simulation.getDevice(node).getDisk().getLog(PaperFleet.CHANNEL);
  }
}
