package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.balticrelay.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Seeds whose failures have no fix. {@code scripts/run_histories.sh SEED} traces one. */
class OpenHistoryBugsTest {
  /** In real time. Only an endless loop or a deadlock takes this long. */
  private static final Duration SEED_TIMEOUT = Duration.ofMinutes(2);

  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvSource({"3000000000074, duplicate", "1000000008149, held_back", "88700280, held_back"})
  @ExpectedFailure("a random history breaks a promise")
  void historyKeepsThePromises(long seed, String knownViolation) {
    assertNoViolation(seed, knownViolation);
  }

  /** These seeds failed on earlier commits, and may pass only because the timing has changed. */
  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvSource({
    "1000000004250, plaintext",
    "1000000002017, order",
    "1000000002231, unsaved",
    "1000000004020, a read that waits for an unreadable log",
    "5121, duplicate",
    "8200351, order",
    "9200159, order",
    "51001167, page_duplicate",
    "77100903, order",
    "77102561, order",
    "5170708, device_order",
    "31070091, order",
    "14070867, order",
    "12170038, device_order",
    "22170685, unsaved",
    "1030, silent_pruning",
    "12072095, silent_pruning",
    "4170158, false_pruned",
    "77100262, a duplicate",
    "77100921, wrong order",
    "77102660, wrong order",
    "31070353, wrong order",
    "21070687, a repeat in history pages",
    "10080400, wrong order of history pages",
    "20070147, wrong order of history pages",
    "9070347, a false pruned error",
    "13070976, a false pruned error",
    "15080607, a false pruned error",
    "6172011, pruning without a gap",
    "7070429, pruning without a gap",
    "3174598, since omits a branch",
    "7170978, since omits a branch",
    "3070947, a skipped private message",
    "8071067, a skipped private message",
    "12172269, a skipped private message",
    "6170402, a held device stream",
    "15170138, a held device stream",
    "10170048, a false current state",
    "7171615, an unsaved post",
    "7081265, plaintext on disk",
    "3072758, not traced",
    "1000088300080, early pruning after the restore of a concurrent backup",
    "12170909, a hang"
  })
  @EnabledIfSystemProperty(named = "baltic.slowBugs", matches = "true")
  @ExpectedFailure("a random history broke a promise on an earlier commit")
  void historyOfAnEarlierFailureKeepsThePromises(long seed, String knownViolation) {
    assertNoViolation(seed, knownViolation);
  }

  private static void assertNoViolation(long seed, String knownViolation) {
    assertThat(
            assertTimeoutPreemptively(SEED_TIMEOUT, () -> RandomHistory.runHistory(seed, null))
                .violations())
        .as("violations; known: %s", knownViolation)
        .isEmpty();
  }
}
