package io.balticrelay.protocol.reconciliation;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One peer's offers in one channel: the order in which they are requested, and its penalties. */
final class Announcer {
  /** An offer expires after this time without verified progress. */
  static final int PROGRESS_TIMEOUT_MILLIS = 10_000;

  private static final int RETRACTION_MEMORY_MILLIS = 60_000;

  private static final long URGENT_EPOCH = -3;
  private static final long REFUSED_EPOCH = -2;
  private static final long BACKLOG_EPOCH = -1;
  private static final int EPOCH_MILLIS = 1_000;

  /** When the first comparison began, since the link opened or the process resumed. */
  long openedMillis;

  int offerCount;
  int expiredCount;

  /** No request goes to the peer before this time. */
  long retryMillis;

  /** Whether the peer has failed to deliver an offer that it maintains. */
  boolean isStalled;

  /** When the peer last delivered a part of the backlog. */
  long lastDeliveryMillis;

  /** When it last delivered a part that no current peer had offered, or -1. */
  long lastExclusiveDeliveryMillis = -1;

  /** When the latest repeated comparison began, or -1. */
  long restartedMillis = -1;

  private final TreeSet<MissingFeed.Offer> queue = new TreeSet<>(Announcer::compareOffers);
  private long lastQueueId;
  private int retractionCount;
  private long lastRetractionMillis;
  private long restartMillis;

  /** The offer count at which a void comparison is repeated, or -1 if it is not void. */
  private int restartOfferCount = -1;

  Announcer(long nowMillis) {
    openedMillis = nowMillis;
    lastDeliveryMillis = nowMillis;
  }

  /** Returns whether the peer's new offers are expired from the start. */
  boolean isPenalized(long nowMillis) {
    return isStalled
        || (retractionCount > 1 && nowMillis - lastRetractionMillis < RETRACTION_MEMORY_MILLIS);
  }

  /** Returns whether the peer forwards a backlog from members beyond this device's links. */
  boolean isRelayingBacklog(long nowMillis) {
    return lastExclusiveDeliveryMillis >= 0
        && nowMillis - lastExclusiveDeliveryMillis < PROGRESS_TIMEOUT_MILLIS;
  }

  /** Returns whether an offer has been dropped since the last comparison began. */
  boolean isComparisonVoid() {
    return restartOfferCount >= 0;
  }

  /** Records that an offer was dropped for lack of memory. */
  void recordOverflow() {
    restartOfferCount = offerCount / 4;
  }

  /** Records that the peer lacks a head that it offered. Damage to its log explains that once. */
  void recordRetraction(long nowMillis) {
    if (nowMillis - lastRetractionMillis >= RETRACTION_MEMORY_MILLIS) {
      retractionCount = 0;
    }
    if (retractionCount == 0 || lastRetractionMillis <= restartedMillis) {
      retractionCount++;
      restartMillis = nowMillis + (retractionCount > 1 ? PROGRESS_TIMEOUT_MILLIS : 0);
    }
    lastRetractionMillis = nowMillis;
    restartOfferCount = isComparisonVoid() ? restartOfferCount : offerCount / 4;
  }

  /** Returns true, once, when a void comparison is to be repeated. */
  boolean tryRestartComparison(long nowMillis) {
    if (offerCount > restartOfferCount || nowMillis < restartMillis) {
      return false;
    }
    restartOfferCount = -1;
    restartedMillis = nowMillis;
    return true;
  }

  MissingFeed.@Nullable Offer peekOffer() {
    return queue.isEmpty() ? null : queue.first();
  }

  /**
   * Inserts or moves {@code offer}. Within an epoch long feeds come first, because each is fetched
   * in sequence; a feed is split only if its length justifies a further concurrent span.
   */
  void enqueueOffer(MissingFeed.Offer offer) {
    MissingFeed feed = offer.getFeed();
    long epoch = getEpoch(offer, feed);
    float weight =
        feed.claims.isEmpty()
            ? feed.missingCount * feed.orderWeight
            : feed.missingCount / (1f + feed.claims.size());
    if (offer.queueId == 0 || epoch != offer.queueEpoch || weight != offer.queueWeight) {
      dequeueOffer(offer);
      offer.queueEpoch = epoch;
      offer.queueWeight = weight;
      offer.queueId = ++lastQueueId;
      queue.add(offer);
    }
  }

  void dequeueOffer(MissingFeed.Offer offer) {
    if (offer.queueId != 0) {
      queue.remove(offer);
      offer.queueId = 0;
    }
  }

  /** Feeds outside the backlog are ordered by age, so that none starves under overload. */
  private static long getEpoch(MissingFeed.Offer offer, MissingFeed feed) {
    if (offer.isExpired || offer.isBlocked) {
      return Long.MAX_VALUE / 2 + offer.refusedSinceMillis;
    }
    if (feed.isUrgent) {
      return URGENT_EPOCH;
    }
    if (offer.refusedSinceMillis >= 0 && feed.claims.isEmpty()) {
      return REFUSED_EPOCH;
    }
    return feed.isBacklog ? BACKLOG_EPOCH : feed.dueMillis / EPOCH_MILLIS;
  }

  private static int compareOffers(MissingFeed.Offer left, MissingFeed.Offer right) {
    int order = Long.compare(left.queueEpoch, right.queueEpoch);
    order = order != 0 ? order : Float.compare(right.queueWeight, left.queueWeight);
    return order != 0 ? order : Long.compare(left.queueId, right.queueId);
  }
}
