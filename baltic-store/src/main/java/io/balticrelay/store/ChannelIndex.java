package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A channel's feeds and its version vector. The index is a function of the log's record headers, so
 * a replay assigns the same offsets as the appends did.
 */
final class ChannelIndex {
  private final MessageSlots slots = new MessageSlots();
  private final Map<MemberId, Feed> feeds = new LinkedHashMap<>();
  private long vectorHash;
  private long availableCount;

  MessageSlots getSlots() {
    return slots;
  }

  long getVectorHash() {
    return vectorHash;
  }

  long getAvailableCount() {
    return availableCount;
  }

  @Nullable Feed getFeed(MemberId author) {
    return feeds.get(author);
  }

  List<FeedPosition> getHeads() {
    List<FeedPosition> heads = new ArrayList<>(feeds.size());
    for (Feed feed : feeds.values()) {
      heads.addAll(feed.getHeads());
    }
    return heads;
  }

  /** Adds a record without updating the vector; {@link #rebuildVector} must follow. */
  void replayRecord(RecordHeader header, long endPosition, boolean isIntact) {
    Feed feed = feeds.get(header.author());
    if (feed == null && header.firstSequence() == 1) {
      feed = new Feed(header.author(), header.credential(), slots);
      feeds.put(header.author(), feed);
    }
    if (feed != null) {
      feed.addRecord(header, isIntact ? endPosition - header.bodyBytes() : MessageLocation.DAMAGED);
    }
  }

  void addRecord(RecordHeader header, long endPosition) {
    replayRecord(header, endPosition, true);
    updateVector(Objects.requireNonNull(feeds.get(header.author())), false);
  }

  /** Recomputes the vector from the slots, without damaged messages and their successors. */
  void rebuildVector() {
    for (Feed feed : feeds.values()) {
      updateVector(feed, true);
    }
  }

  private void updateVector(Feed feed, boolean isAfterDamage) {
    addToTotals(feed, -1);
    feed.updateAvailability(isAfterDamage);
    addToTotals(feed, 1);
  }

  private void addToTotals(Feed feed, int sign) {
    availableCount += sign * feed.getAvailableCount();
    for (FeedPosition head : feed.getHeads()) {
      vectorHash += sign * head.getFingerprint();
    }
  }
}
