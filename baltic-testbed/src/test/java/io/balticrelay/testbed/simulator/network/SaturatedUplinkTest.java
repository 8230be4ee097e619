package io.balticrelay.testbed.simulator.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.SimulatedDevice;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LinkQueue;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testing.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A return while another program fills the phone's uplink. All times are virtual. */
class SaturatedUplinkTest {
  private static final String CREW = "crew";
  private static final int PACKET_BYTES = 1_500;
  private static final int STEP_MICROS = 5_000;

  /** At 1 Mbit/s, this window keeps a queue of 2.4 s. */
  private static final int UPLOAD_PACKET_COUNT = 200;

  /** The downlink needs 17 s for the backlog. The upload starts after the links open. */
  @ParameterizedTest
  @CsvSource({"7, CONE", "7, SYMMETRIC"})
  void catchesUpWithinSixtySeconds(int uploadStartSeconds, NatType natType) {
    assertCatchesUp(uploadStartSeconds, natType, 40_000);
  }

  @Test
  void catchesUpBehindASymmetricNatIfTheUploadPrecedesTheLinks() {
    assertCatchesUp(0, NatType.SYMMETRIC, 40_000);
  }

  /** The downlink needs 34 s for this backlog. */
  @Test
  @ExpectedFailure(
      bug = "the join and the start-up take nine round trips of 2.5 s",
      failurePattern = "expected: 80000L")
  void catchesUpOnALargeBacklogWithinSixtySeconds() {
    assertCatchesUp(0, NatType.CONE, 80_000);
  }

  private static void assertCatchesUp(int uploadStartSeconds, NatType natType, int messageCount) {
    Scenario scenario = new Scenario("saturated uplink", 1, 70);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops =
        IntStream.range(0, 8).mapToObj(index -> scenario.addLaptop(NatType.CONE, CREW)).toList();
    AccessLink link = new AccessLink(20, 1, 25, 0.1, 3_000);
    int phoneIndex = scenario.addDevice(DeviceClass.PHONE, natType, link, false, CREW);
    scenario.addHistory(CREW, laptops, messageCount / laptops.size());
    scenario.addOnline(5, phoneIndex, Event.Disk.INTACT);
    SimulationOptions options = SimulationOptions.DEFAULT.withWarmUpMicros(30 * Micros.SECOND);
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      SimulatedDevice phone = simulation.getDevice(phoneIndex);
      LinkQueue uplink = phone.getHost().gateway.uplink;
      ArrayDeque<Long> departureTimes = new ArrayDeque<>();
      for (long nowMicros = uploadStartSeconds * Micros.SECOND;
          nowMicros <= 65 * Micros.SECOND;
          nowMicros += STEP_MICROS) {
        simulation.runUntil(nowMicros);
        while (!departureTimes.isEmpty() && departureTimes.element() <= nowMicros) {
          departureTimes.remove();
        }
        while (departureTimes.size() < UPLOAD_PACKET_COUNT) {
          departureTimes.add(uplink.enqueuePacket(nowMicros, PACKET_BYTES));
        }
      }

      assertThat(phone.getMessaging().getChannelStatus(ChannelId.fromName(CREW)).messageCount())
          .isEqualTo(messageCount);
    }
  }
}
