package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StubConnection;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.Lane;
import java.net.InetSocketAddress;

/** A relayed connection that sends nothing. */
record SilentConnection(MemberId peer) implements StubConnection {
  @Override
  public MemberId getPeer() {
    return peer;
  }

  @Override
  public InetSocketAddress getRemoteAddress() {
    throw new AssertionError("a relayed session has no peer address");
  }

  @Override
  public void sendFrame(Frame frame) {}

  @Override
  public long getQueuedBytes(Lane lane) {
    return 0;
  }

  @Override
  public int getRoundTripMillis() {
    return 0;
  }

  @Override
  public void sendPing() {}

  @Override
  public void close() {}
}
