package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.port.Counter;

/** How the member that opened a link learned of its peer. */
enum LinkOrigin {
  /** The peer is a neighbor's neighbor, so the link closes a triangle. */
  NEIGHBOR_VIEW(Counter.LINKS_FROM_NEIGHBOR_VIEWS),
  /** The peer is a contact, or a contact proposed it. */
  CONTACT(Counter.LINKS_FROM_CONTACTS),
  /** A member with a full view named the peer in its refusal. */
  REFERRAL(Counter.LINKS_FROM_REFERRALS),
  PARTITION_REPAIR(Counter.LINKS_FROM_PARTITION_REPAIR),
  SHUFFLE(Counter.LINKS_FROM_SHUFFLES),
  FORWARD_JOIN(Counter.LINKS_FROM_FORWARD_JOINS),
  /** The peer is a shuffled entry that was taken instead of a new FORWARDJOIN's last member. */
  SHUFFLE_FOR_WALK(Counter.LINKS_FROM_SHUFFLES);

  final Counter counter;

  LinkOrigin(Counter counter) {
    this.counter = counter;
  }

  /** Returns whether the link was opened to keep the overlay random, whatever the degree. */
  boolean isRandomizing() {
    return this == FORWARD_JOIN || this == SHUFFLE_FOR_WALK;
  }
}
