package io.balticrelay.testbed.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Phones that cannot punch overload the only relay, whose modem queues for over a second. */
class RelayQueueTest {
  private static final String CREW = "crew";
  private static final int PHONE_COUNT = 16;
  private static final int UPLINK_MBIT_PER_SECOND = 7;

  @Test
  void relayFillsItsUplinkAndKeepsTheQueueShort() {
    Scenario scenario = new Scenario("relay queue", 1, 50);
    AccessLink relayLink = new AccessLink(60, UPLINK_MBIT_PER_SECOND, 10, 0, 1_100);
    int relay = scenario.addDevice(DeviceClass.LAPTOP, NatType.PUBLIC, relayLink, true, CREW);
    List<Integer> laptops =
        IntStream.range(0, 12).mapToObj(index -> scenario.addLaptop(NatType.CONE, CREW)).toList();
    for (int index = 0; index < PHONE_COUNT; index++) {
      LocalNetwork network = new LocalNetwork(8, index % 8 == 0, null);
      int phone =
          scenario.addDevice(
              DeviceClass.PHONE, NatType.SYMMETRIC, Scenario.PHONE_LINK, false, network, CREW);
      scenario.addOnline(1 + index, phone, Event.Disk.INTACT);
    }
    scenario.addHistory(CREW, laptops, 5_000);
    SimulationOptions options = SimulationOptions.DEFAULT.withWarmUpMicros(20 * Micros.SECOND);
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      simulation.runUntil(10 * Micros.SECOND);
      Host host = simulation.getDevice(relay).getHost();
      long startBytes = host.getSentBytes();
      List<Long> delaysMillis = new ArrayList<>();
      for (long nowMicros = 10 * Micros.SECOND;
          nowMicros < 40 * Micros.SECOND;
          nowMicros += 100_000) {
        simulation.runUntil(nowMicros);
        delaysMillis.add((host.gateway.uplink.enqueuePacket(nowMicros, 0) - nowMicros) / 1_000);
      }

      Collections.sort(delaysMillis);
      assertThat(delaysMillis.get(delaysMillis.size() * 9 / 10)).isBetween(0L, 150L);
      assertThat(host.getSentBytes() - startBytes)
          .isGreaterThan(30 * UPLINK_MBIT_PER_SECOND * 125_000L * 9 / 10);
    }
  }
}
