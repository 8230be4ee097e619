package io.balticrelay.testbed.experiment;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.simulator.TreeMode;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * The set-up of the HyParView and Plumtree papers: equal nodes with no bandwidth limit, which all
 * receive every broadcast. Unlike there, all but the 1% that are contacts are behind cone NATs.
 */
public record PaperFleet(int nodeCount, long seed, int threadCount) {
  static final String CHANNEL_NAME = "all";
  static final ChannelId CHANNEL = ChannelId.fromName(CHANNEL_NAME);

  private static final int MIN_NODE_COUNT = 100;
  private static final long WARM_UP_MICROS = 120 * Micros.SECOND;
  private static final AccessLink LINK =
      new AccessLink(AccessLink.NO_CAP, AccessLink.NO_CAP, 10, 0);

  public PaperFleet {
    if (nodeCount < MIN_NODE_COUNT) {
      throw new IllegalArgumentException(
          "nodeCount must be at least " + MIN_NODE_COUNT + ", got " + nodeCount);
    }
  }

  Scenario createScenario(double durationSeconds) {
    Scenario scenario = new Scenario("papers", seed, durationSeconds);
    for (int node = 0; node < nodeCount; node++) {
      NatType natType = isContact(node) ? NatType.PUBLIC : NatType.CONE;
      scenario.addDevice(DeviceClass.LAPTOP, natType, LINK, true, CHANNEL_NAME);
    }
    return scenario;
  }

  Simulation createSimulation(Scenario scenario, TreeMode treeMode) {
    return new Simulation(
        scenario.build(),
        SimulationOptions.DEFAULT
            .withThreadCount(threadCount)
            .withWarmUpMicros(WARM_UP_MICROS)
            .withTreeMode(treeMode));
  }

  boolean isContact(int node) {
    return node % 100 == 0;
  }

  List<Integer> shuffleNodes() {
    List<Integer> nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Collections.shuffle(nodes, new Random(seed));
    return nodes;
  }
}
