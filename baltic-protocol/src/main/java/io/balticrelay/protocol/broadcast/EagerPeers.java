package io.balticrelay.protocol.broadcast;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.Link;
import io.balticrelay.protocol.link.Backoff;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.uplink.SendScheduler;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The eager links of one channel. A link is eager, in both directions, while either end has grafted
 * it. Only the end that has grafted prunes; the other end refuses, and the first then prunes. So
 * both ends agree after any interleaving, and all state ends with the link.
 */
public final class EagerPeers implements SendScheduler.Tree {
  private static final Backoff REFUSAL_BACKOFF = new Backoff(1_000, 1_000);

  /** An overload stalls the channel, so its measured rate understates the load for a while. */
  private static final int OVERLOAD_MEMORY_MILLIS = 10_000;

  /** A child that can forward supplies those that are shed. */
  private static final Comparator<ChannelPeer> CHILD_ORDER =
      Comparator.comparing((ChannelPeer child) -> child.getLink().isUplinkReserved())
          .thenComparing(child -> !child.getLink().isLaptop());

  private final Channel channel;
  private final SendScheduler scheduler;
  private final RateMeter messageRate = new RateMeter();
  private final Map<ChannelPeer, RateMeter> supplyRates = new HashMap<>();
  private final RateMeter ownRate = new RateMeter();
  private final Supplier<@Nullable ByteString> applicationSummary;

  /** The peers that this member has grafted onto. */
  private final List<ChannelPeer> parents = new ArrayList<>();

  /** In the order in which they are served, and the reverse of that in which they are shed. */
  private final List<ChannelPeer> children = new ArrayList<>();

  /** The message rate when the last child was shed. */
  private double shedRate;

  private long overloadEndMillis = Long.MIN_VALUE;

  EagerPeers(
      Channel channel, SendScheduler scheduler, Supplier<@Nullable ByteString> applicationSummary) {
    this.channel = channel;
    this.scheduler = scheduler;
    this.applicationSummary = applicationSummary;
  }

  /** Returns a copy of the eager peers in the order in which they are served: parents first. */
  Set<ChannelPeer> listPeers() {
    Set<ChannelPeer> peers = new LinkedHashSet<>(parents);
    peers.addAll(children);
    return peers;
  }

  List<ChannelPeer> getChildren() {
    return children;
  }

  int getLinkCount() {
    return parents.size() + children.size();
  }

  public boolean isParent(ChannelPeer peer) {
    return parents.contains(peer);
  }

  public void graftPeer(ChannelPeer peer) {
    if (!isParent(peer)) {
      parents.add(peer);
      peer.setEager(true);
      scheduler.invalidateLoad();
      channel.getContext().incrementCounter(Counter.GRAFTS_SENT);
      peer.sendFrame(
          new GraftFrame(
              channel.getId(), channel.getLog().getVectorHash(), applicationSummary.get()));
    }
  }

  public void prunePeer(ChannelPeer peer) {
    parents.remove(peer);
    peer.setEager(children.contains(peer));
    scheduler.invalidateLoad();
    peer.sendFrame(new PruneFrame(channel.getId(), 0));
  }

  void addChild(ChannelPeer peer) {
    if (!children.contains(peer)) {
      children.add(peer);
      children.sort(CHILD_ORDER);
      peer.setEager(true);
      scheduler.invalidateLoad();
    }
  }

  void removeChild(ChannelPeer peer) {
    children.remove(peer);
    peer.setEager(isParent(peer));
    scheduler.invalidateLoad();
  }

  /** Refuses a graft, or ends one, with a retry delay. */
  void refuseChild(ChannelPeer peer) {
    removeChild(peer);
    peer.sendFrame(
        new PruneFrame(
            channel.getId(), REFUSAL_BACKOFF.getDelayMillis(1, channel.getContext().getRandom())));
  }

  void removePeer(ChannelPeer peer) {
    supplyRates.remove(peer);
    parents.remove(peer);
    removeChild(peer);
  }

  void recordMessage(int wireBytes, boolean isOwn) {
    messageRate.addBytes(wireBytes, channel.getContext().getTimeMillis());
    if (isOwn) {
      ownRate.addBytes(wireBytes, channel.getContext().getTimeMillis());
    }
  }

  /** Returns the bytes a second that one eager link carries. */
  double getMessageRate() {
    return messageRate.getBytesPerSecond(channel.getContext().getTimeMillis());
  }

  private double getOwnRate() {
    return ownRate.getBytesPerSecond(channel.getContext().getTimeMillis());
  }

  /** A message leaves on every eager link but the one that brought it, so the first is free. */
  @Override
  public double getLoad() {
    return getMessageRate() * Math.max(0, getLinkCount() - 1) + getOwnRate();
  }

  @Override
  public boolean isEager(Link link) {
    ChannelPeer peer = channel.findPeer(link);
    return peer != null && peer.isEager();
  }

  boolean hasCapacityForChild() {
    double rate = getMessageRate();
    double stalledRate = hasRecentlyShed() ? Math.max(0, shedRate - rate) : 0;
    return getLinkCount() == 0
        || scheduler.getSpareRate() >= rate + stalledRate * (getLinkCount() + 1);
  }

  @Override
  public boolean isOverloaded() {
    return hasRecentlyShed() && !hasCapacityForChild();
  }

  private boolean hasRecentlyShed() {
    return channel.getContext().getTimeMillis() < overloadEndMillis;
  }

  boolean hasCapacityForOwnCopies(int copyCount) {
    return scheduler.getSpareRate() >= copyCount * getOwnRate();
  }

  /** The child that supplies the least has the fewest authors behind it, and costs the most. */
  @Override
  public @Nullable ChannelPeer shedChild(boolean isForced) {
    if (children.isEmpty() || getLinkCount() == 1) {
      return null;
    }
    ChannelPeer shed = children.get(0);
    for (ChannelPeer child : children) {
      shed = getSupplyRate(child) <= getSupplyRate(shed) ? child : shed;
    }
    boolean isSupplier = 2 * getSupplyRate(shed) > getMessageRate();
    boolean isOnlyForwarder = getLinkCount() == 2 && 2 * getOwnRate() < getMessageRate();
    if (!isForced && (isSupplier || isOnlyForwarder)) {
      return null;
    }
    channel.getContext().incrementCounter(Counter.CHILDREN_SHED);
    overloadEndMillis = channel.getContext().getTimeMillis() + OVERLOAD_MEMORY_MILLIS;
    shedRate = getMessageRate();
    refuseChild(shed);
    return shed;
  }

  void recordSupply(ChannelPeer peer, int wireBytes) {
    supplyRates
        .computeIfAbsent(peer, unused -> new RateMeter())
        .addBytes(wireBytes, channel.getContext().getTimeMillis());
  }

  /** Returns the bytes a second that this member and its children send towards the root. */
  double getUpstreamRate() {
    return getOwnRate() + children.stream().mapToDouble(this::getSupplyRate).sum();
  }

  private double getSupplyRate(ChannelPeer peer) {
    RateMeter meter = supplyRates.get(peer);
    return meter == null ? 0 : meter.getBytesPerSecond(channel.getContext().getTimeMillis());
  }
}
