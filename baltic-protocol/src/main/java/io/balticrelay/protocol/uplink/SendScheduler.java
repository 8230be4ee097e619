package io.balticrelay.protocol.uplink;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shares the device's uplink among the pushes and repairs of all channels. Its only congestion
 * signal is the transport's {@link UplinkStatus}. Catch-up uses the bulk lane, to which the
 * transport gives whatever is left.
 *
 * <p>One token bucket admits the traffic of the trees at the uplink's rate, by strict priority, so
 * that an overload stops the last children and does not delay the first. Another admits repairs for
 * lazy peers at the rate that the trees leave. Invariants:
 *
 * <ul>
 *   <li>No push waits while the bucket has credit and its link is writable.
 *   <li>Each push is sent or discarded once, in its peer's order, within {@link #TIMEOUT_MILLIS}.
 * </ul>
 */
public final class SendScheduler {
  /** The queueing delay at which children are shed. */
  static final int TARGET_DELAY_MILLIS = 150;

  public static final int TIMEOUT_MILLIS = 1000;

  /**
   * A link whose frames wait this long in the transport gets announcements until it has drained.
   */
  private static final int STALL_TIMEOUT_MILLIS = 500;

  /** Four of the largest ranges need this long on an uplink of 0.2 Mbit/s. */
  private static final int SATURATED_STALL_TIMEOUT_MILLIS = 20_000;

  public static final int POLL_MILLIS = 5;

  /** The depth of both buckets. */
  static final int BURST_MILLIS = 50;

  /** Above the measured capacity, so that the transport can measure a higher one. */
  static final double PROBE_GAIN = 1.1;

  /** The rest of the uplink is for repairs, catch-up and the variance of the rate. */
  private static final double MAX_PUSH_SHARE = 0.65;

  /** No class of traffic starves. */
  private static final double MIN_SHARE = 0.1;

  /** Until its uplink is measured, the first member to announce must not supply all its peers. */
  private static final int INITIAL_REPAIR_BYTES_PER_SECOND = 400_000;

  /** A longer queue in the transport is discarded, since its receivers have other sources. */
  private static final int MAX_TRANSPORT_QUEUE_MILLIS = 500;

  /** The load is summed at most once in each millisecond for this many trees. */
  private static final int TREES_PER_MILLI = 8;

  private final NodeContext context;
  private final Timer pollTimer;
  private final Map<ChannelId, Tree> trees = new LinkedHashMap<>();
  private final Map<ChannelPeer, PeerQueue> queues = new LinkedHashMap<>();
  private final Set<Link> shedLinks = new LinkedHashSet<>();

  // When each bucket will have drained the bytes that it has admitted.
  private double treeDrainedMillis;
  private double repairDrainedMillis;

  private boolean isWaitingForCredit;
  private double load;
  private long loadExpiryMillis = Long.MIN_VALUE;

  /** A channel's eager links. */
  public interface Tree {
    /** Returns the bytes a second that the channel's pushes need. */
    double getLoad();

    boolean isEager(Link link);

    /** Returns whether the channel has lately had to shed a child. */
    boolean isOverloaded();

    /**
     * Prunes and returns one child, or returns null if the channel needs all that it has.
     *
     * @param isForced whether to shed even a child on which most messages of the channel depend
     */
    @Nullable ChannelPeer shedChild(boolean isForced);
  }

  /** A range for any number of peers. */
  public interface Push {
    int getByteCount();

    void sendTo(ChannelPeer peer);

    /** Runs instead of {@link #sendTo} after a timeout, or if {@code peer} is shed or closed. */
    void discardFor(ChannelPeer peer);
  }

  private record Entry(Push push, long queuedMillis) {}

  private static final class PeerQueue {
    final ChannelPeer peer;
    final ArrayDeque<Entry> entries = new ArrayDeque<>();
    int rank;

    PeerQueue(ChannelPeer peer) {
      this.peer = peer;
    }

    Push removeFirst() {
      Push push = entries.removeFirst().push();
      peer.getLink().addScheduledBytes(-push.getByteCount());
      return push;
    }
  }

  public SendScheduler(NodeContext context) {
    this.context = context;
    pollTimer = context.createTimer(this::serveQueues);
  }

  public void addTree(ChannelId channel, Tree tree) {
    trees.put(channel, tree);
  }

