package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;
import java.util.ArrayList;
import java.util.List;

/**
 * A list of message locations in 32 bytes each. A message keeps its slot when it is damaged and
 * supplied again. Thread-safe.
 */
final class MessageTable {
  private static final int CHUNK_SLOT_COUNT = 512;
  private static final int WORDS_PER_SLOT = 4;
  private static final int FIELD_BITS = 20;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final List<long[]> chunks = new ArrayList<>();

  private int size;

  synchronized int getSize() {
    return size;
  }

  /** Returns the new slot. */
  synchronized int addLocation(MessageLocation location, MemberId author) {
    if (size % CHUNK_SLOT_COUNT == 0) {
      chunks.add(new long[CHUNK_SLOT_COUNT * WORDS_PER_SLOT]);
    }
    setLocation(size, location);
    int prefixHash = getPrefixHash(size) + hashMessage(location, author);
    chunks.get(size / CHUNK_SLOT_COUNT)[size % CHUNK_SLOT_COUNT * WORDS_PER_SLOT + 3] =
        (long) prefixHash << Integer.SIZE | Integer.toUnsignedLong(location.payloadChecksum());
    return size++;
  }

  /** Returns a hash of the first {@code count} messages that does not depend on their order. */
  synchronized int getPrefixHash(int count) {
    int slot = count - 1;
    return count == 0
        ? 0
        : (int)
            (chunks.get(slot / CHUNK_SLOT_COUNT)[slot % CHUNK_SLOT_COUNT * WORDS_PER_SLOT + 3]
                >>> Integer.SIZE);
  }

  synchronized void setLocation(int slot, MessageLocation location) {
    long[] chunk = chunks.get(slot / CHUNK_SLOT_COUNT);
    int start = slot % CHUNK_SLOT_COUNT * WORDS_PER_SLOT;

    chunk[start] = location.position();
    chunk[start + 1] = location.postId();
    chunk[start + 2] =
        (location.isSigned() ? Long.MIN_VALUE : 0)
            | (long) location.bodyBytes() << (2 * FIELD_BITS)
            | (long) location.index() << FIELD_BITS
            | location.payloadBytes();
  }

  synchronized MessageLocation getLocation(int slot) {
    long[] chunk = chunks.get(slot / CHUNK_SLOT_COUNT);
    int start = slot % CHUNK_SLOT_COUNT * WORDS_PER_SLOT;
    long fields = chunk[start + 2];
    return new MessageLocation(
        chunk[start],
        (int) (fields >>> (2 * FIELD_BITS)) & FIELD_MASK,
        (int) (fields >>> FIELD_BITS) & FIELD_MASK,
        fields < 0,
        (int) fields & FIELD_MASK,
        (int) chunk[start + 3],
        chunk[start + 1]);
  }

  /** Applications store sums of these values, so the function is part of the store's format. */
  private static int hashMessage(MessageLocation location, MemberId author) {
    return (int)
        mixBits(mixBits(mixBits(author.value()) + location.postId()) + location.payloadChecksum());
  }

  private static long mixBits(long value) {
    long product = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
