package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.link.MembershipCounter;

/** How the member that opened a link learned of its peer. */
enum LinkOrigin {
  /** The peer is a neighbor's neighbor, so the link closes a triangle. */
  NEIGHBOR_VIEW(MembershipCounter.LINKS_FROM_NEIGHBOR_VIEWS),
  /** The peer is a contact, or a contact proposed it. */
  CONTACT(MembershipCounter.LINKS_FROM_CONTACTS),
  /** A member with a full view named the peer in its refusal. */
  REFERRAL(MembershipCounter.LINKS_FROM_REFERRALS),
  PARTITION_REPAIR(MembershipCounter.LINKS_FROM_PARTITION_REPAIR),
  SHUFFLE(MembershipCounter.LINKS_FROM_SHUFFLES),
  FORWARD_JOIN(MembershipCounter.LINKS_FROM_FORWARD_JOINS);

  final MembershipCounter counter;

  LinkOrigin(MembershipCounter counter) {
    this.counter = counter;
  }
}
