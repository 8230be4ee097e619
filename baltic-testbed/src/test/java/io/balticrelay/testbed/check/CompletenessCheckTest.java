package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static io.balticrelay.testbed.check.ScriptedRun.CHANNEL;
import static io.balticrelay.testbed.check.ScriptedRun.SIZE;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.testbed.workload.AccessLink;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The phone, device 5, lacks 100 kB of history. The first post has the index 100. */
class CompletenessCheckTest {
  private static final AccessLink SLOW_LINK = new AccessLink(0.016, 0.003, 0, 0);

  private static WorkloadBuilder addPostAndReturn(WorkloadBuilder builder) {
    return builder
        .addPost(toMicros(10), 2, CHANNEL, SIZE)
        .addOnline(toMicros(20), 5, Event.Disk.INTACT);
  }

  private static ScriptedRun createRunWithPhoneDeliveriesAt(
      WorkloadBuilder builder, double seconds) {
    ScriptedRun run = new ScriptedRun(addPostAndReturn(builder).build());
    run.deliveryRule = (device, index, time) -> device == 5 ? toMicros(seconds) : time;
    return run;
  }

  @Test
  void measuresACorrectRun() {
    JsonNode report =
        new ScriptedRun(addPostAndReturn(ScriptedRun.createBuilder()).build()).createReport();
    assertFindings(report);
    assertThat(report.at("/catch_up_s/max").asDouble()).isEqualTo(2);
    assertThat(report.at("/catch_up_excess_s/max").asDouble()).isCloseTo(2 - 1.01, within(0.001));
    // 101 messages with their headers are 108,154 IP bytes.
    assertThat(report.at("/catch_up_overhead_s/max").asDouble())
        .isCloseTo(2 - 1.082, within(0.001));
    assertThat(report.at("/live_delivery_ms/count").asLong()).isEqualTo(4);
    assertThat(report.at("/live_delivery_ms/p50").asDouble()).isEqualTo(200);
    assertThat(report.at("/save_ms/max").asDouble()).isEqualTo(100);
    assertThat(report.at("/isolation_s/max").asDouble()).isEqualTo(1);
  }

  @Test
  void countsAnUnfinishedReturnInTheOverhead() {
    ScriptedRun run = new ScriptedRun(addPostAndReturn(ScriptedRun.createBuilder()).build());
    run.deliveryRule = (device, index, time) -> device == 5 ? Micros.NEVER : time;
    JsonNode report = run.createReport();
    assertThat(report.at("/catch_up_excess_s/count").asLong()).isZero();
    assertThat(report.at("/catch_up_overhead_s/max").asDouble())
        .isCloseTo(180 - 1.082, within(0.001));
  }

  @Test
  void measuresWhenTheNewest50MessagesAreReadable() {
    Workload workload = addPostAndReturn(ScriptedRun.createBuilder()).build();
    ScriptedRun run = new ScriptedRun(workload);
    run.deliveryRule = (device, index, time) -> device == 5 && index < 100 ? toMicros(40) : time;
    IntConsumer addPreview =
        index ->
            run.addStep(
                23,
                5,
                observer ->
                    observer.onPreviewed(
                        toMicros(23), CHANNEL, workload.getMessages(CHANNEL).getPostId(index)));
    IntStream.range(52, 100).forEach(addPreview);
    assertThat(run.createReport().at("/recent_ready_s/max").asDouble()).isEqualTo(20);
    addPreview.accept(51);
    assertThat(run.createReport().at("/recent_ready_s/max").asDouble()).isEqualTo(3);
  }

  @Test
  void findsCatchUpThatTakesOver60Seconds() {
    assertFindings(
        createRunWithPhoneDeliveriesAt(ScriptedRun.createBuilder(), 79.9).createReport());
    assertFindings(
        createRunWithPhoneDeliveriesAt(ScriptedRun.createBuilder(), 80.1).createReport(),
        "incomplete_after_60_s");
  }

