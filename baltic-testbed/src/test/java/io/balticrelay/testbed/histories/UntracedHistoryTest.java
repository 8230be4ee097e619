package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Seeds whose failures are not traced. {@code scripts/run_histories.sh SEED} traces one. */
class UntracedHistoryTest {
  @Test
  @ExpectedFailure(bug = "the wal keeps the text of a removed post", failurePattern = "plaintext")
  void removedPostLeavesTheDisk() throws IOException {
    assertThat(RandomHistory.runHistory(5000000800294L, null).violations()).isEmpty();
  }
}
