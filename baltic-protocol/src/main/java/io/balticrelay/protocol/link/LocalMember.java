package io.balticrelay.protocol.link;

import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.NatType;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.port.Ports;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** This member's descriptor, ports and counters, which all parts of the membership share. */
public final class LocalMember {
  private final Ports ports;
  private final long[] counts = new long[MembershipCounter.values().length];
  private final CongestionMonitor congestion;
  private final ProcessClock clock;
  private final long incarnation;
  private PeerDescriptor descriptor;

  public LocalMember(Ports ports, DeviceClass deviceClass) {
    this.ports = ports;
    this.congestion = new CongestionMonitor(ports.scheduler());
    this.clock = new ProcessClock(ports.scheduler());
    this.incarnation = ports.random().nextLong();
    this.descriptor =
        new PeerDescriptor(
            ports.authenticator().getCredential().getMemberId(),
            deviceClass,
            NatType.CONE,
            List.of());
  }

  public Ports getPorts() {
    return ports;
  }

  public long getTimeMillis() {
    return ports.scheduler().getTimeMillis();
  }

  public CongestionMonitor getCongestion() {
    return congestion;
  }

  public Random getRandom() {
    return ports.random();
  }

  /** Returns a uniformly random duration from {@code millis} up to twice that. */
  public int addJitter(int millis) {
    return millis + ports.random().nextInt(millis);
  }

  /** Returns a uniformly random element of {@code items}, or null if it is empty. */
  public <T> @Nullable T pickRandom(List<T> items) {
    return items.isEmpty() ? null : items.get(ports.random().nextInt(items.size()));
  }

  /** Returns up to {@code limit} distinct elements of {@code items}, in random order. */
  public <T> List<T> pickSample(Collection<T> items, int limit) {
    List<T> sample = new ArrayList<>(items);
    int size = Math.min(limit, sample.size());
    for (int index = 0; index < size; index++) {
      Collections.swap(sample, index, index + ports.random().nextInt(sample.size() - index));
    }
    return new ArrayList<>(sample.subList(0, size));
  }

  public MemberId getId() {
    return descriptor.id();
  }

  public PeerDescriptor getDescriptor() {
    return descriptor;
  }

  void setDescriptor(PeerDescriptor descriptor) {
    this.descriptor = descriptor;
  }

  /** Returns the random number that distinguishes this process from others of the same member. */
  public long getIncarnation() {
    return incarnation;
  }

  Hello createHello() {
    return new Hello(descriptor, incarnation);
  }

  public ProcessClock getClock() {
    return clock;
  }

  @SuppressWarnings("EnumOrdinal") // An index into counts only.
  public void incrementCounter(MembershipCounter counter) {
    counts[counter.ordinal()]++;
  }

  public Map<String, Long> getCounters() {
    Map<String, Long> counters = new LinkedHashMap<>();
    MembershipCounter[] names = MembershipCounter.values();
    for (int index = 0; index < names.length; index++) {
      counters.put(names[index].name().toLowerCase(Locale.ROOT), counts[index]);
    }
    return counters;
  }
}
