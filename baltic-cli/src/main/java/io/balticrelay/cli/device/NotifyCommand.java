package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code baltic notify}. Invariant: the stored position passes a message only after the webhook has
 * accepted its id.
 */
@Command(
    name = "notify",
    description = {
      "Post the ids of a channel's new messages to a webhook, at least once and without payloads.",
      "The body is {\"ids\": [...], \"gap\": false}. It is repeated until the status is 2xx.",
      "The first run starts at the channel's end, and a later one where the last has stopped."
    },
    footer = {
      "",
      "Example:",
      "  baltic notify --data laptop1 crew --webhook http://127.0.0.1:8080/crew"
    })
public final class NotifyCommand implements Callable<Integer> {
  private static final int MAX_BATCH_COUNT = 100;
  private static final int MIN_RETRY_MILLIS = 250;
  private static final int MAX_RETRY_MILLIS = 30_000;
  private static final int WEBHOOK_TIMEOUT_MILLIS = 10_000;

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(paramLabel = "CHANNEL", description = "A followed channel.")
  String channel = "";

  @Option(
      names = "--webhook",
      required = true,
      paramLabel = "URL",
      description = "An http or https URL.")
  String webhook = "";

  @Option(
      names = "--once",
      description = "Report the present messages and exit; with 1 at the first failure.")
  boolean isOnce;

  /** The query parameter that resumes the stream, or empty for its start. */
  private String position = "";

  private int retryMillis = MIN_RETRY_MILLIS;

  @Override
  public Integer call() throws IOException, InterruptedException {
    URL url = parseWebhook();
    // Fails unless the node runs and follows the channel.
    ApiClient.forDataDirectory(data.directory)
        .sendRequest("GET", ApiClient.getChannelPath(channel) + "/floor");
    if (Files.notExists(getPositionFile())) {
      storePosition(ApiClient.formatParameter("cursor", findEndCursor()));
    }
    position = Files.readString(getPositionFile());
    while (true) {
      try {
        if (!reportMessages(url) && isOnce) {
          return ExitCodes.SUCCESS;
        }
      } catch (IOException e) {
        if (isOnce) {
          throw e;
        }
        System.err.println("baltic: " + e.getMessage() + "; retrying in " + retryMillis + " ms");
        Thread.sleep(retryMillis);
        retryMillis = Math.min(MAX_RETRY_MILLIS, 2 * retryMillis);
      }
    }
  }

  private URL parseWebhook() throws IOException {
    URI uri = URI.create(webhook);
    if (uri.getHost() == null
        || !List.of("http", "https").contains(String.valueOf(uri.getScheme()))) {
      throw new IllegalArgumentException(
          "--webhook must be an http or https URL, got '" + webhook + "'");
    }
    return uri.toURL();
  }

  /** Unlike an offset, a cursor is refused once the store has other messages before it. */
  private @Nullable String findEndCursor() throws IOException {
    long endOffset = readMessageCount();
    String cursor =
        endOffset > 1
            ? readLastCursor(
                ApiClient.formatParameter("after", String.valueOf(endOffset - 1)), endOffset)
            : null;
    // The last offset may have no message that this device can read.
    return cursor == null ? readLastCursor("", endOffset) : cursor;
  }

  /**
   * Returns the last cursor from {@code start} up to {@code endOffset}, or null if there is none.
   */
  private @Nullable String readLastCursor(String start, long endOffset) throws IOException {
    try (ApiClient.StreamResponse response = openStream(start, false)) {
      LineReader input = new LineReader(response.body());
      String cursor = response.startCursor();
      for (byte[] line = input.readLine(); line != null; line = input.readLine()) {
        JsonNode message = ApiClient.MAPPER.readTree(line);
        if (message.path("offset").asLong() > endOffset) {
          break;
        }
        cursor = message.path("cursor").asText(cursor);
      }
      return cursor;
    } catch (ApiClient.GoneException e) {
      return e.getResumeCursor();
    }
  }

  private ApiClient.StreamResponse openStream(String start, boolean follows) throws IOException {
    String path = ApiClient.getChannelPath(channel) + "/messages?backfill=true&follow=" + follows;
    // The address changes when the node restarts.
    return ApiClient.forDataDirectory(data.directory).openStream(path + start, false);
  }

  private long readMessageCount() throws IOException {
    JsonNode channels = ApiClient.forDataDirectory(data.directory).getStatus().path("channels");
    return channels
        .path(channels.has(channel) ? channel : ChannelNames.normalizeName(channel))
        .path("messageCount")
        .asLong();
  }

  /** Reports one response of the stream. Returns false if that has not advanced the position. */
  private boolean reportMessages(URL url) throws IOException {
    String startPosition = position;
    try (ApiClient.StreamResponse response = openStream(position, !isOnce)) {
      LineReader input = new LineReader(response.body());
      List<String> ids = new ArrayList<>();
      String cursor = "";
      for (boolean isOpen = true; isOpen; ) {
        byte[] line = input.readLine();
        isOpen = line != null;
        if (line != null && line.length > 0) {
          JsonNode message = ApiClient.MAPPER.readTree(line);
          ids.add(message.path("id").asText());
          cursor = message.path("cursor").asText();
        }
        if (!ids.isEmpty()
            && (!isOpen || ids.size() == MAX_BATCH_COUNT || !input.hasBufferedLine())) {
          postNotification(url, ids, false);
          storePosition(ApiClient.formatParameter("cursor", cursor));
          ids.clear();
        }
      }
    } catch (ApiClient.GoneException e) {
      // Without a cursor the store was replaced, and any of its messages may be unreported.
      postNotification(url, List.of(), true);
      storePosition(ApiClient.formatParameter("cursor", e.getResumeCursor()));
    }
    return !position.equals(startPosition);
  }

  private void postNotification(URL url, List<String> ids, boolean isGap) throws IOException {
    Map<String, Object> body = Json.createObject("ids", ids, "gap", isGap);
    HttpURLConnection request = (HttpURLConnection) url.openConnection();
    request.setInstanceFollowRedirects(false);
    request.setConnectTimeout(WEBHOOK_TIMEOUT_MILLIS);
    request.setReadTimeout(WEBHOOK_TIMEOUT_MILLIS);
    request.setRequestProperty("Content-Type", "application/json");
    request.setDoOutput(true);
    int status;
    try {
      try (OutputStream output = request.getOutputStream()) {
        output.write(Json.encodeValue(body).getBytes(StandardCharsets.UTF_8));
      }
      status = request.getResponseCode();
    } catch (IOException e) {
      throw new IOException("the webhook has failed: " + e.getMessage(), e);
    } finally {
      request.disconnect();
    }
    if (status / 100 != 2) {
      throw new IOException("the webhook has answered with HTTP " + status);
    }
    retryMillis = MIN_RETRY_MILLIS;
    json.printResult(isGap ? "reported a gap" : "reported " + ids.size() + " messages", body);
  }

  private void storePosition(String newPosition) {
    DurableFiles.replaceFile(getPositionFile(), newPosition.getBytes(StandardCharsets.UTF_8));
    position = newPosition;
  }

  /** It outlasts the store, so that the loss of that is reported as a gap. */
  private Path getPositionFile() {
    UUID key = UUID.nameUUIDFromBytes((channel + "\n" + webhook).getBytes(StandardCharsets.UTF_8));
    return DeviceIdentity.getDirectory(data.directory).resolve("notify-" + key);
  }
}
