package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.context.Timer;
import java.util.ArrayDeque;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Lets one peer at a time list its heads, until one with all messages has. The others are then
 * compared with the heads that it has offered, and list only where they differ from it.
 */
final class ListingQueue {
  /**
   * The round trips of the next peer for which it waits. The listing peer's own link may be slow.
   */
  private static final int TIMEOUT_ROUND_TRIP_COUNT = 4;

  /** Covers the processing, where round trips are short. */
  private static final int TIMEOUT_MARGIN_MILLIS = 100;

  private final Channel channel;
  private final Host host;
  private final Timer timer;
  private final ArrayDeque<ChannelPeer> waitingPeers = new ArrayDeque<>(0);
  private @Nullable ChannelPeer listingPeer;
  private long startMillis;

  /** The comparisons of the version vector. */
  interface Host {
    /** Sends the hashes of the deferred comparison with {@code peer}, if it is still needed. */
    void sendHashes(ChannelPeer peer);

    boolean isRequesting(ChannelPeer peer);
  }

  ListingQueue(Channel channel, Host host) {
    this.channel = channel;
    this.host = host;
    timer = channel.getContext().createTimer(this::advanceQueue);
  }

  Collection<ChannelPeer> getWaitingPeers() {
    return waitingPeers;
  }

  /** Takes a peer whose comparison has been deferred, and may send its hashes at once. */
  void addPeer(ChannelPeer peer) {
    listingPeer = listingPeer == peer ? null : listingPeer;
    waitingPeers.remove(peer);
    waitingPeers.add(peer);
    advanceQueue();
  }

  /** Starts the comparisons that need not wait any longer. */
  void advanceQueue() {
    while (!waitingPeers.isEmpty()) {
      ChannelPeer next = waitingPeers.getFirst();
      long nowMillis = channel.getContext().getRunningMillis();
      long deadlineMillis =
          startMillis
              + TIMEOUT_MARGIN_MILLIS
              + (long) TIMEOUT_ROUND_TRIP_COUNT * next.getLink().getNeighbor().getRoundTripMillis();
      if (nowMillis < deadlineMillis
          && isListing()
          && channel.countPeers(peer -> peer.isCompared() && channel.isSeed(peer)) == 0) {
        timer.scheduleWithin(deadlineMillis - nowMillis);
        return;
      }
      waitingPeers.removeFirst();
      if (next.isOpen()) {
        listingPeer = next;
        startMillis = nowMillis;
        host.sendHashes(next);
      }
    }
  }

  private boolean isListing() {
    return listingPeer != null
        && listingPeer.isOpen()
        && !listingPeer.getLink().getNeighbor().isSuspected()
        && (listingPeer.getStatus() == null || channel.isSeed(listingPeer))
        && host.isRequesting(listingPeer);
  }
}
