package io.balticrelay.store.index;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.store.file.Blocks;
import io.balticrelay.store.file.FileCache;
import io.balticrelay.store.record.Arrival;
import io.balticrelay.store.record.Branch;
import io.balticrelay.store.record.Extent;
import io.balticrelay.store.record.RecordBody;
import io.balticrelay.store.record.StoredMessage;
import io.balticrelay.store.row.Rows;
import io.balticrelay.store.row.Rows.PostRow;
import io.balticrelay.store.segment.SegmentDirectory;
import java.io.IOException;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Reads and checks messages for one operation, with one disk read for consecutive messages of the
 * same record. Not thread-safe.
 */
public final class RecordReader {
  /** Larger reads save no more time, and leave the processor's cache. */
  private static final int MAX_READ_AHEAD_BYTES = 64 << 10;

  private final FileCache files;
  private final SegmentDirectory directory;
  private final IndexView view;
  private final DamageHandler damageHandler;

  // The last original record, and the last one that repairs another.
  private CachedBody original = CachedBody.NONE;
  private CachedBody repairing = CachedBody.NONE;

  // The part of the log that the buffer of loadBody has.
  private long windowPosition;
  private long windowEndPosition;

  /** Ends the read-ahead, which would otherwise reach a bad sector again from each record. */
  private boolean hasReadAheadFailed;

  RecordReader(
      FileCache files, SegmentDirectory directory, IndexView view, DamageHandler damageHandler) {
    this.files = files;
    this.directory = directory;
    this.view = view;
    this.damageHandler = damageHandler;
  }

  public IndexView getView() {
    return view;
  }

  /**
   * Returns a message of {@code extent}, or null if it is damaged or counts as lost.
   *
   * @throws IOException for failures that say nothing about the record, such as a read error
   */
  public @Nullable Message readMessage(Extent extent, long sequence) throws IOException {
    original = readBody(original, extent.getPosition(), extent.getBodyBytes());
    Message message =
        selectMessage(original.body, extent.getRecordIndex(sequence), extent, sequence);
    long[] repair = message == null ? view.findRepair(extent, sequence) : null;
    if (repair != null) {
      repairing = readBody(repairing, Rows.getPosition(repair), (int) repair[5]);
      message = selectMessage(repairing.body, (int) repair[6], extent, sequence);
    }
    IOException failure =
        original.failure != null || repair == null ? original.failure : repairing.failure;
    if (message == null && !damageHandler.onDamage(extent, sequence) && failure != null) {
      throw failure;
    }
    return message;
  }

  public @Nullable Message readMessage(PostRow post) throws IOException {
    return readMessage(
        view.getExtent(post.author(), post.branch(), post.sequence()), post.sequence());
  }

  /** Returns the hash of a message that {@code branch} holds, or null if it is damaged. */
  public @Nullable Hash readHash(MemberId author, Branch branch, long sequence) throws IOException {
    if (sequence == branch.getLastSequence()) {
      return branch.getLastHash();
    }
    Message message =
        readMessage(view.getExtent(author.value(), branch.getIndex(), sequence), sequence);
    return message == null ? null : message.getHash();
  }

  /** Takes the body at {@code position}, which then needs no read. */
  public void cacheBody(long position, @Nullable RecordBody body) {
    original = new CachedBody(position, body, null);
  }

  /**
   * Reads the body of {@code extent}, and after a short one a part of the {@code laterBytes} that
   * later calls need. Those must pass the same {@code buffer}. Its messages are valid until then.
   */
  public void loadBody(Extent extent, ByteBuffer buffer, long laterBytes) throws IOException {
    int readAheadBytes =
        extent.getBodyBytes() < MAX_READ_AHEAD_BYTES / 4
            ? (int) Math.min(laterBytes, MAX_READ_AHEAD_BYTES)
            : 0;
    long position = extent.getPosition();
    int bodyBytes = Math.min(extent.getBodyBytes(), buffer.capacity());
    if (!isInWindow(position, bodyBytes) && readAheadBytes > 0 && !hasReadAheadFailed) {
      fillWindow(position, bodyBytes + readAheadBytes, buffer);
    }
    if (isInWindow(position, bodyBytes)) {
      int start = (int) (position - windowPosition);
      ((Buffer) buffer).limit(start + bodyBytes).position(start);
      cacheBody(position, Blocks.decodeBlock(buffer, RecordBody::readFrom));
    } else {
      windowEndPosition = 0;
      ((Buffer) buffer).clear().limit(bodyBytes);
      original = readBody(position, buffer);
    }
  }

