package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import java.util.HashMap;
import java.util.Map;

/** The disk space that the downloads have reserved, and not written yet. Thread-safe. */
final class SpaceLedger {
  private final Map<AttachmentId, Reservation> reservations = new HashMap<>();

  /** The writes of a download leave {@code marginBytes} free, or need no space if that is 0. */
  private record Reservation(long byteCount, long marginBytes) {}

  /** Returns 0 if the reservation of {@code id} has been replaced, or else the deficit in bytes. */
  synchronized long reserveSpace(
      AttachmentId id, long byteCount, long marginBytes, AttachmentDirectory directory) {
    long requiredBytes = byteCount + marginBytes;
    for (Map.Entry<AttachmentId, Reservation> other : reservations.entrySet()) {
      requiredBytes += other.getKey().equals(id) ? 0 : other.getValue().byteCount();
    }
    long deficitBytes = marginBytes == 0 ? 0 : requiredBytes - directory.getUsableBytes();
    if (deficitBytes > 0) {
      return deficitBytes;
    }
    reservations.put(id, new Reservation(byteCount, marginBytes));
    return 0;
  }

  synchronized long getMarginBytes(AttachmentId id) {
    Reservation reservation = reservations.get(id);
    return reservation == null ? AttachmentDirectory.MIN_FREE_BYTES : reservation.marginBytes();
  }

  /** Must follow the write of {@code byteCount} bytes, so that they are always counted. */
  synchronized void recordWrite(AttachmentId id, long byteCount) {
    reservations.computeIfPresent(
        id,
        (unused, old) ->
            new Reservation(Math.max(0, old.byteCount() - byteCount), old.marginBytes()));
  }

  synchronized void reduceReservation(AttachmentId id, long byteCount) {
    reservations.computeIfPresent(
        id,
        (unused, old) ->
            byteCount == 0
                ? null
                : new Reservation(Math.min(old.byteCount(), byteCount), old.marginBytes()));
  }
}
