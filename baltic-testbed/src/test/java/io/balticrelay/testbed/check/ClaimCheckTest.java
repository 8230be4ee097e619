package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static io.balticrelay.testbed.check.ScriptedRun.CHANNEL;
import static io.balticrelay.testbed.check.ScriptedRun.SIZE;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The phone, device 5, returns at 20 s and lacks the history. */
class ClaimCheckTest {
  private static final int PHONE = 5;
  private final WorkloadBuilder builder =
      ScriptedRun.createBuilder().addOnline(toMicros(20), PHONE, Event.Disk.INTACT);

  /** The phone's {@code caughtUp} changes at each of {@code changeSeconds}, first to true. */
  private ScriptedRun createRun(double deliverySeconds, double... changeSeconds) {
    ScriptedRun run = new ScriptedRun(builder.build());
    run.manualClaimDevices = Set.of(PHONE);
    run.deliveryRule = (device, index, time) -> device == PHONE ? toMicros(deliverySeconds) : time;
    IntStream.range(0, changeSeconds.length)
        .forEach(
            index ->
                run.addStep(
                    changeSeconds[index],
                    PHONE,
                    observer ->
                        observer.onCaughtUpChanged(
                            toMicros(changeSeconds[index]), CHANNEL, index % 2 == 0)));
    return run;
  }

  @Test
  void findsClaimOnceAMissingMessageWasWithinReachFor30Seconds() {
    assertFindings(createRun(49.9, 22).createReport());
    assertFindings(createRun(50.1, 22).createReport(), "false_caught_up");
  }

  @ParameterizedTest
  @CsvSource({"22.9, 0", "23.1, 1"})
  void countsClaimThatPrecedesTheBacklogByOverOneSecond(double deliverySeconds, int expectedCount) {
    assertThat(
            createRun(deliverySeconds, 22)
                .createReport()
                .path("premature_caught_up_count")
                .asInt(-1))
        .isEqualTo(expectedCount);
  }

  @Test
  void acceptsClaimThatIsWithdrawnInTime() {
    assertFindings(createRun(70, 22, 49, 70).createReport());
  }

  @Test
  void findsShortClaimAfterAWithdrawal() {
    assertFindings(createRun(70, 22, 49, 60, 60.01, 70).createReport(), "false_caught_up");
  }

  @Test
  void findsClaimThatOutlastsTheLastLink() {
    builder.addEvent(new Event.Offline(toMicros(100), PHONE, Event.OfflineMode.GRACEFUL));
    assertFindings(createRun(22, 22, 100.5).createReport());
    assertFindings(createRun(22, 22, 102).createReport(), "false_caught_up");
  }

  @Test
  void endsAClaimAtAKill() {
    builder.addEvent(new Event.Offline(toMicros(100), PHONE, Event.OfflineMode.KILL));
    assertFindings(createRun(22, 22).createReport());
  }

  @ParameterizedTest
  @CsvSource({"104, true, 0", "106, true, 1", "106, false, 0"})
  void findsClaimInTheFirstStatusAfterAWakeUp(
      int wakeSeconds, boolean isCaughtUp, int expectedCount) {
    builder
        .addEvent(new Event.Offline(toMicros(100), PHONE, Event.OfflineMode.SUSPEND))
        .addOnline(toMicros(wakeSeconds), PHONE, Event.Disk.INTACT);
    ScriptedRun run = createRun(22, 22);
    run.addStep(
        wakeSeconds,
        PHONE,
        observer -> observer.onFirstStatus(toMicros(wakeSeconds), CHANNEL, isCaughtUp));
    assertThat(run.createReport().at("/violations/false_caught_up").asInt())
        .isEqualTo(expectedCount);
  }

  @Test
  void expectsAClaimWithin30SecondsOfCompletion() {
    assertFindings(createRun(40, 69.9).createReport());
    assertFindings(createRun(40, 70.1).createReport(), "caught_up_overdue");
    assertFindings(createRun(40, 40, 100, 131).createReport(), "caught_up_overdue");
  }

  @Test
  void expectsNoClaimWithoutARoute() {
    builder.addEvent(new Event.Partition(toMicros(100), List.of(List.of(PHONE))));
    assertFindings(createRun(22, 22, 101).createReport(), "no_route");
  }

  @Test
  void findsStoredPostThatIsNeverSaved() {
    Workload workload = builder.addPost(toMicros(139), 2, CHANNEL, SIZE).build();
    ScriptedRun run = new ScriptedRun(workload);
    run.isSaved = index -> false;
    run.addStep(
        139,
        2,
        observer ->
            observer.onPostStored(toMicros(139), workload.getMessages(CHANNEL).getPostId(100)));
    assertFindings(run.createReport(), "saving_stalled");
  }
}
