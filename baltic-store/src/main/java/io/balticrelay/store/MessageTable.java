package io.balticrelay.store;

import java.util.ArrayList;
import java.util.List;

/**
 * A list of message locations in 28 bytes each. A message keeps its slot when it is damaged and
 * supplied again. Thread-safe.
 */
final class MessageTable {
  private static final int CHUNK_SLOT_COUNT = 512;
  private static final int WORDS_PER_SLOT = 3;
  private static final int FIELD_BITS = 20;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private final List<long[]> chunks = new ArrayList<>();
  private final List<int[]> checksumChunks = new ArrayList<>();
  private int size;
  private int damagedCount;

  synchronized int getSize() {
    return size;
  }

  synchronized int getDamagedCount() {
    return damagedCount;
  }

  /** Returns the new slot. */
  synchronized int addLocation(MessageLocation location) {
    if (size % CHUNK_SLOT_COUNT == 0) {
      chunks.add(new long[CHUNK_SLOT_COUNT * WORDS_PER_SLOT]);
      checksumChunks.add(new int[CHUNK_SLOT_COUNT]);
    }
    setLocation(size, location);
    return size++;
  }

  synchronized void setLocation(int slot, MessageLocation location) {
    long[] chunk = chunks.get(slot / CHUNK_SLOT_COUNT);
    int start = slot % CHUNK_SLOT_COUNT * WORDS_PER_SLOT;
    damagedCount +=
        (location.isDamaged() ? 1 : 0) - (chunk[start] == MessageLocation.DAMAGED ? 1 : 0);
    chunk[start] = location.position();
    chunk[start + 1] = location.postId();
    chunk[start + 2] =
        (location.isSigned() ? Long.MIN_VALUE : 0)
            | (long) location.bodyBytes() << (2 * FIELD_BITS)
            | (long) location.index() << FIELD_BITS
            | location.payloadBytes();
    checksumChunks.get(slot / CHUNK_SLOT_COUNT)[slot % CHUNK_SLOT_COUNT] =
        location.payloadChecksum();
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
        checksumChunks.get(slot / CHUNK_SLOT_COUNT)[slot % CHUNK_SLOT_COUNT],
        chunk[start + 1]);
  }
}
