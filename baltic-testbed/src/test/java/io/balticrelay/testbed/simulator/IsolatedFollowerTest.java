package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.membership.SearchReply;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A returning phone has links, but none to the online members of its crew. */
class IsolatedFollowerTest {
  private static final int FAULT_END_SECONDS = 70;

  private final Scenario scenario = new Scenario("isolated follower", 1, 120);
  private final int phone;

  IsolatedFollowerTest() {
    // A laptop would be recruited as a replica.
    for (int index = 0; index < 20; index++) {
      scenario.addPhone(index == 0 ? NatType.PUBLIC : NatType.CONE);
    }
    phone = addOfflinePhone(scenario, CREW);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isNotCaughtUpWhileItCannotFindOrReachACarrier(boolean areDirectoriesSilent) {
    int holder = scenario.addPhone(NatType.CONE, CREW);
    scenario.addHistory(CREW, List.of(holder), 10);
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      List<Integer> crew = List.of(phone, holder);
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            boolean isDropped =
                (frame instanceof Offer offer
                        && crew.contains(receiver)
                        && crew.contains(
                            simulation.getDirectory().findDevice(offer.offerer().id())))
                    || (areDirectoriesSilent && frame instanceof SearchReply);
            return isDropped && simulation.getTimeMicros() < Micros.fromSeconds(FAULT_END_SECONDS)
                ? FrameInterceptor.DROP
                : 0;
          });

      for (int seconds = 31; seconds < FAULT_END_SECONDS; seconds++) {
        runUntil(simulation, seconds);
        assertThat(getCrewStatus(simulation, phone).messageCount()).isZero();
        assertThat(getCrewStatus(simulation, phone).isCaughtUp()).as("at %d s", seconds).isFalse();
      }
      runUntil(simulation, FAULT_END_SECONDS + 30);

      assertThat(getCrewStatus(simulation, phone).messageCount()).isEqualTo(10);
      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).isTrue();
    }
  }

  /** No reply distinguishes this from {@link #isNotCaughtUpWhileItCannotFindOrReachACarrier}. */
  @Test
  @ExpectedFailure(
      bug = "only a directory's reply shows that no other carrier is online",
      failurePattern = "isCaughtUp. Expecting value to be true")
  void onlyFollowerIsCaughtUpWithoutADirectoryReply() {
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      simulation.setInterceptor(
          (sender, receiver, frame) -> frame instanceof SearchReply ? FrameInterceptor.DROP : 0);

      runUntil(simulation, FAULT_END_SECONDS);

      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).as("isCaughtUp").isTrue();
    }
  }

  @Test
  void onlyFollowerStaysCaughtUp() {
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      for (int seconds = 20; seconds < 120; seconds++) {
        runUntil(simulation, seconds);
        assertThat(getCrewStatus(simulation, phone).isCaughtUp()).as("at %d s", seconds).isTrue();
      }
    }
  }
}
