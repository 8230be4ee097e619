package io.balticrelay.cli.http;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Selects a request's handler by method and path. */
final class Router {
  private final List<Route> routes = new ArrayList<>();

  /**
   * Adds a route without a request body. {@code template} is {@code PATH} or {@code
   * PATH?NAME&NAME}, with the names of all query parameters. A path segment in braces matches any
   * one segment. A GET route also answers HEAD.
   */
  void addRoute(String method, String template, Handler handler) {
    routes.add(Route.parseTemplate(method, template, BodyKind.NONE, handler));
  }

  /** Adds a POST route that reads the request body. */
  void addBodyRoute(String template, Handler handler) {
    routes.add(Route.parseTemplate("POST", template, BodyKind.BUFFERED, handler));
  }

  /** Adds a POST route that reads {@link Exchange#getStreamedBody}. */
  void addStreamRoute(String template, Handler handler) {
    routes.add(Route.parseTemplate("POST", template, BodyKind.STREAMED, handler));
  }

  /** Returns the query parameters of each route, by its method, a space and its path template. */
  Map<String, Set<String>> getParametersByRoute() {
    return routes.stream()
        .collect(
            Collectors.toMap(
                route -> route.method() + " " + String.join("/", route.segments()),
                route -> Set.copyOf(route.parameterNames())));
  }

  /** Returns how the handler of {@code request} reads its body. */
  BodyKind getBodyKind(HttpRequest request) {
    String[] segments = new QueryStringDecoder(request.uri()).rawPath().split("/", -1);
    for (Route route : routes) {
      if (route.method().equals(request.method().name()) && route.matchesPath(segments)) {
        return route.bodyKind();
      }
    }
    return BodyKind.NONE;
  }

  void routeRequest(Exchange exchange) {
    try {
      String[] segments = exchange.getRawPath().split("/", -1);
      List<String> allowedMethods = new ArrayList<>();
      for (Route route : routes) {
        if (!route.matchesPath(segments)) {
          continue;
        }
        List<String> methods =
            route.method().equals("GET") ? List.of("GET", "HEAD") : List.of(route.method());
        if (methods.contains(exchange.getMethod())) {
          route.checkInput(exchange);
          route.handler().handleRequest(exchange, route.decodePathParameters(segments));
          return;
        }
        allowedMethods.addAll(methods);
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

  enum BodyKind {
    NONE,
    BUFFERED,
    STREAMED
  }

  /** Answers {@code exchange}, now or later, unless it throws. */
  interface Handler {
    void handleRequest(Exchange exchange, List<String> pathParameters);
  }

  private record Route(
      String method,
      List<String> segments,
      List<String> parameterNames,
      BodyKind bodyKind,
      Handler handler) {
    static Route parseTemplate(String method, String template, BodyKind bodyKind, Handler handler) {
      List<String> parts = List.of(template.split("[?&]", -1));
      return new Route(
          method,
          List.of(parts.get(0).split("/", -1)),
          parts.subList(1, parts.size()),
          bodyKind,
          handler);
    }

    boolean matchesPath(String[] rawSegments) {
      return rawSegments.length == segments.size()
          && IntStream.range(0, rawSegments.length)
              .allMatch(
                  index ->
                      isPathParameter(index) || segments.get(index).equals(rawSegments[index]));
    }

    List<String> decodePathParameters(String[] rawSegments) {
      return IntStream.range(0, rawSegments.length)
          .filter(this::isPathParameter)
          .mapToObj(index -> decodeSegment(rawSegments[index]))
          .toList();
    }

    private boolean isPathParameter(int index) {
      return segments.get(index).startsWith("{");
    }

    /** Refuses input that the handler would ignore. Some clients send {@code {}} for no body. */
    void checkInput(Exchange exchange) {
      for (String name : exchange.getParameterNames()) {
        if (!parameterNames.contains(name)) {
          throw new IllegalArgumentException(
              "unknown parameter '"
                  + name
                  + "'; expected "
                  + (parameterNames.isEmpty() ? "none" : String.join(", ", parameterNames)));
        }
      }
      if (bodyKind == BodyKind.NONE && !Set.of("", "{}").contains(exchange.getBodyText())) {
        throw new IllegalArgumentException(
            "this call takes no body, got "
                + exchange.getBody().length
                + " bytes; pass parameters in the URL");
      }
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