  public void removeTree(ChannelId channel) {
    trees.remove(channel);
  }

  /** Returns whether {@code channel} has no bandwidth beyond that of repairs for its lazy peers. */
  public boolean isOverloaded(ChannelId channel) {
    Tree tree = trees.get(channel);
    return tree != null && tree.isOverloaded();
  }

  /** Returns the bytes a second by which the pushes may grow. It is negative in an overload. */
  public double getSpareRate() {
    return getUplink().capacityBytesPerSecond() == 0
        ? Double.POSITIVE_INFINITY
        : getRate(MAX_PUSH_SHARE) - getLoad();
  }

  /** Reports that a tree has gained or lost an eager link. */
  public void invalidateLoad() {
    loadExpiryMillis = Long.MIN_VALUE;
  }

  private double getLoad() {
    long nowMillis = context.getTimeMillis();
    if (nowMillis >= loadExpiryMillis) {
      loadExpiryMillis = nowMillis + trees.size() / TREES_PER_MILLI;
      load = 0;
      for (Tree tree : trees.values()) {
        load += tree.getLoad();
      }
    }
    return load;
  }

  /** Returns {@code share} of the capacity, less what drains the transport's queue in a second. */
  private double getRate(double share) {
    UplinkStatus uplink = getUplink();
    return (double) uplink.capacityBytesPerSecond()
        * Math.max(MIN_SHARE, share - uplink.queueMillis() / 1_000.0);
  }

  /** Sends {@code push} after those that wait for {@code peer} or have a lower {@code rank}. */
  public void addPush(ChannelPeer peer, int rank, Push push) {
    if (isStalled(peer)) {
      removeQueue(peer);
      push.discardFor(peer);
      return;
    }
    boolean isBlocked = !hasCredit(peer) || (isWaitingForCredit && usesUplink(peer));
    if (!isBlocked && !queues.containsKey(peer) && peer.getLink().isLiveLaneWritable()) {
      sendPush(peer, push);
      return;
    }
    PeerQueue queue = queues.computeIfAbsent(peer, PeerQueue::new);
    queue.rank = rank;
    queue.entries.add(new Entry(push, context.getTimeMillis()));
    peer.getLink().addScheduledBytes(push.getByteCount());
    isWaitingForCredit |= isBlocked;
    pollTimer.scheduleWithin(POLL_MILLIS);
  }

  /**
   * Returns the delay after which {@code peer} may have a repair, or 0 if it may now. An eager peer
   * always may, since later pushes are of no use to it until then.
   */
  public int getRepairDelayMillis(ChannelPeer peer) {
    return peer.isEager() || !usesUplink(peer)
        ? 0
        : (int) Math.max(0, repairDrainedMillis - BURST_MILLIS - (double) context.getTimeMillis());
  }

  /** Charges a repair of {@code byteCount} bytes that has been sent to {@code peer}. */
  public void recordRepair(ChannelPeer peer, int byteCount) {
    if (peer.isEager()) {
      chargeTree(peer, byteCount);
    } else if (usesUplink(peer)) {
      UplinkStatus uplink = getUplink();
      double rate =
          uplink.capacityBytesPerSecond() == 0
              ? Math.max(
                  INITIAL_REPAIR_BYTES_PER_SECOND,
                  PROBE_GAIN * (double) uplink.sendBytesPerSecond())
              : Math.max(getRate(MIN_SHARE), getSpareRate());
      repairDrainedMillis = addDebt(repairDrainedMillis, byteCount, rate);
    }
  }

  private void serveQueues() {
    List<PeerQueue> ranked = new ArrayList<>(queues.values());
    ranked.sort(Comparator.comparingInt(queue -> queue.rank));
    isWaitingForCredit = false;
    long maxDelayMillis = 0;
    for (PeerQueue queue : ranked) {
      ChannelPeer peer = queue.peer;
      boolean isStalled = isStalled(peer);
      while (!queue.entries.isEmpty() && peer.getLink().isLiveLaneWritable() && hasCredit(peer)) {
        sendPush(peer, queue.removeFirst());
      }
      Entry first = queue.entries.peek();
      long delayMillis = first == null ? 0 : context.getTimeMillis() - first.queuedMillis();
      if (first == null
          || isStalled
          || delayMillis >= TIMEOUT_MILLIS + context.getLoadDelayMillis()
          || !peer.isOpen()) {
        removeQueue(peer);
      } else {
        isWaitingForCredit |= peer.getLink().isLiveLaneWritable();
      }
      maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
    }
    if (maxDelayMillis + getUplink().queueMillis()
        > TARGET_DELAY_MILLIS + context.getLoadDelayMillis()) {
      shedChildren();
    }
    closeShedLinks();
    if (!queues.isEmpty() || !shedLinks.isEmpty()) {
      pollTimer.scheduleWithin(POLL_MILLIS);
    }
  }

