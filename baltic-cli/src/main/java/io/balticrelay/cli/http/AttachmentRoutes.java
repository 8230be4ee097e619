package io.balticrelay.cli.http;

import io.balticrelay.node.attachment.AttachmentReader;
import io.balticrelay.node.attachment.AttachmentStatus;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.identity.MemberId;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The routes that put, get and delete attachments. Neither direction buffers the content. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle both outcomes.
final class AttachmentRoutes {
  private final Attachments attachments;

  AttachmentRoutes(Attachments attachments) {
    this.attachments = attachments;
  }

  void addRoutes(Router router) {
    String path = "/v1/attachments/{reference}";
    router.addStreamRoute(
        "/v1/channels/{channel}/attachments?wait&timeout_ms", this::putAttachment);
    router.addRoute("GET", path + "?timeout_ms", this::getAttachment);
    router.addRoute(
        "GET",
        path + "/status",
        (exchange, parameters) ->
            exchange.sendJsonWhenComplete(
                attachments
                    .getStatus(parameters.get(0))
                    .thenApply(AttachmentRoutes::describeStatus)));
    router.addRoute(
        "DELETE",
        path,
        (exchange, parameters) ->
            exchange.sendEmptyWhenComplete(attachments.deleteAttachment(parameters.get(0))));
  }

  /** The timeout starts when the content is stored. */
  private void putAttachment(Exchange exchange, List<String> parameters) {
    long timeoutMillis = PostRoutes.getSavedTimeoutMillis(exchange);
    exchange.setInputShutdownListener(exchange::probeClient);
    attachments
        .putStream(parameters.get(0), exchange.getStreamedBody(), ProgressListener.NONE)
        .whenComplete(
            (reference, failure) -> {
              if (failure == null) {
                sendReference(exchange, reference, timeoutMillis);
              } else {
                exchange.sendLast(ApiException.fromFailure(failure).toResponse());
              }
            });
  }

  /** The reference has the only copy of the key, so an attachment is useless without it. */
  private void sendReference(Exchange exchange, String reference, long timeoutMillis) {
    PostRoutes.awaitHolders(
            exchange,
            attachments.awaitSaved(reference),
            System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis))
        .exceptionally(failure -> List.of())
        .thenAccept(
            holders ->
                exchange.sendLast(
                    createPutResponse(reference, holders),
                    () -> attachments.deleteAttachment(reference)));
  }

  private FullHttpResponse createPutResponse(String reference, List<MemberId> holders) {
    Map<String, Object> fields =
        Json.createObject("reference", reference, "size", attachments.getSize(reference));
    addState(fields, holders);
    return Responses.createJson(
        holders.isEmpty() ? HttpResponseStatus.ACCEPTED : HttpResponseStatus.OK, fields);
  }

  private static Map<String, Object> describeStatus(AttachmentStatus status) {
    Map<String, Object> fields =
        Json.createObject("size", status.size(), "storedBytes", status.storedBytes());
    if (status.isOwn()) {
      addState(fields, status.holders());
    }
    return fields;
  }

  private static void addState(Map<String, Object> fields, List<MemberId> holders) {
    fields.put("state", holders.isEmpty() ? "stored" : "saved");
    fields.put("holders", holders);
  }

  private void getAttachment(Exchange exchange, List<String> parameters) {
    long size = attachments.getSize(parameters.get(0));
    Duration timeout = Duration.ofMillis(PostRoutes.getTimeoutMillis(exchange));
    ByteRange range = ByteRange.parseRange(exchange.getHeader("range"), size);
    if (range != null && range.length() == 0) {
      FullHttpResponse refusal =
          new ApiException(
                  416,
                  "range_not_satisfiable",
                  "the range must start within the " + size + " bytes of the attachment")
              .toResponse();
      refusal.headers().set(HttpHeaderNames.CONTENT_RANGE, range.formatRange(size));
      exchange.sendLast(refusal);
      return;
    }
    // The content is another member's, so a browser must never render it.
    HttpResponse head = Responses.createHead("application/octet-stream");
    head.headers()
        .set(HttpHeaderNames.CONTENT_DISPOSITION, "attachment")
        .set(HttpHeaderNames.ACCEPT_RANGES, "bytes");
    ByteRange part = range == null ? new ByteRange(0, size) : range;
    if (range != null) {
      head.setStatus(HttpResponseStatus.PARTIAL_CONTENT)
          .headers()
          .set(HttpHeaderNames.CONTENT_RANGE, range.formatRange(size));
    }
    HttpUtil.setContentLength(head, part.length());
    long length = exchange.getMethod().equals("HEAD") ? 0 : part.length();
    new ContentResponse(
            exchange,
            head,
            attachments.openReader(parameters.get(0), part.offset(), length, timeout),
            length)
        .startResponse();
  }

  /**
   * The first read decides the status. After a later failure, the body is shorter than announced.
   */
  private static final class ContentResponse {
    private final Exchange exchange;
    private final Channel connection;
    private final HttpResponse head;
    private final AttachmentReader reader;
    private final ChannelFutureListener closeListener;
    private long remainingBytes;
    private boolean hasSentHead;

    ContentResponse(Exchange exchange, HttpResponse head, AttachmentReader reader, long length) {
      this.exchange = exchange;
      this.head = head;
      this.reader = reader;
      connection = exchange.getConnection();
      closeListener = closed -> reader.close();
      remainingBytes = length;
    }

    void startResponse() {
      connection.closeFuture().addListener(closeListener);
      exchange.setInputShutdownListener(exchange::probeClient);
      readPart();
    }

    private void readPart() {
      reader.readNext().whenCompleteAsync(this::sendPart, connection.eventLoop());
    }

    private void sendPart(byte[] bytes, @Nullable Throwable failure) {
      if (failure != null) {
        closeReader();
        if (hasSentHead) {
          connection.close();
        } else {
          exchange.sendLast(ApiException.fromFailure(failure).toResponse());
        }
        return;
      }
      if (!hasSentHead) {
        hasSentHead = true;
        exchange.sendHead(head);
      }
      remainingBytes -= bytes.length;
      if (remainingBytes == 0) {
        closeReader();
        exchange.sendLast(new DefaultLastHttpContent(Unpooled.wrappedBuffer(bytes)));
      } else {
        connection
            .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)))
            .addListener(written -> readPart());
      }
    }

    private void closeReader() {
      connection.closeFuture().removeListener(closeListener);
      reader.close();
    }
  }
}
