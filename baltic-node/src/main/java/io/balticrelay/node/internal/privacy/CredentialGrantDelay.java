package io.balticrelay.node.internal.privacy;

import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.port.Scheduler;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Delays the decryption of each grant to this device's credential. Its signer sends it before a
 * roster check, so that the key survives the signer's loss, and may withdraw it until that check.
 * Confined to the protocol thread.
 */
final class CredentialGrantDelay {
  /** Covers the signer's time online before a roster check, and the latency of a withdrawal. */
  private static final int DELAY_MILLIS = PrivacyPolicy.REQUIRED_ONLINE_MILLIS + 2_000;

  private final Scheduler scheduler;
  private final Timer expiryTimer;
  private final Map<Statement, Long> deadlinesMillis = new HashMap<>();
  private long draftDeadlineMillis = Long.MIN_VALUE;

  /** Takes the {@code expiryListener} that runs when the delay of a grant has ended. */
  CredentialGrantDelay(Scheduler scheduler, Runnable expiryListener) {
    this.scheduler = scheduler;
    this.expiryTimer = new Timer(scheduler, expiryListener);
  }

  /** Starts the delay of each new element of {@code grants}, and returns those still delayed. */
  Set<Statement> selectDelayedGrants(Set<Statement> grants) {
    deadlinesMillis.keySet().retainAll(grants);
    long nowMillis = scheduler.getTimeMillis();
    Set<Statement> delayedGrants = new HashSet<>();
    for (Statement grant : grants) {
      long deadlineMillis = deadlinesMillis.computeIfAbsent(grant, key -> nowMillis + DELAY_MILLIS);
      if (deadlineMillis > nowMillis) {
        delayedGrants.add(grant);
        expiryTimer.scheduleWithin(deadlineMillis - nowMillis);
      }
    }
    return delayedGrants;
  }

  boolean hasDelayedGrant() {
    long nowMillis = scheduler.getTimeMillis();
    return deadlinesMillis.values().stream().anyMatch(deadlineMillis -> deadlineMillis > nowMillis);
  }

  /**
   * Returns whether drafts and digests must wait for a delayed grant. An equally long interval
   * without a wait follows each wait, so that a faulty member's repeated grants stop no author.
   */
  boolean shouldHoldDrafts() {
    long nowMillis = scheduler.getTimeMillis();
    if (!hasDelayedGrant()) {
      return false;
    }
    if (nowMillis >= draftDeadlineMillis + DELAY_MILLIS) {
      draftDeadlineMillis = nowMillis + DELAY_MILLIS;
    }
    return nowMillis < draftDeadlineMillis;
  }

  /** Ends the delays that have started. Returns false if there is no grant. */
  boolean endDelays() {
    deadlinesMillis.replaceAll((grant, deadlineMillis) -> Long.MIN_VALUE);
    return !deadlinesMillis.isEmpty();
  }
}
