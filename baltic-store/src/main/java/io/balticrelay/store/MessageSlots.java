package io.balticrelay.store;

/**
 * The locations of a channel's messages. A delivered message's slot is its offset minus 1. A
 * message that repeats a post of its forked feed is not delivered, and has a negative slot.
 */
final class MessageSlots {
  private final MessageTable delivered = new MessageTable();
  private final MessageTable repeated = new MessageTable();
  private long payloadBytes;

  int getDeliveredCount() {
    return delivered.getSize();
  }

  int getLowestSlot() {
    return -repeated.getSize();
  }

  /** Returns the number of damaged messages among the delivered ones. */
  int getDamagedCount() {
    return delivered.getDamagedCount();
  }

  long getPayloadBytes() {
    return payloadBytes;
  }

  /** Returns the new slot. */
  int addLocation(MessageLocation location, boolean isDelivered) {
    payloadBytes += location.payloadBytes();
    return isDelivered ? delivered.addLocation(location) : ~repeated.addLocation(location);
  }

  MessageLocation getLocation(int slot) {
    return slot >= 0 ? delivered.getLocation(slot) : repeated.getLocation(~slot);
  }

  void setLocation(int slot, MessageLocation location) {
    if (slot >= 0) {
      delivered.setLocation(slot, location);
    } else {
      repeated.setLocation(~slot, location);
    }
  }
}
