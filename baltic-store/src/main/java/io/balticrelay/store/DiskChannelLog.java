package io.balticrelay.store;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.StoreException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One channel's segment log. Any thread may open it; then the protocol thread owns it. */
final class DiskChannelLog implements ChannelLog, Syncable, Closeable {
  /** One author's messages are spread over all segments. */
  private static final int MAX_SERVED_FILE_COUNT = 8;

  private final ChannelId channel;
  private final StoreContext context;
  private final SegmentDirectory directory;
  private final RecordReader recordReader;
  private final ChannelReader channelReader;

  /** The start positions of the segments whose check is scheduled. Thread-safe. */
  private final Set<Long> suspectSegments = ConcurrentHashMap.newKeySet();

  private ChannelIndex index;
  private LogWriter writer;

  DiskChannelLog(ChannelId channel, StoreContext context) throws IOException {
    this.channel = channel;
    this.context = context;
    directory = new SegmentDirectory(SegmentDirectory.getChannelPath(context.directory(), channel));
    recordReader = new RecordReader(context.disk(), directory, MAX_SERVED_FILE_COUNT);
    channelReader = new ChannelReader(context.disk(), directory, this::reportDamage);
    loadLog();
  }

  ChannelReader getChannelReader() {
    return channelReader;
  }

  @Override
  public List<FeedPosition> getHeads() {
    return index.getHeads();
  }

  @Override
  public List<FeedPosition> getHeads(MemberId author) {
    Feed feed = index.getFeed(author);
    return feed == null ? List.of() : feed.getHeads();
  }

  @Override
  public long getVectorHash() {
    return index.getVectorHash();
  }

  @Override
  public Hash getHeadHash(FeedPosition head) {
    Hash hash = readHash(head);
    if (hash == null) {
      throw new StoreException(
          "message "
              + head.sequence()
              + " of "
              + head.author()
              + " is unreadable in "
              + getDirectory(),
          false,
          null);
    }
    return hash;
  }

  @Override
  public boolean contains(FeedPosition position) {
    return findBranch(position) != null;
  }

  @Override
  public @Nullable Credential getCredential(MemberId author) {
    Feed feed = index.getFeed(author);
    return feed == null || feed.getAvailableCount() == 0 ? null : feed.getCredential();
  }

  @Override
  public AppendResult appendRange(VerifiedRange verified) {
    int heldCount = countHeldMessages(verified);
    if (heldCount == verified.hashes().size()) {
      return AppendResult.DUPLICATE;
    }
    VerifiedRange missing = heldCount == 0 ? verified : removePrefix(verified, heldCount);
    if (!hasPredecessor(missing.range())) {
      return AppendResult.MISSING_PREDECESSOR;
    }
    context.committer().markModified(this);
    try {
      RecordHeader header = writer.appendRange(missing);
      index.addRecord(header, writer.getSegment().getEndPosition());
    } catch (IOException e) {
      if (writer.getSegment().hasSyncFailed()) {
        // The failed round rolls the log back, after which it accepts appends again.
        context.committer().requestSync(failure -> {});
      }
      throw Disk.createFailure("append messages", context.directory(), e);
    }
    return AppendResult.APPENDED;
  }

  @Override
  public @Nullable MessageRange readRange(
      FeedPosition head, long firstSequence, long lastSequence, int maxPayloadBytes) {
    Branch branch = findBranch(head);
    if (branch == null || firstSequence < 1 || firstSequence > head.sequence()) {
      return null;
    }
    try {
      return createRangeReader(head.author(), branch)
          .readRange(head.sequence(), firstSequence, lastSequence, maxPayloadBytes);
    } catch (IOException e) {
      return null; // Transient, such as a descriptor limit: the peer asks again.
    }
  }

  @Override
  public @Nullable FeedPosition findOwnPost(long postId) {
    Feed feed = index.getFeed(context.self());
    return feed == null ? null : feed.findAvailablePost(postId);
  }

  @Override
  public long getMessageCount() {
    return index.getAvailableCount();
  }

  @Override
  public long getPayloadBytes() {
    return index.getSlots().getPayloadBytes();
  }

  @Override
  public Path getDirectory() {
    return directory.getPath();
  }

  @Override
  public Commit prepareCommit() {
    ActiveSegment segment = writer.getSegment();
    long segmentSize = segment.getSize();
    int messageCount = index.getSlots().getDeliveredCount();
    return new Commit() {
      @Override
      public void syncWrites() throws IOException {
        segment.syncPrefix(segmentSize);
      }

      @Override
      public void finishCommit(boolean isDurable) {
        if (isDurable) {
          channelReader.publishMessages(index.getSlots(), messageCount);
        } else {
          rollBackLog();
        }
        context.deliveryListener().accept(channel);
      }
    };
  }

