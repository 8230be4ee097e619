package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits the NAT mappings of this device's birthday punches, since a full NAT drops the new flows
 * of every application. Invariant: a lease or a charge succeeds only if the leased and the consumed
 * mappings then stay within the limit.
 */
final class MappingBudget {
  /** RFC 4787, REQ-5, recommends that a NAT keep a mapping for five minutes. */
  static final int LIFETIME_MILLIS = 301_000;

  /**
   * Leaves an eighth of a NAT of 1,024 mappings to other flows. Half is for urgent punches only.
   */
  private static final int MAX_MAPPING_COUNT = 896;

  private record Charge(long timeMillis, int mappingCount) {}

  private final Scheduler scheduler;
  private final List<Charge> charges = new ArrayList<>();
  private int leasedCount;
  private long wallOffsetMillis = Long.MIN_VALUE;

  MappingBudget(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Never runs backwards, and counts a suspension, which stops the monotonic clock but no NAT. */
  private long getTimeMillis() {
    long monotonicMillis = scheduler.getTimeMillis();
    wallOffsetMillis = Math.max(wallOffsetMillis, scheduler.getWallTimeMillis() - monotonicMillis);
    return monotonicMillis + wallOffsetMillis;
  }

  @Nullable Lease tryLease(int mappingCount, boolean isUrgent) {
    return canAdd(mappingCount, isUrgent) ? new Lease(mappingCount, isUrgent) : null;
  }

  boolean canAdd(int mappingCount, boolean isUrgent) {
    long nowMillis = getTimeMillis();
    charges.removeIf(charge -> charge.timeMillis() + LIFETIME_MILLIS <= nowMillis);
    int usedCount = leasedCount + charges.stream().mapToInt(Charge::mappingCount).sum();
    return mappingCount == 0 || usedCount + mappingCount <= MAX_MAPPING_COUNT / (isUrgent ? 1 : 2);
  }

  /** Reserved mappings. A punch may consume more while the limit leaves room. */
  final class Lease implements MappingLease {
    private final boolean isUrgent;
    private int reservedCount;
    private boolean isReleased;

    private Lease(int reservedCount, boolean isUrgent) {
      this.isUrgent = isUrgent;
      this.reservedCount = reservedCount;
      leasedCount += reservedCount;
    }

    @Override
    public boolean tryConsume(int mappingCount) {
      int coveredCount = Math.min(mappingCount, reservedCount);
      if (isReleased || !canAdd(mappingCount - coveredCount, isUrgent)) {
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
