package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.testbed.firewall.Firewall;
import io.balticrelay.testbed.firewall.TicketAuditor;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns a node's status and its firewall's byte counts into samples and counters. */
final class NodeSampler {

  private final Firewall firewall;
  private final DeviceReporter reporter;
  private final Map<String, Long> reportedCounters = new HashMap<>();
  private long lastReceivedBytes;
  private long lastSentBytes;
  private long lastPayloadCount;
  private @Nullable TicketAuditor auditor;

  NodeSampler(Firewall firewall, DeviceReporter reporter) {
    this.firewall = firewall;
    this.reporter = reporter;
  }

  /** Takes the count of live payloads from {@code auditor}, and returns it. */
  synchronized TicketAuditor attachAuditor(TicketAuditor auditor) {
    this.auditor = auditor;
    return auditor;
  }

  synchronized void reportSample(NodeStatus status) {
    long receivedBytes = firewall.getReceivedBytes();
    long sentBytes = firewall.getSentBytes();
    // The completion of the status orders this read after the event loop's writes.
    long payloadCount = Objects.requireNonNull(auditor).getReceivedPayloadCount(Lane.LIVE);
    reporter.reportSample(
        status.pendingHandshakeCount(),
        receivedBytes - lastReceivedBytes,
        sentBytes - lastSentBytes,
        payloadCount - lastPayloadCount);
    auditor.drainSenders(reporter::reportFramesReceived);
    lastPayloadCount = payloadCount;
    lastReceivedBytes = receivedBytes;
    lastSentBytes = sentBytes;
    status.counters().forEach(this::reportCounter);
  }

  /** Reports a counter if it has changed. */
  synchronized void reportCounter(String name, long value) {
    if (value != reportedCounters.getOrDefault(name, 0L)) {
      reportedCounters.put(name, value);
      reporter.reportCounter(name, value);
    }
  }
}
