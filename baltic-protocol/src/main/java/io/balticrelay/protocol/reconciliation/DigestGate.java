package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.OnlinePeriod;

/**
 * Keeps a private channel's digest from members whose removal this device has missed. The digest
 * takes no part in the exchange until a {@link RosterCheck} has passed in the present {@link
 * OnlinePeriod}, and each new summary, request and delta waits for a further one. An open channel
 * never waits.
 */
final class DigestGate {
  private final Channel channel;
  private final NodeContext context;
  private final RosterCheckQueue queue;
  private final Runnable openListener;
  private long checkedPeriodNumber = -1;

  /** Takes the {@code openListener} that runs after each check which {@link #isOpen} has begun. */
  DigestGate(Channel channel, Runnable openListener) {
    this.channel = channel;
    this.context = channel.getContext();
    this.openListener = openListener;
    this.queue =
        new RosterCheckQueue(
            channel, () -> checkedPeriodNumber = context.getOnlinePeriod().getNumber());
  }

  /** Returns whether this device's own access allows the exchange, now or after a check. */
  boolean isMember() {
    return context.getPrivacyPolicy().isMember(channel.getId());
  }

  /** Returns whether the digest may be used now. Begins a check if one is missing. */
  boolean isOpen() {
    if (!isPrivate()) {
      return true;
    } else if (!isMember()) {
      return false;
    }
    OnlinePeriod period = context.getOnlinePeriod();
    period.updateState();
    if (checkedPeriodNumber == period.getNumber()) {
      // A step would decrypt the delayed grant, which its signer may still withdraw.
      return !context.getPrivacyPolicy().isKeyDelayed(channel.getId());
    } else if (!queue.isCovered(openListener)) {
      runAfterCheck(openListener);
    }
    return false;
  }

  /** Runs {@code task} once, after a check that begins no earlier than this call. */
  void runAfterCheck(Runnable task) {
    if (!isPrivate()) {
      task.run();
    } else {
      queue.addTask(task);
    }
  }

  /** Advances the check for the waiting tasks. Called with each heartbeat, for the timeouts. */
  void advanceCheck() {
    queue.advanceCheck();
  }

  boolean isPrivate() {
    return context.getPrivacyPolicy().isPrivate(channel.getId());
  }
}
