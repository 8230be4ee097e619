package io.balticrelay.node.internal.lan;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Separates the periodic repeats of announcements from those of new and returning devices. */
final class RepeatFilter {
  /** Allows for one lost repeat. */
  private static final long ABSENCE_NANOS = TimeUnit.SECONDS.toNanos(45);

  private static final int MAX_KEY_COUNT = 1024;

  private final Map<String, Long> receiptNanosByKey = new HashMap<>();

  /** Returns whether {@code key} is new, or has been absent for {@link #ABSENCE_NANOS}. */
  synchronized boolean recordAnnouncement(String key, long nowNanos) {
    if (receiptNanosByKey.size() > MAX_KEY_COUNT) {
      receiptNanosByKey.clear();
    }
    Long previousNanos = receiptNanosByKey.put(key, nowNanos);
    return previousNanos == null || nowNanos - previousNanos > ABSENCE_NANOS;
  }
}
