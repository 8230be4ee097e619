package io.balticrelay.protocol.attachment;

/** Why a device stores an attachment, in ascending order. */
public enum AttachmentRole {
  /** In the cache, and possibly incomplete. */
  PARTIAL,
  CACHED,
  /** Put by this device. */
  OWN,
  /** This device has signed a receipt, or may have. */
  PINNED,
  /** Both: another holder has handed the attachment over to its author. */
  OWN_PINNED;

  boolean isOwn() {
    return this == OWN || this == OWN_PINNED;
  }

  boolean isPinned() {
    return compareTo(PINNED) >= 0;
  }

  /** Returns whether the attachment is synced, and never evicted. */
  public boolean isDurable() {
    return compareTo(OWN) >= 0;
  }
}
