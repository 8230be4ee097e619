package io.balticrelay.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.transport.socket.SocketSettings;
import io.balticrelay.transport.socket.SocketTransport;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.interfaces.EdECPrivateKey;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** A transport on loopback whose events a test thread can await. */
final class TestEndpoint implements Transport.Listener {
  static final int TIMEOUT_SECONDS = 30;

  final BlockingQueue<Connection> connected = new LinkedBlockingQueue<>();
  final BlockingQueue<Frame> frames = new LinkedBlockingQueue<>();
  final BlockingQueue<Connection> closed = new LinkedBlockingQueue<>();
  final SocketTransport transport;
  final MemberId id;
  final InetSocketAddress address;
  private final EventLoop eventLoop;

  TestEndpoint(EventLoop eventLoop, DeviceKeys keys, SocketSettings settings) {
    this.eventLoop = eventLoop;
    id = keys.credential().getMemberId();
    transport =
        SocketTransport.bind(eventLoop, settings, keys, TestFrame::decode)
            .syncUninterruptibly()
            .getNow();
    runOnEventLoop(() -> transport.setListener(this));
    address = callOnEventLoop(transport::getLocalAddresses).get(0);
  }

  /** Returns new keys whose authority signature is {@code deployment}, repeated. */
  static DeviceKeys createKeys(int deployment) {
    try {
      KeyPair pair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
      byte[] encoded = pair.getPublic().getEncoded();
      byte[] signature = new byte[Credential.SIGNATURE_BYTES];
      Arrays.fill(signature, (byte) deployment);
      return new DeviceKeys(
          ((EdECPrivateKey) pair.getPrivate()).getBytes().orElseThrow(),
          new Credential(
              Arrays.copyOfRange(encoded, encoded.length - 32, encoded.length), signature),
          signature,
          credential -> Arrays.equals(credential.getAuthoritySignature(), signature));
    } catch (GeneralSecurityException e) {
      throw new AssertionError(e);
    }
  }

  static <T> T takeNext(BlockingQueue<T> events) throws InterruptedException {
    T event = events.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    assertThat(event).as("the next event").isNotNull();
    return event;
  }

  <T> T callOnEventLoop(Callable<T> task) {
    return eventLoop.submit(task).syncUninterruptibly().getNow();
  }

  void runOnEventLoop(Runnable task) {
    eventLoop.submit(task).syncUninterruptibly();
  }

  Connection dialContact(TestEndpoint contact) {
    return callOnEventLoop(
        () -> transport.dialContact(List.of(Candidate.createDirect(contact.address))));
  }

  Connection openLink(Ticket ticket) {
    return callOnEventLoop(() -> transport.openLink(ticket));
  }

  @Override
  public void onConnected(Connection connection) {
    connected.add(connection);
  }

  @Override
  public void onFrame(Connection connection, Frame frame) {
    frames.add(frame);
  }

  @Override
  public void onClosed(Connection connection) {
    closed.add(connection);
  }
}
