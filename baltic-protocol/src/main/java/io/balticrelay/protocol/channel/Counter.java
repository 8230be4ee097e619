package io.balticrelay.protocol.channel;

/** The data plane's monotonic counters and high-water marks. */
public enum Counter {
  GOSSIP_RECEIVED,
  GOSSIP_DUPLICATES,
  PUSH_OVERFLOWS,
  GRAFTS_SENT,
  GRAFTS_REFUSED,
  CHILDREN_SHED,
  MAX_EAGER_CHILDREN,
  DIGEST_HEADS_SENT,
  DIGEST_MISMATCHES,
  APPLICATION_DIGEST_FAILURES,
  REPAIR_REQUESTS_SENT,
  CATCH_UP_REQUESTS_SENT,
  REQUESTS_REFUSED,
  REQUESTS_OVERDUE,
  FETCHED_MESSAGES,
  STORED_MESSAGES,
  SERVED_BYTES,
  COMPRESSION_SAVED_BYTES,
  /** Announced heads that no longer count as missing, because their peer has failed to deliver. */
  OFFERS_EXPIRED,
  FORGED_RANGES,
  STORE_FAILURES,
  /** Times that the log was found to lack own messages, for which new posts then wait. */
  OWN_FEED_LOSSES,
  POSTS_SAVED,
  REPLICAS_ACCEPTED,
  REPLICAS_REFUSED,
  REPLICAS_RETIRED,
  ARCHIVES_SERVED;

  /** Returns whether the value is a maximum, which has no rate, instead of a sum. */
  public boolean isGauge() {
    return this == MAX_EAGER_CHILDREN;
  }
}
