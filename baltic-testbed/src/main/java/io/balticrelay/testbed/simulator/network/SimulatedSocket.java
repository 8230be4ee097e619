package io.balticrelay.testbed.simulator.network;

import io.balticrelay.testbed.nat.AddressTranslator;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A UDP socket of a simulated process. It ends with that process. */
public final class SimulatedSocket {
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  /** Receives datagrams while the process runs. Those that arrive during a pause follow it. */
  public interface Receiver {
    /**
     * Bit {@code n} of {@code lostMask} is set if datagram {@code n} of a train is lost. At least
     * one has arrived.
     */
    void onDatagram(SimulatedSocket socket, InetSocketAddress sender, Object payload, int lostMask);
  }

  private final Host host;
  private final int port;
  private final VirtualProcess process;
  private final Receiver receiver;

  SimulatedSocket(Host host, int port, VirtualProcess process, Receiver receiver) {
    this.host = host;
    this.port = port;
    this.process = process;
    this.receiver = receiver;
  }

  public int getLocalPort() {
    return port;
  }

  /** Sends {@code payload}, which the network treats as {@code payloadBytes} opaque bytes. */
  public void sendDatagram(InetSocketAddress recipient, Object payload, int payloadBytes) {
    sendDatagrams(recipient, payload, payloadBytes, 1);
  }

  /**
   * Sends a train of up to 32 equal datagrams, of {@code payloadBytes} in total, which arrive
   * together.
   */
  public void sendDatagrams(
      InetSocketAddress recipient, Object payload, int payloadBytes, int datagramCount) {
    Host target = host.findRoute(recipient.getAddress());
    if (target == null) {
      return;
    }
    if (target.gateway == host.gateway) {
      new Datagram(
              host,
              new InetSocketAddress(host.getInterfaceAddress(), port),
              target,
              recipient.getPort(),
              payload,
              payloadBytes,
              datagramCount)
          .sendOverLan();
      return;
    }
    if (host.isUdpBlocked) {
      return;
    }
    AddressTranslator nat = host.gateway.nat;
    int externalPort =
        nat == null
            ? port + host.gateway.rebindCount
            : nat.mapOutbound(
                host.lanIndex << Short.SIZE | port, recipient, host.loop.getTimeMicros());
    if (externalPort != AddressTranslator.DROPPED) {
      new Datagram(
              host,
              new InetSocketAddress(host.externalAddress, externalPort),
              target,
              recipient.getPort(),
              payload,
              payloadBytes,
              datagramCount)
          .sendOverUplink();
    }
  }

  public void close() {
    host.sockets.remove(port, this);
  }

  private static final class Datagram extends IpPacket {
    private final InetSocketAddress sender;
    private final Object payload;
    private int destinationPort;

    Datagram(
        Host source,
        InetSocketAddress sender,
        Host destination,
        int destinationPort,
        Object payload,
        int payloadBytes,
        int datagramCount) {
      super(
          source,
          destination,
          datagramCount * IP_AND_UDP_HEADER_BYTES + payloadBytes,
          datagramCount);
      this.sender = sender;
      this.destinationPort = destinationPort;
      this.payload = payload;
    }

    @Override
    @Nullable Host translateDestination(Host addressee) {
      Gateway gateway = addressee.gateway;
      if (gateway.nat == null) {
        destinationPort -= gateway.rebindCount;
        return addressee;
      }
      int socketId =
          gateway.nat.mapInbound(destinationPort, sender, addressee.loop.getTimeMicros());
      destinationPort = socketId & 0xFFFF;
      return socketId == AddressTranslator.DROPPED
          ? null
          : gateway.hosts.get(socketId >>> Short.SIZE);
    }

    @Override
    void deliverPacket(Host receiver) {
      SimulatedSocket socket = receiver.sockets.get(destinationPort);
      if (socket != null && socket.process.admitEvent(this)) {
        socket.receiver.onDatagram(socket, sender, payload, lostMask);
      }
    }
  }
}
