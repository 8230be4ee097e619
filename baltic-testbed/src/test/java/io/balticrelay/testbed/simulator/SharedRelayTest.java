package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone without UDP shares the only relay with symmetric ones, whose NATs allow no punch. */
class SharedRelayTest {
  private final Scenario scenario = new Scenario("shared relay", 1, 60);

  private int addPhone(NatType natType, LocalNetwork network) {
    return scenario.addDevice(
        DeviceClass.PHONE, natType, Scenario.PHONE_LINK, false, network, CREW);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 21, 100, 400})
  void phoneWithoutUdpGetsTheLargestShare(int relayQueueMillis) {
    AccessLink relayLink = new AccessLink(200, 30, 10, 0, relayQueueMillis);
    scenario.addDevice(DeviceClass.LAPTOP, NatType.PUBLIC, relayLink, true, "office");
    List<Integer> laptops = addLaptops(scenario, 8, CREW, "office");
    int tcpPhone = addPhone(NatType.CONE, new LocalNetwork(1024, true, null));
    List<Integer> symmetricPhones =
        IntStream.range(0, 6)
            .mapToObj(index -> addPhone(NatType.SYMMETRIC, new LocalNetwork(12, false, null)))
            .toList();
    scenario.addHistory(CREW, laptops, 10_000);
    scenario.addOnline(1, tcpPhone, Event.Disk.INTACT);
    symmetricPhones.forEach(phone -> scenario.addOnline(1, phone, Event.Disk.INTACT));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 25);

      long tcpCount = getCrewStatus(simulation, tcpPhone).messageCount();
      assertThat(symmetricPhones)
          .map(phone -> getCrewStatus(simulation, phone).messageCount())
          .allSatisfy(count -> assertThat(count).isBetween(tcpCount / 10, tcpCount));
    }
  }
}
