package io.balticrelay.testbed.histories;

/** One device's relation to one channel. */
final class Following {
  boolean isFollowed;
  boolean isPaused;
  boolean isOnDemand;

  /** When the application first limited or evicted the channel. */
  long limitedMillis = ModelPost.NEVER;

  /** Since when {@code max_bytes} has applied without a break. */
  long noHolderMillis = ModelPost.NEVER;

  long maxBytes;
  long sinceMillis;
  long highestSinceMillis;

  /** Whether the application has lowered or, by unfollowing, dropped its {@code since}. */
  boolean mayHaveExtendedHistory;

  /** The last time at which the channel was unfollowed or paused, if that has ended. */
  long resumedMillis = -1;

  /** In a private channel: whether the administrator's last change was an addition. */
  boolean isMember;

  boolean wasOnDemand;
  boolean wasAdded;
  boolean wasRemoved;
  boolean wasAddedAgain;

  /** Null unless the administrator's last change was a removal. */
  AdministratorFaults.ConfirmedRemoval confirmedRemoval;

  /** When all members online had had the time to learn this member's key, since its addition. */
  long announcedMillis = ModelPost.NEVER;

  /** The message count at the last report of a backlog that the model can confirm, or -1. */
  long behindMessageCount = -1;

  /** When the device last learned of the revocation of an author whose post it lacked, or -1. */
  long lackedAuthorRevokedMillis = -1;

  /** The last time at which a step may have damaged a segment of the channel, or -1. */
  long damagedMillis = -1;

  boolean wasLimited() {
    return limitedMillis != ModelPost.NEVER;
  }

  boolean isFetched() {
    return isFollowed && !isPaused;
  }
}
