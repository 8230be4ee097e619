package io.balticrelay.transport;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Scheduler;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.transport.packet.HandshakePacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.PacketCodec;
import io.balticrelay.transport.tls.TlsSecurity;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A transport with the real cryptography and encoding, on a link in virtual time. */
final class VirtualHost implements Network, Network.Socket, Transport.Listener {
  final VirtualLink uplink = new VirtualLink();
  final VirtualLink downlink = new VirtualLink();
  final VirtualLink tcpUplink = new VirtualLink();
  final VirtualLink tcpDownlink = new VirtualLink();
  final Set<VirtualTcpSocket> tcpSockets = new HashSet<>();
  final List<Connection> connected = new ArrayList<>();
  final List<Connection> closed = new ArrayList<>();
  final List<Frame> frames = new ArrayList<>();
  final MemberId id;
  final PacedTransport transport;
  InetSocketAddress address;
  BiConsumer<Connection, Frame> frameHandler = (connection, frame) -> frames.add(frame);
  Supplier<Socket> udpSocketFactory = () -> null;
  Consumer<Connection> writableHandler = connection -> {};

  /** Sees each outbound packet and its recipient. */
  BiPredicate<Packet, InetSocketAddress> isDropped = (packet, recipient) -> false;

  /** The session of the latest handshake, with which a test can act as a faulty member. */
  Security.Session lastSession;

  /** The process does not run in the first {@code stallMillis} of each period. */
  int stallMillis;

  int stallPeriodMillis = 1;
  long sentPacketCount;
  private long stallEndMicros;
  private final VirtualClock clock;
  private final long clockOffsetMicros;
  private final PacketCodec codec = new PacketCodec();

  VirtualHost(VirtualClock clock) {
    this(clock, TestEndpoint.createKeys(1));
  }

  VirtualHost(VirtualClock clock, DeviceKeys keys) {
    this.clock = clock;
    clockOffsetMicros = clock.random.nextInt(Integer.MAX_VALUE);
    id = keys.credential().getMemberId();
    tcpUplink.queueMillis = 1_000_000;
    tcpDownlink.queueMillis = 1_000_000;
    changeAddress();
    transport =
        new PacedTransport(this, new RecordingSecurity(new TlsSecurity(keys)), TestFrame::decode) {
          @Override
          protected void reportException(PacedConnection connection, RuntimeException exception) {
            if (!(exception instanceof MalformedDataException)) {
              throw exception;
            }
          }
        };
    transport.setListener(this);
  }

  void changeAddress() {
    clock.hosts.put(address, null);
    address = new InetSocketAddress(InetAddress.getLoopbackAddress(), clock.hosts.size());
    clock.hosts.put(address, this);
  }

  Connection dialContact(VirtualHost contact) {
    return transport.dialContact(List.of(Candidate.createDirect(contact.address)));
  }

  Connection openLink(long nonce, VirtualHost peer, boolean isDialer, Candidate... candidates) {
    return transport.openLink(new Ticket(nonce, peer.id, List.of(candidates), isDialer));
  }

  static byte[] encodePacket(Packet packet) {
    return ByteBufUtil.getBytes(
        PacketCodec.encodePacket(packet, Unpooled.buffer(packet.getByteCount())));
  }

  void receiveBytes(byte[] bytes, InetSocketAddress source) {
    receiveBytes(bytes, this, source);
  }

  void receiveBytes(byte[] bytes, Socket socket, InetSocketAddress source) {
    Packet packet = codec.decodePacket(Unpooled.wrappedBuffer(bytes));
    if (packet != null) {
      transport.receivePacket(packet, socket, source);
    }
  }

