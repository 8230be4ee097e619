package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.Finding;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three phones return together on one kind of network, and lack 2 MB. */
class RestrictedNetworkTest {
  private static final int HISTORY_COUNT = 2_000;

  private static RunResult runReturns(NatType natType, double queueMillis, LocalNetwork network) {
    WorkloadBuilder builder = new WorkloadBuilder("restricted", 1, 65 * Micros.SECOND);
    List<Integer> channels = List.of(builder.resolveChannel(CREW));
    for (int index = 0; index < 3; index++) {
      builder.addDevice(
          new Device(
              index,
              "d" + index,
              DeviceClass.LAPTOP,
              index == 0 ? NatType.PUBLIC : NatType.CONE,
              channels,
              Scenario.LAPTOP_LINK,
              true,
              0));
    }
    for (int index = 3; index < 6; index++) {
      builder.addDevice(
          new Device(
              index,
              "d" + index,
              DeviceClass.PHONE,
              natType,
              channels,
              new AccessLink(5, 2, 25, 0.1, queueMillis),
              false,
              Device.EMPTY_STORE,
              network));
    }
    builder.addHistory(
        new History(
            0,
            -Micros.SECOND,
            0,
            Scenario.POST_BYTES,
            List.of(new History.AuthorCount(1, HISTORY_COUNT))));
    IntStream.range(3, 6)
        .forEach(phone -> builder.addOnline(Micros.SECOND, phone, Event.Disk.INTACT));
    try (Simulation simulation = createSimulation(builder.build())) {
      return finishCleanly(simulation);
    }
  }

  /**
   * No peer can send the contact a UDP probe, and the phones need more than 512 relayed links. The
   * long run outlasts the proofs of their first connections.
   */
  @ParameterizedTest
  @CsvSource({"400, 55", "2, 240"})
  void phonesWithoutUdpLinkThroughTheirOnlyContact(int phoneCount, int durationSeconds) {
    Scenario scenario = new Scenario("tcp-only", 1, durationSeconds);
    int contact =
        scenario.addDevice(
            DeviceClass.LAPTOP, NatType.PUBLIC, new AccessLink(1000, 1000, 5, 0), true, CREW);
    for (int index = 0; index < phoneCount; index++) {
      int phone =
          scenario.addDevice(
              DeviceClass.PHONE,
              NatType.CONE,
              Scenario.PHONE_LINK,
              false,
              new LocalNetwork(1024, true, null),
              CREW);
      scenario.addOnline(1 + index * 0.04, phone, Event.Disk.INTACT);
    }
    try (Simulation simulation = createSimulation(scenario)) {
      finishCleanly(simulation);

      assertThat(simulation.getDevice(contact).getMembership().getNatType())
          .isEqualTo(NatType.PUBLIC);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CONE, 0, 1024, false,",
    "CONE, 2000, 1024, false,",
    "SYMMETRIC, 100, 128, false,",
    "CONE, 100, 1024, true,",
    "SYMMETRIC, 100, 1024, false, hotspot"
  })
  void catchesUpWithoutAnExemption(
      NatType natType, double queueMillis, int mappingLimit, boolean isUdpBlocked, String site) {
    RunResult result =
        runReturns(natType, queueMillis, new LocalNetwork(mappingLimit, isUdpBlocked, site));
    assertThat(Finding.values()).allMatch(finding -> result.findings().getCount(finding) == 0);
  }
}
