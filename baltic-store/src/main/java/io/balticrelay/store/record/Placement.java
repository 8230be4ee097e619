package io.balticrelay.store.record;

/**
 * Encodes where a message belongs in its feed. An append decides that from whole hashes and
 * payloads and writes it into the record's header, so that a replay needs neither.
 */
public final class Placement {
  /** The branch of the predecessor of a feed's first message. */
  public static final int NO_BRANCH = -1;

  /**
   * Store format 2 had no limit on branches. A replay ignores those that no index page can hold.
   */
  public static final int MAX_BRANCH_COUNT = 4096;

  private static final int KIND_FACTOR = 4 * MAX_BRANCH_COUNT;

  private static final int ARRIVAL_FACTOR = 4 * KIND_FACTOR;

  static final int MAX_VALUE = 4 * ARRIVAL_FACTOR - 1;

  private Placement() {}

  /**
   * Returns a placement.
   *
   * @param isFloor whether the message is a floor of its feed, which it then removes
   * @param isRepeated whether the feed already has its post, so that it gets no offset
   */
  public static int encodePlacement(int branch, boolean isFloor, boolean isRepeated) {
    return 4 * branch + (isFloor ? 2 : 0) + (isRepeated ? 1 : 0);
  }

  public static int encodePlacement(
      int branch, boolean isFloor, boolean isRepeated, Branch.Kind kind, Arrival arrival) {
    return arrival.code * ARRIVAL_FACTOR
        + kind.code * KIND_FACTOR
        + encodePlacement(branch, isFloor, isRepeated || kind == Branch.Kind.HIDDEN);
  }

  public static Branch.Kind getKind(int placement) {
    return Branch.Kind.fromCode(placement % ARRIVAL_FACTOR / KIND_FACTOR);
  }

  public static Arrival getArrival(int placement) {
    return Arrival.fromCode(placement / ARRIVAL_FACTOR);
  }

  public static int getBranch(int placement) {
    return placement % KIND_FACTOR / 4;
  }

  public static boolean isFloor(int placement) {
    return (placement & 2) != 0;
  }

  public static boolean isRepeated(int placement) {
    return (placement & 1) != 0;
  }
}
