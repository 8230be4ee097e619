package io.balticrelay.node;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;

/** Receives a node's events, in order, on its protocol thread. A method must not block. */
public interface NodeListener {
  /** Reports that the node went offline, is looking for its first link, or has a link. */
  default void onStateChanged(Membership.State state) {}

  /** Reports a link on which the first frame has arrived, or whose shared channels changed. */
  default void onLinkUp(Membership.LinkStatus link) {}

  /** Reports that the link to {@code peer} left the active view. */
  default void onLinkDown(MemberId peer) {}

  /** Reports that a followed channel has caught up with its neighbors, or has fallen behind. */
  default void onCaughtUpChanged(String channel, boolean isCaughtUp) {}

  /**
   * Reports that {@link BalticNode#readHistory} has new messages to preview, or may decrypt more.
   */
  default void onPreviewChanged(String channel) {}

  /** Reports a new revocation. {@code member} may be this device. */
  default void onMemberRevoked(MemberId member) {}

  /** Reports the migration of an earlier release's store, during {@link NodeBuilder#start}. */
  default void onMigrationProgress(long doneBytes, long totalBytes) {}
}
