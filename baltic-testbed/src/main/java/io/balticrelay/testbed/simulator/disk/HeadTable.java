package io.balticrelay.testbed.simulator.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The version vector of one log: a reference for each author, and lists only for forked feeds. */
final class HeadTable {
  private static final StoredMessage[] NO_HEADS = {};

  private @Nullable StoredMessage[] firstHeads = NO_HEADS;
  private final TreeMap<Integer, List<StoredMessage>> forkedHeads = new TreeMap<>();

  HeadTable copyTable() {
    HeadTable copy = new HeadTable();
    copy.firstHeads = firstHeads.clone();
    copy.forkedHeads.putAll(forkedHeads);

    return copy;
  }

  /** Returns the heads of a feed as an immutable list. */
  List<StoredMessage> getHeads(int slot) {
    StoredMessage first = slot < firstHeads.length ? firstHeads[slot] : null;
    if (first == null) {
      return List.of();
    }
    List<StoredMessage> forked = forkedHeads.isEmpty() ? null : forkedHeads.get(slot);
    return forked == null ? List.of(first) : forked;
  }

  List<StoredMessage> getAllHeads() {
    List<StoredMessage> heads = new ArrayList<>(firstHeads.length);
    for (StoredMessage head : firstHeads) {
      if (head != null) {
        heads.add(head);
      }
    }
    forkedHeads.values().forEach(forked -> heads.addAll(forked.subList(1, forked.size())));
    return heads;
  }

  /** Replaces the heads of a feed with an immutable list. */
  void setHeads(int slot, int slotCount, List<StoredMessage> heads) {
    if (slot >= firstHeads.length) {
      firstHeads = Arrays.copyOf(firstHeads, slotCount);
    }

    firstHeads[slot] = heads.isEmpty() ? null : heads.get(0);
    if (heads.size() > 1) {
      forkedHeads.put(slot, heads);
    } else if (!forkedHeads.isEmpty()) {
      forkedHeads.remove(slot);
    }
  }

  /** Returns the last message up to {@code message} that one of {@code heads} includes, or null. */
  static @Nullable StoredMessage findLastHeld(List<StoredMessage> heads, StoredMessage message) {
    StoredMessage lastHeld = null;
    for (int index = 0; index < heads.size(); index++) {
      StoredMessage head = heads.get(index);
      StoredMessage common = head.getAncestor(Math.min(head.sequence, message.sequence));
      while (common != null && !message.includesMessage(common)) {
        common = common.getParent();
      }
      if (common != null && (lastHeld == null || common.sequence > lastHeld.sequence)) {
        lastHeld = common;
      }
    }
    return lastHeld;
  }
}
