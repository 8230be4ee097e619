package io.balticrelay.testbed.histories;

import java.util.EnumSet;
import java.util.Set;

/** What a history may contain. Each seed enables a random subset, so rare pairs meet often. */
enum Feature {
  RESTARTS,
  DISK_LOSS,
  PARTITIONS,
  FREEZES,
  BACKLOGS,
  RETENTION,
  SINCE,
  PAUSING,
  UNFOLLOWING,
  PRIVATE_CHANNEL,
  REVOCATION,
  RETRIES,
  MIGRATION,
  WRONG_CLOCKS,
  /** Several devices have the same error, so they confirm one another's clocks. */
  SHARED_CLOCK_ERROR,
  APPOINTMENTS,
  /** A backup copies a store file by file while its node writes. */
  CONCURRENT_BACKUPS,
  LOST_STATE,
  LOST_DERIVED_FILES,
  READ_ERRORS,
  SEGMENT_DAMAGE,
  /** A kill that also drops unsynced writes, of one device or of all at once. */
  POWER_LOSS,
  /** {@code max_bytes}, on-demand channels and the eviction of unfollowed ones. */
  BUDGETS,

  /** Puts, gets and deletions of attachments. */
  ATTACHMENTS,

  /** A device retires, and its disk is then erased. */
  RETIREMENTS,

  /** A device that shows no unsaved data is erased without a retirement. */
  ERASURES,

  /** A phone connects, writes, calls {@code syncChannels} and closes. */
  SHORT_SYNCS,

  /** The administrator of a private channel is revoked, or restored with a slow clock. */
  ADMINISTRATOR_FAULTS,

  /** Processes and connections that last a few seconds. */
  SHORT_PROCESSES,

  /** A device restarts with a full or read-only disk. */
  UNWRITABLE_DISKS,

  /** Each feed has its own message size. */
  MESSAGE_SIZES,

  /** Slow links, and readers that start before their channel has messages. */
  EARLY_READERS;

  /** Lower seeds draw no feature from {@link #APPOINTMENTS} on, so they keep their workloads. */
  static final long FIRST_EXTENDED_SEED = 1_000_000_000_000L;

  /** Likewise for {@link #POWER_LOSS}. */
  static final long FIRST_POWER_LOSS_SEED = 2_000_000_000_000L;

  /** Likewise for {@link #BUDGETS}, which every seed of this range has. */
  static final long FIRST_BUDGET_SEED = 3_000_000_000_000L;

  /** Likewise for {@link #ATTACHMENTS}. Only some of these seeds have {@link #BUDGETS}. */
  static final long FIRST_ATTACHMENT_SEED = 4_000_000_000_000L;

  /** Seeds from this one on draw from all features. */
  static final long FIRST_ALL_FEATURES_SEED = 5_000_000_000_000L;

  static Set<Feature> getCandidates(long seed) {
    if (seed >= FIRST_ALL_FEATURES_SEED) {
      return EnumSet.allOf(Feature.class);
    }
    if (seed >= FIRST_ATTACHMENT_SEED) {
      return EnumSet.range(RESTARTS, BUDGETS);
    }
    return seed < FIRST_EXTENDED_SEED
        ? EnumSet.range(RESTARTS, SHARED_CLOCK_ERROR)
        : seed < FIRST_POWER_LOSS_SEED
            ? EnumSet.range(RESTARTS, SEGMENT_DAMAGE)
            : EnumSet.range(RESTARTS, POWER_LOSS);
  }
}
