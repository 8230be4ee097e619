package io.balticrelay.store.record;

import io.balticrelay.protocol.message.VerifiedRange;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A store's last short records. Readers that follow live traffic get them without a read. One
 * thread adds records, while any may search.
 */
public final class RecentRecords {
  /** Small, because a payload can keep a whole frame in memory. */
  private static final int CAPACITY = 16;

  /** Longer ranges are of a catch-up, and would only survive collections here. */
  private static final int MAX_MESSAGE_COUNT = 4;

  public static final int MAX_TOTAL_MESSAGE_COUNT = CAPACITY * MAX_MESSAGE_COUNT;

  private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(CAPACITY);
  private int nextIndex;

  /** One for each reader that has run at the same time as the others. */
  private final Queue<ByteBuffer> idleBuffers = new ConcurrentLinkedQueue<>();

  private record Entry(Object log, long position, RecordBody body) {}

  /** Takes the range whose body is at {@code position} of {@code log}, an identity key. */
  public void addRange(Object log, long position, VerifiedRange range) {
    if (range.hashes().size() <= MAX_MESSAGE_COUNT) {
      entries.set(nextIndex, new Entry(log, position, RecordBody.fromRange(range)));
      nextIndex = (nextIndex + 1) % CAPACITY;
    }
  }

  /** Returns a buffer for the records that are not here, which the caller must release. */
  public ByteBuffer acquireBuffer() {
    ByteBuffer buffer = idleBuffers.poll();
    return buffer != null ? buffer : ByteBuffer.allocate(RecordBody.MAX_BLOCK_BYTES);
  }

  public void releaseBuffer(ByteBuffer buffer) {
    idleBuffers.add(buffer);
  }

  public @Nullable RecordBody findBody(Object log, long position) {
    for (int index = 0; index < CAPACITY; index++) {
      Entry entry = entries.get(index);
      if (entry != null && entry.position == position && entry.log == log) {
        return entry.body;
      }
    }
    return null;
  }
}