  @Test
  void exemptsBacklogOnlyAbove80PercentOfTheDownlink() {
    WorkloadBuilder slower = ScriptedRun.createBuilder(AccessLink.IDEAL, SLOW_LINK);
    assertFindings(createRunWithPhoneDeliveriesAt(slower, 90).createReport(), "downlink_capacity");
    WorkloadBuilder faster =
        ScriptedRun.createBuilder(AccessLink.IDEAL, new AccessLink(0.017, 1, 0, 0));
    assertFindings(
        createRunWithPhoneDeliveriesAt(faster, 90).createReport(), "incomplete_after_60_s");
  }

  @Test
  void exemptsBacklogAboveTheHoldersUplinks() {
    WorkloadBuilder builder = ScriptedRun.createBuilder(SLOW_LINK, AccessLink.IDEAL);
    assertFindings(createRunWithPhoneDeliveriesAt(builder, 90).createReport(), "uplink_capacity");
  }

  @ParameterizedTest
  @CsvSource({
    "CONE, true, incomplete_after_60_s",
    "SYMMETRIC, true, incomplete_after_60_s",
    "CONE, false, incomplete_after_60_s",
    "SYMMETRIC, false, uplink_capacity"
  })
  void exemptsForTheContactsUplinkOnlyWherePunchingIsImpossible(
      NatType phoneNatType, boolean hasConeHolders, String expected) {
    WorkloadBuilder builder =
        ScriptedRun.createBuilder(
            AccessLink.IDEAL,
            AccessLink.IDEAL,
            hasConeHolders ? NatType.CONE : NatType.SYMMETRIC,
            phoneNatType);
    builder.addEvent(new Event.LinkChange(0, 0, SLOW_LINK));
    assertFindings(createRunWithPhoneDeliveriesAt(builder, 90).createReport(), expected);
  }

  @Test
  void withholdsTheCapacityExemptionFromANodeThatClaimsToBeCaughtUp() {
    ScriptedRun run =
        createRunWithPhoneDeliveriesAt(ScriptedRun.createBuilder(AccessLink.IDEAL, SLOW_LINK), 90);
    run.addStep(30, 5, observer -> observer.onCaughtUpChanged(toMicros(30), CHANNEL, true));
    assertFindings(run.createReport(), "incomplete_after_60_s", "false_caught_up");
  }

  @Test
  void doesNotWaitForAPostThatWasUnsavedAtTheReturn() {
    ScriptedRun run = new ScriptedRun(addPostAndReturn(ScriptedRun.createBuilder()).build());
    run.isSaved = index -> false;
    run.deliveryRule = (device, index, time) -> index == 100 ? toMicros(150) : time;
    JsonNode report = run.createReport();
    assertFindings(report);
    assertThat(report.at("/catch_up_s/max").asDouble()).isEqualTo(2);
    assertThat(report.at("/unsaved_post_count").asLong()).isEqualTo(1);
  }

  @Test
  void countsAReturnThatEndsBeforeItCatchesUp() {
    WorkloadBuilder builder = addPostAndReturn(ScriptedRun.createBuilder());
    JsonNode report =
        new ScriptedRun(
                builder
                    .addEvent(new Event.Offline(toMicros(21), 5, Event.OfflineMode.KILL))
                    .build())
            .createReport();
    assertFindings(report);
    assertThat(report.at("/catch_up_unfinished_count").asLong()).isEqualTo(1);
    assertThat(report.at("/catch_up_s/count").asLong()).isZero();
    assertThat(report.at("/slowest_catch_ups/0/device").asText()).isEqualTo("d5");
    assertThat(report.at("/slowest_catch_ups/0/finished").asBoolean(true)).isFalse();
  }

  @Test
  void findsSavedMessageThatNeverReachesAFollower() {
    ScriptedRun run = new ScriptedRun(addPostAndReturn(ScriptedRun.createBuilder()).build());
    run.deliveryRule = (device, index, time) -> device == 4 ? Micros.NEVER : time;
    JsonNode report = run.createReport();
    assertFindings(report, "lost");
    assertThat(report.at("/examples/lost/0/device").asText()).isEqualTo("d4");
  }

