package io.balticrelay.transport;

import io.balticrelay.transport.packet.Packet;
import java.net.InetSocketAddress;

/** One end of a TCP connection, which passes the hosts' TCP links without loss. */
final class VirtualTcpSocket implements Network.Socket {
  private final VirtualClock clock;
  private final VirtualHost host;
  private final InetSocketAddress localAddress;
  private VirtualTcpSocket peer;
  long sentBytes;

  private VirtualTcpSocket(VirtualClock clock, VirtualHost host, InetSocketAddress localAddress) {
    this.clock = clock;
    this.host = host;
    this.localAddress = localAddress;
    host.tcpSockets.add(this);
  }

  /** Returns the client's end. */
  static VirtualTcpSocket connectHosts(VirtualClock clock, VirtualHost client, VirtualHost server) {
    InetSocketAddress source =
        new InetSocketAddress(client.address.getAddress(), 10_000 + clock.random.nextInt(50_000));
    VirtualTcpSocket clientEnd = new VirtualTcpSocket(clock, client, source);
    clientEnd.peer = new VirtualTcpSocket(clock, server, server.address);
    clientEnd.peer.peer = clientEnd;
    return clientEnd;
  }

  @Override
  public void sendPacket(Packet packet, InetSocketAddress recipient) {
    byte[] bytes = VirtualHost.encodePacket(packet);
    sentBytes += bytes.length;
    carryBytes(bytes.length, () -> peer.host.receiveBytes(bytes, peer, localAddress));
  }

  private void carryBytes(int byteCount, Runnable arrival) {
    Runnable arrivalIfOpen =
        () -> {
          if (peer.host.tcpSockets.contains(peer)) {
            arrival.run();
          }
        };
    if (host.tcpSockets.contains(this)) {
      host.tcpUplink.carryPacket(
          clock,
          byteCount,
          () -> peer.host.tcpDownlink.carryPacket(clock, byteCount, arrivalIfOpen));
    }
  }

  @Override
  public boolean isTcp() {
    return true;
  }

  @Override
  public void close() {
    carryBytes(
        1,
        () -> {
          peer.host.tcpSockets.remove(peer);
          peer.host.transport.onSocketClosed(peer, null);
        });
    host.tcpSockets.remove(this);
  }
}
