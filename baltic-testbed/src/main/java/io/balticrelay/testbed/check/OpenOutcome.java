package io.balticrelay.testbed.check;

/** How the get of an attachment has ended. */
public enum OpenOutcome {
  INTACT,
  /** The bytes differ from those that were put. */
  CORRUPT,
  /** Nothing has arrived for {@link #TIMEOUT_MILLIS}. */
  TIMED_OUT;

  public static final int TIMEOUT_MILLIS = 60_000;
}
