package io.balticrelay.testbed.simulator;

import static io.balticrelay.testbed.simulator.Simulations.CREW;
import static io.balticrelay.testbed.simulator.Simulations.addLaptops;
import static io.balticrelay.testbed.simulator.Simulations.addOfflinePhone;
import static io.balticrelay.testbed.simulator.Simulations.createSimulation;
import static io.balticrelay.testbed.simulator.Simulations.finishCleanly;
import static io.balticrelay.testbed.simulator.Simulations.getCrewStatus;
import static io.balticrelay.testbed.simulator.Simulations.getLiveMillis;
import static io.balticrelay.testbed.simulator.Simulations.runUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.generator.GeneratorOptions;
import io.balticrelay.testbed.workload.generator.WorkloadGenerator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The three failures that HyParView and Plumtree are expected to have in a fleet of phones. */
class ScaleFailureTest {
  private static final int OVERNIGHT_MESSAGE_COUNT = 115_200;

  /** The shortened workload replaces 30% of the online devices within 8 s. */
  @Test
  void churnIsolatesNobodyForLongDespiteStalePassiveViews() {
    Workload workload =
        WorkloadGenerator.generateWorkload(
            "churn30", GeneratorOptions.of(400, 1).withDurationSeconds(80));
    try (Simulation simulation = createSimulation(workload)) {
      RunResult result = simulation.finishRun();

      assertThat(Problems.describeViolations(result)).isEmpty();
      assertThat(result.joinIsolations()).hasSizeGreaterThan(30);
      assertThat(List.of(result.joinIsolations(), result.faultIsolations()))
          .allSatisfy(
              periods ->
                  assertThat(periods)
                      .allMatch(period -> period.getLengthMicros() < 15 * Micros.SECOND));
    }
  }

  @Test
  void overnightPhoneCausesNoGraftPerMessageNoFloodAndNoTrafficInOtherChannels() {
    Scenario scenario = new Scenario("overnight", 1, 40);
    scenario.addLaptop(NatType.PUBLIC, CREW, "other");
    List<Integer> laptops = addLaptops(scenario, 12, CREW, "other");
    int phone = addOfflinePhone(scenario, CREW);
    scenario.addHistory(CREW, laptops, OVERNIGHT_MESSAGE_COUNT / laptops.size());
    scenario.addOnline(1, phone, Event.Disk.INTACT);
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 0);
      long[] payloadCounts = new long[simulation.getDevices().size()];
      List<Frame> otherChannelFrames = new ArrayList<>();
      simulation.setInterceptor(
          (sender, receiver, frame) -> {
            payloadCounts[receiver] += frame.getPayloadCount();
            if (frame instanceof ChannelFrame channelFrame
                && !channelFrame.channel().equals(ChannelId.fromName(CREW))
                && (sender == phone || receiver == phone)) {
              otherChannelFrames.add(frame);
            }
            return 0;
          });

      finishCleanly(simulation);

      assertThat(getCrewStatus(simulation, phone).messageCount())
          .isEqualTo(OVERNIGHT_MESSAGE_COUNT);
      assertThat(payloadCounts[phone]).isLessThan(OVERNIGHT_MESSAGE_COUNT * 21 / 20);
      assertThat(Arrays.copyOf(payloadCounts, phone)).containsOnly(0);
      assertThat(simulation.getFrameStatistics().countFrames(GraftFrame.class)).isLessThan(50);
      assertThat(otherChannelFrames).isEmpty();
    }
  }

  @Test
  void publicHubKeepsFewChildrenAndIsBypassedWhenItSlowsDown() {
    assertHubIsBypassed(NatType.PUBLIC, 0, 240, 30);
  }

  /**
   * The hub is everyone's best parent in all channels. Its slow uplink of 62,500 bytes a second
   * carries 122 links with 0.5 messages of 1 KiB.
   */
  @Test
  void hubShedsTheChildrenThatItsSlowUplinkCannotCarry() {
    assertHubIsBypassed(NatType.CONE, 123, 600, 122);
  }

  /** The hub's link drops to 0.5 Mbit/s. The counts exclude one eager link in each channel. */
  private static void assertHubIsBypassed(
      NatType natType, int minInitialCount, int maxInitialCount, int finalLimit) {
    Scenario scenario = new Scenario("hub", 1, 60);
    String[] channels =
        IntStream.range(0, 30).mapToObj(index -> "c" + index).toArray(String[]::new);
    int hub =
        scenario.addDevice(
            DeviceClass.LAPTOP, natType, new AccessLink(1000, 1000, 1, 0), true, channels);
    List<Integer> laptops = addLaptops(scenario, 20, channels);
    if (natType != NatType.PUBLIC) {
      scenario.addLaptop(NatType.PUBLIC);
    }
    Arrays.stream(channels).forEach(channel -> scenario.addPosts(0, 50, 0.5, laptops, channel));
    scenario.addEvent(
        new Event.LinkChange(10 * Micros.SECOND, hub, new AccessLink(0.5, 0.5, 1, 0)));
    try (Simulation simulation = createSimulation(scenario)) {
      runUntil(simulation, 10);
      int eagerCount = countEagerLinks(simulation, hub, channels);
      runUntil(simulation, 30);

      assertThat(eagerCount - channels.length).isBetween(minInitialCount, maxInitialCount);
      assertThat(countEagerLinks(simulation, hub, channels) - channels.length)
          .isLessThan(finalLimit);
      RunResult result = simulation.finishRun();
      assertThat(Problems.describeViolations(result)).isEmpty();
      assertThat(getLiveMillis(result, 99)).isLessThan(1500);
    }
  }

  private static int countEagerLinks(Simulation simulation, int device, String[] channels) {
    Messaging messaging = simulation.getDevice(device).getMessaging();
    return Arrays.stream(channels)
        .mapToInt(name -> messaging.getChannelStatus(ChannelId.fromName(name)).eagerPeers().size())
        .sum();
  }
}
