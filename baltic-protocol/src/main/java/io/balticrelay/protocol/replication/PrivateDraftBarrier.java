package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.StoredValue;
import io.balticrelay.protocol.message.Post;
import java.util.Collection;

/**
 * Delays the posts of other channels that depend on a draft of one private channel, until that
 * draft is encrypted and its key has spread. Otherwise they could be saved without it, and the
 * device streams of the channel's members would hold them for as long as the author is offline.
 */
final class PrivateDraftBarrier {
  /**
   * The time online, over all processes, after which a channel that sequences no draft stops
   * delaying others. It covers a roster check's 8 s online and its 30 s for an unresponsive peer.
   */
  private static final int TIMEOUT_SECONDS = 40;

  private final Channel channel;
  private final NodeContext context;
  private final Collection<Post> drafts;
  private final DraftIndex draftIndex;

  /** Whether the peers have had the time to receive the keys of the encrypted drafts. */
  private boolean isKeyPropagated;

  private int stallSeconds;
  private final StoredValue storedStallSeconds;

  /** Takes the channel's {@code drafts} and {@code draftIndex}, which its writer updates. */
  PrivateDraftBarrier(Channel channel, Collection<Post> drafts, DraftIndex draftIndex) {
    this.channel = channel;
    this.context = channel.getContext();
    this.drafts = drafts;
    this.draftIndex = draftIndex;
    storedStallSeconds =
        new StoredValue(
            context, "barrier-" + channel.getId(), writer -> writer.writeByte(stallSeconds));
    storedStallSeconds.readEntries(reader -> stallSeconds = reader.readByte());
  }

  /** Returns whether any post may have to wait. A channel with a failed log delays no other. */
  private boolean isActive() {
    return !drafts.isEmpty()
        && stallSeconds < TIMEOUT_SECONDS
        && context.getPrivacyPolicy().isPrivate(channel.getId())
        && channel.isWritable()
        && !channel.isOwnFeedIncomplete();
  }

  /** Returns whether the draft with {@code tag} blocks its successors in other channels. */
  boolean blocksSuccessors(int tag) {
    if (!draftIndex.containsTag(tag) || !isActive()) {
      return false;
    }
    for (Post draft : drafts) {
      if (!isKeyPropagated || context.getPrivacyPolicy().needsKey(channel.getId(), draft)) {
        return true;
      } else if (draft.getTag() == tag) {
        break;
      }
    }
    return false;
  }

  void setKeyPropagated(boolean isKeyPropagated) {
    this.isKeyPropagated = isKeyPropagated;
  }

  void restartTimeout() {
    setStallSeconds(0);
  }

  /** Needs no sync: after a power loss, an older value only changes the length of one wait. */
  private void setStallSeconds(int seconds) {
    if (seconds != stallSeconds) {
      stallSeconds = seconds;
      storedStallSeconds.markDirty();
      storedStallSeconds.writeWithoutSync();
    }
  }

  /** Called once a second. */
  void runMaintenance() {
    if (drafts.isEmpty()) {
      restartTimeout();
    } else if (stallSeconds < TIMEOUT_SECONDS
        && context.getPrivacyPolicy().isPrivate(channel.getId())
        && context.hasResponsiveLink()) {
      setStallSeconds(stallSeconds + 1);
    }
  }
}
