package io.balticrelay.testbed.experiment;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testbed.check.RunResult;
import io.balticrelay.testbed.simulator.Problems;
import io.balticrelay.testbed.simulator.TreeMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExperimentTest {
  private static final PaperFleet FLEET = new PaperFleet(100, 1, 1);
  private static final Map<Integer, RepairExperiment.Result> REPAIR_RESULTS = new HashMap<>();

  /** Runs each seed once, for all tests. */
  private static RepairExperiment.Result getRepairResult(int seed) {
    return REPAIR_RESULTS.computeIfAbsent(
        seed, key -> RepairExperiment.runExperiment(200, key, 1, true));
  }

  @Test
  void paperTreeIsPerfectForOneSenderAndRedundantUnderOverlap() {
    List<BroadcastExperiment.Row> rows = BroadcastExperiment.runExperiment(FLEET, TreeMode.PAPER);

    assertThat(rows).extracting(BroadcastExperiment.Row::reliability).containsOnly(1.0);
    assertThat(rows.get(0).redundancy()).isBetween(0.0, 0.02);
    assertThat(rows.get(2).redundancy()).isGreaterThan(rows.get(0).redundancy());
  }

  @Test
  void overlayHealsAfterHalfOfItFailsWithEveryContact() {
    FailureExperiment.Row row = FailureExperiment.runExperiment(FLEET, 50, true);

    assertThat(row.violations()).isEmpty();
    assertThat(row.reliabilities()).isSorted().last().matches(share -> share > 0.9);
  }

  @Test
  void pathsAndClusteringStayNearARandomGraphsAfterTenTurnovers() {
    TurnoverExperiment.Result turnover = TurnoverExperiment.runExperiment(150, 1, 1);
    RunResult result = turnover.run();
    RunResult.OverlaySample first = result.overlay().get(0);
    RunResult.OverlaySample last = result.overlay().get(result.overlay().size() - 1);

    assertThat(Problems.describeViolations(result)).isEmpty();
    assertThat(last.meanPathLength())
        .isLessThan(1.2 * TurnoverExperiment.computeRandomPathLength(last));
    assertThat(last.clustering()).isLessThan(1.5 * first.clustering());
    assertThat(turnover.shuffledOverlay().meanDegree())
        .isEqualTo(turnover.finalOverlay().meanDegree());
    assertThat(turnover.finalOverlay().clustering())
        .isNotEqualTo(turnover.shuffledOverlay().clustering())
        .isLessThan(1.2 * turnover.shuffledOverlay().clustering());
  }

  @Test
  void membersRepairFromShuffledEntriesWithEveryContactDown() {
    long totalLinkCount = 0;
    long totalShuffledCount = 0;
    for (int seed = 1; seed <= 3; seed++) {
      RepairExperiment.Result result = getRepairResult(seed);

      assertThat(result.violations()).isEmpty();
      assertThat(result.minChannelDegree()).isGreaterThanOrEqualTo(4);
      List<Long> counts = result.repairLinkCounts();
      long linkCount = counts.stream().mapToLong(count -> count).sum();
      long shuffledCount =
          counts.get(RepairExperiment.ORIGIN_COUNTERS.indexOf("links_from_shuffles"));
      assertThat(shuffledCount)
          .isGreaterThan(linkCount / 4)
          .isGreaterThan(
              counts.get(RepairExperiment.ORIGIN_COUNTERS.indexOf("links_from_neighbor_views")));
      totalLinkCount += linkCount;
      totalShuffledCount += shuffledCount;
    }
    assertThat(totalShuffledCount).isGreaterThan(totalLinkCount / 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void shufflesGiveAThirdOfEachSeedsRepairs(int seed) {
    List<Long> counts = getRepairResult(seed).repairLinkCounts();

    assertThat(counts.get(RepairExperiment.ORIGIN_COUNTERS.indexOf("links_from_shuffles")))
        .isGreaterThan(counts.stream().mapToLong(count -> count).sum() / 3);
  }
}
