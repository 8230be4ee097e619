package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.reconciliation.RosterCheck;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Stores the time online for which drafts have waited in a {@link RosterCheck}, so that short
 * processes add up. It needs no sync, since its loss only lengthens the wait.
 */
final class StoredRosterWait {
  private static final String STATE_KEY = "roster-wait";
  private static final int RECORD_BYTES = 2 * Long.BYTES;

  private final Channel channel;
  private final RosterCheck check;

  /** The last draft that the round covers. */
  private long lastPostId;

  private long storedMillis;

  StoredRosterWait(Channel channel, RosterCheck check) {
    this.channel = channel;
    this.check = check;
  }

  /**
   * Starts a round or resumes the stored one, and returns the first {@code drafts} that it covers.
   */
  List<Post> startRound(Collection<Post> drafts) {
    byte[] bytes =
        channel.getContext().getStore().getChannelState(channel.getId()).readValue(STATE_KEY);
    ByteBuffer record =
        bytes == null || bytes.length != RECORD_BYTES ? null : ByteBuffer.wrap(bytes);
    List<Post> coveredDrafts = new ArrayList<>();
    storedMillis = 0;
    for (Post draft : drafts) {
      coveredDrafts.add(draft);
      lastPostId = draft.id();
      if (record != null && record.getLong(0) == lastPostId) {
        storedMillis = record.getLong(Long.BYTES);
        break;
      }
    }
    check.resumeRound(storedMillis);
    return coveredDrafts;
  }

  /** Stores the progress of the round, in steps of a sixteenth of the required time. */
  void storeProgress() {
    long onlineMillis = check.getOnlineMillis();
    if (storedMillis < PrivacyPolicy.REQUIRED_ONLINE_MILLIS
        && onlineMillis - storedMillis >= PrivacyPolicy.REQUIRED_ONLINE_MILLIS / 16) {
      storedMillis = onlineMillis;
      byte[] record =
          ByteBuffer.allocate(RECORD_BYTES).putLong(lastPostId).putLong(storedMillis).array();
      channel.getContext().getPendingStateWrites().submitUpdate(channel.getId(), STATE_KEY, record);
    }
  }
}
