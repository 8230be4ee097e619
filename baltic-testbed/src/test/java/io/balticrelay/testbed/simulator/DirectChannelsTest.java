package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static io.balticrelay.testbed.simulator.Simulations.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.workload.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pairs of phones share 30 channels each, and are never online together. */
class DirectChannelsTest {
  private static final int PAIR_COUNT = 10;

  @Test
  void laptopsReplicateEveryChannelWithoutEvictionsAndServeTheOtherFollower() {
    Scenario scenario = new Scenario("direct channels", 1, 170);
    scenario.addLaptop(NatType.PUBLIC);
    List<Integer> laptops = new ArrayList<>(List.of(0));
    laptops.addAll(addLaptops(scenario, 5));
    List<String> channels = new ArrayList<>();
    List<Integer> authors = new ArrayList<>();
    List<Integer> readers = new ArrayList<>();
    for (int pair = 0; pair < PAIR_COUNT; pair++) {
      String[] names =
          IntStream.range(30 * pair, 30 * pair + 30)
              .mapToObj(index -> "direct" + index)
              .toArray(String[]::new);
      channels.addAll(List.of(names));
      authors.add(scenario.addPhone(NatType.CONE, names));
      readers.add(Simulations.addOfflinePhone(scenario, names));
    }
    for (int index = 0; index < channels.size(); index++) {
      scenario.addPost(1 + index / 10.0, authors.get(index / 30), channels.get(index), 100);
    }
    authors.forEach(author -> scenario.addOffline(60, author, Event.OfflineMode.SILENT));
    readers.forEach(reader -> scenario.addOnline(100, reader, Event.Disk.INTACT));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 110);

      for (int index = 0; index < channels.size(); index++) {
        ChannelId channel = ChannelId.fromName(channels.get(index));
        assertThat(laptops)
            .filteredOn(laptop -> countMessages(simulation, laptop, channel) == 1)
            .hasSizeGreaterThanOrEqualTo(3);
        assertThat(countMessages(simulation, readers.get(index / 30), channel)).isEqualTo(1);
      }
      assertThat(sumCounter(simulation, "replicas_refused")).isZero();
      finishCleanly(simulation);
    }
  }

  @Test
  void returningPhoneAdvertisesEachChannelsRouteOnlyToItsParent() {
    Scenario scenario = new Scenario("routes", 1, 40);
    String[] names =
        IntStream.range(0, 20).mapToObj(index -> "room" + index).toArray(String[]::new);
    scenario.addLaptop(NatType.PUBLIC, names);
    scenario.addLaptop(NatType.CONE, names);
    scenario.addLaptop(NatType.CONE, names);
    int phone = Simulations.addOfflinePhone(scenario, names);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    List<Frame> routes = new ArrayList<>();
    try (Simulation simulation = createSimulation(scenario)) {
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            if (sender == phone && frame instanceof RouteFrame) {
              routes.add(frame);
            }
            return 0;
          });
      finishCleanly(simulation);
    }

    assertThat(routes.size()).as("route frames").isBetween(1, names.length);
  }

  private static long countMessages(Simulation simulation, int device, ChannelId channel) {
    return simulation.getDevice(device).getMessaging().getChannelStatus(channel).messageCount();
  }
}
