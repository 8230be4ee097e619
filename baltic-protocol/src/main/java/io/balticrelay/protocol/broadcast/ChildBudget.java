package io.balticrelay.protocol.broadcast;

import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Counter;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.port.UplinkStatus;
import io.balticrelay.protocol.wire.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps the pushes of all channels within the device's uplink.
 *
 * <p>A message leaves on every eager link but the one that brought it, so a channel's load is its
 * rate times one less than its eager links, plus the device's own posts. A channel's first link is
 * therefore free. While the transport has measured no limit, there is none.
 */
public final class ChildBudget {
  /** The rest of the uplink is for announcements, retransmissions and the variance of the rate. */
  private static final double MAX_UPLINK_SHARE = 0.8;

  /** Lower, so that the variance of the rate does not shed a child that was just accepted. */
  private static final double ADMISSION_UPLINK_SHARE = 0.65;

  private static final int CHECK_INTERVAL_MILLIS = 100;
  private static final int RECOVERY_MILLIS = 2_000;

  /** A longer queue is discarded, since its receivers get its messages elsewhere first. */
  private static final int MAX_QUEUE_MILLIS = 4_000;

  private static final int MIN_DISCARDED_BYTES = 16 * 1024;

  private final NodeContext context;
  private final List<Account> accounts = new ArrayList<>();
  private final Set<Link> shedLinks = new LinkedHashSet<>();
  private long nextCheckMillis;
  private long recoveryEndMillis;

  /** One channel's use of the budget. */
  final class Account {
    private final EagerPeers eagerPeers;
    private final RateMeter messageRate = new RateMeter();
    private final RateMeter ownRate = new RateMeter();

    private Account(EagerPeers eagerPeers) {
      this.eagerPeers = eagerPeers;
    }

    /** Counts a live message, and sheds children if the uplink cannot carry the present rates. */
    void recordMessage(int wireBytes, boolean isOwn) {
      long nowMillis = context.getTimeMillis();
      messageRate.addBytes(wireBytes, nowMillis);
      if (isOwn) {
        ownRate.addBytes(wireBytes, nowMillis);
      }
      enforceLimit();
    }

    void enforceLimit() {
      if (context.getTimeMillis() >= nextCheckMillis) {
        nextCheckMillis = context.getTimeMillis() + CHECK_INTERVAL_MILLIS;
        shedChildren();
        discardQueuedPushes();
      }
    }

    boolean hasCapacityForChild() {
      return eagerPeers.getLinkCount() == 0
          || (!isRecovering() && getSpareRate(ADMISSION_UPLINK_SHARE) >= getRate());
    }

    /** Returns whether the uplink has lately been over its budget. */
    boolean isRecovering() {
      return context.getTimeMillis() < recoveryEndMillis;
    }

    /** Returns whether the uplink can carry {@code copyCount} more copies of the own posts. */
    boolean hasCapacityForOwnCopies(int copyCount) {
      return getSpareRate(ADMISSION_UPLINK_SHARE)
          >= copyCount * ownRate.getBytesPerSecond(context.getTimeMillis());
    }

    /** Returns how long the uplink takes for {@code byteCount} bytes, or 0 if that is unknown. */
    int getTransmissionMillis(long byteCount) {
      long capacity = context.getOverlay().getUplinkStatus().capacityBytesPerSecond();
      return capacity == 0 ? 0 : (int) Math.min(MAX_QUEUE_MILLIS, 1_000 * byteCount / capacity);
    }

    void close() {
      accounts.remove(this);
    }

    double getRate() {
      return messageRate.getBytesPerSecond(context.getTimeMillis());
    }

    private double getLoad() {
      return getRate() * Math.max(0, eagerPeers.getLinkCount() - 1)
          + ownRate.getBytesPerSecond(context.getTimeMillis());
    }

    private boolean canShedChild() {
      return eagerPeers.getLinkCount() > 1 && !eagerPeers.getChildren().isEmpty();
    }
  }

  public ChildBudget(NodeContext context) {
    this.context = context;
  }

  Account openAccount(EagerPeers eagerPeers) {
    Account account = new Account(eagerPeers);
    accounts.add(account);
    return account;
  }

  private double getSpareRate(double uplinkShare) {
    UplinkStatus uplink = context.getOverlay().getUplinkStatus();
    long capacity = uplink.capacityBytesPerSecond();
    if (capacity == 0) {
      return Double.MAX_VALUE;
    }
    // A queue of live frames is to drain within a second.
    double spareRate = capacity * (uplinkShare - uplink.queueMillis() / 1_000.0);
    for (Account account : accounts) {
      spareRate -= account.getLoad();
    }
    return spareRate;
  }

  /** Only closing a link discards what is queued on it. */
  private void discardQueuedPushes() {
    shedLinks.removeIf(
        link ->
            !context.getLinks().contains(link)
                || link.getNeighbor().getQueuedBytes(Lane.LIVE) < MIN_DISCARDED_BYTES);
    if (context.getOverlay().getUplinkStatus().queueMillis() > MAX_QUEUE_MILLIS) {
      shedLinks.forEach(link -> context.getOverlay().closeLink(link.getNeighbor()));
      shedLinks.clear();
    }
  }

  /** Returns whether requests fill an uplink of which the trees need a large part. */
  private boolean isContended() {
    UplinkStatus uplink = context.getOverlay().getUplinkStatus();
    return uplink.sendBytesPerSecond() > MAX_UPLINK_SHARE * (double) uplink.capacityBytesPerSecond()
        && getSpareRate(1 - MAX_UPLINK_SHARE) < 0;
  }

  private void shedChildren() {
    if (isContended()) {
      recoveryEndMillis = context.getTimeMillis() + RECOVERY_MILLIS;
    }
    while (getSpareRate(MAX_UPLINK_SHARE) < 0) {
      recoveryEndMillis = context.getTimeMillis() + RECOVERY_MILLIS;
      Account busiest =
          accounts.stream()
              .filter(Account::canShedChild)
              .max(Comparator.comparingDouble(Account::getLoad))
              .orElse(null);
      if (busiest == null) {
        return;
      }
      context.incrementCounter(Counter.CHILDREN_SHED);
      ChannelPeer child =
          Collections.min(
              busiest.eagerPeers.getChildren(),
              Comparator.comparingInt(ChildBudget::getRetentionPriority));
      busiest.eagerPeers.refuseChild(child);
      shedLinks.add(child.getLink());
    }
  }

  /**
   * A child that can forward supplies those that are shed, and one without other parents stays too.
   */
  private static int getRetentionPriority(ChannelPeer child) {
    Link link = child.getLink();
    return (link.isScarce() ? 0 : 2)
        + (link.isLaptop() && !link.getNeighbor().isCongested() ? 1 : 0);
  }
}
