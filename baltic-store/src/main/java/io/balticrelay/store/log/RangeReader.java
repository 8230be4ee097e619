package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.RangeResult;
import io.balticrelay.protocol.port.ReadStatus;
import io.balticrelay.store.index.IndexView;
import io.balticrelay.store.index.RecordReader;
import io.balticrelay.store.index.RecordReader.Message;
import io.balticrelay.store.record.Chain;
import io.balticrelay.store.record.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Assembles signed ranges of one chain from the log's records. Not thread-safe. */
final class RangeReader {
  private final ChannelId channel;
  private final Chain chain;
  private final RecordReader records;
  private final IndexView.FeedCursor extents;

  RangeReader(ChannelId channel, Chain chain, RecordReader records) {
    this.channel = channel;
    this.chain = chain;
    this.records = records;
    this.extents = records.getView().new FeedCursor(chain.author().value());
  }

  /** Reads one range, as {@link ChannelLog#readRange} specifies. */
  RangeResult readRange(long firstSequence, long lastSequence, int maxPayloadBytes)
      throws IOException {
    if (firstSequence >= 1 && firstSequence < chain.getFirstSequence()) {
      return new RangeResult(ReadStatus.PRUNED, List.of());
    }
    Message first =
        firstSequence < 1 || firstSequence > chain.lastSequence()
            ? null
            : readMessage(firstSequence);
    if (first == null) {
      return new RangeResult(ReadStatus.NOT_FOUND, List.of());
    }
    long maxSequence =
        Math.min(chain.lastSequence(), firstSequence + MessageRange.MAX_MESSAGE_COUNT - 1);
    List<Post> posts = new ArrayList<>();
    Message end = null;
    int payloadBytes = 0;
    int headerBytes = 0;
    for (long sequence = firstSequence; sequence <= maxSequence; sequence++) {
      Extent extent = getExtent(sequence);
      if (end != null
          && sequence == extent.getFirstSequence()
          && (extent.getLastSequence() > lastSequence
              || payloadBytes + extent.getPayloadBytes() > maxPayloadBytes)) {
        break; // The next signature is beyond the request, so its record is not read.
      }
      Message message = records.readMessage(extent, sequence);
      if (message == null) {
        return new RangeResult(ReadStatus.NOT_FOUND, List.of());
      }
      Post post = message.getPost();
      payloadBytes += post.payload().remaining();
      headerBytes += post.getHeaderBytes();
      boolean isBeyondRequest =
          sequence > lastSequence
              || payloadBytes > maxPayloadBytes
              || post.hasDependencyIn(channel);
      if (payloadBytes > MessageRange.MAX_PAYLOAD_BYTES
          || headerBytes > MessageRange.MAX_HEADER_BYTES
          || (isBeyondRequest && end != null)) {
        break;
      }
      posts.add(post);
      end = message.isSigned() ? message : end;
    }
    // If the chain has no signature in reach, the first record's own end authenticates its prefix.
    MessageRange lastRecord = (end == null ? first : end).body().range();
    Credential credential = selectCredential(firstSequence, first);
    if (lastRecord.firstSequence() == firstSequence
        && Objects.equals(credential, lastRecord.credential())) {
      return new RangeResult(ReadStatus.OK, List.of(lastRecord)); // It has its encoding.
    }
    MessageRange range =
        new MessageRange(
            chain.author(),
            firstSequence,
            first.body().getHash(first.index() - 1),
            credential,
            end == null
                ? lastRecord.posts().subList(first.index(), lastRecord.posts().size())
                : posts.subList(0, (int) (lastRecord.getLastSequence() - firstSequence + 1)),
            lastRecord.signature());
    return new RangeResult(ReadStatus.OK, List.of(range));
  }

  /** Implements {@link ChannelLog#findFloor}. */
  @Nullable FeedFloor findFloor(Credential credential, long sinceMillis, long endPosition)
      throws IOException {
    long sequence = chain.lastSequence();
    for (int branch : chain.branches().values()) {
      Extent recent =
          records
              .getView()
              .findFirstExtent(
                  chain.author().value(),
                  branch,
                  0,
                  extent ->
                      extent.getMaxTimestamp() >= sinceMillis
                          || extent.getPosition() >= endPosition);
      if (recent != null && chain.getBranch(recent.getFirstSequence()) == branch) {
        sequence = Math.min(sequence, recent.getFirstSequence() - 1);
        break;
      }
    }
    boolean isAnyExcluded =
        sequence >= chain.getFirstSequence()
            && (sinceMillis == Long.MAX_VALUE || hasTimestamp(chain.getFirstSequence()));
    Message message = isAnyExcluded ? readMessage(sequence) : null;
    if (message != null) {
      MessageHeader header = message.getPost().header();
      // A reader needs a bound on all excluded timestamps, also if the author's clock went back.
      long boundMillis = sinceMillis == Long.MAX_VALUE ? 0 : getExtent(sequence).getMaxTimestamp();
      return header == null
          ? new FeedFloor(credential, sequence, message.getHash(), 0, 0, FeedFloor.Reason.EXCLUDED)
          : new FeedFloor(
              credential,
              sequence,
              message.getHash(),
              header.clock(),
              Math.max(boundMillis, header.timestampMillis()),
              FeedFloor.Reason.EXCLUDED);
    }
    FeedFloor floor = chain.floor();
    if (floor == null || floor.sequence() == chain.getFirstSequence() - 1) {
      return floor;
    }
    // The chain forks among pruned messages, and only its first record has that predecessor's hash.
    Message first = readMessage(chain.getFirstSequence());
    return first == null
        ? null
        : new FeedFloor(
            credential,
            chain.getFirstSequence() - 1,
            first.body().getHash(first.index() - 1),
            0,
            floor.timestampMillis(),
            floor.reason());
  }

  /** Messages of format 1 have none, and are the first of their feed. */
  private boolean hasTimestamp(long sequence) throws IOException {
    Message message = readMessage(sequence);
    return message != null && message.getPost().header() != null;
  }

  private @Nullable Credential selectCredential(long firstSequence, Message first) {
    FeedFloor floor = chain.floor();
    if (floor != null && firstSequence == chain.getFirstSequence()) {
      return floor.credential();
    }
    return firstSequence == 1 ? first.body().range().credential() : null;
  }

  private Extent getExtent(long sequence) throws IOException {
    return extents.getExtent(chain.getBranch(sequence), sequence);
  }

  private @Nullable Message readMessage(long sequence) throws IOException {
    return records.readMessage(getExtent(sequence), sequence);
  }
}
