package io.balticrelay.testbed.histories;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The quick set. {@code scripts/run_histories.sh} runs others, and traces a seed that fails. */
class RandomHistoryTest {
  static LongStream listSeeds() {
    // In 12_172_091, a reader needs the floor of the message that replaces a released retry.
    // In 88_400_530 and 88_500_372, pruned history returns after a successor in another channel.
    // In 88_700_280, a feed forks above the floor of the other branch's holders.
    // The higher seeds have disk faults; journal/decisions/random-histories.md has their fixed
    // bugs.
    return LongStream.concat(
        LongStream.rangeClosed(1, 24),
        LongStream.of(
            12_172_091,
            88_400_530,
            88_500_372,
            88_700_280,
            1_000_000_002_033L,
            1_000_000_002_141L,
            1_000_000_002_190L,
            1_000_000_004_577L,
            1_000_000_005_163L,
            1_000_000_008_149L,
            // These have power losses.
            2_000_000_000_002L,
            2_000_000_000_006L,
            // These have attachments.
            4_000_000_000_001L,
            4_000_000_000_002L,
            4_000_000_000_035L));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void historyKeepsThePromises(long seed) throws IOException {
    RandomHistory.Result result = RandomHistory.runHistory(seed, null);

    assertThat(result.violations()).as("seed %d with %s", seed, result.features()).isEmpty();
    assertThat(result.savedCount()).isPositive();
    assertThat(result.deliveryCount()).isGreaterThan(result.savedCount());
  }

  @ParameterizedTest(name = "seed {0}: {1}")
  @CsvFileSource(resources = "/earlier-failing-histories.csv")
  @EnabledIfSystemProperty(named = "baltic.slowHistories", matches = "true")
  void historyOfAnEarlierFailureKeepsThePromises(long seed, String earlierViolation)
      throws IOException {
    assertThat(RandomHistory.runHistory(seed, null).violations())
        .as("violations; earlier: %s", earlierViolation)
        .isEmpty();
  }

  @Test
  void seedDeterminesTheHistory() throws IOException {
    assertThat(RandomHistory.runHistory(5, null)).isEqualTo(RandomHistory.runHistory(5, null));
  }
}
