package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Link;
import java.util.HashMap;
import java.util.Map;

/** Bounds the memory that peers can make a device spend on missing messages, over all channels. */
final class FetchMemory {
  static final int MAX_REORDER_BYTES = 8 * 1024 * 1024;

  /** The offers that a peer may have in each channel, so that no channel starves another. */
  private static final int RESERVED_OFFER_COUNT = 256;

  /** The further offers that all channels of one link share. */
  private static final int SHARED_OFFER_COUNT = 32_768;

  private final Map<Link, int[]> sharedOfferCounts = new HashMap<>();
  private long reorderBytes;

  /** Reserves memory for one offer of a peer that has {@code offerCount} in the channel. */
  boolean tryReserveOffer(Link link, int offerCount) {
    if (offerCount < RESERVED_OFFER_COUNT) {
      return true;
    }
    int[] count = sharedOfferCounts.computeIfAbsent(link, unused -> new int[1]);
    if (count[0] == SHARED_OFFER_COUNT) {
      return false;
    }
    count[0]++;
    return true;
  }

  /** Releases one offer, after which the peer has {@code offerCount} in the channel. */
  void releaseOffer(Link link, int offerCount) {
    int[] count = offerCount < RESERVED_OFFER_COUNT ? null : sharedOfferCounts.get(link);
    if (count != null && --count[0] == 0) {
      sharedOfferCounts.remove(link);
    }
  }

  /** Returns whether the reorder buffers can take {@code byteCount} further bytes. */
  boolean hasReorderCapacity(long byteCount) {
    return reorderBytes + byteCount < MAX_REORDER_BYTES;
  }

  void addReorderBytes(long byteCount) {
    reorderBytes += byteCount;
  }
}
