package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits the NAT mappings of this device's birthday punches, since a full NAT drops the new flows
 * of every application. Invariant: a lease or a charge succeeds only if the leased and the consumed
 * mappings then stay within both limits of its urgency.
 */
final class MappingBudget {
  // Linux keeps an unanswered mapping for 30 s. RFC 4787, REQ-5, recommends five minutes.
  private static final int SHORT_TERM_MILLIS = 31_000;
  private static final int LONG_TERM_MILLIS = 301_000;

  /** What links that work well enough through their relays may use, in either term. */
  private static final int BACKGROUND_LIMIT = 448;

  private static final int SHORT_TERM_LIMIT = 640;

  /** Leaves an eighth of a NAT of 1,024 mappings to other flows. */
  private static final int LONG_TERM_LIMIT = 896;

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
    charges.removeIf(charge -> charge.timeMillis() + LONG_TERM_MILLIS <= nowMillis);
    int shortCount = leasedCount + mappingCount;
    int longCount = shortCount;
    for (Charge charge : charges) {
      shortCount += charge.timeMillis() + SHORT_TERM_MILLIS > nowMillis ? charge.mappingCount() : 0;
      longCount += charge.mappingCount();
    }
    return mappingCount == 0
        || (isUrgent
            ? shortCount <= SHORT_TERM_LIMIT && longCount <= LONG_TERM_LIMIT
            : longCount <= BACKGROUND_LIMIT);
  }

  /** Reserved mappings. A punch may consume more while the limits leave room. */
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
