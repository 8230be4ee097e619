package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.simulator.FrameInterceptor;
import io.balticrelay.testbed.simulator.Scenario;
import io.balticrelay.testbed.simulator.Simulation;
import io.balticrelay.testbed.simulator.SimulationOptions;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the production protocol on a transport that secretly drops frames for one device. */
class InjectedFaultTest {
  private static final String CHANNEL = "crew";
  private static final int PHONE = 6;

  private static JsonNode runSimulation(double faultSeconds, Predicate<Frame> isDropped) {
    Scenario scenario = new Scenario("injected", 1, 120);
    List<Integer> laptops =
        IntStream.range(0, PHONE)
            .mapToObj(
                index -> scenario.addLaptop(index == 0 ? NatType.PUBLIC : NatType.CONE, CHANNEL))
            .toList();
    scenario.addDevice(DeviceClass.PHONE, NatType.CONE, Scenario.PHONE_LINK, false, CHANNEL);
    scenario.addHistory(CHANNEL, laptops, 20);
    scenario.addPosts(0, 100, 1, laptops, CHANNEL);
    scenario.addOnline(10, PHONE, Event.Disk.INTACT);
    try (Simulation simulation =
        new Simulation(scenario.build(), SimulationOptions.DEFAULT.withThreadCount(1))) {
      simulation.runUntil(Micros.fromSeconds(faultSeconds));
      simulation.setInterceptor(
          (sender, receiver, frame) ->
              receiver == PHONE && isDropped.test(frame) ? FrameInterceptor.DROP : 0);
      return Report.fromResult(simulation.finishRun(), "test").getJson();
    }
  }

  @Test
  void findsNothingWithoutAFault() {
    assertFindings(runSimulation(0, frame -> false));
  }

  @Test
  void findsReturnThatGetsNoPayloads() {
    JsonNode report = runSimulation(0, frame -> frame.getPayloadCount() > 0);
    assertThat(report.at("/violations/incomplete_after_60_s").asLong()).isEqualTo(1);
    assertThat(report.at("/catch_up_unfinished_count").asLong()).isEqualTo(1);
  }

  @Test
  void findsLiveMessagesThatNeverArrive() {
    JsonNode report = runSimulation(20, frame -> frame.getPayloadCount() > 0);
    assertThat(report.at("/examples/lost").findValuesAsText("device")).containsExactly("d6");
    assertThat(report.at("/violations/incomplete_after_60_s").asLong()).isZero();
  }

  @Test
  void findsMemberThatCannotLinkAgain() {
    JsonNode report = runSimulation(20, frame -> true);
    assertThat(report.at("/examples/isolated_over_30_s").findValuesAsText("device"))
        .containsOnly("d6");
  }
}
