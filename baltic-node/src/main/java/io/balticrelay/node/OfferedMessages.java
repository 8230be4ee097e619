package io.balticrelay.node;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.RandomAccess;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The result of a read. Several reads may offer one batch: the list that the application accesses
 * first has its messages, and the others are empty. Reading is thread-safe.
 */
final class OfferedMessages extends AbstractList<Message> implements RandomAccess {
  private final List<Message> messages;

  /** The list of this batch that was accessed first. */
  private final AtomicReference<@Nullable OfferedMessages> owner;

  OfferedMessages(List<Message> messages) {
    this(messages, new AtomicReference<>());
  }

  private OfferedMessages(
      List<Message> messages, AtomicReference<@Nullable OfferedMessages> owner) {
    this.messages = messages;
    this.owner = owner;
  }

  /** Returns whether the application has accessed any list of this batch. */
  boolean isAccessed() {
    return owner.get() != null;
  }

  /** Returns another list that offers this batch. */
  OfferedMessages repeatOffer() {
    return new OfferedMessages(messages, owner);
  }

  @SuppressWarnings("ReferenceEquality")
  private List<Message> accessMessages() {
    owner.compareAndSet(null, this);
    return owner.get() == this ? messages : new ArrayList<>();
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
