package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static io.balticrelay.testbed.simulator.Simulations.sumCounter;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members that share more channels than a slow uplink can send beacons for. */
class ManyChannelsTest {
  private static String[] listChannels(int channelCount) {
    return IntStream.range(0, channelCount)
        .mapToObj(index -> index == 0 ? CREW : "idle" + index)
        .toArray(String[]::new);
  }

  @ParameterizedTest
  @CsvSource({"PHONE, 4", "LAPTOP, 4", "PHONE, 0.25"})
  void memberWith512ChannelsSavesAPostOver250KbitPerSecond(
      DeviceClass deviceClass, double downMbitPerSecond) {
    String[] channels = listChannels(512);
    Scenario scenario = new Scenario("many channels", 1, 130);
    scenario.addLaptop(NatType.PUBLIC, channels);
    List<Integer> laptops = addLaptops(scenario, 3, channels);
    int member =
        scenario.addDevice(
            deviceClass,
            NatType.CONE,
            new AccessLink(downMbitPerSecond, 0.25, 40, 0),
            false,
            channels);
    scenario.addHistory(CREW, laptops, 2);
    scenario.addOnline(1, member, Event.Disk.INTACT);
    scenario.addPost(5, member, CREW, 100);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 61);

      assertThat(getCounter(simulation, member, "posts_saved")).isEqualTo(1);
      finishCleanly(simulation);
    }
  }

  /** The phones omit beacons, and must still agree on the roots after each change. */
  @Test
  void phonesDeliverAfterTheLaptopsHaveLeftOneByOne() {
    String[] channels = listChannels(40);
    Scenario scenario = new Scenario("departures", 1, 110);
    scenario.addLaptop(NatType.PUBLIC);
    List<Integer> laptops = addLaptops(scenario, 3, channels);
    List<Integer> phones =
        IntStream.range(0, 8).mapToObj(index -> scenario.addPhone(NatType.CONE, channels)).toList();
    for (int index = 0; index < laptops.size(); index++) {
      scenario.addOffline(5 + 15 * index, laptops.get(index), Event.OfflineMode.KILL);
    }
    scenario.addPosts(0, 100, 1, phones, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 75);
      long changeCount = sumCounter(simulation, "root_changes");
      finishCleanly(simulation);

      assertThat(sumCounter(simulation, "root_changes")).isEqualTo(changeCount);
    }
  }
}
