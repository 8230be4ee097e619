package io.balticrelay.node.internal;

import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.port.Transport;

/** Attributes the transport's traffic to metered periods. Confined to the protocol thread. */
final class TrafficMeter {
  private final Transport transport;
  private NodeStatus.Traffic traffic = NodeStatus.Traffic.NONE;
  private boolean isMetered;

  TrafficMeter(Transport transport) {
    this.transport = transport;
  }

  boolean isMetered() {
    return isMetered;
  }

  void setMetered(boolean isMetered) {
    readTraffic();
    this.isMetered = isMetered;
  }

  NodeStatus.Traffic readTraffic() {
    long receivedBytes = transport.getReceivedBytes();
    long sentBytes = transport.getSentBytes();
    traffic =
        new NodeStatus.Traffic(
            receivedBytes,
            sentBytes,
            traffic.meteredReceivedBytes()
                + (isMetered ? receivedBytes - traffic.receivedBytes() : 0),
            traffic.meteredSentBytes() + (isMetered ? sentBytes - traffic.sentBytes() : 0));
    return traffic;
  }
}
