package io.balticrelay.transport;

import io.balticrelay.transport.packet.ConnectionIds;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.TunnelPacket;
import java.net.InetSocketAddress;

/**
 * A socket that sends on the current path of an established connection, so that the connection's
 * peer can relay a link wherever it could broker it. That path may itself be a tunnel.
 */
final class Tunnel implements Network.Socket {
  /** The source address of all that arrives. It stays the same when the connection moves. */
  final InetSocketAddress address;

  long receivedMicros = Long.MIN_VALUE / 2;

  private final PacedConnection carrier;

  Tunnel(PacedConnection carrier) {
    this.carrier = carrier;
    address = carrier.getRemoteAddress();
  }

  @Override
  public void sendPacket(Packet packet, InetSocketAddress recipient) {
    Packet outer = new TunnelPacket(ConnectionIds.toPeerId(carrier.localId), packet);
    if (carrier.isEstablished() && outer.getByteCount() <= Packet.MAX_BYTES) {
      carrier.paths.sendPacket(outer, carrier.paths.getCurrent());
    }
  }

  @Override
  public boolean isTcp() {
    return false;
  }

  @Override
  public void close() {}
}