  private boolean isStalled(ChannelPeer peer) {
    return peer.getLink().measureLiveQueueMillis(context.getTimeMillis())
            >= STALL_TIMEOUT_MILLIS + context.getLoadDelayMillis()
        || peer.getLink().getNeighbor().isSuspected();
  }

  /**
   * Returns whether a further push would wait behind others that {@code peer} is still receiving.
   * It is false for a stalled link, unless this device's uplink explains the delay.
   */
  public boolean isBusy(ChannelPeer peer) {
    UplinkStatus uplink = getUplink();
    boolean isSaturated =
        uplink.capacityBytesPerSecond() > 0
            && 2 * uplink.sendBytesPerSecond() > uplink.capacityBytesPerSecond();
    Link link = peer.getLink();
    return (queues.containsKey(peer) || !link.isLiveLaneWritable() || isStalled(peer))
        && !link.getNeighbor().isSuspected()
        && link.measureLiveQueueMillis(context.getTimeMillis())
            < (isSaturated ? SATURATED_STALL_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
  }

  private void shedChildren() {
    List<Tree> candidates = new ArrayList<>(trees.values());
    while (getSpareRate() < 0 && !candidates.isEmpty()) {
      Tree busiest = Collections.max(candidates, Comparator.comparingDouble(Tree::getLoad));
      ChannelPeer child =
          busiest.shedChild(getLoad() > (double) getUplink().capacityBytesPerSecond());
      if (child == null) {
        candidates.remove(busiest);
      } else {
        removeQueue(child);
        shedLinks.add(child.getLink());
      }
    }
  }

  /** Only closing a link discards what the transport has accepted. Other trees keep theirs. */
  private void closeShedLinks() {
    shedLinks.removeIf(link -> link.getNeighbor().getQueuedBytes(Lane.LIVE) == 0);
    if (getUplink().queueMillis() > MAX_TRANSPORT_QUEUE_MILLIS) {
      shedLinks.removeIf(link -> trees.values().stream().anyMatch(tree -> tree.isEager(link)));
      shedLinks.forEach(link -> context.getOverlay().closeLink(link.getNeighbor()));
      shedLinks.clear();
    }
  }

  private void removeQueue(ChannelPeer peer) {
    PeerQueue queue = queues.remove(peer);
    while (queue != null && !queue.entries.isEmpty()) {
      queue.removeFirst().discardFor(peer);
    }
  }

  private void sendPush(ChannelPeer peer, Push push) {
    chargeTree(peer, push.getByteCount());
    peer.getLink().recordPush(push.getByteCount());
    push.sendTo(peer);
  }

  private void chargeTree(ChannelPeer peer, int byteCount) {
    if (getUplink().capacityBytesPerSecond() > 0 && usesUplink(peer)) {
      treeDrainedMillis = addDebt(treeDrainedMillis, byteCount, getRate(PROBE_GAIN));
    }
  }

  private double addDebt(double paidMillis, int byteCount, double bytesPerSecond) {
    double nowMillis = (double) context.getTimeMillis();
    // A debt must not outlast the estimate of the rate from which it was computed.
    return Math.min(
        nowMillis + 2 * TIMEOUT_MILLIS,
        Math.max(paidMillis, nowMillis) + 1_000.0 * byteCount / bytesPerSecond);
  }

  private boolean hasCredit(ChannelPeer peer) {
    return treeDrainedMillis < (double) (context.getTimeMillis() + BURST_MILLIS)
        || !usesUplink(peer);
  }

  private static boolean usesUplink(ChannelPeer peer) {
    return !peer.getLink().getNeighbor().isOnLan();
  }

  private UplinkStatus getUplink() {
    return context.getOverlay().getUplinkStatus();
  }
}
