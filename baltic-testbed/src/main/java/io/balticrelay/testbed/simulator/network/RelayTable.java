package io.balticrelay.testbed.simulator.network;

import io.balticrelay.testbed.workload.LinkQueue;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Forwards the packets of relayed links, over the relay's own access link. */
final class RelayTable {
  private static final int MAX_RELAY_COUNT = 512;
  private static final long EXPIRY_MICROS = 30_000_000;
  private static final double BUDGET_BYTES_PER_SECOND = 12.5e6;

  private final Host host;
  private final Map<Long, Relay> relays = new HashMap<>();
  private final LinkQueue budget = new LinkQueue();

  private static final class Relay {
    @Nullable Endpoint dialer;
    @Nullable Endpoint acceptor;
    long lastPacketMicros;
  }

  RelayTable(Host host) {
    this.host = host;
    budget.setBytesPerSecond(BUDGET_BYTES_PER_SECOND);
  }

  boolean openRelay(long nonce) {
    relays.values().removeIf(this::isExpired);
    if (relays.size() >= MAX_RELAY_COUNT && !relays.containsKey(nonce)) {
      return false;
    }
    relays.computeIfAbsent(nonce, key -> new Relay()).lastPacketMicros = host.loop.getTimeMicros();
    return true;
  }

  void closeAll() {
    relays.clear();
  }

  void forwardPacket(Packet packet) {
    Relay relay = relays.get(packet.connectionId);
    Endpoint target = null;
    long nowMicros = host.loop.getTimeMicros();
    if (relay != null && !isExpired(relay) && host.isPublic()) {
      relay.lastPacketMicros = nowMicros;
      Endpoint source = new Endpoint(packet.source, packet.sourcePort);
      if (packet.isFromDialer) {
        relay.dialer = source;
        target = relay.acceptor;
      } else {
        relay.acceptor = source;
        target = relay.dialer;
      }
    }
    if (target == null || budget.enqueuePacket(nowMicros, packet.ipBytes) == LinkQueue.DROPPED) {
      packet.onLost(host, packet.ipBytes);
    } else {
      packet.isForRelay = false;
      host.sendPacket(packet, target);
    }
  }

  private boolean isExpired(Relay relay) {
    return host.loop.getTimeMicros() - relay.lastPacketMicros > EXPIRY_MICROS;
  }
}
