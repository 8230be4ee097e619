package io.balticrelay.cli.http;

import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.StorageStatus;
import io.balticrelay.protocol.channel.FetchPriority;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.port.Counter;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Formats a status in the Prometheus text format. The endpoint needs no token, so channels appear
 * by id and never by name.
 */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private static final Set<String> GAUGE_NAMES =
      Arrays.stream(Counter.values())
          .filter(Counter::isGauge)
          .map(counter -> counter.name().toLowerCase(Locale.ROOT))
          .collect(Collectors.toSet());

  private final StringBuilder text = new StringBuilder();
  private final NodeStatus status;

  private Metrics(NodeStatus status) {
    this.status = status;
  }

  static String formatStatus(NodeStatus status, long unsentResponseBytes) {
    Metrics metrics = new Metrics(status);
    metrics.addNodeMetrics();
    metrics.addStorageMetrics(status.storage());
    metrics.addChannelMetrics();
    metrics.addGauge("unsent_response_bytes", unsentResponseBytes);
    status.counters().forEach(metrics::addProtocolMetric);
    return metrics.text.toString();
  }

  private void addNodeMetrics() {
    Runtime runtime = Runtime.getRuntime();
    addType("build_info", "gauge");
    addSample("build_info{version=\"" + Version.getVersion() + "\"}", 1);
    addGauge("connected", status.state() == Membership.State.CONNECTED ? 1 : 0);
    addGauge("metered", status.isMetered() ? 1 : 0);
    addGauge("revoked", status.isRevoked() ? 1 : 0);
    addGauge("links", status.links().size());
    addGauge("pending_handshakes", status.pendingHandshakeCount());
    addGauge("known_contacts", status.contacts().size());
    addGauge("heap_used_bytes", runtime.totalMemory() - runtime.freeMemory());
  }

  private void addStorageMetrics(StorageStatus storage) {
    addGauge("store_bytes", storage.storeBytes());
    addGauge("store_growth_bytes_per_day", storage.growthBytesPerDay());
    addGauge("disk_usable_bytes", storage.usableBytes());
    Long daysUntilFull = storage.getDaysUntilFull();
    if (daysUntilFull != null) {
      addGauge("disk_days_until_full", daysUntilFull);
    }
    addCounter("store_io_failures", storage.failureCount());
  }

  private void addChannelMetrics() {
    addChannelGauge(
        "channel_messages", ChannelProgress::messageCount, channel -> !channel.isLogUnreadable());
    addChannelGauge("channel_missing_messages", ChannelProgress::missingCount);
    addChannelGauge("channel_expired_offers", ChannelProgress::expiredOfferCount);
    addChannelGauge("channel_held_messages", ChannelProgress::heldCount);
    addChannelGauge("channel_unsaved_posts", ChannelProgress::unsavedCount);
    status
        .unfollowedUnsavedCounts()
        .forEach(
            (id, count) -> addSample("channel_unsaved_posts{channel_id=\"" + id + "\"}", count));
    addGauge("uncounted_channels", status.uncountedChannels().size());
    addChannelGauge("channel_caught_up", channel -> channel.isCaughtUp() ? 1 : 0);
    addChannelGauge("channel_behind", channel -> channel.syncState() == SyncState.BEHIND ? 1 : 0);
    addChannelGauge(
        "channel_paused", channel -> channel.priority() == FetchPriority.PAUSED ? 1 : 0);
    addChannelGauge("channel_eager_peers", channel -> channel.eagerPeers().size());
    addType("channel_unreadable", "gauge");
    status.channels().forEach(this::addAccessSample);
  }

  private void addAccessSample(String channel, ChannelProgress progress) {
    addSample(
        "channel_unreadable{channel_id=\""
            + ChannelId.fromName(channel)
            + "\",access=\""
            + progress.access().name().toLowerCase(Locale.ROOT)
            + "\"}",
        progress.access() == ChannelAccess.READABLE ? 0 : 1);
  }

  private void addProtocolMetric(String name, long value) {
    if (GAUGE_NAMES.contains(name)) {
      addGauge(name, value);
    } else {
      addCounter(name, value);
    }
  }

  private void addCounter(String name, long value) {
    addType(name + "_total", "counter");
    addSample(name + "_total", value);
  }

  private void addGauge(String name, long value) {
    addType(name, "gauge");
    addSample(name, value);
  }

  private void addChannelGauge(String name, ToLongFunction<ChannelProgress> gauge) {
    addChannelGauge(name, gauge, channel -> true);
  }

  private void addChannelGauge(
      String name, ToLongFunction<ChannelProgress> gauge, Predicate<ChannelProgress> hasValue) {
    addType(name, "gauge");
    status
        .channels()
        .forEach(
            (channel, progress) -> {
              if (hasValue.test(progress)) {
                addSample(
                    name + "{channel_id=\"" + ChannelId.fromName(channel) + "\"}",
                    gauge.applyAsLong(progress));
              }
            });
  }

  private void addType(String name, String type) {
    text.append("# TYPE baltic_").append(name).append(' ').append(type).append('\n');
  }

  private void addSample(String series, long value) {
    text.append("baltic_").append(series).append(' ').append(value).append('\n');
  }
}
