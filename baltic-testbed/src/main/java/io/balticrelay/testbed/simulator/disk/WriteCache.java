package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.port.StoreException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.function.Predicate;

/** A disk's writes that are visible but not yet durable, oldest first. */
final class WriteCache {
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private long committedCount;
  private boolean isFull;

  /** One write, which has already been applied. */
  interface Write {
    /** Returns the file. A crash keeps a prefix of each file's writes. */
    Object getFile();

    void undo();

    /** Runs when the write has become durable. */
    default void commit() {}
  }

  void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Throws {@link StoreException} if the disk is full. Call it before applying a write. */
  void requireSpace() {
    if (isFull) {
      throw new StoreException("the simulated disk is full", true, null);
    }
  }

  void add(Write write) {
    writes.add(write);
  }

  void add(Object file, Runnable undoAction) {
    add(
        new Write() {
          @Override
          public Object getFile() {
            return file;
          }

          @Override
          public void undo() {
            undoAction.run();
          }
        });
  }

  /** Returns the position after the latest write, for {@link #commitUntil}. */
  long getEndPosition() {
    return committedCount + writes.size();
  }

  void commitUntil(long endPosition) {
    while (committedCount < endPosition && !writes.isEmpty()) {
      committedCount++;
      writes.remove().commit();
    }
  }

  /** Undoes, for each file, the writes from the first one for which {@code isLost} is true. */
  void discardSuffixes(Predicate<Write> isLost) {
    Set<Object> truncatedFiles = new HashSet<>();
    ArrayDeque<Write> lostWrites = new ArrayDeque<>();
    for (int remaining = writes.size(); remaining > 0; remaining--) {
      Write write = writes.remove();
      if (truncatedFiles.contains(write.getFile()) || isLost.test(write)) {
        truncatedFiles.add(write.getFile());
        lostWrites.push(write);
      } else {
        writes.add(write);
      }
    }
    lostWrites.forEach(Write::undo);
  }

  /** Returns the unsynced writes, newest first. */
  Iterator<Write> iterateBackwards() {
    return writes.descendingIterator();
  }
}
