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

  /** The list that has completed the read: this one, unless it is a view. */
  private final OfferedMessages offer;

  /** The function that has received this list as its argument, if it is a view. */
  private final @Nullable StageState recipient;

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

    /**
     * Returns whether {@code list} has the messages for {@code function}, or for the application if
     * that is null.
     */
    @SuppressWarnings("ReferenceEquality")
    synchronized boolean recordAccess(OfferedMessages list, @Nullable StageState function) {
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
    offer = this;
    recipient = null;
  }

  private OfferedMessages(OfferedMessages offer, StageState recipient) {
    messages = offer.messages;
    accesses = offer.accesses;
    this.offer = offer;
    this.recipient = recipient;
  }

  /**
   * Returns the argument of {@code function} for {@code value}. For a batch it is a view, whose
   * accesses on any thread count as that function's until it has completed its stage.
   */
  @SuppressWarnings("unchecked") // A view has the class of its list.
  static <T> T createArgument(T value, StageState function) {
    return value instanceof OfferedMessages list
        ? (T) new OfferedMessages(list.offer, function)
        : value;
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
    StageState function =
        recipient != null && !recipient.hasCallbackOutcome()
            ? recipient
            : StageState.getRunningFunction();
    return accesses.recordAccess(offer, function) ? messages : new ArrayList<>();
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
