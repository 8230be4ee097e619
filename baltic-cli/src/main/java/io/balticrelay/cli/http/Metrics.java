package io.balticrelay.cli.http;

import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.node.StorageStatus;
import io.balticrelay.protocol.channel.SyncState;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.port.Counter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Formats a status in the Prometheus text format. The endpoint needs no token, so channels appear
 * by id and never by name.
 */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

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
    metrics.addGauge(
        "unsent_response_bytes",
        "Bytes of HTTP responses that wait for their clients",
        unsentResponseBytes);
    status.counters().forEach(metrics::addProtocolMetric);
    return metrics.text.toString();
  }

  private void addNodeMetrics() {
    Runtime runtime = Runtime.getRuntime();
    addType("build_info", "The version, as a label", "gauge");
    addSample("build_info{version=\"" + Version.getVersion() + "\"}", 1);
    addGauge(
        "connected",
        "1 if the node has a link",
        status.state() == Membership.State.CONNECTED ? 1 : 0);
    addGauge("metered", "1 if the network is metered", status.isMetered() ? 1 : 0);
    addGauge("revoked", "1 if this device is revoked", status.isRevoked() ? 1 : 0);
    addGauge("links", "Open links", status.links().size());
    addGauge("pending_handshakes", "Handshakes in progress", status.pendingHandshakeCount());
    addGauge("known_contacts", "Known contacts", status.contacts().size());
    addGauge(
        "heap_used_bytes",
        "The used heap of the JVM",
        runtime.totalMemory() - runtime.freeMemory());
  }

  private void addStorageMetrics(StorageStatus storage) {
    addGauge("store_bytes", "The size of the store", storage.storeBytes());
    addGauge(
        "store_growth_bytes_per_day",
        "The recent growth of the store",
        storage.growthBytesPerDay());
    addGauge("disk_usable_bytes", "Free space for the store", storage.usableBytes());
    Long daysUntilFull = storage.getDaysUntilFull();
    if (daysUntilFull != null) {
      addGauge(
          "disk_time_until_full_seconds",
          "Whole days until the disk is full, in seconds",
          TimeUnit.DAYS.toSeconds(daysUntilFull));
    }
    addCounter("store_io_failures", "Failed reads, writes and syncs", storage.failureCount());
  }

  private void addChannelMetrics() {
    addChannelGauge(
        "channel_messages",
        "Messages in the log",
        ChannelProgress::messageCount,
        channel -> !channel.isLogUnreadable());
    addChannelGauge(
        "channel_missing_messages",
        "Messages that are known to be missing",
        ChannelProgress::missingCount);
    addChannelGauge(
        "channel_expired_offers",
        "Announced feeds that never arrived",
        ChannelProgress::expiredOfferCount);
    addChannelGauge(
        "channel_held_messages",
        "Messages that wait for a predecessor or a key",
        ChannelProgress::heldCount);
    addChannelGauge(
        "channel_unsaved_posts", "Own posts that are not yet saved", ChannelProgress::unsavedCount);
    status
        .unfollowedUnsavedCounts()
        .forEach(
            (id, count) -> addSample("channel_unsaved_posts{channel_id=\"" + id + "\"}", count));
    addGauge(
        "uncounted_channels",
        "Channels whose unsaved posts are unknown",
        status.uncountedChannels().size());
    addChannelGauge(
        "channel_caught_up",
        "1 if the channel is current",
        channel -> channel.isCaughtUp() ? 1 : 0);
    addChannelGauge(
        "channel_behind",
        "1 if the channel lacks a known backlog",
        channel -> channel.syncState() == SyncState.BEHIND ? 1 : 0);
    addChannelGauge(
        "channel_paused",
        "1 if the channel is paused or on demand",
        channel -> channel.priority().isFetched() ? 0 : 1);
    addChannelGauge(
        "channel_eager_peers",
        "Peers in the broadcast tree",
        channel -> channel.eagerPeers().size());
    addType("channel_unreadable", "1 if this device cannot read the channel", "gauge");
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
    Counter counter = Counter.valueOf(name.toUpperCase(Locale.ROOT));
    if (counter.isGauge()) {
      addGauge(name, counter.getDescription(), value);
    } else {
      addCounter(name, counter.getDescription(), value);
    }
  }

  private void addCounter(String name, String help, long value) {
    addType(name + "_total", help, "counter");
    addSample(name + "_total", value);
  }

  private void addGauge(String name, String help, long value) {
    addType(name, help, "gauge");
    addSample(name, value);
  }

  private void addChannelGauge(String name, String help, ToLongFunction<ChannelProgress> gauge) {
    addChannelGauge(name, help, gauge, channel -> true);
  }

  private void addChannelGauge(
      String name,
      String help,
      ToLongFunction<ChannelProgress> gauge,
      Predicate<ChannelProgress> hasValue) {
    addType(name, help, "gauge");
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

  private void addType(String name, String help, String type) {
    text.append("# HELP baltic_").append(name).append(' ').append(help).append(".\n");
    text.append("# TYPE baltic_").append(name).append(' ').append(type).append('\n');
  }

  private void addSample(String series, long value) {
    text.append("baltic_").append(series).append(' ').append(value).append('\n');
  }
}
