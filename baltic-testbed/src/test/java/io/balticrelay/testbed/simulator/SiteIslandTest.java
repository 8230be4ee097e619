package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A claim among the members of a LAN confirms no device that may reach the fleet. */
class SiteIslandTest {
  private static final int MESSAGE_COUNT = 10;
  private static final double STEP_SECONDS = 0.05;

  private final Scenario scenario = new Scenario("site island", 1, 200);
  private final int contact = scenario.addLaptop(NatType.PUBLIC, CREW);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void islandDoesNotConfirmAPhoneThatReachesTheFleet(boolean hasIslandContacts) {
    List<Integer> island = List.of(addSitePhone(1), addSitePhone(1));
    int phone = addSitePhone(40);
    scenario.addPartition(0, 43, List.of(island.get(0), island.get(1), phone));
    try (Simulation simulation = startSimulation()) {
      runUntil(simulation, 0);
      if (!hasIslandContacts) {
        island.forEach(device -> simulation.getDevice(device).setContacts(List.of()));
      }
      runUntil(simulation, 39);
      assertThat(island).allMatch(device -> getCrewStatus(simulation, device).isCaughtUp());

      assertClaimsAreTrue(simulation, List.of(phone), 41, 60);
    }
  }

  @Test
  void islandConfirmsAPhoneWhoseDialsTimeOut() {
    List<Integer> site = List.of(addSitePhone(1), addSitePhone(1), addSitePhone(40));
    scenario.addPartition(0, 200, site);
    try (Simulation simulation = startSimulation()) {
      runUntil(simulation, 49);

      assertThat(site).allMatch(device -> getCrewStatus(simulation, device).isCaughtUp());
    }
  }

  @Test
  void connectionBeyondTheLanWithdrawsTheClaimsOfAnIsland() {
    List<Integer> site = List.of(addSitePhone(1), addSitePhone(1), addSitePhone(1));
    scenario.addPartition(0, 40, site);
    try (Simulation simulation = startSimulation()) {
      runUntil(simulation, 39);
      assertThat(site).allMatch(device -> getCrewStatus(simulation, device).isCaughtUp());
      simulation.setInterceptor(
          (sender, receiver, frame) ->
              (sender == contact || receiver == contact)
                      && simulation.getTimeMicros() < Micros.fromSeconds(100)
                  ? FrameInterceptor.DROP
                  : 0);

      assertClaimsAreTrue(simulation, site, 50, 130);
    }
  }

  @Test
  void soleFollowersWhoseLinksAreAllOnTheLanAreCaughtUp() {
    List<Integer> laptops =
        IntStream.range(0, 12)
            .mapToObj(index -> addSiteDevice(DeviceClass.LAPTOP, 1 + index, "own" + index))
            .toList();
    // A second contact, to which few of the laptops have a link, replies to the roots' probes.
    scenario.addLaptop(NatType.PUBLIC, "other");
    try (Simulation simulation = startSimulation()) {
      for (int index = 0; index < laptops.size(); index++) {
        runUntil(simulation, 40 + index);
        simulation.getDevice(laptops.get(index)).getMembership().disconnect();
        simulation.getDevice(laptops.get(index)).getMembership().connect();
      }
      runUntil(simulation, 40 + laptops.size() + 25);

      for (int index = 0; index < laptops.size(); index++) {
        assertThat(isCaughtUp(simulation, laptops.get(index), "own" + index))
            .as("laptop %d", index)
            .isTrue();
      }
    }
  }

  @Test
  void repeatedConnectsDoNotPostponeTheClaimOfASoleFollower() {
    addSitePhone(1);
    int phone = addSiteDevice(DeviceClass.PHONE, 1, "direct");
    try (Simulation simulation = startSimulation()) {
      for (int seconds = 5; seconds <= 30; seconds += 5) {
        runUntil(simulation, seconds);
        simulation.getDevice(phone).getMembership().connect();
      }

      assertThat(isCaughtUp(simulation, phone, "direct")).isTrue();
    }
  }

  private Simulation startSimulation() {
    scenario.addHistory(CREW, List.of(contact), MESSAGE_COUNT);
    return createSimulation(scenario);
  }

  private static boolean isCaughtUp(Simulation simulation, int device, String channel) {
    return simulation
        .getDevice(device)
        .getMessaging()
        .getChannelStatus(ChannelId.fromName(channel))
        .isCaughtUp();
  }

  private int addSitePhone(double onlineSeconds) {
    return addSiteDevice(DeviceClass.PHONE, onlineSeconds);
  }

  private int addSiteDevice(DeviceClass deviceClass, double onlineSeconds, String... ownChannels) {
    List<String> channels = new ArrayList<>(List.of(ownChannels));
    channels.add(CREW);
    int device =
        scenario.addDevice(
            deviceClass,
            NatType.CONE,
            Scenario.PHONE_LINK,
            false,
            new LocalNetwork(1024, false, "site"),
            channels.toArray(String[]::new));
    scenario.addOnline(onlineSeconds, device, Event.Disk.INTACT);
    return device;
  }

  private static void assertClaimsAreTrue(
      Simulation simulation, List<Integer> devices, double startSeconds, double endSeconds) {
    for (double seconds = startSeconds; seconds < endSeconds; seconds += STEP_SECONDS) {
      runUntil(simulation, seconds);
      for (int device : devices) {
        if (getCrewStatus(simulation, device).isCaughtUp()) {
          assertThat(getCrewStatus(simulation, device).messageCount())
              .as("the messages of d%d, which is caught up at %.2f s", device, seconds)
              .isEqualTo(MESSAGE_COUNT);
        }
      }
    }
    assertThat(devices).allMatch(device -> getCrewStatus(simulation, device).isCaughtUp());
  }
}
