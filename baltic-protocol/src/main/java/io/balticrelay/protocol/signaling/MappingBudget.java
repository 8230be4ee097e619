package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Scheduler;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Limits the NAT mappings that this device's birthday punches create. A NAT that runs out of
 * mappings drops the new flows of every application behind it.
 *
 * <p>Invariant: a lease or a charge succeeds only if the leased and the consumed mappings then stay
 * within both limits of its priority: one for the shortest lifetime of a mapping, and one for the
 * longest. A lower priority has lower limits, and so never takes the last punch of a higher one.
 */
final class MappingBudget {
  /** Linux, and with it most home routers, keeps an unanswered mapping for 30 s. */
  static final int MIN_LIFETIME_MILLIS = 31_000;

  /** RFC 4787, REQ-5, requires two minutes and recommends five. */
  static final int MAX_LIFETIME_MILLIS = 301_000;

  /** Leaves an eighth of a NAT with 1,024 mappings to ordinary flows. */
  static final int MAX_MAPPING_COUNT = 896;

  /** The mappings of one punch, which only ISOLATED may take. */
  static final int RESERVED_COUNT = 256;

  private record Charge(long timeMillis, int mappingCount) {}

  private final Scheduler scheduler;
  private final ArrayDeque<Charge> charges = new ArrayDeque<>();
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

  static int getShortTermLimit(LinkPriority priority) {
    return priority == LinkPriority.ISOLATED
        ? MAX_MAPPING_COUNT
        : MAX_MAPPING_COUNT - RESERVED_COUNT;
  }

  /** Only an isolated member without a relay may fill a NAT that has both few and slow mappings. */
  static int getLongTermLimit(LinkPriority priority) {
    return switch (priority) {
      case UPGRADE -> MAX_MAPPING_COUNT / 2;
      case CATCH_UP -> MAX_MAPPING_COUNT;
      case ISOLATED -> 3 * MAX_MAPPING_COUNT;
    };
  }

  /** Reserves {@code mappingCount} mappings, or returns null. */
  @Nullable Lease tryLease(int mappingCount, LinkPriority priority) {
    return canAdd(mappingCount, priority) ? new Lease(mappingCount, priority) : null;
  }

  boolean canAdd(int mappingCount, LinkPriority priority) {
    return mappingCount == 0 || getWaitMillis(leasedCount + mappingCount, priority) == 0;
  }

  /** Returns the time until enough consumed mappings have expired for {@code mappingCount} more. */
  long getWaitMillis(int mappingCount, LinkPriority priority) {
    long nowMillis = getTimeMillis();
    charges.removeIf(charge -> charge.timeMillis() + MAX_LIFETIME_MILLIS <= nowMillis);
    return Math.max(
        getWaitMillis(getShortTermLimit(priority) - mappingCount, MIN_LIFETIME_MILLIS),
        getWaitMillis(getLongTermLimit(priority) - mappingCount, MAX_LIFETIME_MILLIS));
  }

  private long getWaitMillis(int allowedCount, int lifetimeMillis) {
    if (allowedCount < 0) {
      return lifetimeMillis;
    }
    int newerCount = 0;
    for (Charge charge : charges) {
      newerCount += charge.mappingCount();
      if (newerCount > allowedCount) {
        return Math.max(0, charge.timeMillis() + lifetimeMillis - getTimeMillis());
      }
    }
    return 0;
  }

  /** Reserved mappings. A punch may consume more while its priority has room. */
  final class Lease implements MappingLease {
    LinkPriority priority;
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
      charges.addFirst(new Charge(getTimeMillis(), mappingCount));
      return true;
    }

    @Override
    public void release() {
      isReleased = true;
      leasedCount -= reservedCount;
      reservedCount = 0;
    }
  }
}
