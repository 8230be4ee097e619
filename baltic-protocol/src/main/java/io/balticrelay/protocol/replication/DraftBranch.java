package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import java.util.List;

/**
 * Where the first drafts of a restored outbox are signed, because the feed's end follows them.
 *
 * @param parent their predecessor: a message, a floor, or the feed's start with sequence number 0
 * @param mergedHeads the other heads that do not follow them
 * @param lastIndex the {@link DraftIndex} of the last such draft
 */
record DraftBranch(
    FeedPosition parent, Hash parentHash, List<FeedPosition> mergedHeads, long lastIndex) {
  long getFirstSequence() {
    return parent.sequence() + 1;
  }
}
