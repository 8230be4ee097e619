package io.balticrelay.node;

import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.MemberId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A followed channel's catch-up progress and broadcast tree.
 *
 * @param messageCount the durable messages, which is the last offset that a subscription can read;
 *     0 while a start rebuilds the index, or if {@code isLogUnreadable}
 * @param floorOffset the last offset that retention or an eviction has removed, or 0
 * @param missingCount the messages that are known to exist and are not yet durable here
 * @param heldCount the messages that the device stream holds back for their authors' earlier ones
 * @param unsavedCount the own posts that are not yet saved, and that a loss of this disk may lose
 * @param savedCount the own posts that were saved since the node started
 * @param confirmedAgeMillis the time since a compared peer last responded, or null without a
 *     comparison since a start or wake-up
 * @param eagerPeers the neighbors on the broadcast tree
 * @param lazyPeers the neighbors that exchange only announcements
 * @param access whether this device can read the messages, which {@code syncState} does not tell
 * @param isLogUnreadable whether the log has failed to open, so that {@code messageCount} and
 *     {@code floorOffset} are unknown
 * @param expiredOfferCount the authors, at most 256, of whom a peer has announced a message since
 *     the start, and has then left or failed to send it. {@link #isCaughtUp} may be true without
 *     those messages.
 */
public record ChannelProgress(
    long messageCount,
    long floorOffset,
    long missingCount,
    long heldCount,
    long unsavedCount,
    long savedCount,
    SyncState syncState,
    @Nullable Long confirmedAgeMillis,
    FetchPriority priority,
    List<MemberId> eagerPeers,
    List<MemberId> lazyPeers,
    ChannelAccess access,
    boolean isLogUnreadable,
    int expiredOfferCount,
    Budget budget) {

  /**
   * A channel's use of the disk, and its limits.
   *
   * @param storedBytes the size of the channel's log and indexes
   * @param maxBytes the value of {@link ChannelOptions#withMaxBytes}
   * @param isLimited whether the device is no holder, because of a limit or {@code ON_DEMAND}
   * @param isHandingOver whether an eviction or a retirement needs three other holders first
   * @param limitedPeerCount the neighbors in the channel that are limited, and so save no post
   */
  public record Budget(
      long storedBytes,
      long maxBytes,
      boolean isLimited,
      boolean isHandingOver,
      int limitedPeerCount) {}

  /** Returns whether the state is {@link SyncState#CURRENT}. */
  public boolean isCaughtUp() {
    return syncState == SyncState.CURRENT;
  }
}
