package io.balticrelay.protocol.link;

import io.balticrelay.protocol.context.PortContext;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Ports;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This member's descriptor, clock and congestion, which all parts of the membership share. */
public final class LocalMember extends PortContext {
  private static final int MAX_LISTED_CHANNEL_COUNT = 32;

  private final CongestionMonitor congestion;
  private final ProcessClock clock;
  private final long incarnation;
  private PeerDescriptor descriptor;
  private boolean isRetiring;
  private boolean hasArchives;

  public LocalMember(Ports ports, DeviceClass deviceClass) {
    super(ports);
    this.congestion = new CongestionMonitor(ports.scheduler());
    this.clock = new ProcessClock(ports.scheduler());
    this.incarnation = ports.random().nextLong();
    this.descriptor = new PeerDescriptor(getSelf(), deviceClass, NatType.CONE, List.of());
  }

  @Override
  public long getTimeMillis() {
    return clock.readTimeMillis();
  }

  @Override
  public long getRunningMillis() {
    return clock.getRunningMillis();
  }

  public CongestionMonitor getCongestion() {
    return congestion;
  }

  /** Returns a uniformly random duration from {@code millis} up to twice that. */
  public int addFullJitter(int millis) {
    return millis + getRandom().nextInt(millis);
  }

  /** Returns a uniformly random element of {@code items}, or null if it is empty. */
  public <T> @Nullable T pickRandom(List<T> items) {
    return items.isEmpty() ? null : items.get(getRandom().nextInt(items.size()));
  }

  /** Returns up to {@code limit} distinct elements of {@code items}, in random order. */
  public <T> List<T> pickSample(Collection<T> items, int limit) {
    List<T> sample = new ArrayList<>(items);
    int size = Math.min(limit, sample.size());
    for (int index = 0; index < size; index++) {
      Collections.swap(sample, index, index + getRandom().nextInt(sample.size() - index));
    }
    return new ArrayList<>(sample.subList(0, size));
  }

  public MemberId getId() {
    return descriptor.id();
  }

  public PeerDescriptor getDescriptor() {
    return descriptor;
  }

  /** Peers get {@code descriptor} with the next {@link SessionTable#publishDescriptor}. */
  public void setDescriptor(PeerDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns the random number that distinguishes this process from others of the same member. */
  public long getIncarnation() {
    return incarnation;
  }

  public boolean isRetiring() {
    return isRetiring;
  }

  public void startRetirement() {
    isRetiring = true;
  }

  public void setHasArchives(boolean hasArchives) {
    this.hasArchives = hasArchives;
  }

  /**
   * Returns the descriptor for {@code peer}, which is null if unknown. A laptop's replicas matter
   * only to other laptops, which are the usual brokers, and to the phones that share them.
   */
  public PeerDescriptor describeFor(@Nullable PeerDescriptor peer) {
    if (!descriptor.isLaptop()
        || descriptor.channels().size() <= MAX_LISTED_CHANNEL_COUNT
        || (peer != null && (peer.isLaptop() || peer.isPublic()))) {
      return descriptor;
    }
    return peer == null ? descriptor.withChannels(List.of()) : descriptor.projectOnto(peer);
  }

  Hello createHello(Session session) {
    Hello peer = session.getHello();
    boolean needsAll =
        peer == null
            ? session.isInitiator() && session.getDescriptor() == null
            : peer.hasArchives();
    return new Hello(
        needsAll ? descriptor : describeFor(session.getDescriptor()),
        incarnation,
        isRetiring,
        hasArchives,
        false);
  }

  public ProcessClock getClock() {
    return clock;
  }
}