  /**
   * Only the author and its holders, devices 0 to 3, and possibly device 4 have the post. The phone
   * can reach the holders for its first 4 s, so its catch-up is never exempt.
   */
  private static ScriptedRun createRunWithHoldersDown(
      Event.@Nullable Disk returningDisk, boolean hasOtherCopy) {
    WorkloadBuilder builder = ScriptedRun.createBuilder().addPost(toMicros(10), 2, CHANNEL, SIZE);
    builder.addOnline(toMicros(11), 5, Event.Disk.INTACT);
    IntStream.range(0, 4)
        .forEach(
            device ->
                builder.addEvent(new Event.Offline(toMicros(15), device, Event.OfflineMode.KILL)));
    if (returningDisk != null) {
      builder.addOnline(toMicros(100), 0, returningDisk);
    }
    ScriptedRun run = new ScriptedRun(builder.build());
    run.deliveryRule =
        (device, index, time) ->
            index == 100 && (device == 5 || (device == 4 && !hasOtherCopy)) ? Micros.NEVER : time;
    return run;
  }

  @Test
  void exemptsMessageWhoseHoldersNeverReturn() {
    assertFindings(
        createRunWithHoldersDown(null, false).createReport(),
        "no_reachable_holder",
        "incomplete_after_60_s");
  }

  @Test
  void expectsTheMessageFromOneHolderThatReturnsWithItsDisk() {
    assertFindings(
        createRunWithHoldersDown(Event.Disk.INTACT, false).createReport(),
        "incomplete_after_60_s",
        "lost");
  }

  @Test
  void expectsNothingFromAHolderThatReturnsWithoutItsDisk() {
    JsonNode lost =
        createRunWithHoldersDown(Event.Disk.EMPTY, false).createReport().at("/examples/lost");
    assertThat(lost.findValuesAsText("device"))
        .as("the holder itself never fetches the history")
        .containsExactly("d0");
  }

  @Test
  void expectsTheMessageFromAFollowerThatIsNoListedHolder() {
    assertFindings(
        createRunWithHoldersDown(null, true).createReport(), "incomplete_after_60_s", "lost");
  }

  @Test
  void doesNotBlameAFollowerWhoseDownlinkCannotCarryTheLiveTraffic() {
    WorkloadBuilder builder = ScriptedRun.createBuilder().addPost(toMicros(10), 2, CHANNEL, 65_536);
    builder.addEvent(new Event.LinkChange(toMicros(10), 4, new AccessLink(0.003, 1, 0, 0)));
    ScriptedRun run = new ScriptedRun(builder.build());

    run.deliveryRule = (device, index, time) -> device == 4 ? Micros.NEVER : time;
    assertFindings(run.createReport(), "saturated_follower");

    run.addStep(190, 4, observer -> observer.onCaughtUpChanged(toMicros(190), CHANNEL, true));
    assertFindings(run.createReport(), "lost");
  }

  /**
   * The link carries 180 kB in 60 s. 80% of what 1.5 times the live bytes leave is 101 kB at 35.8
   * kB.
   */
  @ParameterizedTest
  @CsvSource({"35000, incomplete_after_60_s", "36000, downlink_capacity"})
  void deductsLiveTrafficFromTheDownlink(int liveBytes, String expected) {
    WorkloadBuilder builder =
        addPostAndReturn(
            ScriptedRun.createBuilder(AccessLink.IDEAL, new AccessLink(0.024, 1, 0, 0)));
    ScriptedRun run = new ScriptedRun(builder.addPost(toMicros(30), 2, CHANNEL, liveBytes).build());
    run.deliveryRule = (device, index, time) -> device == 5 ? toMicros(90) : time;
    assertFindings(run.createReport(), expected);
  }

