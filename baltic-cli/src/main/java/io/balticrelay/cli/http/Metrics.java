package io.balticrelay.cli.http;

import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.membership.Membership;
import java.util.function.ToLongFunction;

/**
 * Formats a status in the Prometheus text format. The endpoint needs no token, so channels appear
 * by id and never by name.
 */
final class Metrics {
  static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

  private final StringBuilder text = new StringBuilder();

  private Metrics() {}

  static String formatStatus(NodeStatus status) {
    Metrics metrics = new Metrics();
    Runtime runtime = Runtime.getRuntime();
    metrics.addMetric("connected", "gauge", status.state() == Membership.State.CONNECTED ? 1 : 0);
    metrics.addMetric("links", "gauge", status.links().size());
    metrics.addMetric("pending_handshakes", "gauge", status.pendingHandshakeCount());
    metrics.addMetric("known_contacts", "gauge", status.contacts().size());
    metrics.addMetric("heap_used_bytes", "gauge", runtime.totalMemory() - runtime.freeMemory());
    metrics.addChannelGauge("channel_messages", status, ChannelProgress::messageCount);
    metrics.addChannelGauge("channel_missing_messages", status, ChannelProgress::missingCount);
    metrics.addChannelGauge("channel_unsaved_posts", status, ChannelProgress::unsavedCount);
    metrics.addChannelGauge("channel_caught_up", status, channel -> channel.isCaughtUp() ? 1 : 0);
    metrics.addChannelGauge("channel_eager_peers", status, channel -> channel.eagerPeers().size());
    status.counters().forEach(metrics::addCounter);
    return metrics.text.toString();
  }

  /** The node reports its high-water marks among its counters. */
  private void addCounter(String name, long value) {
    if (name.startsWith("max_")) {
      addMetric(name, "gauge", value);
    } else {
      addMetric(name + "_total", "counter", value);
    }
  }

  private void addMetric(String name, String type, long value) {
    addType(name, type);
    addSample(name, value);
  }

  private void addChannelGauge(
      String name, NodeStatus status, ToLongFunction<ChannelProgress> gauge) {
    addType(name, "gauge");
    status
        .channels()
        .forEach(
            (channel, progress) ->
                addSample(
                    name + "{channel_id=\"" + ChannelId.fromName(channel) + "\"}",
                    gauge.applyAsLong(progress)));
  }

  private void addType(String name, String type) {
    text.append("# TYPE baltic_").append(name).append(' ').append(type).append('\n');
  }

  private void addSample(String series, long value) {
    text.append("baltic_").append(series).append(' ').append(value).append('\n');
  }
}
