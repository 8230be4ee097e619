package io.balticrelay.protocol.reconciliation;

/**
 * Limits the comparisons of statements that one peer's statuses start. Each lists all statements
 * near a changed one, so the changes of many authors would fill a slow uplink.
 */
final class StatementPacer {
  private static final int MILLIS_PER_STATEMENT = 330;

  /** The statements that may be listed without a delay after a long pause. */
  private static final int BURST_COUNT = 256;

  private static final int MAX_DELAY_MILLIS = 30_000;

  private long nextComparisonMillis = Long.MIN_VALUE;

  boolean isComparisonAllowed(long nowMillis) {
    return nowMillis >= nextComparisonMillis;
  }

  /** Charges {@code statementCount} statements that either end of the link has listed. */
  void recordStatements(int statementCount, long nowMillis) {
    long startMillis =
        Math.max(nextComparisonMillis, nowMillis - BURST_COUNT * MILLIS_PER_STATEMENT);
    nextComparisonMillis =
        Math.min(
            nowMillis + MAX_DELAY_MILLIS,
            startMillis + (long) statementCount * MILLIS_PER_STATEMENT);
  }
}
