package io.balticrelay.node;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * The result of a read. Several reads may offer one batch: the list that the application accesses
 * first has its messages, and the others are empty. Reading is thread-safe.
 */
final class OfferedMessages extends AbstractList<Message> implements RandomAccess {
  private final List<Message> messages;

  private final Accesses accesses;

  /** The accesses to all lists of one batch. Guarded by itself. */
  private static final class Accesses {
    /** The list that each function of a stage has accessed. */
    final Map<StageState, OfferedMessages> listsByFunction = new LinkedHashMap<>();

    /** The list that was accessed first outside such a function. */
    @Nullable OfferedMessages owner;

    /** A function's access counts only while its result can reach the application. */
    synchronized @Nullable OfferedMessages findOwner() {
      for (Map.Entry<StageState, OfferedMessages> access : listsByFunction.entrySet()) {
        if (owner == null && access.getKey().isDelivering()) {
          return access.getValue();
        }
      }
      return owner;
    }

    /** Returns whether {@code list} has the messages for the calling thread. */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean recordAccess(OfferedMessages list) {
      StageState function = StageState.getRunningFunction();
      if (owner == list || (function != null && listsByFunction.get(function) == list)) {
        return true;
      }
      OfferedMessages current = findOwner();
      if (current != null && current != list) {
        return false;
      }
      if (function == null) {
        owner = list;
      } else {
        listsByFunction.put(function, list);
      }
      return true;
    }
  }

  OfferedMessages(List<Message> messages) {
    this(messages, new Accesses());
  }

  private OfferedMessages(List<Message> messages, Accesses accesses) {
    this.messages = messages;
    this.accesses = accesses;
  }

  /** Returns whether the application has accessed any list of this batch. */
  boolean isAccessed() {
    return accesses.findOwner() != null;
  }

  /** Returns another list that offers this batch. */
  OfferedMessages repeatOffer() {
    return new OfferedMessages(messages, accesses);
  }

  private List<Message> accessMessages() {
    return accesses.recordAccess(this) ? messages : new ArrayList<>();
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
