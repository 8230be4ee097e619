package io.balticrelay.testbed.firewall;

import io.balticrelay.node.identity.Authority;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.transport.DeviceKeys;
import io.balticrelay.transport.socket.SocketSettings;
import io.balticrelay.transport.socket.SocketTransport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;

/** A real transport on loopback behind a simulated firewall. Its frames are opaque bytes. */
final class FirewalledEndpoint implements Transport.Listener {
  private static final Authority AUTHORITY = Authority.fromSeed(1);

  /** A frame whose payload nobody interprets. */
  record OpaqueFrame(Lane lane, ByteBuffer payload) implements Frame {
    static Frame readFrom(ByteBuffer bytes) {
      WireReader reader = new WireReader(bytes);
      return new OpaqueFrame(reader.readEnum(Lane.values()), reader.readRemaining());
    }

    @Override
    @SuppressWarnings("EnumOrdinal")
    public int getType() {
      return lane.ordinal();
    }

    @Override
    public Lane getLane() {
      return lane;
    }

    @Override
    public void writeTo(WireWriter writer) {
      writer.writeBuffer(payload);
    }
  }

  final BlockingQueue<Connection> connected = new LinkedBlockingQueue<>();
  final EventLoop eventLoop;
  final Firewall firewall;
  final SocketTransport transport;
  final MemberId id;
  final InetSocketAddress address;
  volatile BiConsumer<Connection, OpaqueFrame> frameListener = (connection, frame) -> {};

  FirewalledEndpoint(EventLoop eventLoop, int deviceIndex, NatBehavior behavior) {
    this(eventLoop, deviceIndex, new Firewall(behavior));
  }

  FirewalledEndpoint(EventLoop eventLoop, int deviceIndex, Firewall firewall) {
    this.eventLoop = eventLoop;
    this.firewall = firewall;
    DeviceIdentity identity = AUTHORITY.deriveDevice(deviceIndex, DeviceClass.LAPTOP);
    id = identity.getMemberId();
    transport =
        SocketTransport.bind(
                eventLoop,
                new SocketSettings(
                    findFreeAddress(),
                    null,
                    firewall::createUdpHandler,
                    firewall::createTcpHandler,
                    null),
                new DeviceKeys(
                    identity.getPrivateKey(),
                    identity.getCredential(),
                    identity.getDeploymentSecret(),
                    identity::isTrusted),
                OpaqueFrame::readFrom)
            .syncUninterruptibly()
            .getNow();
    runOnEventLoop(() -> transport.setListener(this));
    address = firewall.getInitialAddress();
  }

  /** With port 0, a transport has no TCP listener if its UDP port's number is in use for TCP. */
  private static InetSocketAddress findFreeAddress() {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ServerSocket tcp = new ServerSocket(0, 1, host);
        DatagramSocket udp = new DatagramSocket(tcp.getLocalPort(), host)) {
      return new InetSocketAddress(host, udp.getLocalPort());
    } catch (BindException e) {
      return findFreeAddress();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  <T> T callOnEventLoop(Callable<T> task) {
    return eventLoop.submit(task).syncUninterruptibly().getNow();
  }

  void runOnEventLoop(Runnable task) {
    eventLoop.submit(task).syncUninterruptibly();
  }

  /** Opens one end of a direct link, or of a relayed one if {@code relay} is not null. */
  Connection openLink(
      long nonce, FirewalledEndpoint peer, InetSocketAddress relay, boolean isDialer) {
    return callOnEventLoop(
        () ->
            transport.openLink(
                new Ticket(
                    nonce,
                    peer.id,
                    List.of(
                        relay == null
                            ? Candidate.createDirect(peer.address)
                            : new Candidate(Candidate.Kind.RELAY, relay)),
                    isDialer)));
  }

  @Override
  public void onConnected(Connection connection) {
    connected.add(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    frameListener.accept(connection, (OpaqueFrame) frame);
  }

  @Override
  public void onClosed(Connection connection) {}
}