  private boolean isInWindow(long position, int byteCount) {
    return position >= windowPosition && position + byteCount <= windowEndPosition;
  }

  private void fillWindow(long position, int byteCount, ByteBuffer buffer) throws IOException {
    windowPosition = position;
    windowEndPosition = 0;
    // A segment's file may have stale bytes after its end.
    long maxBytes = Math.min(buffer.capacity(), directory.findEndPosition(position) - position);
    ((Buffer) buffer).clear().limit((int) Math.min(byteCount, maxBytes));
    try {
      directory.fillBuffer(files, position, buffer);
      windowEndPosition = position + buffer.limit();
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException expected) {
      // The bad sector may lie beyond the record, which is therefore read alone.
      hasReadAheadFailed = true;
    }
  }

  private CachedBody readBody(CachedBody cached, long position, int bodyBytes) throws IOException {
    return cached.position == position
        ? cached
        : readBody(position, ByteBuffer.allocate(Math.min(bodyBytes, RecordBody.MAX_BLOCK_BYTES)));
  }

  /** A failure is deferred, because another record may have a copy of the message. */
  private CachedBody readBody(long position, ByteBuffer buffer) throws IOException {
    try {
      directory.fillBuffer(files, position, buffer);
      return new CachedBody(position, Blocks.decodeBlock(buffer, RecordBody::readFrom), null);
    } catch (ClosedByInterruptException e) {
      throw e;
    } catch (IOException e) {
      return new CachedBody(position, null, e);
    }
  }

  private static @Nullable Message selectMessage(
      @Nullable RecordBody body, int index, Extent extent, long sequence) {
    if (body == null) {
      return null;
    }
    MessageRange range = body.range();
    boolean isExpected =
        range.author().value() == extent.getAuthor()
            && range.firstSequence() + index == sequence
            && index < range.posts().size()
            && extent.matchesPost(sequence, range.posts().get(index));
    return isExpected ? new Message(body, index) : null;
  }

  /** The outcome of a read. Without a {@code body} and a {@code failure}, the record is damaged. */
  private record CachedBody(
      long position, @Nullable RecordBody body, @Nullable IOException failure) {
    static final CachedBody NONE = new CachedBody(-1, null, null);
  }

  /** Receives each message that has no readable copy. */
  public interface DamageHandler {
    /** Returns whether the message already counts as lost or is pruned. */
    boolean onDamage(Extent extent, long sequence) throws IOException;
  }

  /** The message at {@code index} of a record. */
  public record Message(RecordBody body, int index) {
    public Post getPost() {
      return body.range().posts().get(index);
    }

    public Hash getHash() {
      return body.getHash(index);
    }

    public FeedPosition getPosition() {
      return new FeedPosition(
          body.range().author(), body.range().firstSequence() + index, getHash());
    }

    /** Returns whether it is the record's last message, whose signature the record holds. */
    public boolean isSigned() {
      return index == body.range().posts().size() - 1;
    }

    public StoredMessage toStoredMessage(long offset, int prefixHash, Arrival arrival) {
      Post post = getPost();
      MessageRange range = body.range();
      return new StoredMessage(
          offset,
          range.author(),
          range.firstSequence() + index,
          post.id(),
          post.header(),
          ByteBuffer.wrap(post.copyPayload()),
          body.hashes().getInt(index * Hash.BYTES),
          prefixHash,
          arrival);
    }
  }
}
