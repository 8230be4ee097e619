package io.balticrelay.testbed.bench;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.testbed.workload.Payloads;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Reads a history and posts to it through the library, the HTTP API and the command line. The
 * client is the history's busiest author, and three other processes hold its posts.
 *
 * @param jvmOptions added to the default options of all processes
 */
public record ApiBenchmark(
    int messageCount, int authorCount, int payloadBytes, int postCount, List<String> jvmOptions) {
  private static final int HOLDER_COUNT = 3;

  public ApiBenchmark {
    if (postCount < 1 || payloadBytes < 1) {
      throw new IllegalArgumentException(
          "posts and payload-bytes must be positive, got " + postCount + " and " + payloadBytes);
    }
  }

  /** Returns the parameters, and the figures of each interface. */
  public Map<String, Object> runBenchmark() throws IOException {
    Map<String, Object> result = new LinkedHashMap<>();
    result.put("messages", messageCount);
    result.put("authors", authorCount);
    result.put("payloadBytes", payloadBytes);
    try (BenchFixture fixture =
        new BenchFixture(messageCount, authorCount, payloadBytes, jvmOptions)) {
      List<Object> ports = new ArrayList<>();
      while (ports.size() < HOLDER_COUNT) {
        Object[] arguments =
            Stream.concat(Stream.of(fixture.createHolder()), ports.stream()).toArray();
        ports.add(
            Measurements.readFrom(fixture.startProcess(HolderProcess.class, arguments))
                .getValue("port"));
      }
      Path data = fixture.createBusiestAuthor();
      Process library =
          fixture.startProcess(
              LibraryClient.class,
              System.currentTimeMillis(),
              data,
              ports.get(0),
              messageCount,
              payloadBytes,
              postCount);
      result.put("library", Measurements.readFrom(library).getValues());
      Measurements.awaitExit(library);

      long startMillis = System.currentTimeMillis();
      String contact = "127.0.0.1:" + ports.get(0);
      Process node =
          fixture.startCommand(
              "node", "run", "--data", data, "--listen", "127.0.0.1:0", "--contact", contact);
      String address = readHttpAddress(node);
      Measurements http =
          new Measurements().addSecondsSinceEpochMillis("startupSeconds", startMillis);
      measureHttp(http, address, DeviceIdentity.readApiToken(data));
      result.put("http", http.addPeakRss(node.toHandle()).getValues());
      result.put("cli", measureCommands(fixture, data).getValues());
    }
    return result;
  }

  private void measureHttp(Measurements measurements, String address, String token)
      throws IOException {
    URI messages = URI.create(address + "/v1/channels/" + BenchFixture.CHANNEL + "/messages");
    openStream(URI.create(address + "/healthz"), token, "text/plain").close();
    long startNanos = System.nanoTime();
    measurements.addRate(
        "readsPerSecond",
        countMessages(openStream(messages, token, "application/x-ndjson")),
        Measurements.getSecondsSince(startNanos));
    startNanos = System.nanoTime();
    readRawMessages(openStream(messages, token, "application/vnd.baltic-relay.raw"));
    measurements.addRate(
        "rawReadsPerSecond", messageCount, Measurements.getSecondsSince(startNanos));
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpRequest post =
        HttpRequest.newBuilder(messages)
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofByteArray(Payloads.createPayload(0, payloadBytes)))
            .build();
    PostLoad.measurePosts(
        measurements,
        postCount,
        () ->
            client
                .sendAsync(post, HttpResponse.BodyHandlers.ofString())
                .thenAccept(ApiBenchmark::requireSaved));
  }

  /** Blocking, because {@link HttpClient} hands every 16 KB between threads and limits the rate. */
  private static InputStream openStream(URI target, String token, String acceptedType)
      throws IOException {
    URLConnection connection = target.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty("Accept", acceptedType);
    connection.setReadTimeout(BenchNodes.TIMEOUT_SECONDS * 1000);
    return connection.getInputStream();
  }

  private void readRawMessages(InputStream stream) throws IOException {
    try (DataInputStream input = new DataInputStream(new BufferedInputStream(stream, 1 << 16))) {
      byte[] payload = new byte[payloadBytes];
      for (int index = 0; index < messageCount; index++) {
        while (input.readByte() != '\n') {}
        input.readFully(payload);
        if (input.readByte() != '\n') {
          throw new IOException("expected a line feed after the payload at offset " + (index + 1));
        }
      }
    }
  }

  /** Every figure includes the start of the command's JVM. */
  private Measurements measureCommands(BenchFixture fixture, Path data) throws IOException {
    Measurements measurements = new Measurements();
    long startNanos = System.nanoTime();
    Process tail = fixture.startCommand("tail", "--json", "--data", data, BenchFixture.CHANNEL);
    measurements.addRate(
        "readsPerSecond",
        countMessages(tail.getInputStream()),
        Measurements.getSecondsSince(startNanos));
    measurements.addDecimal("saveMillis", 1e3 * timePostCommand(fixture, data, 1));
    return measurements.addRate(
        "postsPerSecond", postCount, timePostCommand(fixture, data, postCount));
  }

  private double timePostCommand(BenchFixture fixture, Path data, int lineCount)
      throws IOException {
    byte[] line = ("x".repeat(payloadBytes) + "\n").getBytes(StandardCharsets.US_ASCII);
    long startNanos = System.nanoTime();
    Process post = fixture.startCommand("post", "--lines", "--data", data, BenchFixture.CHANNEL);
    CompletableFuture<List<String>> output =
        CompletableFuture.supplyAsync(
            () -> post.inputReader(StandardCharsets.UTF_8).lines().toList());
    try (OutputStream input = post.getOutputStream()) {
      for (int index = 0; index < lineCount; index++) {
        input.write(line);
      }
    }
    List<String> lines = BenchNodes.awaitResult(output);
    if (post.onExit().join().exitValue() != 0) {
      throw new IOException("baltic post has failed: " + lines.get(lines.size() - 1));
    }
    return Measurements.getSecondsSince(startNanos);
  }

  /** Counts JSON lines, which must cover the history. */
  private long countMessages(InputStream stream) throws IOException {
    long lineCount = 0;
    byte[] buffer = new byte[1 << 16];
    try (stream) {
      for (int length = stream.read(buffer); length >= 0; length = stream.read(buffer)) {
        for (int index = 0; index < length; index++) {
          lineCount += buffer[index] == '}' ? 1 : 0;
        }
      }
    }
    if (lineCount < messageCount) {
      throw new IOException("expected at least " + messageCount + " messages, got " + lineCount);
    }
    return lineCount;
  }

  /** Waits for the line in which {@code node run} reports its addresses. */
  private static String readHttpAddress(Process node) throws IOException {
    BufferedReader output = node.inputReader(StandardCharsets.UTF_8);
    for (String line = output.readLine(); line != null; line = output.readLine()) {
      if (line.contains("http://")) {
        return line.substring(line.indexOf("http://")).strip();
      }
      System.err.println(line);
    }
    throw new IOException("baltic node run has ended before its API was ready");
  }

  private static void requireSaved(HttpResponse<String> response) {
    if (response.statusCode() != 200) {
      throw new UncheckedIOException(
          new IOException(
              "expected status 200, got " + response.statusCode() + ": " + response.body()));
    }
  }
}
