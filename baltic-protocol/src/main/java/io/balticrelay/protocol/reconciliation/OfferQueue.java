package io.balticrelay.protocol.reconciliation;

import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one peer's offers in one channel are requested. Within an epoch long feeds
 * come first, because each is fetched in sequence.
 *
 * <p>Invariant: an offer's key is never later than its true key. A key that has become later, as it
 * does with each claim and each append, is corrected only when the offer reaches the front. The
 * progress of a feed therefore moves nothing in the queues of the other peers.
 */
final class OfferQueue {
  private static final long URGENT_EPOCH = -3;
  private static final long REFUSED_EPOCH = -2;
  private static final long BACKLOG_EPOCH = -1;
  private static final int EPOCH_MILLIS = 1_000;

  private final TreeSet<MissingFeed.AdvertisedHead> offers =
      new TreeSet<>(OfferQueue::compareOffers);
  private long lastQueueId;

  /** Returns the offer to request next, or null. */
  MissingFeed.@Nullable AdvertisedHead peekOffer() {
    while (!offers.isEmpty()) {
      MissingFeed.AdvertisedHead offer = offers.first();
      if (compareKeys(offer) == 0) {
        return offer;
      }
      moveOffer(offer);
    }
    return null;
  }

  /** Inserts {@code offer}, or moves it if its key has become earlier. */
  void enqueueOffer(MissingFeed.AdvertisedHead offer) {
    if (offer.queueId == 0 || compareKeys(offer) < 0) {
      moveOffer(offer);
    }
  }

  void dequeueOffer(MissingFeed.AdvertisedHead offer) {
    if (offer.queueId != 0) {
      offers.remove(offer);
      offer.queueId = 0;
    }
  }

  private void moveOffer(MissingFeed.AdvertisedHead offer) {
    dequeueOffer(offer);
    offer.queueEpoch = getEpoch(offer);
    offer.queueWeight = getWeight(offer.getFeed());
    offer.queueId = ++lastQueueId;
    offers.add(offer);
  }

  /** Compares the true key of {@code offer} with its key in the queue. */
  private static int compareKeys(MissingFeed.AdvertisedHead offer) {
    int order = Long.compare(getEpoch(offer), offer.queueEpoch);
    return order != 0 ? order : Float.compare(offer.queueWeight, getWeight(offer.getFeed()));
  }

  /** A feed is split only if its length justifies a further concurrent span. */
  private static float getWeight(MissingFeed feed) {
    return feed.claims.isEmpty()
        ? feed.missingCount * feed.orderWeight
        : feed.missingCount / (1f + feed.claims.size() + feed.reorderBuffer.size());
  }

  /** Feeds outside the backlog are ordered by age, so that none starves under overload. */
  private static long getEpoch(MissingFeed.AdvertisedHead offer) {
    MissingFeed feed = offer.getFeed();
    if (offer.isExpired || offer.isBlocked) {
      return Long.MAX_VALUE / 2 + offer.refusedSinceMillis;
    }
    if (feed.isUrgent || feed.isRepair) {
      return URGENT_EPOCH;
    }
    if (offer.refusedSinceMillis >= 0 && feed.claims.isEmpty()) {
      return REFUSED_EPOCH;
    }
    return feed.isBacklog ? BACKLOG_EPOCH : feed.dueMillis / EPOCH_MILLIS;
  }

  private static int compareOffers(
      MissingFeed.AdvertisedHead left, MissingFeed.AdvertisedHead right) {
    int order = Long.compare(left.queueEpoch, right.queueEpoch);
    order = order != 0 ? order : Float.compare(right.queueWeight, left.queueWeight);
    return order != 0 ? order : Long.compare(left.queueId, right.queueId);
  }
}
