package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.collection.BoundedCollections;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last message of a few recently extended feeds in memory. A holder that cannot read its
 * log sends them to its peers, which so get {@link BacklogEvidence} instead of heads that expire. A
 * signature covers only a hash, so a head is not verifiable without its whole message.
 */
final class CachedHeads {
  /** The request id of the response that has the messages. No request has it. */
  static final long REQUEST_ID = 0;

  private static final int MAX_FEED_COUNT = 3;

  /** Beyond this size of the payloads and headers, only the newest message is kept. */
  private static final int MAX_MESSAGE_BYTES = 16 * 1024;

  private final Channel channel;
  private final ChannelLog log;
  private final ClosedChannels closedChannels;

  /** Ranges of one message, oldest first. */
  private final Map<MemberId, MessageRange> rangesByAuthor = new LinkedHashMap<>(4);

  /** The authors whose payloads may still be part of a larger buffer. */
  private final Set<MemberId> uncopiedAuthors = new HashSet<>(4);

  /** The peers that have been sent the current messages. */
  private final Set<ChannelPeer> informedPeers = new HashSet<>(0);

  private boolean isClosed;

  /** Keeps the messages of closed channels, since an archive is opened only on request. */
  static final class ClosedChannels {
    private static final int MAX_CHANNEL_COUNT = 128;

    private final Map<ChannelId, List<MessageRange>> rangesByChannel = new LinkedHashMap<>(0);

    private void putRanges(ChannelId channel, List<MessageRange> ranges) {
      rangesByChannel.put(channel, ranges);
      BoundedCollections.evictEldest(rangesByChannel, MAX_CHANNEL_COUNT);
    }
  }

  CachedHeads(Channel channel, ClosedChannels closedChannels) {
    this.closedChannels = closedChannels;
    this.channel = channel;
    this.log = channel.getLog();
    List<MessageRange> retained = closedChannels.rangesByChannel.remove(channel.getId());
    if (retained != null) {
      retained.forEach(range -> rangesByAuthor.put(range.author(), range));
    }
    if (log.getMessageCount() > 0) {
      log.findNewestMessages(null, MAX_FEED_COUNT, Long.MAX_VALUE, this::loadMessages);
    }
  }

  private void loadMessages(@Nullable List<FeedPosition> newestFirst) {
    Map<MemberId, RangeQuery> queries = new LinkedHashMap<>();
    for (FeedPosition head : newestFirst == null ? List.<FeedPosition>of() : newestFirst) {
      queries.putIfAbsent(head.author(), new RangeQuery(head, head.sequence(), head.sequence()));
    }
    if (isClosed || queries.isEmpty()) {
      return;
    }
    log.readRanges(
        new ArrayList<>(queries.values()),
        MAX_MESSAGE_BYTES,
        results -> {
          for (int index = results.size() - 1; index >= 0; index--) {
            results.get(index).ranges().stream()
                .filter(range -> range.posts().size() == 1)
                .filter(range -> !rangesByAuthor.containsKey(range.author()))
                .forEach(range -> putMessage(copyMessage(range)));
          }
        });
  }

  /** Takes a range that has been appended. */
  void addRange(VerifiedRange verified) {
    MessageRange range = verified.range();
    MessageRange cached = rangesByAuthor.get(range.author());
    int lastIndex = range.posts().size() - 1;
    if (cached == null || cached.getLastSequence() <= range.getLastSequence()) {
      putMessage(
          new MessageRange(
              range.author(),
              range.getLastSequence(),
              lastIndex == 0 ? range.previousHash() : verified.hashes().get(lastIndex - 1),
              range.credential(),
              List.of(range.posts().get(lastIndex)),
              range.signature()));
    }
  }

  private void putMessage(MessageRange range) {
    rangesByAuthor.remove(range.author());
    rangesByAuthor.put(range.author(), range);
    uncopiedAuthors.add(range.author());
    informedPeers.clear();
    while (rangesByAuthor.size() > MAX_FEED_COUNT
        || (rangesByAuthor.size() > 1 && countMessageBytes() > MAX_MESSAGE_BYTES)) {
      MemberId oldest = rangesByAuthor.keySet().iterator().next();
      rangesByAuthor.remove(oldest);
      uncopiedAuthors.remove(oldest);
    }
  }

  private int countMessageBytes() {
    int byteCount = 0;
    for (MessageRange range : rangesByAuthor.values()) {
      byteCount += range.posts().get(0).getMaxMessageBytes();
    }
    return byteCount;
  }

  /** Called once a second. */
  void runMaintenance() {
    uncopiedAuthors.forEach(
        author -> rangesByAuthor.computeIfPresent(author, (unused, range) -> copyMessage(range)));
    uncopiedAuthors.clear();
    informedPeers.removeIf(peer -> !peer.isOpen());
    channel.getPeers().forEach(this::informPeer);
  }

  private MessageRange copyMessage(MessageRange range) {
    return copyMessage(range, findCredential(range));
  }

  private static MessageRange copyMessage(MessageRange range, @Nullable Credential credential) {
    Post post = range.posts().get(0);
    byte[] payload = new byte[post.payload().remaining()];
    post.payload().duplicate().get(payload);
    return replaceFields(
        range, credential, new Post(post.id(), post.header(), ByteBuffer.wrap(payload)));
  }

  /** Sends the messages if a read for {@code peer} has failed, or if damage awaits its repair. */
  void informPeer(ChannelPeer peer) {
    boolean isUnreadable =
        peer.hasReadFailed()
            || (channel.getSyncState() == SyncState.BEHIND
                && !log.getDamagedFeedLengths().isEmpty());
    if (!isUnreadable || peer.getLink().isLiveLaneFull() || !informedPeers.add(peer)) {
      return;
    }
    peer.setReadFailed(false);
    for (MessageRange range : rangesByAuthor.values()) {
      Credential credential = findCredential(range);
      if (credential != null
          && !log.isBelowFloor(
              new FeedPosition(range.author(), range.firstSequence(), range.previousHash()))) {
        peer.sendFrame(
            new ResponseFrame(
                channel.getId(),
                REQUEST_ID,
                false,
                List.of(replaceFields(range, credential, range.posts().get(0))),
                null,
                true,
                List.of(),
                0,
                0,
                List.of()));
      }
    }
  }

  private @Nullable Credential findCredential(MessageRange range) {
    return range.credential() != null ? range.credential() : log.getCredential(range.author());
  }

  private static MessageRange replaceFields(
      MessageRange range, @Nullable Credential credential, Post post) {
    return new MessageRange(
        range.author(),
        range.firstSequence(),
        range.previousHash(),
        credential,
        List.of(post),
        range.signature());
  }

  void close() {
    isClosed = true;
    List<MessageRange> ranges = new ArrayList<>(rangesByAuthor.values());
    ranges.replaceAll(range -> copyMessage(range, range.credential()));
    closedChannels.putRanges(channel.getId(), ranges);
  }
}
