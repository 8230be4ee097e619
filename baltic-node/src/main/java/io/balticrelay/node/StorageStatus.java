package io.balticrelay.node;

import org.jspecify.annotations.Nullable;

/**
 * The size and the health of a node's store.
 *
 * @param usableBytes the free space of the store's file system
 * @param failureCount the failed reads, writes and syncs since the node started
 * @param recentFailure the message of the last failure within the past minute, or of a rebuild in
 *     progress, or null
 */
public record StorageStatus(
    long storeBytes,
    long usableBytes,
    long growthBytesPerDay,
    long failureCount,
    @Nullable String recentFailure) {
  /**
   * Returns the whole days until the disk is full at the present growth, or null without growth.
   */
  public @Nullable Long getDaysUntilFull() {
    return growthBytesPerDay > 0 ? usableBytes / growthBytesPerDay : null;
  }
}
