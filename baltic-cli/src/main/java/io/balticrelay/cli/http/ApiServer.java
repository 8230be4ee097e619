package io.balticrelay.cli.http;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.protocol.message.Post;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** A node's HTTP API. It has its own thread, so that clients cannot delay the protocol. */
public final class ApiServer implements AutoCloseable {
  /** The limit on the messages of one request that posts lines. */
  public static final int MAX_LINE_COUNT = 1024;

  private static final int MAX_REQUEST_LINE_BYTES = 4096;
  private static final int MAX_HEADER_BYTES = 16 * 1024;

  private final EventLoopGroup eventLoop;
  private final InetSocketAddress address;

  private ApiServer(EventLoopGroup eventLoop, InetSocketAddress address) {
    this.eventLoop = eventLoop;
    this.address = address;
  }

  /** Serves {@code node} on {@code address}, to the clients that present {@code token}. */
  public static ApiServer start(BalticNode node, InetSocketAddress address, String token)
      throws IOException {
    String dashboardToken = AccessPolicy.createDashboardToken();
    // Netty's epoll transport deregisters a half-closed socket, and its next stalled write fails.
    EventLoopGroup eventLoop =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("baltic-http", true), NioIoHandler.newFactory());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ConnectionInitializer(
                    createRouter(node, new BatchScheduler(eventLoop.next()), dashboardToken),
                    new AccessPolicy(address.getHostString(), token, dashboardToken)))
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      stopEventLoop(eventLoop);
      throw new IOException(
          "cannot listen on TCP " + Addresses.format(address) + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return new ApiServer(eventLoop, (InetSocketAddress) binding.channel().localAddress());
  }

  /** Takes the {@code batchExecutor} that runs the batches of streams on the event loop. */
  static Router createRouter(BalticNode node, Executor batchExecutor, String dashboardToken) {
    Router router = new Router();
    ReadBudget budget = new ReadBudget();
    new PostRoutes(node, budget).addRoutes(router);
    new ReadRoutes(node, budget, batchExecutor).addRoutes(router);
    new NodeRoutes(node, budget).addRoutes(router);
    new AttachmentRoutes(node.getAttachments()).addRoutes(router);
    router.addRoute(
        "GET",
        "/v1/dashboard-token",
        (exchange, path) ->
            exchange.sendLast(
                Responses.createJson(
                    HttpResponseStatus.OK, Json.createObject("token", dashboardToken))));
    StaticRoutes.addRoutes(router);
    return router;
  }

  /** Returns the bound address, with the port that the system chose for port 0. */
  public InetSocketAddress getAddress() {
    return address;
  }

  /** Closes the listener and every connection. */
  @Override
  public void close() {
    // Responses that are already queued go out before the connections close.
    eventLoop.submit(() -> {}).awaitUninterruptibly();
    stopEventLoop(eventLoop);
  }

  private static void stopEventLoop(EventLoopGroup eventLoop) {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static final class ConnectionInitializer extends ChannelInitializer<Channel> {
    private final Router router;
    private final AccessPolicy accessPolicy;
    private final ConnectionLimiter limiter = new ConnectionLimiter();

    ConnectionInitializer(Router router, AccessPolicy accessPolicy) {
      this.router = router;
      this.accessPolicy = accessPolicy;
    }

    @Override
    protected void initChannel(Channel connection) {
      limiter.addConnection(connection);
      connection
          .pipeline()
          .addLast(
              new ClientProbe(),
              new HttpServerCodec(MAX_REQUEST_LINE_BYTES, MAX_HEADER_BYTES, Post.MAX_PAYLOAD_BYTES),
              new RequestFilter(accessPolicy, router),
              new HttpObjectAggregator(Post.MAX_PAYLOAD_BYTES),
              new ApiConnection(router, limiter));
    }
  }
}
