package io.balticrelay.protocol.reconciliation;

/**
 * Limits the comparisons of statements that one peer's statuses start. Each lists all statements
 * near a changed one, so the changes of many authors would fill a slow uplink.
 */
final class StatementPacer {
  /** A comparison lists at most about this many statements for one difference. */
  private static final int MAX_LISTED_COUNT = 24;

  private static final int MILLIS_PER_STATEMENT = 330;

  /** The statements that may be listed without a delay after a long pause. */
  private static final int BURST_COUNT = 256;

  private long nextComparisonMillis = Long.MIN_VALUE;

  /** Returns whether a set of {@code statementCount} may be compared now, and if so counts that. */
  boolean tryAcquire(int statementCount, long nowMillis) {
    if (nowMillis < nextComparisonMillis) {
      return false;
    }
    nextComparisonMillis =
        Math.max(nextComparisonMillis, nowMillis - BURST_COUNT * MILLIS_PER_STATEMENT)
            + (long) Math.min(MAX_LISTED_COUNT, statementCount) * MILLIS_PER_STATEMENT;
    return true;
  }
}
