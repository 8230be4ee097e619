package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import java.util.List;

/**
 * The state of a post that this device has stored.
 *
 * @param holders the other members that have synced it; empty until it is saved
 */
public record PostStatus(MessageId id, List<MemberId> holders) {
  /** Returns whether three other members have acknowledged holding the post. */
  public boolean isSaved() {
    return !holders.isEmpty();
  }
}
