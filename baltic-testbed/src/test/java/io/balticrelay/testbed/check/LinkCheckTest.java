package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LinkCheckTest {
  private final WorkloadBuilder builder = ScriptedRun.createBuilder();

  /** Devices 3 and 4 are linked only to each other from {@code from} to {@code to} seconds. */
  private ScriptedRun createRunWithIsland(int from, int to) {
    ScriptedRun run = new ScriptedRun(builder.build());
    run.linkRule =
        (device, peer, seconds, isPossible) ->
            isPossible && (seconds < from || seconds >= to || (device >= 3) == (peer >= 3));
    return run;
  }

  private void addPartition(int from, int to) {
    builder
        .addEvent(new Event.Partition(toMicros(from), List.of(List.of(3, 4))))
        .addEvent(new Event.Heal(toMicros(to)));
  }

  @Test
  void findsIslandOnlyAfter30Seconds() {
    assertFindings(createRunWithIsland(10, 39).createReport());
    JsonNode report = createRunWithIsland(10, 41).createReport();
    assertFindings(report, "isolated_over_30_s");
    assertThat(report.at("/examples/isolated_over_30_s").findValuesAsText("device"))
        .containsExactly("d3", "d4");
  }

  @Test
  void findsMemberThatIsCutOffFromItsChannelOnly() {
    ScriptedRun run = new ScriptedRun(builder.build());
    run.sharesChannel = (device, peer) -> device != 4;
    JsonNode report = run.createReport();
    assertFindings(report, "isolated_over_30_s");
    assertThat(report.at("/examples/isolated_over_30_s/0/channel").asText()).isEqualTo("crew");
  }

  @Test
  void connectsAChannelThroughAReplica() {
    ScriptedRun run =
        new ScriptedRun(builder.addEvent(new Event.Unfollow(0, 0, ScriptedRun.CHANNEL)).build());
    run.sharesChannel = (device, peer) -> device == 0 || peer == 0;
    assertFindings(run.createReport());
  }

  @Test
  void startsTheClockAtTheFaultAndNotAtItsDetection() {
    ScriptedRun run =
        new ScriptedRun(
            builder.addEvent(new Event.Offline(toMicros(10), 3, Event.OfflineMode.KILL)).build());
    run.linkRule =
        (device, peer, seconds, isPossible) -> {
          if (device != 4 && peer != 4) {
            return isPossible;
          }
          return (device == 3 || peer == 3) ? seconds < 25 : isPossible && seconds >= 41;
        };
    assertThat(run.createReport().at("/isolation_s/max").asDouble()).isBetween(31.0, 31.25);
  }

  @Test
  void exemptsAPartitionAndRestartsTheClockAtItsEnd() {
    addPartition(10, 100);
    assertFindings(createRunWithIsland(11, 129).createReport(), "no_route");
    assertFindings(createRunWithIsland(11, 131).createReport(), "no_route", "isolated_over_30_s");
  }

  @Test
  void exemptsAnIslandWhileEveryContactIsDown() {
    builder.addEvent(new Event.Offline(toMicros(5), 0, Event.OfflineMode.KILL));
    assertFindings(createRunWithIsland(10, 200).createReport(), "no_route");
  }

  @Test
  void exemptsAnIslandThatCannotKnowTheContactsNewAddress() {
    builder.addEvent(new Event.Rebind(toMicros(20), 0));
    assertFindings(createRunWithIsland(10, 200).createReport(), "no_route");
    assertFindings(createRunWithIsland(50, 200).createReport(), "isolated_over_30_s");
  }

  @Test
  void findsThatARebindBrokeALinkWhoseChannelsChangedAfterwards() {
    ScriptedRun run = new ScriptedRun(builder.addEvent(new Event.Rebind(toMicros(10), 4)).build());
    run.linkRule =
        (device, peer, seconds, isPossible) ->
            isPossible && ((device != 4 && peer != 4) || seconds < 22 || seconds >= 45);
    run.addStep(
        11, 4, observer -> observer.onLinkUp(toMicros(11), 3, new int[] {ScriptedRun.CHANNEL, 1}));

    assertFindings(run.createReport(), "isolated_over_30_s");
  }

  @ParameterizedTest
  @CsvSource({"11.5, true", "15, false"})
  void countsALinkThatReplacesAnotherAfterARebindOnlyIfItCarriesALaterFrame(
      double frameSeconds, boolean isBroken) {
    ScriptedRun run = new ScriptedRun(builder.addEvent(new Event.Rebind(toMicros(10), 4)).build());
    run.linkRule =
        (device, peer, seconds, isPossible) ->
            isPossible && ((device != 4 && peer != 4) || seconds < 22 || seconds >= 45);
    run.addStep(11, 4, observer -> observer.onLinkDown(toMicros(11), 3));
    run.addStep(
        11, 4, observer -> observer.onLinkUp(toMicros(11), 3, new int[] {ScriptedRun.CHANNEL}));
    run.addStep(frameSeconds, 4, observer -> observer.onFramesReceived(toMicros(frameSeconds), 3));

    assertThat(run.createReport().at("/violations/isolated_over_30_s").asInt())
        .isEqualTo(isBroken ? 1 : 0);
  }

  @Test
  void exemptsAPausedMember() {
    builder.addEvent(new Event.Pause(toMicros(10), 4)).addEvent(new Event.Resume(toMicros(100), 4));
    JsonNode report = new ScriptedRun(builder.build()).createReport();
    assertFindings(report, "paused_member");
    assertThat(report.at("/exemptions/paused_member").asLong()).isEqualTo(1);
  }

  @Test
  void findsLinkThatOnlyOneEndReports() {
    ScriptedRun run = new ScriptedRun(builder.build());
    run.linkRule = (device, peer, seconds, isPossible) -> isPossible && !(device == 1 && peer == 2);
    JsonNode report = run.createReport();
    assertFindings(report, "half_done");
    assertThat(report.at("/examples/half_done").findValuesAsText("device")).containsExactly("d2");
  }

  @Test
  void findsHandshakeThatStaysPending() {
    ScriptedRun run = new ScriptedRun(builder.build());
    IntStream.range(1, 200)
        .forEach(
            second -> {
              run.addStep(
                  second,
                  1,
                  observer -> observer.onSample(toMicros(second), second > 100 ? 1 : 0, 0, 0, 0));
              run.addStep(
                  second, 2, observer -> observer.onSample(toMicros(second), second % 20, 0, 0, 0));
            });
    assertThat(run.createReport().at("/examples/half_done").findValuesAsText("device"))
        .containsExactly("d1");
  }

  @Test
  void countsUnticketedLink() {
    ScriptedRun run = new ScriptedRun(builder.build());
    run.addStep(1, 1, observer -> observer.onUnticketedLink(toMicros(1), 2));
    assertFindings(run.createReport(), "unticketed_link");
  }

  @Test
  void measuresTheOverlayOfARing() {
    ScriptedRun run = new ScriptedRun(builder.build());
    run.linkRule =
        (device, peer, seconds, isPossible) -> isPossible && Math.abs(device - peer) % 3 == 1;
    JsonNode sample = run.createReport().at("/timeline/1");
    assertThat(List.of("mean_degree", "mean_path", "clustering"))
        .map(key -> sample.path(key).asDouble())
        .containsExactly(2.0, 1.5, 0.0);
  }

  @Test
  void expectsRelayedLinksAcrossAPartialPartition() {
    builder.addEvent(
        new Event.Partition(toMicros(10), List.of(List.of(1, 2), List.of(3, 4)), true));
    builder.addEvent(new Event.Unfollow(toMicros(10), 0, ScriptedRun.CHANNEL));
    for (int relaySeconds : List.of(39, 41)) {
      ScriptedRun run = new ScriptedRun(builder.build());
      run.sharesChannel = (device, peer) -> device != 0 && peer != 0;
      run.linkRule =
          (device, peer, seconds, isPossible) ->
              isPossible
                  || (Math.max(device, peer) < 5 && (seconds < 25 || seconds >= relaySeconds));
      assertThat(run.createReport().at("/violations/isolated_over_30_s").asInt())
          .isEqualTo(relaySeconds > 40 ? 2 : 0);
    }
  }
}
