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
            public Cancellable schedule(long delayMillis, Runnable task) {
              throw new AssertionError("the budget has no timer");
            }
          });

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsRoomForAnUrgentPunch(long seed) {
    Random random = new Random(seed);
    List<MappingLease> leases = new ArrayList<>();
    for (int step = 0; step < 2000; step++) {
      nowMillis += random.nextInt(2000);
      int mappingCount = 1 + random.nextInt(300);
      MappingLease lease = budget.tryLease(mappingCount, false);
      if (lease != null) {
        leases.add(lease);
      } else if (!leases.isEmpty() && random.nextBoolean()) {
        leases.get(random.nextInt(leases.size())).tryConsume(mappingCount);
      } else if (!leases.isEmpty()) {
        leases.remove(random.nextInt(leases.size())).release();
      }
      assertThat(budget.canAdd(MappingLease.PROBE_COUNT, true)).isTrue();
    }

    leases.forEach(MappingLease::release);
    nowMillis += 301_000;
    assertThat(budget.canAdd(640, true)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, 290000, false", "0, 310000, true", "310000, -3600000, true"})
  void expiresMappingsDuringASuspensionAndDespiteAClockStep(
      long runningMillis, long wallStepMillis, boolean isExpired) {
    budget.tryLease(640, true).tryConsume(640);

    nowMillis += runningMillis;
    wallOffsetMillis += wallStepMillis;

    assertThat(budget.canAdd(640, true)).isEqualTo(isExpired);
  }

  @Test
  void refundsWhatAFullNatHasRejectedAndKeepsBelowItsLimit() {
    budget.setLifetimeMillis(31_000);
    MappingLease lease = budget.tryLease(128, true);
    for (int index = 0; index < 12; index++) {
      lease.tryConsume(32);
    }

    lease.onNatFull(32);
    lease.onNatFull(64);

    assertThat(lease.tryConsume(32)).isFalse();
    nowMillis += 31_000;
    assertThat(budget.canAdd(256, true)).isTrue();
    assertThat(budget.canAdd(257, true)).isFalse();
    nowMillis += 600_000;
    assertThat(budget.canAdd(896, true)).isTrue();
  }

  @Test
  void fitsANatOf1024Mappings() {
    assertThat(budget.canAdd(896, true)).isTrue();
    assertThat(budget.canAdd(897, true)).isFalse();
  }

  @Test
  void coversItsReservationWhateverOthersConsume() {
    MappingLease upgrade = budget.tryLease(256, false);
    MappingLease urgent = budget.tryLease(96, true);

    assertThat(urgent.tryConsume(641)).isFalse();
    assertThat(urgent.tryConsume(640)).isTrue();
    assertThat(upgrade.tryConsume(256)).isTrue();
    assertThat(upgrade.tryConsume(1)).isFalse();
  }
}
