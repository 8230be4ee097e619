package io.balticrelay.protocol.channel;

import io.balticrelay.protocol.context.PortContext;
import io.balticrelay.protocol.context.Timer;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.overlay.Neighbor;
import io.balticrelay.protocol.overlay.Overlay;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.StoreException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What all channels of one device share: links, the network clock and syncs. */
public final class NodeContext extends PortContext {
  private static final int SYNC_RETRY_MILLIS = 1_000;

  /** Longer than the interval of the calls of {@link #postponeDailyPass}. */
  private static final int PASS_POSTPONEMENT_MILLIS = 2_000;

  private final Overlay overlay;
  private final Map<Neighbor, Link> links = new LinkedHashMap<>();

  private final NetworkClock networkClock;
  private final SharedQuota sharedQuota = new SharedQuota();
  private final PendingStateWrites pendingStateWrites;
  private final OnlinePeriod onlinePeriod;
  private final Timer syncTimer;
  private final PushBatcher pushBatcher;
  private PrivacyPolicy privacyPolicy = PrivacyPolicy.NONE;
  private Consumer<PruningRun> pruningListener = run -> {};
  private Consumer<Link> linkListener = link -> {};
  private Predicate<ChannelId> readChannelTest = channel -> false;
  private long lastSyncMillis;
  private long passPostponementEndMillis = Long.MIN_VALUE;
  private long earlierPruningWallTimeMillis;
  private boolean isMetered;
  private boolean isRetiring;
  private boolean isSyncRunning;
  private boolean hasUnsyncedWrites;

  public NodeContext(Ports ports, Overlay overlay) {
    super(ports);
    this.overlay = overlay;
    this.networkClock = new NetworkClock(ports.scheduler());
    this.pendingStateWrites = new PendingStateWrites(this);
    this.onlinePeriod = new OnlinePeriod(this);
    this.syncTimer = createTimer(this::requestSync);
    this.pushBatcher = new PushBatcher(this);
  }

  public Overlay getOverlay() {
    return overlay;
  }

  @Override
  public long getRunningMillis() {
    return getTimeMillis() - overlay.getStalledMillis();
  }

  /** Returns {@link Overlay#getLoadDelayMillis}. */
  public int getLoadDelayMillis() {
    return overlay.getLoadDelayMillis();
  }

  /** Returns whether the application has asked to save data and energy. */
  public boolean isMetered() {
    return isMetered;
  }

  public void setMetered(boolean isMetered) {
    this.isMetered = isMetered;
  }

  /** Returns whether the device is about to leave permanently, and so must not become a holder. */
  public boolean isRetiring() {
    return isRetiring;
  }

  public void markRetiring() {
    isRetiring = true;
  }

  /** Delays the routine verification of logs and attachments. Called each second of a catch-up. */
  public void postponeDailyPass() {
    passPostponementEndMillis = getTimeMillis() + PASS_POSTPONEMENT_MILLIS;
    getStore().postponeDailyPass();
  }

  public boolean isDailyPassPostponed() {
    return getTimeMillis() < passPostponementEndMillis;
  }

  /** Returns when an earlier process last started a pruning run, or 0. */
  public long getEarlierPruningWallTimeMillis() {
    return earlierPruningWallTimeMillis;
  }

  public void setEarlierPruningWallTimeMillis(long wallTimeMillis) {
    earlierPruningWallTimeMillis = wallTimeMillis;
  }

  public SharedQuota getSharedQuota() {
    return sharedQuota;
  }

  public PendingStateWrites getPendingStateWrites() {
    return pendingStateWrites;
  }

  public OnlinePeriod getOnlinePeriod() {
    return onlinePeriod;
  }

  public PrivacyPolicy getPrivacyPolicy() {
    return privacyPolicy;
  }

  public void setPrivacyPolicy(PrivacyPolicy privacyPolicy) {
    this.privacyPolicy = privacyPolicy;
  }

  /** Returns whether the application has had a message of {@code channel}, from any store. */
  public boolean wasChannelRead(ChannelId channel) {
    return readChannelTest.test(channel);
  }

  public void setReadChannelTest(Predicate<ChannelId> readChannelTest) {
    this.readChannelTest = readChannelTest;
  }

  public Consumer<PruningRun> getPruningListener() {
    return pruningListener;
  }

  public void setPruningListener(Consumer<PruningRun> pruningListener) {
    this.pruningListener = pruningListener;
  }

  public boolean isLaptop() {
    return overlay.getDescriptor().isLaptop();
  }

  public NetworkClock getNetworkClock() {
    return networkClock;
  }

  /** Returns a random delay from {@code millis} to 1.5 times {@code millis}. */
  public int addJitter(int millis) {
    return millis + getRandom().nextInt(millis / 2 + 1);
  }

  public Collection<Link> getLinks() {
    return links.values();
  }

  public boolean hasResponsiveLink() {
    for (Link link : links.values()) {
      if (!link.getNeighbor().isSuspected()) {
        return true;
      }
    }
    return false;
  }

  public @Nullable Link findLink(Neighbor neighbor) {
    return links.get(neighbor);
  }

  /** Passes each later link to {@code linkListener}, which may send frames on it. */
  public void setLinkListener(Consumer<Link> linkListener) {
    this.linkListener = linkListener;
  }

  public Link addLink(Neighbor neighbor) {
    Link link = new Link(neighbor, overlay, pushBatcher);
    // The new link must not hide that the others have stopped responding.
    onlinePeriod.updateState();
    links.put(neighbor, link);
    onlinePeriod.updateState();
    linkListener.accept(link);
    return link;
  }

  public @Nullable Link removeLink(Neighbor neighbor) {
    pushBatcher.removeNeighbor(neighbor);
    return links.remove(neighbor);
  }

  public void rejectPeer(Link link, String reason) {
    overlay.rejectPeer(link.getNeighbor(), reason);
  }

  /** Makes the writes so far durable, and so delivers them, with one sync running at a time. */
  public void requestSync() {
    syncTimer.cancel();
    hasUnsyncedWrites = isSyncRunning;
    if (!isSyncRunning) {
      isSyncRunning = true;
      lastSyncMillis = getTimeMillis();
      getStore().syncWrites(this::onSynced);
    }
  }

  /** Like {@link #requestSync}, but no sooner than {@code intervalMillis} after the last sync. */
  public void requestThrottledSync(int intervalMillis) {
    syncTimer.scheduleWithin(Math.max(0, lastSyncMillis + intervalMillis - getTimeMillis()));
  }

  /** Like {@link #requestSync}, but within {@code delayMillis}. */
  public void requestDelayedSync(int delayMillis) {
    syncTimer.scheduleWithin(delayMillis);
  }

  private void onSynced(@Nullable StoreException failure) {
    isSyncRunning = false;
    if (failure != null) {
      incrementCounter(Counter.STORE_FAILURES);
      syncTimer.scheduleWithin(SYNC_RETRY_MILLIS);
    } else if (hasUnsyncedWrites) {
      requestSync();
    }
  }
}
