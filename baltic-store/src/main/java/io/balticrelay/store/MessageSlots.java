package io.balticrelay.store;

import io.balticrelay.protocol.identity.MemberId;

/**
 * The locations of a channel's messages. A delivered message's slot is its offset minus 1. A
 * message that repeats a post of its forked feed is not delivered, and has a negative slot.
 */
final class MessageSlots {
  private final MessageTable delivered = new MessageTable();
  private final MessageTable repeated = new MessageTable();
  private long payloadBytes;
  private boolean hasHadDamage;

  int getDeliveredCount() {
    return delivered.getSize();
  }

  int getLowestSlot() {
    return -repeated.getSize();
  }

  int getPrefixHash(int deliveredCount) {
    return delivered.getPrefixHash(deliveredCount);
  }

  long getPayloadBytes() {
    return payloadBytes;
  }

  /** Returns the new slot. */
  int addLocation(MessageLocation location, MemberId author, boolean isDelivered) {
    payloadBytes += location.payloadBytes();
    hasHadDamage |= location.isDamaged();
    return isDelivered
        ? delivered.addLocation(location, author)
        : ~repeated.addLocation(location, author);
  }

  MessageLocation getLocation(int slot) {
    return slot >= 0 ? delivered.getLocation(slot) : repeated.getLocation(~slot);
  }

  /** Avoids the lookup in an undamaged log, where it would be a cache miss for each message. */
  boolean isDamaged(int slot) {
    return hasHadDamage && getLocation(slot).isDamaged();
  }

  void setLocation(int slot, MessageLocation location) {
    hasHadDamage |= location.isDamaged();
    if (slot >= 0) {
      delivered.setLocation(slot, location);
    } else {
      repeated.setLocation(~slot, location);
    }
  }
}
