package io.balticrelay.store;

import io.balticrelay.protocol.message.Hash;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Consecutive messages of a feed: its first chain, or one that forks from another. */
final class Branch {
  private final @Nullable Branch parent;
  private final long firstSequence;

  /** Each message's short hash in the high word, and its slot in the low word. */
  private long[] entries = new long[2];

  private int size;

  /** The number of leading messages that are intact, together with all their predecessors. */
  private int availableCount;

  private Hash lastHash = Hash.ZERO;

  /** Creates an empty branch; {@code parent} holds the predecessor of its first message. */
  Branch(@Nullable Branch parent, long firstSequence) {
    this.parent = parent;
    this.firstSequence = firstSequence;
  }

  @Nullable Branch getParent() {
    return parent;
  }

  long getFirstSequence() {
    return firstSequence;
  }

  long getLastSequence() {
    return firstSequence + size - 1;
  }

  int getAvailableCount() {
    return availableCount;
  }

  void setAvailableCount(int availableCount) {
    this.availableCount = availableCount;
  }

  long getLastAvailableSequence() {
    return firstSequence + availableCount - 1;
  }

  Hash getLastHash() {
    return lastHash;
  }

  void setLastHash(Hash lastHash) {
    this.lastHash = lastHash;
  }

  boolean hasMessage(long sequence, int shortHash) {
    return sequence >= firstSequence
        && sequence <= getLastSequence()
        && getShortHash(sequence) == shortHash;
  }

  int getShortHash(long sequence) {
    return (int) (entries[(int) (sequence - firstSequence)] >>> Integer.SIZE);
  }

  /** Returns the slot of a message of this branch, or of a predecessor on another branch. */
  int getSlot(long sequence) {
    Branch owner = this;
    while (sequence < owner.firstSequence) {
      owner = Objects.requireNonNull(owner.parent);
    }
    return (int) owner.entries[(int) (sequence - owner.firstSequence)];
  }

  void addMessage(int shortHash, int slot) {
    if (size == entries.length) {
      entries = Arrays.copyOf(entries, size + size / 2);
    }
    entries[size++] = (long) shortHash << Integer.SIZE | Integer.toUnsignedLong(slot);
  }
}
