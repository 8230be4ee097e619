package io.balticrelay.cli.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.balticrelay.node.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code attachment get} against a mock API, at which the content of a reference is itself. */
class AttachmentGetCommandTest {
  private final ExecutorService serverThreads = Executors.newCachedThreadPool();
  private Path directory;
  private HttpServer server;

  /** Runs once, before the first content is sent. */
  private volatile FutureTask<?> concurrentTask;

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    this.directory = directory;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/v1/attachments/", this::serveRequest);
    server.createContext("/v1/status", exchange -> sendText(exchange, "{}"));
    server.setExecutor(serverThreads);
    server.start();
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
    serverThreads.shutdown();
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    String[] segments = exchange.getRequestURI().getPath().split("/", -1);
    String body = segments[3];
    if (segments.length > 4) {
      body = "{\"size\": " + body.length() + "}";
    } else {
      concurrentTask.run();
    }
    sendText(exchange, body);
  }

  private static void sendText(HttpExchange exchange, String body) throws IOException {
    exchange.sendResponseHeaders(200, body.length());
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.close();
  }

  private Callable<Long> createGet(String reference) {
    AttachmentCommand.Get command = new AttachmentCommand.Get();
    command.reference = reference;
    command.file = directory.resolve(reference);
    ApiClient client = new ApiClient("http://" + Addresses.format(server.getAddress()), "token");
    return () -> command.writeFile(client);
  }

  @Test
  void getsWithOneProcessIdKeepTheirContentsApart() throws Exception {
    concurrentTask = new FutureTask<>(createGet("second"));

    assertThat(createGet("first").call()).isEqualTo(5);

    assertThat(concurrentTask.get()).isEqualTo(6L);
    assertThat(directory.resolve("first")).hasContent("first");
    assertThat(directory.resolve("second")).hasContent("second");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsIfTheNodeStopsAnsweringDuringTheDownload() {
    CountDownLatch endLatch = new CountDownLatch(1);
    concurrentTask = new FutureTask<>(() -> endLatch.await(90, TimeUnit.SECONDS));
    server.removeContext("/v1/status");
    server.createContext("/v1/status", HttpExchange::close);

    assertThatThrownBy(createGet("photo")::call).isInstanceOf(IOException.class);

    endLatch.countDown();
    assertThat(directory.resolve("photo")).doesNotExist();
  }

  @Test
  void keepsAFileThatAppearsDuringTheDownload() {
    Path file = directory.resolve("photo");
    concurrentTask = new FutureTask<>(() -> Files.writeString(file, "another program's"));

    assertThatThrownBy(createGet("photo")::call).isInstanceOf(FileAlreadyExistsException.class);

    assertThat(file).hasContent("another program's");
  }
}
