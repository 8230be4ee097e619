package io.balticrelay.testbed.histories;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** What one copy of a device's {@code store/} is known to contain, as sets of post indexes. */
final class ModelStore {
  /** The own posts that the next one must follow: those stored here, and those recovered. */
  final BitSet ownPosts = new BitSet();

  /** The own posts that were stored here, and have no receipt of saving. */
  final BitSet unsavedPosts = new BitSet();

  /** The saved posts whose receipt names this device, as the author or as a holder. */
  final BitSet heldPosts = new BitSet();

  /** The posts that a stream has delivered, with their offsets in their channels. */
  final Map<Integer, Long> offsets = new HashMap<>();

  /** The own posts that were made while a backup copied this store. It may have any of them. */
  final BitSet concurrentPosts = new BitSet();

  /** The names of the segments that an eviction or pruning deleted while a backup was copied. */
  final Set<String> missingSegments = new HashSet<>();

  ModelStore copyStore() {
    ModelStore copy = new ModelStore();
    copy.ownPosts.or(ownPosts);
    copy.unsavedPosts.or(unsavedPosts);
    copy.heldPosts.or(heldPosts);
    copy.offsets.putAll(offsets);
    copy.concurrentPosts.or(concurrentPosts);
    copy.missingSegments.addAll(missingSegments);
    return copy;
  }
}
