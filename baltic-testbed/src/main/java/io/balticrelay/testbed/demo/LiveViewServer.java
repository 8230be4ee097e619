package io.balticrelay.testbed.demo;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves the demo's page and its state on loopback. It only reads. */
final class LiveViewServer implements AutoCloseable {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "index.html", "text/html; charset=utf-8",
          "demo.js", "text/javascript; charset=utf-8",
          "demo.css", "text/css; charset=utf-8");

  /** How long the server outlives the verdict. A page in the background polls once a second. */
  private static final long VERDICT_LINGER_SECONDS = 3;

  record Verdict(boolean passed, String text) {}

  /** The content of state.json. {@code fleet} is null while the devices are being prepared. */
  record State(
      FleetView.@Nullable Snapshot fleet, List<String> events, @Nullable Verdict verdict) {}

  private final FleetView view;
  private final Narrator narrator;
  private final HttpServer server;
  private volatile boolean hasViewer;
  private volatile @Nullable Verdict verdict;

  LiveViewServer(int port, FleetView view, Narrator narrator) throws IOException {
    this.narrator = narrator;
    this.view = view;
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    } catch (BindException e) {
      throw new IOException("cannot listen on TCP port " + port + ": " + e.getMessage(), e);
    }
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort() + "/";
  }

  /** Shows {@code result}, and waits until every open page can have fetched it. */
  void publishVerdict(Verdict result) throws InterruptedException {
    verdict = result;
    if (hasViewer) {
      TimeUnit.SECONDS.sleep(VERDICT_LINGER_SECONDS);
    }
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String name = path.equals("/") ? "index.html" : path.substring(1);
      String contentType = CONTENT_TYPES.get(name);
      if (!isOwnHost(exchange.getRequestHeaders().getFirst("Host"))) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_FORBIDDEN, -1);
      } else if (name.equals("state.json")) {
        hasViewer = true;
        State state = new State(view.takeSnapshot(), narrator.getLines(), verdict);
        sendBody(exchange, "application/json", MAPPER.writeValueAsBytes(state));
      } else if (name.equals("favicon.ico")) {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_NO_CONTENT, -1);
      } else if (contentType != null) {
        try (InputStream input =
            Objects.requireNonNull(LiveViewServer.class.getResourceAsStream(name))) {
          sendBody(exchange, contentType, input.readAllBytes());
        }
      } else {
        exchange.sendResponseHeaders(HttpURLConnection.HTTP_NOT_FOUND, -1);
      }
    }
  }

  private boolean isOwnHost(@Nullable String host) {
    int port = server.getAddress().getPort();
    return ("127.0.0.1:" + port).equals(host) || ("localhost:" + port).equals(host);
  }

  private static void sendBody(HttpExchange exchange, String contentType, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'");
    exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, body.length);
    exchange.getResponseBody().write(body);
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
