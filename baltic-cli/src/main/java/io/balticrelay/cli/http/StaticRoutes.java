package io.balticrelay.cli.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** The routes of the dashboard and the OpenAPI file. They contain no data of the node. */
final class StaticRoutes {
  private StaticRoutes() {}

  static void addRoutes(Router router) {
    addResource(router, "/", "dashboard.html", "text/html");
    addResource(router, "/dashboard.css", "dashboard.css", "text/css");
    for (String name :
        List.of(
            "dashboard.js",
            "dashboard-attachments.js",
            "dashboard-common.js",
            "dashboard-drafts.js",
            "dashboard-history.js",
            "dashboard-messages.js",
            "dashboard-uploads.js")) {
      addResource(router, "/" + name, name, "text/javascript");
    }
    addResource(router, "/openapi.json", "openapi.json", "application/json");
  }

  private static void addResource(Router router, String path, String name, String mediaType) {
    router.addRoute(
        "GET",
        path,
        (exchange, pathParameters) ->
            exchange.sendLast(
                Responses.createText(
                    HttpResponseStatus.OK, mediaType + "; charset=utf-8", readResource(name))));
  }

  private static String readResource(String name) {
    try (InputStream input = Objects.requireNonNull(StaticRoutes.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
