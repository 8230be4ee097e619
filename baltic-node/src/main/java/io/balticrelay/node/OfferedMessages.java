package io.balticrelay.node;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * The result of a read, which the subscription can withdraw until the application first accesses
 * it. A withdrawn list is empty, so each message is visible in exactly one list. Thread-safe.
 */
final class OfferedMessages extends AbstractList<Message> implements RandomAccess {
  // Guarded by this.
  private List<Message> messages;
  private boolean isAccessed;

  OfferedMessages(List<Message> messages) {
    this.messages = messages;
  }

  /** Empties this list, unless the application has accessed it. Returns whether it did. */
  synchronized boolean tryWithdraw() {
    if (!isAccessed) {
      messages = List.of();
    }
    return !isAccessed;
  }

  private synchronized List<Message> accessMessages() {
    isAccessed = true;
    return messages;
  }

  @Override
  public int size() {
    return accessMessages().size();
  }

  @Override
  public Message get(int index) {
    return accessMessages().get(index);
  }

  @Override
  public Message set(int index, Message message) {
    return accessMessages().set(index, message);
  }

  @Override
  public void add(int index, Message message) {
    accessMessages().add(index, message);
    modCount++;
  }

  @Override
  public Message remove(int index) {
    modCount++;
    return accessMessages().remove(index);
  }
}
