package io.balticrelay.testbed.check;

import java.util.Locale;

/** What the checker counts. The lower-case name is the key in the report. */
public enum Finding {
  LOST(Category.VIOLATION),
  INCOMPLETE_AFTER_60_S(Category.VIOLATION),
  ORDER(Category.VIOLATION),
  GAP(Category.VIOLATION),
  DUPLICATE(Category.VIOLATION),
  CORRUPT(Category.VIOLATION),
  ISOLATED_OVER_30_S(Category.VIOLATION),
  HALF_DONE(Category.VIOLATION),
  UNTICKETED_LINK(Category.VIOLATION),

  /**
   * {@code caughtUp} was true without a reachable saved message, without a peer, or after a
   * wake-up.
   */
  FALSE_CAUGHT_UP(Category.VIOLATION),

  /** A member was complete and connected for 30 s, and did not report {@code caughtUp}. */
  CAUGHT_UP_OVERDUE(Category.VIOLATION),

  /**
   * An author was complete and connected to three others for 60 s, and saved none of its stored
   * posts.
   */
  SAVING_STALLED(Category.VIOLATION),

  /** No member with a missing message was online and reachable. */
  NO_REACHABLE_HOLDER(Category.EXEMPTION),
  /**
   * The deadline was postponed: the route was interrupted, or a holder left before a request could
   * reach it.
   */
  PARTLY_REACHABLE_HOLDER(Category.EXEMPTION),
  /** The missing bytes exceed 80% of what the member's downlink carries. */
  DOWNLINK_CAPACITY(Category.EXEMPTION),
  /** The missing bytes exceed 80% of the member's share of the holders' uplinks. */
  UPLINK_CAPACITY(Category.EXEMPTION),
  /** Live traffic alone exceeds 80% of the capacity, and the member reports that it is behind. */
  SATURATED_FOLLOWER(Category.EXEMPTION),

  /** No chain of brokers and no contact joined a member to the largest part of the fleet. */
  NO_ROUTE(Category.EXEMPTION),
  /** A member was paused. */
  PAUSED_MEMBER(Category.EXEMPTION),

  /** A return ended, or reached the end of the run, before it had caught up. */
  CATCH_UP_UNFINISHED(Category.CENSORED_SAMPLE),

  /** A post was never saved, although its author stayed online for 10 s. */
  UNSAVED_POST(Category.CENSORED_SAMPLE),
  /** A post was saved in a later session or never, because its author left within 10 s. */
  INTERRUPTED_SAVE(Category.CENSORED_SAMPLE),
  /** A follower left without a message that was posted in its session and saved 5 s earlier. */
  UNDELIVERED_LIVE_MESSAGE(Category.CENSORED_SAMPLE),

  /** An attachment was not saved before its author left or the run ended. */
  UNSAVED_ATTACHMENT(Category.CENSORED_SAMPLE),
  /** An open timed out without a reachable holder, or its reader left or the run ended first. */
  UNOPENED_ATTACHMENT(Category.CENSORED_SAMPLE),

  /** A node reported {@code caughtUp} over a second before its backlog was complete. */
  PREMATURE_CAUGHT_UP(Category.STATISTIC),

  /** The {@link #INCOMPLETE_AFTER_60_S} of a device whose NAT is too small for a certain punch. */
  BEYOND_NAT_MAPPINGS(Category.STATISTIC);

  /** How a finding relates to the promises. */
  public enum Category {
    VIOLATION,
    /** A missed deadline that a promise excuses. */
    EXEMPTION,
    /**
     * A sample that a latency distribution lacks. It excuses nothing: each deadline is checked
     * separately.
     */
    CENSORED_SAMPLE,

    /** An undesirable event that no promise forbids by itself. */
    STATISTIC
  }

  private final Category category;

  Finding(Category category) {
    this.category = category;
  }

  public Category getCategory() {
    return category;
  }

  public String getKey() {
    return name().toLowerCase(Locale.ROOT);
  }
}
