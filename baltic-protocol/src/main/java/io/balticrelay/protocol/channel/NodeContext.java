package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.port.MessageStore;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.StoreException;
import java.util.Collection;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** What all channels of one device share: ports, links and counters. */
public final class NodeContext {
  private static final int SYNC_RETRY_MILLIS = 1_000;

  private final Ports ports;
  private final Overlay overlay;
  private final Map<Neighbor, Link> links = new LinkedHashMap<>();
  private final Map<Counter, long[]> counters = new EnumMap<>(Counter.class);

  private final NetworkClock networkClock;
  private final SharedQuota sharedQuota = new SharedQuota();
  private final Alarm syncAlarm;
  private PrivacyPolicy privacyPolicy = PrivacyPolicy.NONE;
  private long lastSyncMillis;
  private boolean isMetered;
  private boolean isSyncRunning;
  private boolean hasUnsyncedWrites;

  public NodeContext(Ports ports, Overlay overlay) {
    this.ports = ports;
    this.overlay = overlay;
    this.networkClock = new NetworkClock(ports.scheduler());
    this.syncAlarm = createAlarm(this::requestSync);
  }

  public Overlay getOverlay() {
    return overlay;
  }

  public MessageStore getStore() {
    return ports.store();
  }

  public Authenticator getAuthenticator() {
    return ports.authenticator();
  }

  public RangeCompressor getCompressor() {
    return ports.compressor();
  }

  public Scheduler getScheduler() {
    return ports.scheduler();
  }

  public Random getRandom() {
    return ports.random();
  }

  public MemberId getSelf() {
    return ports.authenticator().getCredential().getMemberId();
  }

  /** Returns whether the application has asked to save data and energy. */
  public boolean isMetered() {
    return isMetered;
  }

  public void setMetered(boolean isMetered) {
    this.isMetered = isMetered;
  }

  public SharedQuota getSharedQuota() {
    return sharedQuota;
  }

  public PrivacyPolicy getPrivacyPolicy() {
    return privacyPolicy;
  }

  public void setPrivacyPolicy(PrivacyPolicy privacyPolicy) {
    this.privacyPolicy = privacyPolicy;
  }

  public boolean isLaptop() {
    return overlay.getDescriptor().isLaptop();
  }

  public long getTimeMillis() {
    return ports.scheduler().getTimeMillis();
  }

  public long getWallTimeMillis() {
    return ports.scheduler().getWallTimeMillis();
  }

  public NetworkClock getNetworkClock() {
    return networkClock;
  }

  public Alarm createAlarm(Runnable task) {
    return new Alarm(ports.scheduler(), task);
  }

  /** Returns a random delay from {@code millis} to 1.5 times {@code millis}. */
  public int addJitter(int millis) {
    return millis + ports.random().nextInt(millis / 2 + 1);
  }

  public Collection<Link> getLinks() {
    return links.values();
  }

  public @Nullable Link findLink(Neighbor neighbor) {
    return links.get(neighbor);
  }

  public Link addLink(Neighbor neighbor) {
    Link link = new Link(neighbor, overlay);
    links.put(neighbor, link);
    return link;
  }

  public @Nullable Link removeLink(Neighbor neighbor) {
    return links.remove(neighbor);
  }

  public void rejectPeer(Link link, String reason) {
    overlay.rejectPeer(link.getNeighbor(), reason);
  }

  /** Makes the writes so far durable, and so delivers them, with one sync running at a time. */
  public void requestSync() {
    syncAlarm.cancel();
    hasUnsyncedWrites = isSyncRunning;
    if (!isSyncRunning) {
      isSyncRunning = true;
      lastSyncMillis = getTimeMillis();
      ports.store().syncWrites(this::onSynced);
    }
  }

  /** Like {@link #requestSync}, but no sooner than {@code intervalMillis} after the last sync. */
  public void requestThrottledSync(int intervalMillis) {
    syncAlarm.scheduleWithin(Math.max(0, lastSyncMillis + intervalMillis - getTimeMillis()));
  }

  private void onSynced(@Nullable StoreException failure) {
    isSyncRunning = false;
    if (failure != null) {
      incrementCounter(Counter.STORE_FAILURES);
      syncAlarm.scheduleWithin(SYNC_RETRY_MILLIS);
    } else if (hasUnsyncedWrites) {
      requestSync();
    }
  }

  /** Returns false, and counts the failure, if {@code operation} throws a store exception. */
  public boolean tryStoreOperation(Runnable operation) {
    try {
      operation.run();
      return true;
    } catch (StoreException e) {
      incrementCounter(Counter.STORE_FAILURES);
      return false;
    }
  }

  public void incrementCounter(Counter counter) {
    addToCounter(counter, 1);
  }

  public void addToCounter(Counter counter, long amount) {
    counters.computeIfAbsent(counter, unused -> new long[1])[0] += amount;
  }

  public void raiseCounter(Counter counter, long value) {
    long[] maximum = counters.computeIfAbsent(counter, unused -> new long[1]);
    maximum[0] = Math.max(maximum[0], value);
  }

  /** Returns every counter by its snake_case name. */
  public Map<String, Long> getCounters() {
    Map<String, Long> values = new LinkedHashMap<>();
    for (Counter counter : Counter.values()) {
      long[] value = counters.get(counter);
      values.put(counter.name().toLowerCase(Locale.ROOT), value == null ? 0 : value[0]);
    }
    return values;
  }
}
