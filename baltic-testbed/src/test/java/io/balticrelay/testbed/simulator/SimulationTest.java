package io.balticrelay.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.generator.GeneratorOptions;
import io.balticrelay.testbed.workload.generator.PhotoTraffic;
import io.balticrelay.testbed.workload.generator.WorkloadGenerator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final SimulationOptions OPTIONS =
      SimulationOptions.DEFAULT.withWarmUpMicros(10 * Micros.SECOND);

  @Test
  void outputDependsOnTheSeedButNotOnTheThreadCountOrTheCodec() {
    List<String> expected = recordOutput(1, OPTIONS);

    assertThat(expected).hasSizeGreaterThan(1000);
    assertThat(recordOutput(1, OPTIONS.withThreadCount(3))).isEqualTo(expected);
    assertThat(recordOutput(1, OPTIONS.withCodec()).get(0)).isEqualTo(expected.get(0));
    assertThat(recordOutput(2, OPTIONS)).isNotEqualTo(expected);
  }

  @Test
  void checkerSeesAProtocolThatLosesEveryPayload() {
    Scenario scenario = new Scenario("lost-payloads", 1, 70);
    scenario.addLaptop(NatType.PUBLIC, Simulations.CREW);
    int phone = Simulations.addOfflinePhone(scenario, Simulations.CREW);
    scenario.addHistory(Simulations.CREW, List.of(0), 10);
    scenario.addOnline(0, phone, Event.Disk.INTACT);
    try (Simulation simulation = Simulations.createSimulation(scenario)) {
      simulation.setInterceptor(
          (sender, receiver, frame) -> frame.getPayloadCount() > 0 ? FrameInterceptor.DROP : 0);

      assertThat(Problems.describeViolations(simulation.finishRun()))
          .anyMatch(line -> line.startsWith("incomplete_after_60_s"));
      assertThat(Convergence.findProblems(simulation)).isNotEmpty();
    }
  }

  @Test
  void savesAndOpensEveryPhotoOfAWorkload() {
    Workload plain =
        WorkloadGenerator.generateWorkload(
            "steady", GeneratorOptions.of(150, 1).withDurationSeconds(30));
    Workload workload = PhotoTraffic.addPhotos(plain, 0);
    List<Event> addedEvents = new ArrayList<>(workload.getEvents());
    addedEvents.removeAll(plain.getEvents());
    assertThat(workload.getEvents()).containsSubsequence(plain.getEvents());

    try (Simulation simulation = new Simulation(workload, OPTIONS)) {
      RunResult result = simulation.finishRun();

      assertThat(Problems.describeViolations(result)).isEmpty();
      assertThat(result.attachmentSaves())
          .isNotEmpty()
          .hasSameSizeAs(addedEvents.stream().filter(Event.Put.class::isInstance).toList());
      assertThat(result.attachmentOpens())
          .isNotEmpty()
          .hasSameSizeAs(addedEvents.stream().filter(Event.Open.class::isInstance).toList());
    }
  }

  /** Returns the report, followed by the trace of one device. */
  private static List<String> recordOutput(long seed, SimulationOptions options) {
    Workload workload =
        WorkloadGenerator.generateWorkload(
            "faults", GeneratorOptions.of(100, seed).withDurationSeconds(30));
    List<String> output = new ArrayList<>();
    try (Simulation simulation = new Simulation(workload, options)) {
      simulation.startTrace(List.of(workload.getPublicDevices().get(0).index()), output::add);
      String report = Report.fromResult(simulation.finishRun(), "simulator").getJson().toString();
      output.add(0, report);
    }
    return output;
  }
}
