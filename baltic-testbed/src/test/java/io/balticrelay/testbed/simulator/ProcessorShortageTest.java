package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All members share a machine that has too few cores for 20 s. No access link is ever full. */
class ProcessorShortageTest {
  private static final int POSTS_PER_SECOND = 60;
  private static final int MEAN_STALL_MILLIS = 150;

  /** A fifth of the phones' uplink, and a tenth of the laptops'. */
  private static final long MIN_CAPACITY_BYTES_PER_SECOND = 250_000;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void deliveryRecoversAndNoUplinkStaysUnderestimated(int seed) {
    Scenario scenario = new Scenario("shortage", seed, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 10, CREW);
    laptops.forEach(laptop -> scenario.addPhone(NatType.CONE, CREW));
    scenario.addPosts(0, 30, POSTS_PER_SECOND, laptops, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      stallAllProcesses(simulation, 2_000, 22_000, new Random(seed));
      runUntil(simulation, 30);

      for (int index = 0; index < simulation.getDevices().size(); index++) {
        long capacity =
            simulation.getDevice(index).getTransport().getUplinkStatus().capacityBytesPerSecond();
        assertThat(capacity == 0 ? Long.MAX_VALUE : capacity)
            .as("the uplink capacity of d%d", index)
            .isGreaterThan(MIN_CAPACITY_BYTES_PER_SECOND);
        assertThat(getCrewStatus(simulation, index).messageCount())
            .isGreaterThan(29 * POSTS_PER_SECOND);
      }
      finishCleanly(simulation);
    }
  }

  /** Each second post names an unsaved one, whose saving then changes a statement. */
  @Test
  void comparisonsOfStatementsLeaveASlowUplinkFreeForTheBacklog() {
    Scenario scenario = new Scenario("statements", 1, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW, "other");
    List<Integer> laptops = addLaptops(scenario, 20, CREW, "other");
    scenario.addPosts(0, 35, 5, laptops, CREW);
    scenario.addPosts(0.001, 35, 5, laptops, "other");
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 15);
      long[] sentBytes = new long[simulation.getDevices().size()];
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            if (frame instanceof SetStepFrame.Statements) {
              sentBytes[sender] += FrameCodec.getEncodedSize(frame);
            }
            return 0;
          });
      runUntil(simulation, 35);

      assertThat(Arrays.stream(sentBytes).max().orElseThrow() / 20)
          .as("the bytes per second of the busiest member; half of 500 kbit/s is allowed")
          .isLessThan(31_250);
      finishCleanly(simulation);
    }
  }

  /** Most statements change between two comparisons, so each lists nearly all of them. */
  @Test
  void comparisonsOfManyChangedStatementsKeepToTheirRate() {
    Scenario scenario = new Scenario("many statements", 1, 60);
    scenario.addLaptop(NatType.PUBLIC, CREW, "other");
    List<Integer> laptops = addLaptops(scenario, 60, CREW, "other");
    scenario.addPosts(0, 60, 10, laptops, CREW);
    scenario.addPosts(0.001, 60, 10, laptops, "other");

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 30);
      long[] listedCount = new long[1];
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            if (sender == 5 && frame instanceof SetStepFrame.Statements statements) {
              listedCount[0] += statements.step().items().size();
            }
            return 0;
          });
      runUntil(simulation, 60);

      assertThat(listedCount[0] / 30.0 / Simulations.getLinkedDevices(simulation, 5).size())
          .as("the statements per second on a link with two channels")
          .isLessThan(4);
    }
  }

  @Test
  void sendsLargerBatchesDuringALastingShortage() {
    Scenario scenario = new Scenario("lasting shortage", 1, 50);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 15, CREW);
    scenario.addPosts(0, 45, 100, laptops, CREW);

    try (Simulation simulation = createSimulation(scenario)) {
      stallAllProcesses(simulation, 0, 10_000, new Random(1));
      long[] frameCount = new long[1];
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            frameCount[0]++;
            return 0;
          });
      stallAllProcesses(simulation, 10_000, 45_000, new Random(2));

      assertThat(frameCount[0] / 3_500.0).as("the frames for each post").isLessThan(10);
      finishCleanly(simulation);
    }
  }

  /** The pause ends every claim, so that no member has a seed. */
  @Test
  void membersWithoutASeedBecomeCaughtUpUnderLiveTraffic() {
    Scenario scenario = new Scenario("no seed", 1, 70);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 15, CREW);
    scenario.addPosts(0, 65, 200, laptops, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 2);
      simulation.getDevices().forEach(device -> device.stallProcess(10_000_000));
      runUntil(simulation, 42);

      for (int laptop : laptops) {
        assertThat(getCrewStatus(simulation, laptop).isCaughtUp()).as("d%d", laptop).isTrue();
      }
    }
  }

  /** All members trail the posts by seconds, and have evidence of live messages for moments. */
  @Test
  void membersThatTrailLiveMessagesBecomeCaughtUp() {
    Scenario scenario = new Scenario("trailing", 1, 50);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    List<Integer> laptops = addLaptops(scenario, 12, CREW);
    scenario.addPosts(0, 50, 200, laptops, CREW);

    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 2);
      simulation.setInterceptor((sender, receiver, frame) -> frame.getPayloadCount() > 0 ? 500 : 0);
      simulation.getDevices().forEach(device -> device.stallProcess(3_000_000));

      assertThat(Problems.describeViolations(simulation.finishRun())).isEmpty();
    }
  }

  /** Lets each process run for 5 to 25 ms between stalls of exponentially distributed length. */
  private static void stallAllProcesses(
      Simulation simulation, long fromMillis, long toMillis, Random random) {
    long[] nextStallMillis = new long[simulation.getDevices().size()];
    for (long nowMillis = fromMillis; nowMillis < toMillis; nowMillis += 5) {
      simulation.runUntil(1_000 * nowMillis);
      for (int index = 0; index < nextStallMillis.length; index++) {
        if (nowMillis >= nextStallMillis[index]) {
          long stallMillis = (long) (MEAN_STALL_MILLIS * random.nextExponential());
          simulation.getDevice(index).stallProcess(1_000 * stallMillis);
          nextStallMillis[index] = nowMillis + stallMillis + random.nextInt(5, 25);
        }
      }
    }
  }
}
