package io.balticrelay.transport;

import io.balticrelay.protocol.port.Connection;
import io.balticrelay.protocol.port.Ticket;
import io.balticrelay.protocol.port.Transport;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** QUIC connections, hole punching and relaying on one UDP socket. */
@SuppressWarnings("DoNotCallSuggester")
public final class QuicTransport implements Transport {
  private QuicTransport() {}

  public static Future<QuicTransport> bind(
      EventLoop eventLoop,
      InetSocketAddress address,
      DeviceKeys keys,
      @Nullable ChannelHandler packetHandler) {
    return eventLoop.newFailedFuture(new UnsupportedOperationException());
  }

  public Future<Void> close() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void setListener(Listener listener) {
    throw new UnsupportedOperationException();
  }

  @Override
  public List<InetSocketAddress> getLocalAddresses() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Connection dialContact(InetSocketAddress address) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Connection openLink(Ticket ticket) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean openRelay(long nonce) {
    throw new UnsupportedOperationException();
  }
}
