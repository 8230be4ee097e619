package io.balticrelay.testbed.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.ChannelMessages;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadReader;
import io.balticrelay.testbed.workload.WorkloadWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WorkloadGeneratorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(Scenario.class)
  void writesAValidAndReproducibleFileAtEverySizeAndDuration(Scenario scenario) throws IOException {
    for (GeneratorOptions options :
        List.of(
            GeneratorOptions.of(20, 1),
            GeneratorOptions.of(23, 2).withDurationSeconds(7),
            GeneratorOptions.of(300, 3))) {
      WorkloadWriter.writeWorkload(
          WorkloadGenerator.generateWorkload(scenario.getName(), options),
          directory.resolve("workload.jsonl"));
      assertThat(WorkloadReader.readWorkload(directory.resolve("workload.jsonl")).getEvents())
          .isEqualTo(WorkloadGenerator.generateWorkload(scenario.getName(), options).getEvents());
    }
  }

  @Test
  void steadyHasTheStatedPopulationAndRates() {
    Workload workload = WorkloadGenerator.generateWorkload("steady", GeneratorOptions.of(4_000, 1));
    assertThat(workload.getChannelNames()).hasSize(10);
    assertThat(workload.getPublicDevices())
        .hasSize(40)
        .allMatch(device -> device.deviceClass() == DeviceClass.LAPTOP);
    assertThat(workload.getDevices())
        .filteredOn(device -> device.natType() == NatType.SYMMETRIC)
        .hasSize(800);
    assertThat(workload.getDevices()).filteredOn(Device::isOnline).hasSizeBetween(1_270, 1_400);
    assertThat(workload.getEvents())
        .filteredOn(Event.Post.class::isInstance)
        .hasSizeBetween(23_500, 24_500);
    assertThat(workload.getContacts(0))
        .hasSize(8)
        .doesNotHaveDuplicates()
        .allMatch(Device::isPublic);
    for (Event event : workload.getEvents()) {
      if (event instanceof Event.Online online) {
        long absence =
            online.timeMicros() - workload.getDevices().get(online.device()).syncedUntilMicros();
        assertThat(Micros.toSeconds(absence)).isBetween(2_999.99, 3_000.01);
      }
    }
  }

  @Test
  void overnightPhonesMissEightHoursOfThreeChannels() {
    Workload workload =
        WorkloadGenerator.generateWorkload("overnight", GeneratorOptions.of(500, 1));
    assertThat(workload.getDevices())
        .filteredOn(device -> device.syncedUntilMicros() == -28_800 * Micros.SECOND)
        .map(
            device ->
                device.channels().stream()
                    .mapToInt(channel -> workload.getMessages(channel).getHistoryCount())
                    .sum())
        .hasSize(8)
        .containsOnly(345_600, 115_200);
  }

  @Test
  void churnRemoves30PercentOfTheContacts() {
    Workload workload =
        WorkloadGenerator.generateWorkload("churn30", GeneratorOptions.of(1_000, 1));
    assertThat(workload.getPublicDevices())
        .filteredOn(
            device ->
                !workload.getTimeline(device.index()).getState(301 * Micros.SECOND).isOnline())
        .hasSize(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"MORNING", "MORNING_FAULTS", "MORNING_SATELLITE"})
  void morningReturns30PercentOfTheFleet(Scenario scenario) {
    Workload workload =
        WorkloadGenerator.generateWorkload(scenario.getName(), GeneratorOptions.of(600, 1));
    List<Device> returning =
        workload.getDevices().stream().filter(device -> device.syncedUntilMicros() < 0).toList();
    assertThat(returning).hasSize(180).noneMatch(Device::isOnline);
    assertThat(
            returning.stream().anyMatch(device -> device.syncedUntilMicros() == Device.EMPTY_STORE))
        .isEqualTo(scenario == Scenario.MORNING_FAULTS);
    assertThat(returning)
        .filteredOn(device -> device.network().site() != null)
        .hasSizeBetween(30, 100)
        .allMatch(
            device ->
                device.link().delayMillis() == (scenario == Scenario.MORNING_SATELLITE ? 300 : 15));
    assertThat(workload.getPublicDevices())
        .hasSize(6)
        .filteredOn(
            device -> workload.getTimeline(device.index()).getState(71 * Micros.SECOND).isActive())
        .hasSizeBetween(scenario == Scenario.MORNING_FAULTS ? 1 : 3, 3);
  }

  @ParameterizedTest
  @EnumSource(names = {"DIRECT_CHANNELS", "DIRECT_CHANNELS_BUSY"})
  void directChannelsGivesEachDeviceAbout31SmallChannels(Scenario scenario) {
    int busyCount = scenario == Scenario.DIRECT_CHANNELS_BUSY ? 3 : 0;
    Workload workload =
        WorkloadGenerator.generateWorkload(
            scenario.getName(), GeneratorOptions.of(8_000, 1).withDurationSeconds(10));
    assertThat(workload.getChannelNames()).hasSizeBetween(107_000, 109_000);
    assertThat(workload.getDevices())
        .allSatisfy(
            device -> assertThat(device.channels()).hasSizeBetween(29 + busyCount, 31 + busyCount));
    assertThat(workload.getDevices()).filteredOn(Device::isOnline).hasSizeBetween(2_550, 2_800);
  }

  @Test
  void scarceRelaysSlowsAThirdOfThePublicMembers() {
    Workload workload =
        WorkloadGenerator.generateWorkload("scarce-relays", GeneratorOptions.of(2_000, 1));
    assertThat(workload.getDevices())
        .filteredOn(device -> device.natType() == NatType.SYMMETRIC)
        .hasSizeBetween(840, 960);
    assertThat(workload.getPublicDevices())
        .map(device -> workload.getTimeline(device.index()).getState(41 * Micros.SECOND).link())
        .map(AccessLink::upMbitPerSecond)
        .containsExactlyInAnyOrder(0.5, 0.5, 20.0, 20.0, 20.0, 20.0);
  }

  @Test
  void fieldHasTheStatedMix() {
    Workload workload = WorkloadGenerator.generateWorkload("field", GeneratorOptions.of(2_000, 1));
    List<Device> devices = workload.getDevices();
    assertThat(devices).allMatch(device -> device.channels().size() == 5);
    assertThat(devices)
        .filteredOn(device -> device.link().lossPercent() == 2)
        .hasSizeBetween(105, 160);
    assertThat(devices)
        .filteredOn(device -> device.link().queueMillis() == 0)
        .hasSizeBetween(75, 125);
    assertThat(devices)
        .filteredOn(device -> device.network().isUdpBlocked())
        .hasSizeBetween(40, 80);
    assertThat(devices)
        .filteredOn(
            device ->
                device.deviceClass() == DeviceClass.PHONE && device.natType() == NatType.SYMMETRIC)
        .hasSizeBetween(510, 610);
    ChannelMessages messages = workload.getMessages(workload.getChannelNames().indexOf("all"));
    var sizes = IntStream.range(0, messages.getCount()).map(messages::getSize).summaryStatistics();
    assertThat(messages.getHistoryCount()).isEqualTo(115_200);
    assertThat(sizes.getAverage()).isBetween(950.0, 1_075.0);
    assertThat(sizes.getMin()).isEqualTo(100);
    assertThat(sizes.getMax()).isBetween(40_000, 60_000);
  }
}
