package io.balticrelay.testbed.simulator.network;

import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import io.balticrelay.transport.Network;
import io.balticrelay.transport.PacedTransport;
import io.balticrelay.transport.packet.Packet;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The sockets and the clock of one simulated process. Consecutive packets of equal size for one
 * recipient cross the network as one event, as they do with segmentation offload.
 */
final class HostNetwork implements Network, SimulatedTcpStream.Listener {
  private static final int MTU_BYTES = 1500;
  private static final int MAX_TRAIN_LENGTH = 16;
  private static final int TLS_RECORD_OVERHEAD_BYTES = 22;
  private static final int TLS_FLIGHT_BYTES = 680;

  final VirtualProcess process;

  @SuppressWarnings("NullAway.Init") // Set before any event.
  PacedTransport transport;

  private final Host host;
  private final TrafficTap tap;
  private final UdpSocket mainSocket;
  private final Map<SimulatedTcpStream, TcpSocket> tcpSockets = new HashMap<>();
  private final List<Packet> train = new ArrayList<>();
  private TrainSocket trainSocket;
  private InetSocketAddress trainRecipient;

  HostNetwork(Host host, VirtualProcess process, TrafficTap tap) {
    this.host = host;
    this.tap = tap;
    this.process = process;
    mainSocket = new UdpSocket(Host.LISTEN_PORT);
    trainSocket = mainSocket;
    trainRecipient = host.getLocalAddress();
    host.listenTcp(Host.LISTEN_PORT, process, this);
  }

  @Override
  public long getTimeMicros() {
    return process.getClockMicros();
  }

  @Override
  public Scheduler.Cancellable scheduleTask(long delayMicros, Runnable task) {
    return process.scheduleMicros(delayMicros, task);
  }

  @Override
  public void deferTask(Runnable task) {
    process.scheduleMicros(0, task);
  }

  @Override
  public Socket getMainSocket() {
    return mainSocket;
  }

  @Override
  public Socket openUdpSocket() {
    return new UdpSocket(0);
  }

  @Override
  public Socket connectTcp(InetSocketAddress address) {
    TcpSocket socket = new TcpSocket(host.connectTcp(address, process, this));
    socket.heldTrains = new ArrayList<>();
    socket.stream.sendMessage(TlsFlight.CLIENT, TLS_FLIGHT_BYTES);
    tcpSockets.put(socket.stream, socket);
    return socket;
  }

  @Override
  public void flushSockets() {
    if (!train.isEmpty()) {
      trainSocket.sendTrain(train.toArray(new Packet[0]), trainRecipient);
      train.clear();
    }
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    return List.of(host.getLocalAddress());
  }

  @Override
  public boolean isOnLink(InetAddress address) {
    return host.isOnLink(address);
  }

  @Override
  public boolean canReach(InetAddress address) {
    return address instanceof Inet4Address;
  }

  @Override
  public int getMtuBytes() {
    return MTU_BYTES;
  }

  @Override
  public void onConnected(SimulatedTcpStream stream) {
    transport.onSocketActive(tcpSockets.computeIfAbsent(stream, TcpSocket::new));
  }

  @Override
  public void onMessage(SimulatedTcpStream stream, Object message) {
    TcpSocket socket = tcpSockets.computeIfAbsent(stream, TcpSocket::new);
    if (message instanceof Packet[] packets) {
      receiveTrain(packets, 0, socket, stream.getRemoteAddress());
    } else if (message == TlsFlight.CLIENT) {
      stream.sendMessage(TlsFlight.SERVER, TLS_FLIGHT_BYTES);
    } else {
      List<Packet[]> heldTrains = Objects.requireNonNull(socket.heldTrains);
      socket.heldTrains = null;
      heldTrains.forEach(packets -> socket.sendTrain(packets, stream.getRemoteAddress()));
    }
  }

  @Override
  public void onWritable(SimulatedTcpStream stream) {}

  @Override
  public void onClosed(SimulatedTcpStream stream) {
    TcpSocket socket = tcpSockets.remove(stream);
    if (socket != null) {
      transport.onSocketClosed(socket, null);
    }
  }

  private void receiveTrain(
      Packet[] packets, int lostMask, Socket socket, InetSocketAddress source) {
    for (int index = 0; index < packets.length; index++) {
      if ((lostMask & (1 << index)) == 0) {
        tap.onPacket(socket.isTcp());
        transport.receivePacket(packets[index], socket, source);
      }
    }
  }

  private enum TlsFlight {
    CLIENT,
    SERVER
  }

  private abstract class TrainSocket implements Socket {
    abstract void sendTrain(Packet[] packets, InetSocketAddress recipient);

    @Override
    public void sendPacket(Packet packet, InetSocketAddress recipient) {
      if (!train.isEmpty()
          && (train.size() == MAX_TRAIN_LENGTH
              || !equals(trainSocket)
              || !recipient.equals(trainRecipient)
              || packet.getByteCount() != train.get(0).getByteCount())) {
        flushSockets();
      }
      tap.onPacket(isTcp());
      trainSocket = this;
      trainRecipient = recipient;
      train.add(packet);
    }
  }

  private final class UdpSocket extends TrainSocket {
    private final SimulatedSocket socket;
    private boolean isClosed;

    UdpSocket(int port) {
      socket =
          host.openSocket(
              port,
              process,
              (receiver, sender, payload, lostMask) ->
                  receiveTrain((Packet[]) payload, lostMask, this, sender));
    }

    @Override
    void sendTrain(Packet[] packets, InetSocketAddress recipient) {
      if (!isClosed) {
        socket.sendDatagrams(
            recipient, packets, packets.length * packets[0].getByteCount(), packets.length);
      }
    }

    @Override
    public boolean isTcp() {
      return false;
    }

    @Override
    public void close() {
      flushSockets();
      isClosed = true;
      socket.close();
    }
  }

  private final class TcpSocket extends TrainSocket {
    final SimulatedTcpStream stream;

    /** What waits for the round trip of the TLS handshake, or null after it. */
    @Nullable List<Packet[]> heldTrains;

    TcpSocket(SimulatedTcpStream stream) {
      this.stream = stream;
    }

    @Override
    void sendTrain(Packet[] packets, InetSocketAddress recipient) {
      if (heldTrains != null) {
        heldTrains.add(packets);
      } else if (stream.getQueuedBytes() < MAX_TCP_QUEUE_BYTES) {
        stream.sendMessage(
            packets,
            TLS_RECORD_OVERHEAD_BYTES + packets.length * (Short.BYTES + packets[0].getByteCount()));
      }
    }

    @Override
    public boolean isTcp() {
      return true;
    }

    @Override
    public void close() {
      flushSockets();
      tcpSockets.remove(stream);
      stream.close();
    }
  }
}
