package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the NAT mappings of this device's birthday punches, since a full NAT drops the new flows
 * of every application. Invariant: a lease or a charge succeeds only if the leased and the consumed
 * mappings then stay within both limits of its priority.
 */
final class MappingBudget {
  // Linux keeps an unanswered mapping for 30 s. RFC 4787, REQ-5, recommends five minutes.
  private static final int SHORT_TERM_MILLIS = 31_000;
  private static final int LONG_TERM_MILLIS = 301_000;

  private record Charge(long timeMillis, int mappingCount) {}

  private final Scheduler scheduler;
  private final BooleanSupplier isSymmetric;
  private final List<Charge> charges = new ArrayList<>();
  private int leasedCount;
  private long wallOffsetMillis = Long.MIN_VALUE;

  MappingBudget(Scheduler scheduler, BooleanSupplier isSymmetric) {
    this.isSymmetric = isSymmetric;
    this.scheduler = scheduler;
  }

  /** Never runs backwards, and counts a suspension, which stops the monotonic clock but no NAT. */
  private long getTimeMillis() {
    long monotonicMillis = scheduler.getTimeMillis();
    wallOffsetMillis = Math.max(wallOffsetMillis, scheduler.getWallTimeMillis() - monotonicMillis);
    return monotonicMillis + wallOffsetMillis;
  }

  @Nullable Lease tryLease(int mappingCount, LinkPriority priority) {
    return canAdd(mappingCount, priority) ? new Lease(mappingCount, priority) : null;
  }

  boolean canAdd(int mappingCount, LinkPriority priority) {
    long nowMillis = getTimeMillis();
    charges.removeIf(charge -> charge.timeMillis() + LONG_TERM_MILLIS <= nowMillis);
    int shortCount = leasedCount + mappingCount;
    int longCount = shortCount;
    for (Charge charge : charges) {
      shortCount += charge.timeMillis() + SHORT_TERM_MILLIS > nowMillis ? charge.mappingCount() : 0;
      longCount += charge.mappingCount();
    }
    int longLimit =
        isSymmetric.getAsBoolean() ? priority.longTermLimit : priority.coneLongTermLimit;
    return mappingCount == 0 || (shortCount <= priority.shortTermLimit && longCount <= longLimit);
  }

  /** Reserved mappings. A punch may consume more while its priority has room. */
  final class Lease implements MappingLease {
    private final LinkPriority priority;
    private int reservedCount;
    private boolean isReleased;

    private Lease(int reservedCount, LinkPriority priority) {
      this.priority = priority;
      this.reservedCount = reservedCount;
      leasedCount += reservedCount;
    }

    @Override
    public boolean tryConsume(int mappingCount) {
      int coveredCount = Math.min(mappingCount, reservedCount);
      if (isReleased || !canAdd(mappingCount - coveredCount, priority)) {
        return false;
      }
      reservedCount -= coveredCount;
      leasedCount -= coveredCount;
      return charges.add(new Charge(getTimeMillis(), mappingCount));
    }

    @Override
    public void release() {
      isReleased = true;
      leasedCount -= reservedCount;
      reservedCount = 0;
    }
  }
}
