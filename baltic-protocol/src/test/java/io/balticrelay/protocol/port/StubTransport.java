package io.balticrelay.protocol.port;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transport without a LAN, TCP, early handshakes or congestion. */
public interface StubTransport extends Transport {

  @Override
  default boolean isOnLink(InetAddress address) {
    return false;
  }

  @Override
  default Connection dialFromFreshPort(InetSocketAddress address) {
    return dialContact(List.of(Candidate.createDirect(address)));
  }

  @Override
  default @Nullable EarlyHandshake startHandshake(long nonce, byte[] peerFlight) {
    return null;
  }

  @Override
  default @Nullable InetSocketAddress findIncompatibleDialer() {
    return null;
  }

  @Override
  default boolean isUdpThrottled() {
    return false;
  }

  @Override
  default boolean hasTcpCapacity() {
    return true;
  }

  @Override
  default long probeUplink() {
    return 0;
  }

  @Override
  default int takeInboundLossPercent() {
    return 0;
  }

  @Override
  default UplinkStatus getUplinkStatus() {
    return UplinkStatus.IDLE;
  }
}
