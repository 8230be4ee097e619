package io.balticrelay.protocol.reconciliation;

import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The order in which one peer's offers in one channel are requested. Within an epoch long feeds
 * come first, because each is fetched in sequence.
 *
 * <p>This is a bucket queue: weights within about a fifth of each other share a key, and each key
 * has a linked list. The cost of an operation therefore does not grow with the number of feeds.
 *
 * <p>Invariant: an offer's key is never later than its true key. A key that has become later, as it
 * does with each claim and each append, is corrected only when the offer reaches the front. The
 * progress of a feed therefore moves nothing in the queues of the other peers.
 */
final class OfferQueue {
  private static final long URGENT_EPOCH = -3;
  private static final long REFUSED_EPOCH = -2;
  private static final long BACKLOG_EPOCH = -1;
  private static final long FIRST_EXPIRED_EPOCH = 1L << 50;
  private static final int EPOCH_MILLIS = 1_000;

  /** The bits of a weight in a key: the exponent of a float, and two bits of its mantissa. */
  private static final int WEIGHT_BIT_COUNT = 10;

  private final TreeMap<Long, Bucket> buckets = new TreeMap<>();

  /** The offers with one key, oldest first. A bucket in the queue is never empty. */
  static final class Bucket {
    private final long key;
    private MissingFeed.@Nullable AdvertisedHead first;
    private MissingFeed.@Nullable AdvertisedHead last;

    private Bucket(long key) {
      this.key = key;
    }
  }

  /** Returns the offer to request next, or null. */
  MissingFeed.@Nullable AdvertisedHead peekOffer() {
    while (!buckets.isEmpty()) {
      Bucket bucket = buckets.firstEntry().getValue();
      MissingFeed.AdvertisedHead offer = Objects.requireNonNull(bucket.first);
      long key = computeKey(offer);
      if (key == bucket.key) {
        return offer;
      }
      moveOffer(offer, key);
    }
    return null;
  }

  /** Inserts {@code offer}, or moves it if its key has become earlier. Returns false if neither. */
  boolean enqueueOffer(MissingFeed.AdvertisedHead offer) {
    long key = computeKey(offer);
    boolean isEarlier = offer.bucket == null || key < offer.bucket.key;
    if (isEarlier) {
      moveOffer(offer, key);
    }
    return isEarlier;
  }

  void dequeueOffer(MissingFeed.AdvertisedHead offer) {
    Bucket bucket = offer.bucket;
    if (bucket == null) {
      return;
    }
    if (offer.previous == null) {
      bucket.first = offer.next;
    } else {
      offer.previous.next = offer.next;
    }
    if (offer.next == null) {
      bucket.last = offer.previous;
    } else {
      offer.next.previous = offer.previous;
    }
    if (bucket.first == null) {
      buckets.remove(bucket.key);
    }
    offer.bucket = null;
    offer.previous = null;
    offer.next = null;
  }

  private void moveOffer(MissingFeed.AdvertisedHead offer, long key) {
    dequeueOffer(offer);
    Bucket bucket = buckets.get(key);
    if (bucket == null) {
      bucket = new Bucket(key);
      bucket.first = offer;
      buckets.put(key, bucket);
    } else {
      Objects.requireNonNull(bucket.last).next = offer;
    }
    offer.bucket = bucket;
    offer.previous = bucket.last;
    bucket.last = offer;
  }

  private static long computeKey(MissingFeed.AdvertisedHead offer) {
    int weightBits = Float.floatToRawIntBits(getWeight(offer.getFeed()));
    return (getEpoch(offer) << WEIGHT_BIT_COUNT)
        - (weightBits >>> (Float.SIZE - 1 - WEIGHT_BIT_COUNT));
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
      return FIRST_EXPIRED_EPOCH + offer.refusedSinceMillis;
    }
    if (feed.isUrgent || feed.isRepair) {
      return URGENT_EPOCH;
    }
    if (offer.refusedSinceMillis >= 0 && feed.claims.isEmpty()) {
      return REFUSED_EPOCH;
    }
    return feed.isBacklog
        ? BACKLOG_EPOCH
        : Math.min(feed.dueMillis / EPOCH_MILLIS, FIRST_EXPIRED_EPOCH / 2);
  }
}
