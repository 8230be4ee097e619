package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.context.PortContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.port.MappingLease;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.wire.WireWriter;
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

  private static final String STATE_KEY = "mappings";

  private record Charge(long timeMillis, int mappingCount) {}

  private final Scheduler scheduler;
  private final List<Charge> charges = new ArrayList<>();
  private Runnable changeListener = () -> {};
  private int leasedCount;
  private long wallOffsetMillis = Long.MIN_VALUE;

  MappingBudget(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Returns a budget that survives restarts, as the NAT's mappings do. */
  static MappingBudget restoreBudget(PortContext context) {
    MappingBudget budget = new MappingBudget(context.getScheduler());
    long nowMillis = budget.getTimeMillis();
    // A wall clock that has been set back must not prolong a charge.
    List<Charge> stored =
        StoredValue.readVersioned(
            context.getStore(),
            STATE_KEY,
            reader ->
                reader.readList(
                    MAX_MAPPING_COUNT,
                    entry ->
                        new Charge(
                            Math.min(nowMillis, entry.readLong()),
                            entry.readCount(MAX_MAPPING_COUNT))));
    if (stored != null) {
      budget.charges.addAll(stored);
    }
    budget.changeListener =
        StoredValue.createVersioned(context, STATE_KEY, budget::writeTo)::tryWrite;
    return budget;
  }

  /** Writes the leases as charges, so that consuming them needs no write. */
  private void writeTo(WireWriter writer) {
    List<Charge> entries = new ArrayList<>(charges);
    entries.add(new Charge(getTimeMillis(), leasedCount));
    entries.removeIf(charge -> charge.mappingCount() == 0);
    writer.writeList(
        entries,
        (charge, target) -> {
          target.writeLong(charge.timeMillis());
          target.writeVarint(charge.mappingCount());
        });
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
      if (reservedCount > 0) {
        changeListener.run();
      }
    }

    @Override
    public boolean tryConsume(int mappingCount) {
      int coveredCount = Math.min(mappingCount, reservedCount);
      if (isReleased || !canAdd(mappingCount - coveredCount, isUrgent)) {
        return false;
      }
      reservedCount -= coveredCount;
      leasedCount -= coveredCount;
      charges.add(new Charge(getTimeMillis(), mappingCount));
      if (mappingCount > coveredCount) {
        changeListener.run();
      }
      return true;
    }

    @Override
    public void release() {
      isReleased = true;
      leasedCount -= reservedCount;
      if (reservedCount > 0) {
        reservedCount = 0;
        changeListener.run();
      }
    }
  }
}
