package io.balticrelay.store.record;

/** When a log has appended a message, relative to its successors in the same feed. */
public enum Arrival {
  /** Before all of them. Every message that store format 4 or earlier wrote has this value. */
  IN_ORDER(0),
  /** After one, because the application has lowered {@code since}. Every stream delivers it. */
  REQUESTED(1),
  /** After one, below a pruned floor. A stream delivers it only if its reader asks for backfill. */
  BACKFILL(2),
  /**
   * Before all of them, but below a pruned floor, for which other channels' messages do not wait.
   */
  RECOVERED(3);

  private static final Arrival[] VALUES = values();

  /** The value in placements and index rows. */
  final int code;

  Arrival(int code) {
    this.code = code;
  }

  static Arrival fromCode(int code) {
    return VALUES[code & 3];
  }
}
