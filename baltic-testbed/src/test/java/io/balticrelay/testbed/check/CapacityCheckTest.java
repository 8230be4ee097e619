package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static io.balticrelay.testbed.check.ScriptedRun.CHANNEL;
import static io.balticrelay.testbed.check.ScriptedRun.SIZE;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Device;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.History;
import io.balticrelay.testbed.workload.LocalNetwork;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Phones lack 100 kB, which needs 2,083 B/s of uplink. The five laptops send 3,000 B/s in all. */
class CapacityCheckTest {
  private static final int LAPTOP_COUNT = 5;
  private static final AccessLink LAPTOP_LINK = new AccessLink(1, 0.0048, 0, 0);

  private record Phone(double returnSeconds, double downMbit, NatType nat, LocalNetwork network) {
    Phone(double returnSeconds, double downMbit) {
      this(returnSeconds, downMbit, NatType.CONE, LocalNetwork.DEFAULT);
    }
  }

  @Test
  void exemptsTwoReturnsThatShareTheirMinute() {
    assertFindings(checkLateReturns(new Phone(20, 1), new Phone(20, 1)), "uplink_capacity");
  }

  @Test
  void exemptsTwoReturnsThatExceedTheUplinksOfBothMinutes() {
    assertFindings(checkLateReturns(new Phone(20, 1), new Phone(30, 1)), "uplink_capacity");
  }

  @Test
  void expectsTwoReturnsThatFitOneAfterTheOther() {
    assertFindings(checkLateReturns(new Phone(20, 1), new Phone(45, 1)), "incomplete_after_60_s");
  }

  @Test
  void countsOneCopyForASite() {
    Phone phone = new Phone(20, 1, NatType.CONE, new LocalNetwork(1024, false, "depot"));

    assertFindings(checkLateReturns(phone, phone), "incomplete_after_60_s");
  }

  @Test
  void ignoresACompetitorThatItsDownlinkExempts() {
    assertFindings(
        checkLateReturns(new Phone(20, 1), new Phone(20, 0.016)),
        "incomplete_after_60_s",
        "downlink_capacity");
  }

  /** The transfer takes 1 s at 1 Mbit/s, which leaves time for two punches, and 50 s at 0.02. */
  @ParameterizedTest
  @CsvSource({"145, 1, 1", "146, 1, 0", "290, 0.02, 1", "291, 0.02, 0"})
  void namesTheMappingsOfASmallNatAndExemptsNothing(
      int mappingLimit, double downMbit, int expectedCount) {
    JsonNode report =
        checkLateReturns(
            new Phone(
                20, downMbit, NatType.SYMMETRIC, new LocalNetwork(mappingLimit, false, null)));

    assertFindings(report, "incomplete_after_60_s");
    assertThat(report.path("beyond_nat_mappings_count").asInt(-1)).isEqualTo(expectedCount);
    assertThat(report.at("/examples/incomplete_after_60_s/0/detail").asText().contains("mappings"))
        .isEqualTo(expectedCount == 1);
  }

  /** Returns the report of a run in which each phone catches up at 130 s. */
  private static JsonNode checkLateReturns(Phone... phones) {
    WorkloadBuilder builder = new WorkloadBuilder("test", 1, toMicros(200));
    builder.resolveChannel("crew");
    for (int index = 0; index < LAPTOP_COUNT; index++) {
      NatType nat = index == 0 ? NatType.PUBLIC : NatType.CONE;
      builder.addDevice(
          new Device(
              index, "d" + index, DeviceClass.LAPTOP, nat, List.of(CHANNEL), LAPTOP_LINK, true, 0));
    }
    for (Phone phone : phones) {
      int index = builder.getDeviceCount();
      builder.addDevice(
          new Device(
              index,
              "d" + index,
              DeviceClass.PHONE,
              phone.nat(),
              List.of(CHANNEL),
              new AccessLink(phone.downMbit(), 1, 0, 0),
              false,
              toMicros(-100),
              phone.network()));
    }
    builder.addHistory(
        new History(CHANNEL, toMicros(-100), 0, SIZE, List.of(new History.AuthorCount(1, 100))));
    for (int index = 0; index < phones.length; index++) {
      builder.addOnline(
          toMicros(phones[index].returnSeconds()), LAPTOP_COUNT + index, Event.Disk.INTACT);
    }
    ScriptedRun run = new ScriptedRun(builder.build());
    run.deliveryRule = (device, index, time) -> device >= LAPTOP_COUNT ? toMicros(130) : time;
    return run.createReport();
  }
}
