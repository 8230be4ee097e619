package io.balticrelay.cli.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A request body that is too large to buffer. The event loop adds its parts, another thread reads
 * them, and the connection is not read while that thread lags. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class RequestBody extends InputStream {
  private static final int MAX_BUFFERED_BYTES = 512 * 1024;
  private static final int READ_TIMEOUT_SECONDS = 60;

  private final Channel connection;
  private final Deque<ByteBuffer> parts = new ArrayDeque<>();

  /** Completes when no more of the body will arrive. */
  private final CompletableFuture<Void> end = new CompletableFuture<>();

  private int bufferedBytes;
  private long unreadDeclaredBytes;
  private boolean needsContinue;
  private boolean isComplete;
  private boolean isDiscarded;

  /** With {@code needsContinue}, the client sends the body only after a 100 response. */
  RequestBody(Channel connection, boolean needsContinue) {
    this.connection = connection;
    this.needsContinue = needsContinue;
  }

  /** Must precede the first read. */
  synchronized void setDeclaredLength(long byteCount) {
    unreadDeclaredBytes = byteCount;
  }

  /** Returns the rest of the declared length, by which a put decides whether it can fit. */
  @Override
  public synchronized int available() {
    return (int) Math.max(bufferedBytes, Math.min(Integer.MAX_VALUE, unreadDeclaredBytes));
  }

  /** Copies the next part. Runs on the event loop. */
  synchronized void addPart(HttpContent part) {
    if (!isDiscarded && part.content().isReadable()) {
      parts.add(ByteBuffer.wrap(ByteBufUtil.getBytes(part.content())));
      bufferedBytes += part.content().readableBytes();
    }
    if (part instanceof LastHttpContent) {
      isComplete = true;
      connection.config().setAutoRead(true); // For the next request, or the client's close.
      endBody();
    } else if (bufferedBytes > MAX_BUFFERED_BYTES) {
      connection.config().setAutoRead(false);
    }
    notifyAll();
  }

  /** Makes a read at the end of the received parts fail, unless the last one has been added. */
  synchronized void endBody() {
    end.complete(null);
    notifyAll();
  }

  synchronized boolean isComplete() {
    return isComplete;
  }

  /**
   * Ignores the rest of the body, and returns a future of its end. Many clients read no response
   * before they have sent their request.
   */
  synchronized CompletableFuture<Void> discardBody() {
    isDiscarded = true;
    parts.clear();
    bufferedBytes = 0;
    if (needsContinue) {
      endBody();
    } else if (!end.isDone()) {
      resumeReading();
    }
    return end.copy().completeOnTimeout(null, READ_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void resumeReading() {
    connection
        .eventLoop()
        .execute(
            () -> {
              if (!end.isDone()) {
                connection.config().setAutoRead(true);
              }
            });
  }

  @Override
  public int read() {
    throw new UnsupportedOperationException("a request body is read in blocks");
  }

  /** Throws {@link ApiException} if the body ends early or stalls. */
  @Override
  public synchronized int read(byte[] target, int offset, int length)
      throws InterruptedIOException {
    if (needsContinue) {
      needsContinue = false;
      connection.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    awaitPart();
    ByteBuffer part = parts.peek();
    if (part == null) {
      if (isComplete) {
        return -1;
      }
      throw new ApiException(
          400,
          "malformed_request",
          "the body is incomplete, or has stalled for " + READ_TIMEOUT_SECONDS + " s");
    }
    int byteCount = Math.min(length, part.remaining());
    part.get(target, offset, byteCount);
    if (!part.hasRemaining()) {
      parts.remove();
    }
    if (bufferedBytes > MAX_BUFFERED_BYTES / 2
        && bufferedBytes - byteCount <= MAX_BUFFERED_BYTES / 2) {
      resumeReading();
    }
    bufferedBytes -= byteCount;
    unreadDeclaredBytes -= byteCount;
    return byteCount;
  }

  private void awaitPart() throws InterruptedIOException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(READ_TIMEOUT_SECONDS);
    try {
      while (parts.isEmpty() && !end.isDone()) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          endBody();
        }
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the read of a request body is interrupted");
    }
  }
}