  @Test
  void findsLossAfterASaturatedDownlinkHasRecovered() {
    WorkloadBuilder builder = ScriptedRun.createBuilder().addPost(toMicros(10), 2, CHANNEL, 65_536);
    builder.addEvent(new Event.LinkChange(toMicros(10), 4, new AccessLink(0.003, 1, 0, 0)));
    builder.addEvent(new Event.LinkChange(toMicros(100), 4, AccessLink.IDEAL));
    ScriptedRun run = new ScriptedRun(builder.build());
    run.deliveryRule = (device, index, time) -> device == 4 ? Micros.NEVER : time;
    assertFindings(run.createReport(), "lost");
  }

  @Test
  void exemptsCatchUpThatNeverHasAHolder() {
    WorkloadBuilder builder = ScriptedRun.createBuilder();
    IntStream.range(0, 5)
        .forEach(
            device ->
                builder.addEvent(new Event.Offline(toMicros(15), device, Event.OfflineMode.KILL)));
    ScriptedRun run =
        new ScriptedRun(builder.addOnline(toMicros(20), 5, Event.Disk.INTACT).build());
    run.deliveryRule = (device, index, time) -> Micros.NEVER;
    JsonNode report = run.createReport();
    assertFindings(report, "no_reachable_holder");
    assertThat(report.at("/examples/no_reachable_holder/0/t").asDouble()).isEqualTo(80);
  }

  /** The phone returns at 20 s, and is cut off between each pair of {@code partitionSeconds}. */
  private static JsonNode checkPartitionedPhone(double deliverySeconds, int... partitionSeconds) {
    WorkloadBuilder builder =
        ScriptedRun.createBuilder().addOnline(toMicros(20), 5, Event.Disk.INTACT);
    for (int index = 0; index < partitionSeconds.length; index += 2) {
      builder.addEvent(new Event.Partition(toMicros(partitionSeconds[index]), List.of(List.of(5))));
      builder.addEvent(new Event.Heal(toMicros(partitionSeconds[index + 1])));
    }
    ScriptedRun run = new ScriptedRun(builder.build());
    run.deliveryRule = (device, index, time) -> toMicros(deliverySeconds);
    return run.createReport();
  }

  @Test
  void postponesTheDeadlineTo30SecondsAfterALateRoute() {
    assertFindings(checkPartitionedPhone(107.9, 20, 78), "no_route", "partly_reachable_holder");

    JsonNode report = checkPartitionedPhone(108.1, 20, 78);
    assertFindings(report, "no_route", "incomplete_after_60_s");
    assertThat(report.at("/examples/incomplete_after_60_s/0/t").asDouble()).isEqualTo(108);
  }

  @Test
  void checksASessionWhoseFirstRouteComesAfter60Seconds() {
    assertFindings(checkPartitionedPhone(129.9, 20, 100), "no_route", "no_reachable_holder");
    assertFindings(checkPartitionedPhone(130.1, 20, 100), "no_route", "incomplete_after_60_s");
  }

  @Test
  void keepsTheDeadlineAfter30ConsecutiveReachableSeconds() {
    assertFindings(checkPartitionedPhone(80.1, 20, 50), "no_route", "incomplete_after_60_s");
    assertFindings(checkPartitionedPhone(101, 50, 100), "no_route", "incomplete_after_60_s");
  }

  @Test
  void postponesTheDeadlineByNoMoreThanTheUnreachableTime() {
    assertFindings(
        checkPartitionedPhone(83.9, 40, 42, 65, 67), "no_route", "partly_reachable_holder");
    assertFindings(
        checkPartitionedPhone(84.1, 40, 42, 65, 67), "no_route", "incomplete_after_60_s");
  }

  /**
   * The phone returns at 20 s and catches up at 85 s. Its only holder is d1, from {@code
   * returnSeconds}.
   */
  private static JsonNode checkReturningHolder(double returnSeconds) {
    WorkloadBuilder builder =
        ScriptedRun.createBuilder(AccessLink.IDEAL, new AccessLink(50, 10, 25, 0));
    IntStream.range(0, 5)
        .forEach(
            device ->
                builder.addEvent(new Event.Offline(toMicros(5), device, Event.OfflineMode.KILL)));
    builder
        .addOnline(toMicros(10), 0, Event.Disk.EMPTY)
        .addOnline(toMicros(20), 5, Event.Disk.INTACT);
    ScriptedRun run =
        new ScriptedRun(builder.addOnline(toMicros(returnSeconds), 1, Event.Disk.INTACT).build());
    run.deliveryRule = (device, index, time) -> toMicros(85);
    return run.createReport().at("/examples");
  }