  @Override
  public void close() throws IOException {
    try (recordReader) {
      writer.close();
    } finally {
      channelReader.close();
    }
  }

  private void loadLog() throws IOException {
    ChannelIndex loaded = new ChannelIndex();
    ActiveSegment segment = LogRecovery.replayLog(context.disk(), directory, loaded::replayRecord);
    loaded.rebuildVector();
    index = loaded;
    writer = new LogWriter(context.disk(), directory, context.segmentBytes(), segment);
    channelReader.publishMessages(loaded.getSlots(), loaded.getSlots().getDeliveredCount());
  }

  /** Removes the records of a failed sync, none of which was visible or acknowledged. */
  private void rollBackLog() {
    try {
      writer.getSegment().discardUnsyncedRecords();
      loadLog();
    } catch (IOException e) {
      return; // Appends and syncs keep failing, and each failed sync retries this.
    }
    context.damageListener().accept(channel);
  }

  /** Schedules a check of the segment with the unreadable record at {@code position}. */
  private void reportDamage(long position) {
    if (position != MessageLocation.DAMAGED) {
      long startPosition = directory.findStartPosition(position);
      if (suspectSegments.add(startPosition)) {
        context.committer().scheduleTask(() -> checkSegment(startPosition));
      }
    }
  }

  /** Checks the whole segment, so that one exchange with a peer repairs a large damaged area. */
  private void checkSegment(long startPosition) {
    suspectSegments.remove(startPosition);
    MessageSlots slots = index.getSlots();
    boolean hasDamage = false;
    // A new reader, because the cached descriptors may be of a file that has been deleted.
    try (RecordReader reader = new RecordReader(context.disk(), directory, 1)) {
      RecordCursor cursor = new RecordCursor(reader);
      for (int slot = slots.getLowestSlot(); slot < slots.getDeliveredCount(); slot++) {
        MessageLocation location = slots.getLocation(slot);
        if (!location.isDamaged()
            && directory.findStartPosition(location.position()) == startPosition
            && cursor.readRecord(location) == null) {
          slots.setLocation(slot, location.toDamaged());
          hasDamage = true;
        }
      }
    } catch (IOException expected) {
      // The next read of an unchecked damaged record schedules another check.
    }
    if (hasDamage) {
      directory.markDamaged(context.disk(), startPosition);
    }
    long previousCount = index.getAvailableCount();
    index.rebuildVector();
    if (index.getAvailableCount() < previousCount) {
      context.damageListener().accept(channel);
    } else {
      // The read error may have been transient, so a waiting reader tries again.
      context.deliveryListener().accept(channel);
    }
  }

  private int countHeldMessages(VerifiedRange verified) {
    Feed feed = index.getFeed(verified.range().author());
    int count = feed == null ? 0 : verified.hashes().size();
    while (feed != null
        && count > 0
        && feed.findAvailableBranch(
                verified.range().firstSequence() + count - 1,
                verified.hashes().get(count - 1).getShortHash())
            == null) {
      count--;
    }
    return count;
  }

  /** Compares the whole hash: after a collision of short hashes, peers could not verify a chain. */
  private boolean hasPredecessor(MessageRange range) {
    Hash expected = range.previousHash();
    return range.firstSequence() == 1
        || expected.equals(
            readHash(new FeedPosition(range.author(), range.firstSequence() - 1, expected)));
  }

  private @Nullable Hash readHash(FeedPosition position) {
    Branch branch = findBranch(position);
    try {
      return branch == null
          ? null
          : createRangeReader(position.author(), branch).readHash(position.sequence());
    } catch (IOException e) {
      throw Disk.createFailure("read messages", getDirectory(), e);
    }
  }

  private @Nullable Branch findBranch(FeedPosition position) {
    Feed feed = index.getFeed(position.author());
    return feed == null
        ? null
        : feed.findAvailableBranch(position.sequence(), position.shortHash());
  }

  private RangeReader createRangeReader(MemberId author, Branch branch) {
    return new RangeReader(index.getSlots(), author, branch, recordReader, this::reportDamage);
  }

  private static VerifiedRange removePrefix(VerifiedRange verified, int prefixCount) {
    MessageRange range = verified.range();
    int count = range.posts().size();
    return new VerifiedRange(
        new MessageRange(
            range.author(),
            range.firstSequence() + prefixCount,
            verified.hashes().get(prefixCount - 1),
            null,
            range.posts().subList(prefixCount, count),
            range.signature()),
        verified.hashes().subList(prefixCount, count));
  }
}
