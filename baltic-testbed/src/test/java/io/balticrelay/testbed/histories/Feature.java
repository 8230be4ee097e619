package io.balticrelay.testbed.histories;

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
  SHARED_CLOCK_ERROR
}