  @Override
  public void sendPacket(Packet packet, InetSocketAddress recipient) {
    sentPacketCount++;
    VirtualHost target = clock.hosts.get(recipient);
    if (isDropped.test(packet, recipient) || target == null) {
      return;
    }
    byte[] bytes = encodePacket(packet);
    InetSocketAddress source = address;
    // The size of an ECDSA signature varies, and must not change the timing between runs.
    int ipBytes = 28 + (packet instanceof HandshakePacket ? Packet.BASE_BYTES : bytes.length);
    uplink.carryPacket(
        clock,
        ipBytes,
        () ->
            target.downlink.carryPacket(
                clock,
                ipBytes,
                () -> target.runAfterStall(() -> target.receiveBytes(bytes, source))));
  }

  /** Delays the timers that are due in the next {@code durationMillis}, also those already set. */
  void stallTimers(int durationMillis) {
    stallEndMicros = clock.nowMicros + 1000L * durationMillis;
  }

  private long getStallMicros(long delayMicros) {
    return Math.max(
        0, 1000L * stallMillis - (getTimeMicros() + delayMicros) % (1000L * stallPeriodMillis));
  }

  private void runAfterStall(Runnable task) {
    if (stallMillis == 0) {
      task.run();
    } else {
      clock.scheduleTask(getStallMicros(0), task);
    }
  }

  @Override
  public long getTimeMicros() {
    return clock.nowMicros + clockOffsetMicros;
  }

  @Override
  public Scheduler.Cancellable scheduleTask(long delayMicros, Runnable task) {
    Scheduler.Cancellable[] timer = new Scheduler.Cancellable[1];
    timer[0] =
        clock.scheduleTask(
            delayMicros + getStallMicros(delayMicros),
            () -> {
              if (clock.nowMicros < stallEndMicros) {
                timer[0] = clock.scheduleTask(stallEndMicros - clock.nowMicros, task);
              } else {
                task.run();
              }
            });
    return () -> timer[0].cancel();
  }

  @Override
  public void deferTask(Runnable task) {
    clock.scheduleTask(0, task);
  }

  @Override
  public Socket getMainSocket() {
    return this;
  }

  @Override
  public Socket openUdpSocket() {
    return udpSocketFactory.get();
  }

  @Override
  public Socket connectTcp(InetSocketAddress target) {
    VirtualHost server = clock.hosts.get(target);
    return server == null ? null : VirtualTcpSocket.connectHosts(clock, this, server);
  }

  @Override
  public void flushSockets() {}

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    return List.of(address);
  }

  @Override
  public boolean isOnLink(InetAddress target) {
    return false;
  }

  @Override
  public boolean canReach(InetAddress target) {
    return target instanceof Inet4Address;
  }

  @Override
  public int getMtuBytes() {
    return 1500;
  }

  @Override
  public boolean isTcp() {
    return false;
  }

  @Override
  public void close() {}

  @Override
  public void onConnected(Connection connection) {
    connected.add(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    frameHandler.accept(connection, frame);
  }

  @Override
  public void onWritable(Connection connection) {
    writableHandler.accept(connection);
  }

  @Override
  public void onClosed(Connection connection) {
    closed.add(connection);
  }

  private final class RecordingSecurity implements Security {
    private final Security security;

    RecordingSecurity(Security security) {
      this.security = security;
    }

    @Override
    public KeyExchange startKeyExchange(long localId) {
      KeyExchange exchange = security.startKeyExchange(localId);
      return new KeyExchange() {
        @Override
        public byte[] processFlight(byte[] flight) throws GeneralSecurityException {
          return exchange.processFlight(flight);
        }

        @Override
        public Session createSession() throws GeneralSecurityException {
          lastSession = exchange.createSession();
          return lastSession;
        }

        @Override
        public void close() {
          exchange.close();
        }
      };
    }

    @Override
    public long computeFlightTag(long receiverId, int fragmentIndex, byte[] fragment) {
      return security.computeFlightTag(receiverId, fragmentIndex, fragment);
    }

    @Override
    public long generateRandomLong() {
      return clock.random.nextLong();
    }

    @Override
    public long computeCookie(InetSocketAddress source, long value) {
      return security.computeCookie(source, value);
    }
  }
}
