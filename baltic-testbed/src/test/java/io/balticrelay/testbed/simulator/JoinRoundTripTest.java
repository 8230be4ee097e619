package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.discovery.Join;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A phone returns. Its round trips take 70 ms, and 110 ms through a broker or a relay. */
class JoinRoundTripTest {
  private static final double FIRST_PACKET_SECONDS = 1.5;

  private final Scenario scenario = new Scenario("join", 1, 15);
  private List<Integer> laptops;

  private int addPhone(NatType natType, int contactCount) {
    IntStream.range(0, contactCount).forEach(index -> scenario.addLaptop(NatType.PUBLIC));
    laptops = addLaptops(scenario, 12, CREW);

    int phone =
        scenario.addDevice(DeviceClass.PHONE, natType, new AccessLink(50, 10, 25, 0), false, CREW);
    scenario.addHistory(CREW, laptops, 1);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    return phone;
  }

  @ParameterizedTest
  @CsvSource({
    "CONE, 3, 0.27",
    // One contact cannot reveal the NAT type, so the first data takes the relay.
    "CONE, 1, 0.29",
    "SYMMETRIC, 3, 0.31",
    "SYMMETRIC, 1, 0.31"
  })
  void receivesItsFirstPayloadAfterThreeRoundTrips(
      NatType natType, int contactCount, double maxSeconds) {
    int phone = addPhone(natType, contactCount);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      int[] payloadCount = {0};
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            payloadCount[0] += receiver == phone ? frame.getPayloadCount() : 0;
            return 0;
          });

      runUntil(simulation, FIRST_PACKET_SECONDS + maxSeconds);

      assertThat(payloadCount[0]).isPositive();
      assertThat(simulation.getDevice(phone).getMembership().getLinks())
          .filteredOn(link -> !link.channels().isEmpty())
          .isNotEmpty()
          .noneMatch(link -> link.broker().equals("self"));
      finishCleanly(simulation);
    }
  }

  @Test
  void relaysALinkWhoseAssumedPathIsCutOff() {
    int phone = addPhone(NatType.CONE, 3);
    scenario.addEvent(new Event.Partition(0, List.of(laptops, List.of(phone)), true));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, FIRST_PACKET_SECONDS + 1.5);

      assertThat(Simulations.getCrewStatus(simulation, phone).messageCount()).isEqualTo(12);
      assertThat(getCounter(simulation, phone, "handshakes_timed_out")).isZero();
      finishCleanly(simulation);
    }
  }

  @Test
  void opensNoUnticketedLinkForAJoinThatRepeatsOneOffer() {
    int phone = addPhone(NatType.CONE, 3);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      simulation.setFrameRewriter(
          phone,
          frame ->
              frame instanceof Join join && !join.offers().isEmpty()
                  ? new Join(join.purpose(), 0, Collections.nCopies(3, join.offers().get(0)), 3)
                  : frame);

      finishCleanly(simulation);
    }
  }
}
