package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The heads that have been appended since the channel was last current, and so may not be synced.
 * Their offers have ended, so they become {@link BacklogEvidence} if the log loses them.
 */
final class UnsyncedHeads {
  /** Beyond this count the oldest head is dropped, which is the most likely to be synced. */
  private static final int MAX_HEAD_COUNT = 256;

  private final MissingFeeds missingFeeds;
  private final BacklogEvidence evidence;
  private Map<FeedPosition, ChannelPeer> sendersByHead = new LinkedHashMap<>(0);

  UnsyncedHeads(MissingFeeds missingFeeds, BacklogEvidence evidence) {
    this.missingFeeds = missingFeeds;
    this.evidence = evidence;
  }

  void addRange(IncomingRange incoming) {
    MessageRange range = incoming.getRange();
    sendersByHead.remove(
        new FeedPosition(range.author(), range.firstSequence() - 1, range.previousHash()));
    sendersByHead.put(incoming.verified().getEnd(), incoming.sender());
    BoundedCollections.evictEldest(sendersByHead, MAX_HEAD_COUNT);
  }

  /** Takes the heads that the log has lost as evidence. Returns whether there are any. */
  boolean recordLostHeads() {
    sendersByHead.keySet().removeIf(head -> !missingFeeds.isMissing(head));
    sendersByHead.forEach((head, sender) -> evidence.addHead(sender, head));
    boolean hasLostHead = !sendersByHead.isEmpty();
    clearHeads();
    return hasLostHead;
  }

  void clearHeads() {
    sendersByHead = new LinkedHashMap<>(0);
  }
}
