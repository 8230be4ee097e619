package io.balticrelay.testbed.check;

import static io.balticrelay.testbed.check.ScriptedRun.CHANNEL;
import static io.balticrelay.testbed.check.ScriptedRun.toMicros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.balticrelay.testbed.report.Report;
import io.balticrelay.testbed.workload.Event;
import io.balticrelay.testbed.workload.Micros;
import io.balticrelay.testbed.workload.Workload;
import io.balticrelay.testbed.workload.WorkloadBuilder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardSummaryTest {
  @TempDir Path directory;

  private final Workload workload = createWorkload();
  private final ScriptedRun run = new ScriptedRun(workload);

  private static Workload createWorkload() {
    WorkloadBuilder builder = ScriptedRun.createBuilder();
    IntStream.range(0, 50)
        .forEach(second -> builder.addPost(toMicros(second), second % 3, CHANNEL, 100));
    return builder.addOnline(toMicros(60), 5, Event.Disk.INTACT).build();
  }

  @Test
  void givesTheSameReportForAnySplitAndThroughFiles() throws IOException {
    run.deliveryRule =
        (device, index, time) -> device >= 4 && index % 17 == 0 ? Micros.NEVER : time;
    run.outages = List.of(new Outage(3, toMicros(100), toMicros(110)));
    run.addStep(1, 1, observer -> observer.onCounter("graft_count", 7));
    run.addStep(1, 1, observer -> observer.onSample(toMicros(1), 0, 900, 800, 3));
    List<ShardSummary> reread = new ArrayList<>();
    for (ShardSummary summary : run.recordShards(6)) {
      summary.writeSummary(directory.resolve("summary"));
      reread.add(0, ShardSummary.readSummary(directory.resolve("summary")));
    }
    Report expected = Report.fromResult(RunChecker.checkRun(workload, run.recordShards(1)), "test");
    assertThat(expected.getViolationCount()).isPositive();
    assertThat(
            Report.fromResult(RunChecker.checkRun(workload, reread), "test")
                .getJson()
                .toPrettyString())
        .isEqualTo(expected.getJson().toPrettyString());
  }

  @Test
  void refusesAMissingOrRepeatedShard() {
    List<ShardSummary> shards = run.recordShards(2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunChecker.checkRun(workload, shards.subList(0, 1)))
        .withMessageContainingAll("missing", "d1");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunChecker.checkRun(workload, List.of(shards.get(0), shards.get(0))))
        .withMessageContaining("two summaries");
  }

  @Test
  void refusesASummaryOfAnotherWorkload() {
    Workload other = ScriptedRun.createBuilder().build();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunChecker.checkRun(other, run.recordShards(1)))
        .withMessageContaining("another workload");
  }

  @Test
  void refusesATruncatedFile() throws IOException {
    Path file = directory.resolve("summary");
    run.recordShards(1).get(0).writeSummary(file);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ShardSummary.readSummary(file))
        .withMessageContaining("not a valid shard summary");
  }
}
