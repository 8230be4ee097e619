package io.balticrelay.protocol.port;

/** The protocol's monotonic counters and high-water marks. */
public enum Counter {
  // The membership.
  OFFERS_SENT("Offers of a link that this node has sent"),
  HANDSHAKES_COMPLETED("Handshakes that have ended in a link"),
  HANDSHAKES_REFUSED("Own offers that were refused"),
  HANDSHAKES_TIMED_OUT("Handshakes that have timed out"),
  PUNCH_FAILURES("Failed attempts to open a direct path"),
  OFFERS_BROKERED("Offers passed on between other members"),
  OFFERS_REFUSED_AS_BROKER("Offers that this node has refused to pass on"),
  OFFERS_REFUSED_AS_TARGET("Offers of a link that this node has refused"),
  RELAYS_OPENED("Relays opened for links"),
  RELAY_FALLBACKS("Handshakes that have fallen back to a relay"),
  UPGRADES_STARTED("Attempts to move a relayed link to a direct path"),
  LINKS_UPGRADED("Relayed links moved to a direct path"),
  REACHABILITY_PROBES("Probes of public reachability"),
  CONTACT_DIALS("Dials of a contact"),
  JOINS_ACCEPTED("Joins accepted as a contact"),
  JOINS_REFUSED("Joins refused as a contact"),
  LINKS_FROM_CONTACTS("Links found through a contact"),
  LINKS_FROM_NEIGHBOR_VIEWS("Links found in a neighbor's view"),
  LINKS_FROM_SHUFFLES("Links found through a shuffle"),
  LINKS_FROM_REFERRALS("Links found through a referral"),
  LINKS_FROM_FORWARD_JOINS("Links found through a forwarded join"),
  LINKS_FROM_PARTITION_REPAIR("Links made to repair a partition"),
  LINKS_EVICTED("Links closed to free a slot"),
  LINKS_RELEASED("Links closed because they were not needed"),
  LEASES_EXPIRED("Connections closed because the peer was silent"),
  CONGESTION_PERIODS("Periods in which the access link was congested"),
  FORWARD_JOINS_SENT("Forwarded joins sent"),
  SHUFFLES_SENT("Shuffles of the passive view sent"),
  SEARCHES_SENT("Searches sent to a directory"),
  SEARCHES_FORWARDED("Searches passed on towards a directory"),
  MERGES_STARTED("Attempts to join two components"),
  ROOT_CHANGES("Changes of the root of a channel or a directory"),
  RESUMPTIONS("Wake-ups after a suspension or a long stall"),
  REVOCATION_COMPARISONS("Comparisons of revocations with a peer"),
  REVOCATION_WRITE_FAILURES("Failed writes of revocations"),
  DUPLICATE_IDENTITIES("Detections of two processes with one identity"),
  PEERS_REJECTED("Peers rejected for a protocol violation"),

  // The data plane.
  GOSSIP_RECEIVED("Pushed messages received"),
  GOSSIP_DUPLICATES("Pushed messages that were already stored"),
  PUSH_OVERFLOWS("Pushes left out because a queue was full"),
  GRAFTS_SENT("Requests to become a child in a broadcast tree"),
  GRAFTS_REFUSED("Refused requests to become a child"),
  CHILDREN_SHED("Children dropped to relieve the uplink"),
  MAX_EAGER_CHILDREN("The highest number of children in a broadcast tree"),
  DIGEST_HEADS_SENT("Feed heads sent in comparisons"),
  DIGEST_MISMATCHES("Times that a peer's digest has differed"),
  APPLICATION_DIGEST_FAILURES("Exceptions of an application's digest"),
  REPAIR_REQUESTS_SENT("Requests for missed live messages"),
  CATCH_UP_REQUESTS_SENT("Requests for a backlog"),
  REQUESTS_REFUSED("Requests for messages that were refused"),
  REQUESTS_OVERDUE("Late requests that were given to other peers"),
  FETCHED_MESSAGES("Messages received in responses"),
  STORED_MESSAGES("Messages appended to logs"),
  SERVED_BYTES("Bytes of messages served to peers"),
  COMPRESSION_SAVED_BYTES("Bytes saved by compressing responses"),
  OFFERS_EXPIRED("Announced heads that their peer has failed to deliver"),
  FORGED_RANGES("Received ranges with an invalid signature"),
  STORE_FAILURES("Failed operations of the store"),
  OWN_FEED_LOSSES("Times that a log has lacked own messages, which delays posts"),
  OWN_FEED_LOSSES_ENDED("Losses of own messages that are repaired, or whose channel is closed"),
  POSTS_SAVED("Own posts that have been saved"),
  REPLICAS_ACCEPTED("Accepted requests to hold a replica"),
  REPLICAS_REFUSED("Refused requests to hold a replica"),
  REPLICAS_RETIRED("Channels that have become archives"),
  ARCHIVES_SERVED("Visits of archives by peers"),

  // Attachments.
  ATTACHMENTS_SAVED("Own attachments that have been saved"),
  ATTACHMENTS_DAMAGED("Detections of a damaged attachment"),
  ATTACHMENT_PINS_REFUSED("Refused requests to hold an attachment"),
  ATTACHMENT_FETCHED_BYTES("Bytes of attachments fetched from peers"),
  ATTACHMENT_SERVED_BYTES("Bytes of attachments served to peers");

  private final String description;

  Counter(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }

  /** Returns whether the value is a maximum, which has no rate, instead of a sum. */
  public boolean isGauge() {
    return this == MAX_EAGER_CHILDREN;
  }
}
