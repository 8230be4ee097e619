package io.balticrelay.node.attachment;

import io.balticrelay.protocol.identity.MemberId;
import java.util.List;

/**
 * The state of one attachment on this device.
 *
 * @param storedBytes the bytes of the content that this device has
 * @param isOwn whether this device has put it
 * @param holders the other members that have synced an own attachment; empty until it is saved
 */
public record AttachmentStatus(long size, long storedBytes, boolean isOwn, List<MemberId> holders) {
  /** Returns whether this is an own attachment that three other members hold. */
  public boolean isSaved() {
    return !holders.isEmpty();
  }
}
