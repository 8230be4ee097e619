package io.balticrelay.cli.http;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.MessageId;
import io.balticrelay.protocol.port.StoreException;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** An error response: an HTTP status, a stable code and a message. */
final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;
  private transient @Nullable Cursor resumeCursor;
  private transient List<MessageId> postedIds = List.of();

  ApiException(int status, String code, @Nullable String message) {
    super(message, null, false, false);
    this.status = status;
    this.code = code;
  }

  /** Maps the failure of a call to the node. An unexpected failure is logged, and becomes 500. */
  static ApiException fromFailure(Throwable failure) {
    if (failure instanceof ApiException e) {
      return e;
    }
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return fromFailure(failure.getCause());
    }
    if (failure instanceof BalticException e) {
      String code = e.getReason().name().toLowerCase(Locale.ROOT);
      ApiException error = new ApiException(getStatus(e.getReason()), code, e.getMessage());
      error.resumeCursor = e.getResumeCursor();
      return error;
    }
    if (failure instanceof StoreException e) {
      return e.isDiskFull()
          ? new ApiException(507, "disk_full", e.getMessage())
          : new ApiException(500, "store_failure", e.getMessage());
    }
    if (failure instanceof IllegalArgumentException) {
      return new ApiException(400, "invalid_request", failure.getMessage());
    }
    LoggerFactory.getLogger(ApiException.class).error("a request failed", failure);
    return new ApiException(500, "internal_error", failure.toString());
  }

  private static int getStatus(BalticException.Reason reason) {
    return switch (reason) {
      case NOT_A_MEMBER, NOT_ADMINISTRATOR -> 403;
      case UNKNOWN_MESSAGE, UNKNOWN_ATTACHMENT -> 404;
      case NOT_FOLLOWED, TOO_MANY_CHANNELS, OFFLINE, DIGEST_ATTACHED, KEY_UNAVAILABLE, PINNED ->
          409;
      case PAYLOAD_TOO_LARGE -> 413;
      case OFFSET_MISMATCH, PRUNED, UNREADABLE -> 410;
      case KEY_CONFLICT -> 422;
      case OVERLOADED -> 429;
      case UNREACHABLE -> 502;
      case DAMAGED, CLOSED -> 503;
      case UNAVAILABLE -> 504;
    };
  }

  /** Returns this error for a request whose first lines are posted with {@code ids}. */
  ApiException withPostedIds(List<MessageId> ids) {
    if (ids.isEmpty()) {
      return this;
    }
    ApiException error =
        new ApiException(
            status,
            code,
            getMessage() + "; the request's first " + ids.size() + " lines are posted");
    error.postedIds = ids;
    return error;
  }

  String getCode() {
    return code;
  }

  /** Returns null unless messages are pruned or unreadable. */
  @Nullable Cursor getResumeCursor() {
    return resumeCursor;
  }

  FullHttpResponse toResponse() {
    return toResponse(false);
  }

  /** With {@code isChannelStream}, a resume cursor also appears as the offset {@code after}. */
  FullHttpResponse toResponse(boolean isChannelStream) {
    Map<String, Object> body =
        Json.createObject("code", code, "message", String.valueOf(getMessage()));
    if (resumeCursor != null) {
      body.put("cursor", resumeCursor);
      if (isChannelStream) {
        body.put("after", resumeCursor.offset());
      }
    }
    if (!postedIds.isEmpty()) {
      body.put("ids", postedIds);
    }
    FullHttpResponse response = Responses.createJson(HttpResponseStatus.valueOf(status), body);
    if (status == 429 || status == 503) {
      response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
    } else if (status == 401) {
      response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response;
  }
}
