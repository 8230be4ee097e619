package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Alarm;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Lets one peer at a time list its heads, until one with all messages has. The others are then
 * compared with the heads that it has offered, and list only where they differ from it.
 */
final class ListingQueue {
  /** With two round trips, the silence after which the next peer is asked. */
  private static final int TIMEOUT_MARGIN_MILLIS = 100;

  private final Channel channel;
  private final Host host;
  private final Alarm timer;
  private final ArrayDeque<ChannelPeer> waitingPeers = new ArrayDeque<>(0);
  private @Nullable ChannelPeer lister;
  private long deadlineMillis;

  /** The comparisons of the version vector. */
  interface Host {
    /** Sends the hashes of the deferred comparison with {@code peer}, if it is still needed. */
    void sendHashes(ChannelPeer peer);

    boolean isRequesting(ChannelPeer peer);
  }

  ListingQueue(Channel channel, Host host) {
    this.channel = channel;
    this.host = host;
    timer = channel.getContext().createAlarm(this::advanceQueue);
  }

  /** Returns whether {@code peer} says that it has everything that this device needs. */
  boolean isSeed(ChannelPeer peer) {
    return peer.isCaughtUp() && peer.getHistoryStartMillis() <= channel.getHistoryStartMillis();
  }

  Collection<ChannelPeer> getWaitingPeers() {
    return waitingPeers;
  }

  /** Takes a peer whose comparison has been deferred, and may send its hashes at once. */
  void addPeer(ChannelPeer peer) {
    lister = lister == peer ? null : lister;
    waitingPeers.remove(peer);
    waitingPeers.add(peer);
    advanceQueue();
  }

  /** Reports that a step of {@code peer} has been processed. */
  void onStep(ChannelPeer peer) {
    if (peer == lister) {
      renewDeadline(peer);
    }
    advanceQueue();
  }

  /** Starts the comparisons that need not wait any longer. */
  void advanceQueue() {
    while (!waitingPeers.isEmpty()) {
      if (isListing() && channel.countPeers(peer -> peer.isCompared() && isSeed(peer)) == 0) {
        timer.scheduleWithin(deadlineMillis - channel.getContext().getTimeMillis());
        return;
      }
      ChannelPeer next = waitingPeers.removeFirst();
      if (next.isOpen()) {
        lister = next;
        renewDeadline(next);
        host.sendHashes(next);
      }
    }
  }

  private boolean isListing() {
    return lister != null
        && lister.isOpen()
        && !lister.getLink().getNeighbor().isSuspected()
        && (lister.getStatus() == null || isSeed(lister))
        && channel.getContext().getTimeMillis() < deadlineMillis
        && host.isRequesting(lister);
  }

  private void renewDeadline(ChannelPeer peer) {
    deadlineMillis =
        channel.getContext().getTimeMillis()
            + 2L * peer.getLink().getNeighbor().getRoundTripMillis()
            + TIMEOUT_MARGIN_MILLIS;
  }
}
