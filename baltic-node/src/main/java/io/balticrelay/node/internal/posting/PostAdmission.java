package io.balticrelay.node.internal.posting;

import io.balticrelay.protocol.link.StallMonitor;
import io.balticrelay.protocol.port.Scheduler;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Refuses posts while this process lacks CPU time and saving falls behind. A queue of unsaved posts
 * then costs more CPU time for each post, because the peers have to fetch what was not pushed.
 *
 * <p>Only an application that posts at a high rate is refused, and only while posts are being
 * saved. A slow link, missing holders or a backlog from offline posts are no reason. Neither is a
 * queue that keeps draining: its application already waits for the saves, and each refusal would
 * lower the measured rate and so cause the next.
 */
final class PostAdmission {
  private static final int MIN_WINDOW = 256;
  private static final int SAMPLE_MILLIS = 100;
  private static final int RATE_PERIOD_MILLIS = 1000;
  private static final int MEMORY_MILLIS = 10_000;
  private static final int MIN_QUEUE_AGE_MILLIS = 2000;
  private static final long UNLIMITED = Long.MAX_VALUE / 2;

  private final Scheduler scheduler;
  private final LongSupplier unsavedCounter;
  private final StallMonitor stalls;

  /** How many posts may be admitted until the next sample. */
  private final AtomicLong allowance = new AtomicLong(UNLIMITED);

  private final AtomicLong unstoredCount = new AtomicLong();

  // Confined to the protocol thread. The counts decay exponentially.
  private double recentPostCount;
  private double savedPerSecond;
  private long sampleMillis;
  private long saveMillis = Long.MIN_VALUE / 2;
  private long overloadEndMillis = Long.MIN_VALUE;

  /** Follows {@link #unsavedCounter} between samples, because that visits every channel. */
  private long unsavedCount;

  /** When the last unsaved post was saved. */
  private long drainMillis = Long.MIN_VALUE / 2;

  PostAdmission(Scheduler scheduler, LongSupplier unsavedCounter) {
    this.scheduler = scheduler;
    this.unsavedCounter = unsavedCounter;
    stalls = new StallMonitor(scheduler, this::takeSample);
  }

  /** Admits a whole batch or nothing, on any thread. {@link #release} must follow a success. */
  boolean tryAcquire(int postCount) {
    if (allowance.getAndAdd(-postCount) <= 0) {
      return false;
    }
    unstoredCount.addAndGet(postCount);
    return true;
  }

  /** Records, on any thread, that admitted posts have been stored or have failed. */
  void release(int postCount) {
    unstoredCount.addAndGet(-postCount);
  }

  void onPosted(int postCount) {
    takeSample();
    recentPostCount += postCount;
    unsavedCount += postCount;
  }

  void onSaved() {
    savedPerSecond++;
    saveMillis = scheduler.getTimeMillis();
    if (--unsavedCount == 0) {
      drainMillis = saveMillis;
    }
  }

  private void takeSample() {
    long nowMillis = scheduler.getTimeMillis();
    double elapsedMillis = (double) (nowMillis - sampleMillis);
    if (elapsedMillis >= SAMPLE_MILLIS) {
      sampleMillis = nowMillis;
      recentPostCount *= Math.exp(-elapsedMillis / MEMORY_MILLIS);
      savedPerSecond *= Math.exp(-elapsedMillis / RATE_PERIOD_MILLIS);
      boolean isBusy = recentPostCount >= MIN_WINDOW && nowMillis - saveMillis < MEMORY_MILLIS;
      allowance.set(isBusy ? computeAllowance(nowMillis) : UNLIMITED);
    }
    if (recentPostCount >= MIN_WINDOW) {
      stalls.requestTick();
    }
  }

  /** An overload begins at a queue of two seconds, is held at one, and ends when it drains. */
  private long computeAllowance(long nowMillis) {
    long window = Math.max(MIN_WINDOW, (long) savedPerSecond);
    unsavedCount = unsavedCounter.getAsLong();
    long queuedCount = unsavedCount + unstoredCount.get();
    if (nowMillis - drainMillis < MIN_QUEUE_AGE_MILLIS) {
      overloadEndMillis = nowMillis;
    } else if (stalls.isCpuLimited() && (queuedCount > 2 * window || allowance.get() <= 0)) {
      overloadEndMillis = nowMillis + MEMORY_MILLIS;
    }
    return nowMillis < overloadEndMillis ? window - queuedCount : UNLIMITED;
  }
}
