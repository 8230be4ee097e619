package io.balticrelay.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.transport.Sockets;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BatchSchedulerTest {
  private static final int BATCH_COUNT = 1_000;

  @Test
  void acceptsAConnectionBeforeTheWaitingBatches() throws Exception {
    EventLoopGroup group = Sockets.createEventLoopGroup(1, new DefaultThreadFactory("test", true));
    CountDownLatch remainingBatches = new CountDownLatch(BATCH_COUNT);
    CompletableFuture<Long> remainingCountAtAccept = new CompletableFuture<>();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> connected = new CompletableFuture<>();
    try (Socket client = new Socket()) {
      SocketAddress address =
          new ServerBootstrap()
              .group(group)
              .channelFactory(Sockets.getServerChannelFactory())
              .childHandler(
                  new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel connection) {
                      remainingCountAtAccept.complete(remainingBatches.getCount());
                    }
                  })
              .bind(InetAddress.getLoopbackAddress(), 0)
              .sync()
              .channel()
              .localAddress();
      Executor scheduler = new BatchScheduler(group.next());
      scheduler.execute(
          () -> {
            blocked.complete(null);
            connected.join();
          });
      for (int count = 0; count < BATCH_COUNT; count++) {
        scheduler.execute(remainingBatches::countDown);
      }

      blocked.get(30, TimeUnit.SECONDS);
      client.connect(address);
      connected.complete(null);

      assertThat(remainingCountAtAccept.get(30, TimeUnit.SECONDS)).isGreaterThan(BATCH_COUNT / 2);
      assertThat(remainingBatches.await(30, TimeUnit.SECONDS)).isTrue();
    } finally {
      connected.complete(null);
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
