package io.balticrelay.cli.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Serves the requests of one connection, one at a time and in order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class ApiConnection extends ChannelInboundHandlerAdapter {
  /** The time for a client to send its next whole request. */
  private static final int REQUEST_TIMEOUT_SECONDS = 60;

  /** The time for a refused client to finish sending, so that no reset discards the response. */
  private static final int LINGER_SECONDS = 2;

  private static final int MAX_QUEUED_REQUEST_COUNT = 128;

  private final Router router;

  /** Reading stops while it is not empty, except to complete a request. */
  private final Deque<Runnable> queuedRequests = new ArrayDeque<>();

  private boolean isServing;
  private @Nullable Future<?> closeTimer;

  ApiConnection(Router router) {
    this.router = router;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    scheduleClose(context, REQUEST_TIMEOUT_SECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    cancelClose();
    queuedRequests.clear();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof FullHttpRequest request) {
      boolean isKeepAlive = HttpUtil.isKeepAlive(request);
      Exchange exchange =
          new Exchange(context.channel(), request, () -> finishRequest(context, isKeepAlive));
      request.release();
      queuedRequests.add(() -> router.routeRequest(exchange));
    } else {
      queuedRequests.add(() -> sendRefusal(context, (ApiException) message));
    }
    if (queuedRequests.size() > MAX_QUEUED_REQUEST_COUNT) {
      context.close();
    } else {
      serveNextRequest(context);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LoggerFactory.getLogger(ApiConnection.class).debug("closing an API connection", cause);
    context.close();
  }

  private void serveNextRequest(ChannelHandlerContext context) {
    if (!isServing && !queuedRequests.isEmpty()) {
      isServing = true;
      cancelClose();
      queuedRequests.remove().run();
    }
    context.channel().config().setAutoRead(queuedRequests.isEmpty());
  }

  private void finishRequest(ChannelHandlerContext context, boolean isKeepAlive) {
    if (!isKeepAlive || !context.channel().isActive()) {
      context.close();
      return;
    }
    isServing = false;
    scheduleClose(context, REQUEST_TIMEOUT_SECONDS);
    if (!queuedRequests.isEmpty()) {
      context.executor().execute(() -> serveNextRequest(context));
    }
  }

  private void sendRefusal(ChannelHandlerContext context, ApiException refusal) {
    FullHttpResponse response = refusal.toResponse();
    HttpUtil.setKeepAlive(response, false);
    context
        .writeAndFlush(response)
        .addListener(written -> ((DuplexChannel) context.channel()).shutdownOutput());
    scheduleClose(context, LINGER_SECONDS);
  }

  private void scheduleClose(ChannelHandlerContext context, int delaySeconds) {
    cancelClose();
    closeTimer = context.executor().schedule(() -> context.close(), delaySeconds, TimeUnit.SECONDS);
  }

  private void cancelClose() {
    if (closeTimer != null) {
      closeTimer.cancel(false);
    }
  }
}
