package io.balticrelay.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import java.util.List;
import java.util.stream.IntStream;

/** What the scenario tests share. All their times are virtual. */
final class Simulations {
  static final String CREW = "crew";

  private static final SimulationOptions OPTIONS =
      SimulationOptions.DEFAULT.withWarmUpMicros(30 * Micros.SECOND);

  private Simulations() {}

  static Simulation createSimulation(Scenario scenario) {
    return createSimulation(scenario.build());
  }

  static Simulation createSimulation(Workload workload) {
    return new Simulation(workload, OPTIONS);
  }

  static void runUntil(Simulation simulation, double seconds) {
    simulation.runUntil(Micros.fromSeconds(seconds));
  }

  /** Runs to the end, and asserts that no promise was broken and that the fleet has converged. */
  static RunResult finishCleanly(Simulation simulation) {
    RunResult result = simulation.finishRun();
    assertThat(Problems.describeViolations(result)).isEmpty();
    assertThat(Convergence.findProblems(simulation)).isEmpty();
    return result;
  }

  /** Adds online laptops behind cone NATs, and returns their indexes. */
  static List<Integer> addLaptops(Scenario scenario, int count, String... channels) {
    return IntStream.range(0, count)
        .mapToObj(index -> scenario.addLaptop(NatType.CONE, channels))
        .toList();
  }

  /** Adds a phone that starts offline with an empty store. */
  static int addOfflinePhone(Scenario scenario, String... channels) {
    return scenario.addDevice(
        DeviceClass.PHONE, NatType.CONE, Scenario.PHONE_LINK, false, channels);
  }

  static List<Integer> getLinkedDevices(Simulation simulation, int device) {
    return simulation.getDevice(device).getMembership().getLinks().stream()
        .map(link -> simulation.getDirectory().findDevice(link.peer()))
        .toList();
  }

  static Messaging.ChannelStatus getCrewStatus(Simulation simulation, int device) {
    return simulation.getDevice(device).getMessaging().getChannelStatus(ChannelId.fromName(CREW));
  }

  static long getCounter(Simulation simulation, int device, String name) {
    return simulation.getDevice(device).getCounters().get(name);
  }

  /** Sums a counter over the current processes. */
  static long sumCounter(Simulation simulation, String name) {
    return simulation.getDevices().stream()
        .filter(SimulatedDevice::isRunning)
        .mapToLong(device -> device.getCounters().get(name))
        .sum();
  }

  /** Returns a percentile of the live delivery time on healthy devices. */
  static long getLiveMillis(RunResult result, double percent) {
    int phaseCount = result.workload().getPhases().size();
    return result.liveLatency().mergePhases(0, phaseCount, true).getPercentile(percent) / 1000;
  }
}
