package io.balticrelay.cli.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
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
  private final ConnectionLimiter limiter;

  /** Reading stops while it is not empty, except to complete a request. */
  private final Deque<Runnable> queuedRequests = new ArrayDeque<>();

  private boolean isServing;
  private boolean isInputShutdown;
  private @Nullable Exchange currentExchange;
  private @Nullable Future<?> closeTimer;

  ApiConnection(Router router, ConnectionLimiter limiter) {
    this.router = router;
    this.limiter = limiter;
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
      boolean isAuthorized = AccessPolicy.requiresToken(request);
      Exchange exchange =
          new Exchange(
              context.channel(),
              request,
              finished -> finishRequest(context, finished.isKeepAlive()));
      request.release();
      queuedRequests.add(() -> serveRequest(exchange, isAuthorized));
    } else {
      queuedRequests.add(() -> sendRefusal(context, (ApiException) message));
    }
    if (queuedRequests.size() > MAX_QUEUED_REQUEST_COUNT) {
      context.close();
    } else {
      serveNextRequest(context);
    }
  }

  /** A client that closes its sending side still gets the responses to its complete requests. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      isInputShutdown = true;
      if (currentExchange != null) {
        limiter.onInputShutdown(context.channel());
        currentExchange.onInputShutdown();
      } else if (!isServing && queuedRequests.isEmpty()) {
        context.close();
      }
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
    // A read after the end of the input fails, and would close the connection.
    if (!((DuplexChannel) context.channel()).isInputShutdown()) {
      context.channel().config().setAutoRead(queuedRequests.isEmpty());
    }
  }

  private void serveRequest(Exchange exchange, boolean isAuthorized) {
    currentExchange = exchange;
    if (isAuthorized && !limiter.tryStartRequest(exchange.getConnection())) {
      String message =
          "the API serves " + ConnectionLimiter.MAX_REQUEST_COUNT + " requests at once";
      exchange.sendLast(new ApiException(503, "too_many_connections", message).toResponse());
    } else {
      if (isInputShutdown) {
        limiter.onInputShutdown(exchange.getConnection());
      }
      router.routeRequest(exchange);
      if (isInputShutdown) {
        exchange.onInputShutdown();
      }
    }
  }

  private void finishRequest(ChannelHandlerContext context, boolean isKeepAlive) {
    currentExchange = null;
    limiter.finishRequest(context.channel());
    if (!isKeepAlive
        || !context.channel().isActive()
        || (isInputShutdown && queuedRequests.isEmpty())) {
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
