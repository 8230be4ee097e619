package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs each benchmark at a small size. It checks the results' shape, and no time. */
class BenchIT {
  @TempDir Path directory;

  @Test
  void catchUpVerifiesEveryRun() throws Exception {
    JsonNode result = runBenchmark("catch-up", "--warm", "--runs", "2");
    assertThat(result.path("seconds").isNumber()).isTrue();
    assertThat(result.path("results").findValuesAsText("verifiedCount"))
        .containsExactly("300", "300");
  }

  @Test
  void catchUpStartsWithHeldMessagesAndChecksStatus() throws Exception {
    JsonNode result = runBenchmark("catch-up", "--held-messages", "50", "--check-status");
    assertThat(result.path("verifiedCount").asInt()).isEqualTo(350);
  }

  @Test
  void apiReportsEveryInterface() throws Exception {
    JsonNode result = runBenchmark("api", "--posts", "5");
    for (String name : List.of("library", "http", "cli")) {
      assertThat(result.path(name).fieldNames())
          .toIterable()
          .contains("readsPerSecond", "postsPerSecond");
    }
  }

  @Test
  void storeVerifiesCopy() throws Exception {
    assertThat(runBenchmark("store").path("verifiedCount").asInt()).isEqualTo(300);
  }

  @Test
  void agedStoreVerifiesEachCatchUp() throws Exception {
    assertThat(
            runBenchmark("aged-store", "--old-messages", "0,6000")
                .findValuesAsText("verifiedCount"))
        .containsExactly("300", "300");
  }

  private JsonNode runBenchmark(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of("bench"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--messages", "300", "--authors", "20"));
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      return TestClient.parseJson(fleet.runSuccessfully(command.toArray(String[]::new)));
    }
  }
}
