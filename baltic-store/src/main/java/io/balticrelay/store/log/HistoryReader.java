package io.balticrelay.store.log;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.ConversationPosition;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.index.ChannelIndex;
import io.balticrelay.store.index.IndexView;
import io.balticrelay.store.index.PostCopies;
import io.balticrelay.store.index.RecordReader;
import io.balticrelay.store.index.RecordReader.Message;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.row.Rows.OrderRow;
import io.balticrelay.store.row.Rows.PostRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads durable messages in conversation order, for one operation. A post that is on several
 * branches appears at its earliest copy, whichever this device received first.
 */
public final class HistoryReader {
  private static final int MAX_BATCH_COUNT = 1024;

  private final ChannelIndex index;
  private final RecordReader records;
  private final IndexView view;
  private final long endPosition;
  private final EvictedMessages evictedMessages;

  public HistoryReader(OpenLog log, RecordReader records) {
    this.index = log.getIndex();
    this.records = records;
    this.view = records.getView();
    this.endPosition = log.getDurableEnd().position();
    this.evictedMessages = log.getEvictedMessages();
  }

  public HistoryPage readPage(
      @Nullable ConversationPosition before, int maxCount, int maxPayloadBytes) throws IOException {
    HistoryPage held = readHeldPage(before, maxCount, maxPayloadBytes);
    return evictedMessages.mergeCopies(
        held, view.getFloor().lastOffset(), before, maxCount, maxPayloadBytes);
  }

  private HistoryPage readHeldPage(
      @Nullable ConversationPosition before, int maxCount, int maxPayloadBytes) throws IOException {
    List<StoredMessage> messages = new ArrayList<>();
    boolean hasDamage = false;
    long payloadBytes = 0;
    ConversationPosition lastAdded = null;
    int batchCount = Math.min(maxCount, MAX_BATCH_COUNT) + 1;
    for (ConversationPosition next = before; ; ) {
      List<OrderRow> rows = view.findNewest(next, batchCount, endPosition);
      for (OrderRow row : rows) {
        next = row.toConversationPosition();
        if (next.equals(lastAdded)) {
          continue; // A floor's branch has copies of the messages that follow a lost one.
        } else if (messages.size() == maxCount) {
          return new HistoryPage(messages, true, hasDamage);
        }
        Extent extent = view.getExtent(row.author(), row.branch(), row.sequence());
        Message message = records.readMessage(extent, row.sequence());
        hasDamage |= message == null;
        long offset =
            message == null || hasEarlierCopy(message, extent, next)
                ? 0
                : findDeliveredOffset(extent, row.sequence());
        if (message != null && offset > 0) {
          payloadBytes += message.getPost().payload().remaining();
          if (payloadBytes > maxPayloadBytes && !messages.isEmpty()) {
            return new HistoryPage(messages, true, hasDamage);
          }
          Arrival arrival = (extent.isDelivered() ? extent : view.getExtentAt(offset)).getArrival();
          messages.add(message.toStoredMessage(offset, view.getPrefixHash(offset), arrival));
          lastAdded = next;
        }
      }
      if (rows.size() < batchCount) {
        return new HistoryPage(messages, false, hasDamage);
      }
    }
  }

  /** Omits a post's later copies, as {@link #readPage} does. Returns null after damage. */
  @Nullable List<FeedPosition> findNewestPositions(
      @Nullable ConversationPosition before, int maxCount, long maxBytes) throws IOException {
    long byteCount = 0;
    Set<FeedPosition> positions = new LinkedHashSet<>();
    for (ConversationPosition next = before; positions.size() < maxCount; ) {
      List<OrderRow> rows = view.findNewest(next, maxCount - positions.size(), endPosition);
      if (rows.isEmpty()) {
        break;
      }
      for (OrderRow row : rows) {
        Extent extent = view.getExtent(row.author(), row.branch(), row.sequence());
        Message message = records.readMessage(extent, row.sequence());
        if (message == null) {
          return null;
        }
        next = row.toConversationPosition();
        if (!hasEarlierCopy(message, extent, next) && positions.add(message.getPosition())) {
          byteCount += message.getPost().getMaxMessageBytes();
          if (byteCount >= maxBytes) {
            return new ArrayList<>(positions);
          }
        }
      }
    }
    return new ArrayList<>(positions);
  }