  @Test
  void keepsTheDeadlineOfAConnectedFollowerWhoseHolderReturnsLate() {
    assertThat(checkReturningHolder(75).path("incomplete_after_60_s").findValuesAsText("device"))
        .contains("d5");
  }

  @Test
  void postponesTheDeadlineIfTheHolderIsLinkedTooLateForARequest() {
    JsonNode examples = checkReturningHolder(78);

    assertThat(examples.path("incomplete_after_60_s").findValuesAsText("device"))
        .doesNotContain("d5");
    assertThat(examples.path("partly_reachable_holder").findValuesAsText("device")).contains("d5");
  }

  /** The phone returns at 50 s and receives nothing. Its only holder, d1, is killed at 55 s. */
  @ParameterizedTest
  @CsvSource({"49, 54.9, false", "49, 51, true", "21, 54.9, false", "20, 54.9, true"})
  void countsAHolderThatReturnedInThe30SecondsBeforeASessionFromItsFirstLink(
      double returnSeconds, double linkSeconds, boolean isViolation) {
    WorkloadBuilder builder =
        ScriptedRun.createBuilder(AccessLink.IDEAL, new AccessLink(50, 10, 25, 0));
    for (int device = 0; device < 5; device++) {
      builder.addEvent(new Event.Offline(toMicros(5), device, Event.OfflineMode.KILL));
    }
    builder
        .addOnline(toMicros(10), 0, Event.Disk.EMPTY)
        .addOnline(toMicros(returnSeconds), 1, Event.Disk.INTACT)
        .addOnline(toMicros(50), 5, Event.Disk.INTACT)
        .addEvent(new Event.Offline(toMicros(55), 1, Event.OfflineMode.KILL));
    ScriptedRun run = new ScriptedRun(builder.build());
    run.deliveryRule = (device, index, time) -> Micros.NEVER;
    run.linkRule =
        (device, peer, seconds, isPossible) ->
            isPossible && (seconds < 5 || seconds >= linkSeconds || (device != 1 && peer != 1));

    assertThat(
            run.createReport()
                .at("/examples/incomplete_after_60_s")
                .findValuesAsText("device")
                .contains("d5"))
        .isEqualTo(isViolation);
  }

  @Test
  void doesNotExemptASmallBacklogBesideALargeOne() {
    WorkloadBuilder builder =
        ScriptedRun.createBuilder(SLOW_LINK, AccessLink.IDEAL)
            .addEvent(new Event.Offline(toMicros(5), 4, Event.OfflineMode.KILL));
    addPostAndReturn(builder).addOnline(toMicros(20), 4, Event.Disk.INTACT);
    ScriptedRun run = new ScriptedRun(builder.build());
    run.deliveryRule = (device, index, time) -> device >= 4 ? toMicros(90) : time;
    JsonNode report = run.createReport();
    assertFindings(report, "uplink_capacity", "incomplete_after_60_s");
    assertThat(report.at("/examples/incomplete_after_60_s").findValuesAsText("device"))
        .containsExactly("d4");
  }

  @Test
  void treatsAnOutageAsAKillAndAReturn() {
    ScriptedRun run =
        new ScriptedRun(
            ScriptedRun.createBuilder().addPost(toMicros(10), 2, CHANNEL, SIZE).build());
    run.outages = List.of(new Outage(4, toMicros(5), toMicros(100)));
    JsonNode report = run.createReport();
    assertFindings(report);
    assertThat(report.at("/catch_up_s/max").asDouble()).isEqualTo(2);
  }
}
