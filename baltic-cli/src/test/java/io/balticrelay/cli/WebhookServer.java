package io.balticrelay.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** A webhook on loopback that records the bodies that it accepts. */
final class WebhookServer implements AutoCloseable {
  final List<JsonNode> bodies = new CopyOnWriteArrayList<>();
  final AtomicInteger refusalCount = new AtomicInteger();
  volatile boolean isRefusing;
  volatile String authorization;
  private final HttpServer server;

  WebhookServer() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String body =
              new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
          authorization = exchange.getRequestHeaders().getFirst("Authorization");
          boolean isAccepted = !isRefusing;
          if (isAccepted) {
            bodies.add(TestClient.parseJson(body));
          } else {
            refusalCount.incrementAndGet();
          }
          exchange.sendResponseHeaders(isAccepted ? 204 : 503, -1);
          exchange.close();
        });
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/crew";
  }

  List<String> listIds() {
    return bodies.stream()
        .flatMap(body -> body.path("ids").valueStream())
        .map(JsonNode::asText)
        .toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
