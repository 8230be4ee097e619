package io.balticrelay.node.internal.privacy;

import io.balticrelay.node.internal.state.NodeServices;
import io.balticrelay.protocol.channel.PrivacyPolicy;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.port.StoreException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Delays the decryption of each grant to this device's credential. Its signer sends it before a
 * roster check, so that the key survives the signer's loss, and may withdraw it until that check.
 * The part of a delay that has passed online is stored, so that short processes add up. Confined to
 * the protocol thread.
 */
final class CredentialGrantDelay {
  /** Covers the signer's time online before a roster check, and the latency of a withdrawal. */
  private static final int DELAY_MILLIS = PrivacyPolicy.REQUIRED_ONLINE_MILLIS + 2_000;

  private static final int SAMPLE_MILLIS = 250;
  private static final String STATE_KEY = "grant-online-millis";
  private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

  private final NodeServices services;
  private final StateStore state;
  private final Scheduler scheduler;
  private final Timer sampleTimer;
  private final Timer expiryTimer;
  private final Map<Statement, Long> deadlinesMillis = new HashMap<>();

  /** The time online since the arrival of each grant, by its fingerprint. */
  private final Map<Long, Integer> onlineMillis = new HashMap<>();

  private long draftDeadlineMillis = Long.MIN_VALUE;
  private long sampleDueMillis = Long.MAX_VALUE;
  private long stalledMillis;

  /** Takes the {@code expiryListener} that runs when the delay of a grant has ended. */
  CredentialGrantDelay(NodeServices services, ChannelId channel, Runnable expiryListener) {
    this.services = services;
    this.state = services.store().getChannelState(channel);
    this.scheduler = services.scheduler();
    this.expiryTimer = new Timer(scheduler, expiryListener);
    this.sampleTimer = new Timer(scheduler, this::recordOnlineTime);
    byte[] bytes = state.readValue(STATE_KEY);
    ByteBuffer entries = ByteBuffer.wrap(bytes == null ? new byte[0] : bytes);
    while (entries.remaining() >= ENTRY_BYTES) {
      onlineMillis.put(entries.getLong(), entries.getInt());
    }
  }

  /** Starts the delay of each new element of {@code grants}, and returns those still delayed. */
  Set<Statement> selectDelayedGrants(Set<Statement> grants) {
    deadlinesMillis.keySet().retainAll(grants);
    long nowMillis = getRunningMillis();
    Set<Statement> delayedGrants = new HashSet<>();
    for (Statement grant : grants) {
      long deadlineMillis =
          deadlinesMillis.computeIfAbsent(
              grant,
              key ->
                  nowMillis
                      + DELAY_MILLIS
                      - onlineMillis.getOrDefault(key.computeFingerprint(), 0));
      if (deadlineMillis > nowMillis) {
        delayedGrants.add(grant);
        expiryTimer.scheduleWithin(deadlineMillis - nowMillis);
        scheduleSample();
      }
    }
    return delayedGrants;
  }

  /** Stands still while a sample is overdue, since a stalled process reads no withdrawal. */
  private long getRunningMillis() {
    return Math.min(scheduler.getTimeMillis(), sampleDueMillis) - stalledMillis;
  }

  private void scheduleSample() {
    sampleDueMillis = Math.min(sampleDueMillis, scheduler.getTimeMillis() + SAMPLE_MILLIS);
    sampleTimer.scheduleWithin(SAMPLE_MILLIS);
  }

  /** The value needs no sync, since its loss only lengthens a delay. */
  private void recordOnlineTime() {
    stalledMillis += Math.max(0, scheduler.getTimeMillis() - sampleDueMillis);
    sampleDueMillis = Long.MAX_VALUE;
    if (!hasDelayedGrant()) {
      return;
    }
    scheduleSample();
    if (services.getProtocol().getMembership().getState() != Membership.State.CONNECTED) {
      return;
    }
    ByteBuffer entries = ByteBuffer.allocate(deadlinesMillis.size() * ENTRY_BYTES);
    for (Statement grant : deadlinesMillis.keySet()) {
      long fingerprint = grant.computeFingerprint();
      entries
          .putLong(fingerprint)
          .putInt(onlineMillis.merge(fingerprint, SAMPLE_MILLIS, Integer::sum));
    }
    try {
      state.writeValue(STATE_KEY, entries.array());
    } catch (StoreException e) {
      services.storeMonitor().recordFailure(e);
    }
  }

  boolean hasDelayedGrant() {
    long nowMillis = getRunningMillis();
    return deadlinesMillis.values().stream().anyMatch(deadlineMillis -> deadlineMillis > nowMillis);
  }

  /**
   * Returns whether drafts and digests must wait for a delayed grant. An equally long interval
   * without a wait follows each wait, so that a faulty member's repeated grants stop no author.
   */
  boolean shouldHoldDrafts() {
    long nowMillis = getRunningMillis();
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
