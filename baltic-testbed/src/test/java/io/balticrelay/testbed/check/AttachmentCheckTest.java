package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ReportAssertions.assertFindings;
import static io.balticrelay.testbed.check.ScriptedRun.CHANNEL;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import org.junit.jupiter.api.Test;

/** Device 1 puts an attachment at 10 s. Device 4 opens it then, and has its post at 20 s. */
class AttachmentCheckTest {
  private final WorkloadBuilder builder =
      ScriptedRun.createBuilder()
          .addPut(toMicros(10), 1, CHANNEL, 300_000)
          .addPost(toMicros(10), 1, CHANNEL, ScriptedRun.SIZE)
          .addOpen(toMicros(10), 4, 0);

  private JsonNode createReport(OpenOutcome outcome, double endSeconds, int... holders) {
    Workload workload = builder.build();
    long postId = ((Event.Put) workload.getEvents().get(0)).postId();
    ScriptedRun run = new ScriptedRun(workload);
    run.addStep(11, 1, observer -> observer.onAttachmentSaved(toMicros(11), postId, holders));
    run.addStep(20, 4, observer -> observer.onReferenceRead(toMicros(20), postId, ""));
    run.addStep(
        endSeconds,
        4,
        observer -> observer.onAttachmentOpened(toMicros(endSeconds), postId, outcome));
    return run.createReport();
  }

  @Test
  void measuresAnOpenFromTheArrivalOfItsPost() {
    JsonNode report = createReport(OpenOutcome.INTACT, 20.5, 0, 2, 3);

    assertFindings(report);
    assertThat(report.at("/attachment_save_ms/max").asInt()).isEqualTo(1_000);
    assertThat(report.at("/attachment_open_ms/max").asInt()).isEqualTo(500);
    assertThat(report.get("unopened_attachment_count").asInt()).isZero();
  }

  @Test
  void findsWrongBytes() {
    assertFindings(createReport(OpenOutcome.CORRUPT, 21, 0, 2, 3), "corrupt");
  }

  @Test
  void findsReceiptThatCountsTheAuthor() {
    assertFindings(createReport(OpenOutcome.INTACT, 21, 0, 1, 2), "lost");
  }

  @Test
  void findsTimeoutWhileOneHolderIsReachable() {
    killDevices(2, 3);

    assertFindings(createReport(OpenOutcome.TIMED_OUT, 80, 0, 2, 3), "lost");
  }

  @Test
  void onlyCountsTimeoutWithoutAReachableHolder() {
    killDevices(2, 3);

    JsonNode report = createReport(OpenOutcome.TIMED_OUT, 80, 2, 3, 5);

    assertFindings(report);
    assertThat(report.get("unopened_attachment_count").asInt()).isOne();
  }

  private void killDevices(int... devices) {
    for (int device : devices) {
      builder.addEvent(new Event.Offline(toMicros(15), device, Event.OfflineMode.KILL));
    }
  }
}
