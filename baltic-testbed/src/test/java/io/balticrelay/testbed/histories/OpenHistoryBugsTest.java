package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.balticrelay.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds whose failures have no fix. {@code scripts/run_histories.sh SEED} traces one. */
class OpenHistoryBugsTest {
  /** In real time. Only an endless loop or a deadlock takes this long. */
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvSource({"3000043000792, unsaved", "5000000300058, unsaved"})
  @ExpectedFailure(
      bug = "a random history breaks a promise",
      failurePattern = "but was: .\"unsaved\"=")
  void historyKeepsThePromises(long seed, String knownViolation) {
    assertNoViolation(seed, knownViolation);
  }

  @Test
  @ExpectedFailure(
      bug = "a complete private channel stays UNKNOWN",
      failurePattern = "never_current.=")
  void completeChannelBecomesCurrent() {
    assertNoViolation(5000000300064L, "never_current");
  }

  @Test
  @ExpectedFailure(
      bug = "a page call takes over 20 s",
      failurePattern = "a call has not ended in 20000 ms")
  void pageCallEnds() {
    assertNoViolation(5000000300102L, "exception");
  }

  private static void assertNoViolation(long seed, String knownViolation) {
    assertThat(
            assertTimeoutPreemptively(SEED_TIMEOUT, () -> RandomHistory.runHistory(seed, null))
                .violations())
        .as("violations; known: %s", knownViolation)
        .isEmpty();
  }
}