  /** Implements {@code ChannelLog.findRecentTimestamp}. It reads only the index. */
  long findRecentTimestamp(long messageCount) throws IOException {
    ConversationPosition oldest = null;
    for (long remainingCount = messageCount + 1;
        remainingCount > 0;
        remainingCount -= MAX_BATCH_COUNT) {
      int batchCount = (int) Math.min(remainingCount, MAX_BATCH_COUNT);
      List<OrderRow> rows = view.findNewest(oldest, batchCount, endPosition);
      if (rows.size() < batchCount) {
        return 0;
      }
      oldest = rows.get(batchCount - 1).toConversationPosition();
    }
    return oldest == null || oldest.clock() == 0 ? 0 : oldest.clock();
  }

  /** Returns the offset of a message, or of the copy that it repeats, or 0 if that is gone. */
  public long findDeliveredOffset(Extent extent, long sequence) throws IOException {
    if (extent.isDelivered()) {
      return extent.getOffset(sequence);
    }
    Message message = records.readMessage(extent, sequence);
    if (message != null) {
      Post post = message.getPost();
      List<PostRow> rows = PostCopies.findCandidates(view, extent.getAuthor(), post);
      for (PostRow row : rows) {
        Extent other = view.getExtent(row.author(), row.branch(), row.sequence());
        if (other.isDelivered()
            && (records.readMessage(row) == null
                ? hasDigest(rows, extent, sequence, row.payloadDigest())
                : readCopy(row, post) != null)) {
          return other.getOffset(row.sequence());
        }
      }
    }
    return 0;
  }

  private static boolean hasDigest(
      List<PostRow> rows, Extent extent, long sequence, long payloadDigest) {
    return rows.stream()
        .anyMatch(
            row ->
                row.branch() == extent.getBranch()
                    && row.sequence() == sequence
                    && row.payloadDigest() == payloadDigest);
  }

  /**
   * Returns the repeat of a damaged message on another branch, or null. No peer has the original if
   * its author lost it unsaved and signed the post again with another clock.
   */
  public @Nullable Message findRepeat(Extent damaged, long sequence) throws IOException {
    long author = damaged.getAuthor();
    int tag = view.getExtent(author, damaged.getBranch(), sequence).getTag(sequence);
    for (Branch branch : index.copyFeed(new MemberId(author)).getBranches()) {
      long candidate =
          branch.getIndex() == damaged.getBranch()
              ? 0
              : view.findTag(
                  author,
                  branch.getIndex(),
                  branch.getFirstHeldSequence(),
                  branch.getLastSequence(),
                  tag);
      Extent extent = candidate == 0 ? null : view.getExtent(author, branch.getIndex(), candidate);
      if (extent != null
          && extent.getPosition() < endPosition
          && findDeliveredOffset(extent, candidate) == damaged.getOffset(sequence)) {
        return records.readMessage(extent, candidate);
      }
    }
    return null;
  }

  /** Without a clock or a fork, a copy has a position only if it is the one that was delivered. */
  private boolean hasEarlierCopy(Message message, Extent extent, ConversationPosition position)
      throws IOException {
    if (position.clock() == 0 || !index.isForked(position.author())) {
      return !extent.isDelivered();
    }
    Post post = message.getPost();
    List<Branch> branches = index.copyFeed(position.author()).getBranches();
    for (PostRow row : PostCopies.findCandidates(view, position.author().value(), post)) {
      Message copy =
          row.position() < endPosition && branches.get(row.branch()).getKind() != Branch.Kind.HIDDEN
              ? readCopy(row, post)
              : null;
      if (copy == null) {
        continue;
      }
      ConversationPosition other =
          ConversationPosition.of(
              position.author(), row.sequence(), copy.getPost().header(), copy.getHash());
      if (other.clock() == 0
          ? view.getExtent(row.author(), row.branch(), row.sequence()).isDelivered()
          : other.compareTo(position) < 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the message of {@code row} if it is readable and has the payload of {@code post}. */
  private @Nullable Message readCopy(PostRow row, Post post) throws IOException {
    Message copy = records.readMessage(row);
    return copy != null && copy.getPost().hasSameContent(post) ? copy : null;
  }
}
