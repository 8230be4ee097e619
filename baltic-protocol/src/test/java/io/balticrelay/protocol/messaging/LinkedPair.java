package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.FakeRevocationStore;
import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.ProtocolNode;
import io.balticrelay.protocol.identity.DeviceClass;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.membership.Membership;
import io.balticrelay.protocol.membership.MembershipConfig;
import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.port.Candidate;
import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ports;
import io.balticrelay.protocol.port.RangeCompressor;
import io.balticrelay.protocol.port.StubConnection;
import io.balticrelay.protocol.port.StubTransport;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Two whole protocol nodes that an invite has linked in memory. No socket is involved. */
final class LinkedPair {
  final VirtualScheduler scheduler = new VirtualScheduler();
  final Endpoint local = new Endpoint(0);
  final Endpoint remote = new Endpoint(1);

  LinkedPair() {
    local.peer = remote;
    remote.peer = local;
    for (Endpoint endpoint : List.of(local, remote)) {
      endpoint.node.getMessaging().followChannel(FakeFleet.CHANNEL);
      endpoint.node.getMembership().connect();
    }
    Membership offerer = remote.node.getMembership();
    offerer.completeInvite(
        local.node.getMembership().acceptInvite(offerer.createInvite()), failure -> {});
    for (Endpoint endpoint : List.of(local, remote)) {
      endpoint.listener.onConnected(endpoint.link);
      endpoint
          .node
          .getMessaging()
          .postMessage(FakeFleet.CHANNEL, new Post(1, ByteBuffer.allocate(3)), failure -> {});
    }
    scheduler.advanceTime(3_000);
  }

  static byte[] encodeFrame(Frame frame) {
    ByteBuffer bytes = ByteBuffer.allocate(FrameCodec.getEncodedSize(frame));
    FrameCodec.encodeFrame(frame, bytes);
    return bytes.array();
  }

  /** A node and its transport, on which only the first link ever connects. */
  final class Endpoint implements StubTransport {
    final ProtocolNode node;
    final List<byte[]> receivedFrames = new ArrayList<>();
    private final MemberId id;
    private Endpoint peer;
    private Transport.Listener listener;
    private MemoryConnection link;

    Endpoint(int index) {
      FakeAuthenticator authenticator = FakeAuthenticator.createForIndex(index, scheduler);
      id = authenticator.getCredential().getMemberId();
      node =
          new ProtocolNode(
              new MembershipConfig(DeviceClass.LAPTOP, Reachability.PUBLIC, List.of()),
              new Ports(
                  scheduler,
                  this,
                  new FakeStore(id, scheduler),
                  authenticator,
                  new Random(index),
                  RangeCompressor.NONE),
              new FakeRevocationStore(),
              new Membership.Listener() {},
              new Messaging.Listener() {});
    }

    void receiveFrame(Frame frame) {
      if (!link.isClosed) {
        listener.onFrame(link, frame);
      }
    }

    @Override
    public void setListener(Transport.Listener listener) {
      this.listener = listener;
    }

    @Override
    public List<InetSocketAddress> getLocalAddresses() {
      return List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
    }

    @Override
    public Connection dialContact(List<Candidate> candidates) {
      return new MemoryConnection(this);
    }

    @Override
    public Connection openLink(Ticket ticket) {
      MemoryConnection connection = new MemoryConnection(this);
      link = link == null ? connection : link;
      return connection;
    }

    @Override
    public boolean openRelay(long nonce) {
      return true;
    }

    @Override
    public void closeRelays() {}
  }

  private final class MemoryConnection implements StubConnection {
    private final Endpoint owner;
    private boolean isClosed;

    MemoryConnection(Endpoint owner) {
      this.owner = owner;
    }

    @Override
    public MemberId getPeer() {
      return owner.peer.id;
    }

    @Override
    public InetSocketAddress getRemoteAddress() {
      return owner.peer.getLocalAddresses().get(0);
    }

    @Override
    public void sendFrame(Frame frame) {
      // Whatever a node has received, it must send only valid frames.
      byte[] bytes = encodeFrame(frame);
      Frame decoded = FrameCodec.decodeFrame(ByteBuffer.wrap(bytes));
      if (this == owner.link && !isClosed) {
        owner.peer.receivedFrames.add(bytes);
        scheduler.schedule(10, () -> owner.peer.receiveFrame(decoded));
      }
    }

    @Override
    public long getQueuedBytes(Lane lane) {
      return 0;
    }

    @Override
    public int getRoundTripMillis() {
      return 20;
    }

    @Override
    public void sendPing() {}

    @Override
    public void close() {
      isClosed = true;
    }
  }
}
