package io.balticrelay.testbed.simulator.network;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where one end of a connection sends its packets, and which ones its NAT lets in. */
final class NetworkPath {
  private final Host host;
  private final boolean isDialer;
  private final boolean isRelayed;
  private final List<Endpoint> candidates;
  private @Nullable Endpoint remote;

  /** If {@code isRelayed}, the only candidate is the relay. */
  NetworkPath(Host host, List<InetSocketAddress> addresses, boolean isDialer, boolean isRelayed) {
    this.host = host;
    this.isDialer = isDialer;
    this.isRelayed = isRelayed;
    this.candidates =
        addresses.stream()
            .map(host.network::resolveAddress)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
  }

  InetSocketAddress getRemoteAddress() {
    if (remote != null) {
      return remote.toAddress();
    }
    return candidates.isEmpty() ? Network.createPrivateAddress(0) : candidates.get(0).toAddress();
  }

  /** Returns the round trip to {@code peer} without queues, through the relay if there is one. */
  long getBaseRoundTripMicros(Host peer) {
    Host nextHop = Objects.requireNonNull(remote).host();
    return 2
        * (host.getPathDelayMicros(nextHop) + (isRelayed ? nextHop.getPathDelayMicros(peer) : 0));
  }

  /** Returns whether the NAT lets {@code packet} in, and if so follows the peer to its source. */
  boolean acceptPacket(Packet packet) {
    if (remote != null && remote.matches(packet.source, packet.sourcePort)) {
      return true;
    }
    Endpoint source = new Endpoint(packet.source, packet.sourcePort);
    if (!candidates.contains(source) && (isRelayed || !host.isPublic())) {
      return false;
    }
    remote = source;
    return true;
  }

  /** Sends a packet to the peer, whose address is known. */
  void sendPacket(Packet packet) {
    sendPacket(packet, Objects.requireNonNull(remote));
  }

  /** Sends a packet to the peer, or to each candidate while the peer's address is unknown. */
  void sendToCandidates(Supplier<Packet> packets) {
    for (Endpoint candidate : remote == null ? candidates : List.of(remote)) {
      sendPacket(packets.get(), candidate);
    }
  }

  private void sendPacket(Packet packet, Endpoint target) {
    packet.isForRelay = isRelayed;
    packet.isFromDialer = isDialer;
    host.sendPacket(packet, target);
  }
}
