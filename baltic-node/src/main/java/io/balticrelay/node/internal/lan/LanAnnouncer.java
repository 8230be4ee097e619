package io.balticrelay.node.internal.lan;

import io.balticrelay.node.LanDiscovery;
import io.balticrelay.node.internal.execution.EventLoopScheduler;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.port.Transport;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link LanDiscovery} informed of the node's addresses, from a thread of its own. */
public final class LanAnnouncer implements AutoCloseable {
  /** The environment variable that switches the default discovery on or off. */
  static final String ENVIRONMENT_VARIABLE = "BALTIC_LAN_DISCOVERY";

  /** Also the delay of the first announcement, which leaves the start-up to joining. */
  private static final int POLL_MILLIS = 2000;

  /** Two parts of a LAN that are reconnected must merge within 30 s. */
  private static final int REFRESH_MILLIS = 20_000;

  private final Membership membership;
  private final Transport transport;
  private final EventLoopScheduler scheduler;
  private @Nullable LanDiscovery discovery;
  private @Nullable ExecutorService executor;
  private List<InetSocketAddress> announcedAddresses = List.of();
  private long refreshMillis;
  private boolean isClosed;
  private volatile boolean isIsolated;

  /** Starts to announce through {@code discovery}, or if that is null through the default. */
  public LanAnnouncer(
      @Nullable LanDiscovery discovery,
      Membership membership,
      Transport transport,
      EventLoopScheduler scheduler) {
    this.discovery = discovery;
    this.membership = membership;
    this.transport = transport;
    this.scheduler = scheduler;
    boolean isDisabled =
        discovery == null
            ? !parseSwitch(System.getenv(ENVIRONMENT_VARIABLE))
            : discovery.equals(LanDiscovery.DISABLED);
    if (!isDisabled) {
      scheduler.execute(() -> scheduler.schedule(POLL_MILLIS, this::pollAddresses));
    }
  }

  /** Refuses an unknown {@code value}, so that a mistyped "off" announces nothing. */
  public static boolean parseSwitch(@Nullable String value) {
    return switch (value == null ? "" : value.trim().toLowerCase(Locale.ROOT)) {
      case "", "on", "true", "yes", "1" -> true;
      case "off", "false", "no", "0" -> false;
      default ->
          throw new IllegalArgumentException(
              ENVIRONMENT_VARIABLE + " must be on or off, got '" + value + "'");
    };
  }

  private synchronized void pollAddresses() {
    if (isClosed) {
      return;
    }
    scheduler.schedule(POLL_MILLIS, this::pollAddresses);
    isIsolated = membership.getState() == Membership.State.JOINING;
    List<InetSocketAddress> addresses =
        membership.getState() == Membership.State.OFFLINE
            ? List.of()
            : List.copyOf(transport.getLocalAddresses());
    if (discovery == null
        && addresses.stream().anyMatch(address -> !address.getAddress().isLoopbackAddress())) {
      discovery = new MdnsDiscovery(() -> isIsolated);
    }
    if (!addresses.equals(announcedAddresses)
        || (!addresses.isEmpty() && scheduler.getTimeMillis() >= refreshMillis)) {
      refreshMillis = scheduler.getTimeMillis() + REFRESH_MILLIS;
      announceAddresses(addresses);
    }
  }

  private void announceAddresses(List<InetSocketAddress> addresses) {
    LanDiscovery target = discovery;
    if (target == null) {
      return;
    }
    if (executor == null) {
      executor = Executors.newSingleThreadExecutor(LanAnnouncer::createThread);
    }
    announcedAddresses = addresses;
    executor.execute(
        () ->
            target.announceAddresses(
                addresses, found -> scheduler.execute(() -> membership.addLanContact(found))));
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "baltic-lan");
    thread.setDaemon(true);
    return thread;
  }

  /** Withdraws the announcement in the background. */
  @Override
  public synchronized void close() {
    if (!isClosed && executor != null) {
      announceAddresses(List.of());
      executor.shutdown();
    }
    isClosed = true;
  }
}
