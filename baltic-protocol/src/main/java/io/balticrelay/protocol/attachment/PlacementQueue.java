package io.balticrelay.protocol.attachment;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The placements of one priority. Those with a delegate are active, and the others rotate. */
final class PlacementQueue {
  /** The placements without a delegate that one pass tries. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final BiPredicate<AttachmentId, Placement> completionHandler;
  private final Map<AttachmentId, Placement> activePlacements = new LinkedHashMap<>();
  private final Map<AttachmentId, Placement> waitingPlacements = new LinkedHashMap<>();

  /** Keeps a complete placement, and passes it again, while {@code completionHandler} is false. */
  PlacementQueue(BiPredicate<AttachmentId, Placement> completionHandler) {
    this.completionHandler = completionHandler;
  }

  boolean isEmpty() {
    return activePlacements.isEmpty() && waitingPlacements.isEmpty();
  }

  int getActiveCount() {
    return activePlacements.size();
  }

  @Nullable Placement findPlacement(AttachmentId id) {
    return activePlacements.getOrDefault(id, waitingPlacements.get(id));
  }

  void addPlacement(AttachmentId id, Placement placement) {
    (placement.hasDelegate() ? activePlacements : waitingPlacements).put(id, placement);
  }

  void removePlacement(AttachmentId id) {
    activePlacements.remove(id);
    waitingPlacements.remove(id);
  }

  /**
   * Updates the active placements. One whose delegate has made no progress gives up its slot, since
   * the cause may be the attachment. Returns whether that has happened.
   */
  boolean updateActivePlacements() {
    boolean hasTimedOut = false;
    for (Map.Entry<AttachmentId, Placement> entry :
        new LinkedHashMap<>(activePlacements).entrySet()) {
      activePlacements.remove(entry.getKey());
      if (entry.getValue().dropStalledDelegate()) {
        hasTimedOut = true;
        waitingPlacements.put(entry.getKey(), entry.getValue());
      } else {
        updatePlacement(entry.getKey(), entry.getValue());
      }
    }
    return hasTimedOut;
  }

  /**
   * Fills up to {@code slotCount} slots, and skips what {@code isDeferred}. Returns a placement
   * that found no delegate, or null.
   */
  @Nullable AttachmentId startPlacements(int slotCount, Predicate<AttachmentId> isDeferred) {
    AttachmentId stalledId = null;
    for (int attemptCount = Math.min(MAX_ATTEMPT_COUNT, waitingPlacements.size());
        attemptCount > 0 && activePlacements.size() < slotCount;
        attemptCount--) {
      Map.Entry<AttachmentId, Placement> entry = waitingPlacements.entrySet().iterator().next();
      AttachmentId id = entry.getKey();
      Placement placement = entry.getValue();
      waitingPlacements.remove(id);
      if (isDeferred.test(id)) {
        waitingPlacements.put(id, placement);
      } else {
        updatePlacement(id, placement);
        stalledId = waitingPlacements.containsKey(id) ? id : stalledId;
      }
    }
    return stalledId;
  }

  private void updatePlacement(AttachmentId id, Placement placement) {
    placement.updateDelegate();
    if (!placement.isComplete() || !completionHandler.test(id, placement)) {
      addPlacement(id, placement);
    }
  }
}
