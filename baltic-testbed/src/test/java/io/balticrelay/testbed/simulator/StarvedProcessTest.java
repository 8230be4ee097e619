package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCounter;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLinkedDevices;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.reconciliation.RequestedComparison;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.Micros;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A process that is short of CPU time does not take its stalls for faults. Times are virtual. */
class StarvedProcessTest {
  private static final String[] CHANNELS = {CREW, "deck", "engine"};

  /** Ten JVMs that share 75% of a core. */
  private static final SimulationOptions STARVED_PHONES =
      SimulationOptions.DEFAULT.withCpuLimit(new CpuLimit(1, 0, 0.075, 1_500_000));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void simultaneousRestartKeepsThePromises(int seed) {
    Scenario scenario = new Scenario("simultaneous restart", seed, 100);
    List<Integer> laptops = addHealthyFleet(scenario);
    List<Integer> phones =
        IntStream.range(0, 10)
            .mapToObj(index -> scenario.addPhone(NatType.CONE, CHANNELS))
            .toList();
    for (String channel : CHANNELS) {
      scenario.addPosts(0, 90, 4, laptops, channel);
    }
    for (int phone : phones) {
      scenario.addOffline(14, phone, Event.OfflineMode.KILL);
      scenario.addOnline(34, phone, Event.Disk.INTACT);
    }
    try (Simulation simulation = new Simulation(scenario.build(), STARVED_PHONES)) {
      runUntil(simulation, 94);

      for (int phone : phones) {
        assertThat(getCounter(simulation, phone, "resumptions")).as("resumptions").isZero();
        assertThat(getCrewStatus(simulation, phone).isCaughtUp()).as("caughtUp").isTrue();
      }
      // A ticket still expires in real time, so a few of the phones' 40 or more may.
      assertThat(
              phones.stream()
                  .mapToLong(phone -> getCounter(simulation, phone, "handshakes_timed_out"))
                  .sum())
          .isLessThan(5);
      finishCleanly(simulation);
    }
  }

  /** The phones' handshakes with one another must not delay those with the fleet. */
  @Test
  void starvedSiteIsNoIsland() {
    Scenario scenario = new Scenario("starved site", 1, 120);
    addHealthyFleet(scenario);
    LocalNetwork site = new LocalNetwork(1024, false, "site");
    for (int index = 0; index < 10; index++) {
      int phone =
          scenario.addDevice(
              DeviceClass.PHONE, NatType.CONE, Scenario.PHONE_LINK, true, site, CHANNELS);
      scenario.addOffline(14, phone, Event.OfflineMode.KILL);
      scenario.addOnline(34, phone, Event.Disk.INTACT);
    }
    SimulationOptions options =
        SimulationOptions.DEFAULT.withCpuLimit(new CpuLimit(1, 0, 0.06, 1_500_000));
    try (Simulation simulation = new Simulation(scenario.build(), options)) {
      finishCleanly(simulation);
    }
  }

  @Test
  void seriesOfStallsIsNoResumptionButAPauseAmongThemIs() {
    Scenario scenario = new Scenario("stalls and a pause", 1, 90);
    addHealthyFleet(scenario);
    int phone = scenario.addPhone(NatType.CONE, CHANNELS);
    try (Simulation simulation = createSimulation(scenario)) {
      SimulatedDevice device = simulation.getDevice(phone);
      double seconds = 0;
      for (double stallSeconds : List.of(1.9, 1.9, 3.5, 3.5, 3.5)) {
        runUntil(simulation, seconds);
        device.stallProcess(Micros.fromSeconds(stallSeconds));
        seconds += stallSeconds + 0.5;
      }
      runUntil(simulation, seconds);
      assertThat(getCounter(simulation, phone, "resumptions")).isZero();
      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).isTrue();

      device.stallProcess(Micros.fromSeconds(5.1));
      runUntil(simulation, seconds + 5.05);

      assertThat(getCrewStatus(simulation, phone).isCaughtUp()).isFalse();
      runUntil(simulation, seconds + 6);
      assertThat(getCounter(simulation, phone, "resumptions")).isOne();
      finishCleanly(simulation);
    }
  }

  /** The comparison waits 2 s for a silent peer once a current one has answered. */
  @Test
  void ownStallDoesNotShortenTheWaitForAPeersAnswer() {
    Scenario scenario = new Scenario("stalled comparison", 1, 30);
    addHealthyFleet(scenario);
    int phone = scenario.addPhone(NatType.CONE, CHANNELS);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 1);
      int silentPeer = getLinkedDevices(simulation, phone).get(0);
      simulation.setInterceptor(
          (sender, receiver, frame) ->
              sender == silentPeer && receiver == phone ? FrameInterceptor.DROP : 0);
      SimulatedDevice device = simulation.getDevice(phone);
      RequestedComparison comparison =
          Objects.requireNonNull(device.getMessaging().requestComparison(ChannelId.fromName(CREW)));
      device.stallProcess(Micros.fromSeconds(1.9));

      runUntil(simulation, 3.5);
      comparison.advanceComparison();
      runUntil(simulation, 3.6);
      assertThat(comparison.advanceComparison()).isFalse();

      runUntil(simulation, 5);
      comparison.advanceComparison();
      runUntil(simulation, 5.1);
      assertThat(comparison.advanceComparison()).isTrue();
    }
  }

  /** The phone's end of each new link completes its handshake, and then receives no frame. */
  @Test
  void linkWithoutAFrameFromItsPeerIsNotReportedAndEndsWithItsTicket() {
    Scenario scenario = new Scenario("half-open links", 1, 120);
    scenario.addLaptop(NatType.PUBLIC, CREW);
    int laptop = scenario.addLaptop(NatType.CONE, CREW);
    int phone = scenario.addPhone(NatType.CONE, CREW);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      AtomicBoolean hasNewLink = new AtomicBoolean();
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            if (sender == laptop && receiver == phone) {
              hasNewLink.compareAndSet(false, frame instanceof Hello);
              return FrameInterceptor.DROP;
            }
            // No further link may replace the new one.
            return hasNewLink.get() && frame instanceof Offer ? FrameInterceptor.DROP : 0;
          });
      double seconds = 0;
      while (!hasNewLink.get() && seconds < 60) {
        seconds += 0.1;
        runUntil(simulation, seconds);
      }
      runUntil(simulation, seconds + 1);
      assertThat(hasNewLink).isTrue();
      assertThat(getLinkedDevices(simulation, laptop)).contains(phone);
      assertThat(getLinkedDevices(simulation, phone)).doesNotContain(laptop);

      runUntil(simulation, seconds + 7);
      assertThat(getLinkedDevices(simulation, laptop)).doesNotContain(phone);
    }
  }

  /** Adds three contacts and nine other laptops, and returns the latter. */
  private static List<Integer> addHealthyFleet(Scenario scenario) {
    for (int index = 0; index < 3; index++) {
      scenario.addLaptop(NatType.PUBLIC, CHANNELS);
    }
    return addLaptops(scenario, 9, CHANNELS);
  }
}
