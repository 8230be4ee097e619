package io.balticrelay.protocol.signaling;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class MappingBudgetTest {
  private long nowMillis;
  private long wallOffsetMillis;
  private final MappingBudget budget =
      new MappingBudget(
          new Scheduler() {
            @Override
            public long getTimeMillis() {
              return nowMillis;
            }

            @Override
            public long getWallTimeMillis() {
              return nowMillis + wallOffsetMillis;
            }

            @Override
            public Timer schedule(long delayMillis, Runnable task) {
              throw new AssertionError("the budget has no timer");
            }
          },
          () -> true);

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsOnePunchForEachHigherPriority(long seed) {
    Random random = new Random(seed);
    LinkPriority lower = seed % 2 == 0 ? LinkPriority.UPGRADE : LinkPriority.CATCH_UP;
    List<MappingLease> leases = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      nowMillis += random.nextInt(2000);
      int mappingCount = 1 + random.nextInt(300);
      MappingLease lease = budget.tryLease(mappingCount, lower);
      if (lease != null) {
        leases.add(lease);
      } else if (!leases.isEmpty() && random.nextBoolean()) {
        leases.get(random.nextInt(leases.size())).tryConsume(mappingCount);
      } else if (!leases.isEmpty()) {
        leases.remove(random.nextInt(leases.size())).release();
      }
      assertThat(budget.canAdd(256, LinkPriority.ISOLATED)).isTrue();
      assertThat(lower == LinkPriority.CATCH_UP || budget.canAdd(192, LinkPriority.CATCH_UP))
          .isTrue();
    }

    leases.forEach(MappingLease::release);
    nowMillis += 301_000;
    assertThat(budget.canAdd(640, LinkPriority.CATCH_UP)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 290000, false", "0, 310000, true", "310000, -3600000, true"})
  void expiresMappingsDuringASuspensionAndDespiteAClockStep(
      long runningMillis, long wallStepMillis, boolean isExpired) {
    budget.tryLease(640, LinkPriority.CATCH_UP).tryConsume(640);

    nowMillis += runningMillis;
    wallOffsetMillis += wallStepMillis;

    assertThat(budget.canAdd(640, LinkPriority.CATCH_UP)).isEqualTo(isExpired);
  }

  @Test
  void coversItsReservationWhateverOthersConsume() {
    MappingLease upgrade = budget.tryLease(256, LinkPriority.UPGRADE);
    MappingLease isolated = budget.tryLease(96, LinkPriority.ISOLATED);

    assertThat(isolated.tryConsume(641)).isFalse();
    assertThat(isolated.tryConsume(640)).isTrue();
    assertThat(upgrade.tryConsume(256)).isTrue();
    assertThat(upgrade.tryConsume(1)).isFalse();
  }
}
