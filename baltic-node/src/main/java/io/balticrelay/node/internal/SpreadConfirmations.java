package io.balticrelay.node.internal;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.messaging.Messaging;
import io.balticrelay.protocol.port.Scheduler;
import java.util.function.Consumer;

/**
 * Waits until a neighbor confirms what the authority has signed. A link alone proves nothing,
 * because a dead one remains until its timeout. Use it on the protocol thread only.
 */
final class SpreadConfirmations {
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int POLL_INTERVAL_MILLIS = 50;

  private SpreadConfirmations() {}

  static void confirmRevocations(
      Membership membership, Scheduler scheduler, Consumer<Boolean> onResult) {
    pollRevocations(membership, scheduler, TIMEOUT_MILLIS / POLL_INTERVAL_MILLIS, onResult);
  }

  private static void pollRevocations(
      Membership membership, Scheduler scheduler, int remainingCount, Consumer<Boolean> onResult) {
    boolean isConfirmed = membership.hasPeerWithEqualRevocations();
    if (isConfirmed || remainingCount == 0 || membership.getState() == Membership.State.OFFLINE) {
      onResult.accept(isConfirmed);
    } else {
      scheduler.schedule(
          POLL_INTERVAL_MILLIS,
          () -> pollRevocations(membership, scheduler, remainingCount - 1, onResult));
    }
  }

  /** The first call of {@code onResult} counts. */
  static void confirmStatements(
      Membership membership,
      Messaging messaging,
      ChannelId channel,
      Scheduler scheduler,
      Consumer<Boolean> onResult) {
    pollPeers(membership, messaging, channel, scheduler, scheduler.getTimeMillis(), onResult);
  }

  /** A sole follower has a peer once it has recruited one for the unsaved statement. */
  private static void pollPeers(
      Membership membership,
      Messaging messaging,
      ChannelId channel,
      Scheduler scheduler,
      long startMillis,
      Consumer<Boolean> onResult) {
    if (messaging.confirmStatements(channel, () -> onResult.accept(true))) {
      scheduler.schedule(TIMEOUT_MILLIS, () -> onResult.accept(false));
    } else if (membership.getState() != Membership.State.CONNECTED
        || scheduler.getTimeMillis() - startMillis >= TIMEOUT_MILLIS) {
      onResult.accept(false);
    } else {
      scheduler.schedule(
          POLL_INTERVAL_MILLIS,
          () -> pollPeers(membership, messaging, channel, scheduler, startMillis, onResult));
    }
  }
}
