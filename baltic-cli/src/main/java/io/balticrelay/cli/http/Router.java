package io.balticrelay.cli.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects a request's handler by method and path. */
final class Router {
  private final List<Route> routes = new ArrayList<>();

  /** Adds a route. A segment of {@code pathTemplate} in braces matches any one segment. */
  void addRoute(String method, String pathTemplate, Handler handler) {
    routes.add(new Route(method, List.of(pathTemplate.split("/", -1)), handler));
  }

  /** Returns each route as its method, a space and its path template. */
  List<String> getRouteNames() {
    return routes.stream()
        .map(route -> route.method() + " " + String.join("/", route.segments()))
        .toList();
  }

  void routeRequest(Exchange exchange) {
    try {
      String[] segments = exchange.getRawPath().split("/", -1);
      List<String> allowedMethods = new ArrayList<>();
      for (Route route : routes) {
        List<String> pathParameters = route.matchPath(segments);
        if (pathParameters == null) {
          continue;
        }
        if (route.method().equals(exchange.getMethod())) {
          route.handler().handleRequest(exchange, pathParameters);
          return;
        }
        allowedMethods.add(route.method());
      }
      exchange.sendLast(createNoRouteResponse(String.join(", ", allowedMethods)));
    } catch (RuntimeException e) {
      exchange.sendLast(ApiException.fromFailure(e).toResponse());
    }
  }

  private static FullHttpResponse createNoRouteResponse(String allowedMethods) {
    if (allowedMethods.isEmpty()) {
      return new ApiException(404, "not_found", "no such path; see /openapi.json").toResponse();
    }
    FullHttpResponse response =
        new ApiException(405, "method_not_allowed", "expected " + allowedMethods).toResponse();
    response.headers().set(HttpHeaderNames.ALLOW, allowedMethods);
    return response;
  }

  /** Answers {@code exchange}, now or later, unless it throws. */
  interface Handler {
    void handleRequest(Exchange exchange, List<String> pathParameters);
  }

  private record Route(String method, List<String> segments, Handler handler) {
    /** Returns the decoded path parameters, or null if the path does not match. */
    @Nullable List<String> matchPath(String[] rawSegments) {
      if (rawSegments.length != segments.size()) {
        return null;
      }
      List<String> parameters = new ArrayList<>();
      for (int index = 0; index < rawSegments.length; index++) {
        if (segments.get(index).startsWith("{")) {
          parameters.add(decodeSegment(rawSegments[index]));
        } else if (!segments.get(index).equals(rawSegments[index])) {
          return null;
        }
      }
      return parameters;
    }

    private static String decodeSegment(String rawSegment) {
      if (rawSegment.chars().anyMatch(character -> character > 0x7F)) {
        throw new IllegalArgumentException(
            "non-ASCII characters in a path must be percent-encoded");
      }
      return new QueryStringDecoder(rawSegment).path();
    }
  }
}
