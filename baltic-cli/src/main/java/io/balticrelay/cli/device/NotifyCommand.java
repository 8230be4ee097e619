package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.cli.http.Json;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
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

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(paramLabel = "CHANNEL", description = "A followed channel.")
  String channel = "";

  @Option(
      names = "--webhook",
      required = true,
      paramLabel = "URL",
      description = "An http or https URL. USER:PASSWORD@ in it is sent as Basic authentication.")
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
    Webhook target = Webhook.parseUrl(webhook);
    // Fails unless the node runs and follows the channel.
    ApiClient.forDataDirectory(data.directory)
        .sendRequest("GET", ApiClient.getChannelPath(channel) + "/floor");
    if (Files.notExists(getPositionFile())) {
      Optional<Path> earlierFile = findEarlierPositionFile();
      storePosition(
          earlierFile.isPresent()
              ? Files.readString(earlierFile.get())
              : ApiClient.formatParameter("cursor", findEndCursor()));
    }
    position = Files.readString(getPositionFile());
    while (true) {
      try {
        Optional<String> accessProblem =
            StatusChecks.checkAccess(channel, readProgress()).map(Finding::message);
        if (!isOnce) {
          accessProblem.ifPresent(problem -> System.err.println("baltic: " + problem));
        }
        if (!reportMessages(target) && isOnce) {
          if (accessProblem.isPresent()) {
            throw new IOException(accessProblem.get());
          }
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

  /** Unlike an offset, a cursor is refused once the store has other messages before it. */
  private @Nullable String findEndCursor() throws IOException {
    long endOffset = readProgress().path("messageCount").asLong();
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

  private JsonNode readProgress() throws IOException {
    JsonNode channels = ApiClient.forDataDirectory(data.directory).getStatus().path("channels");
    return channels.path(channels.has(channel) ? channel : ChannelNames.normalizeName(channel));
  }

  /** Reports one response of the stream. Returns false if that has not advanced the position. */
  private boolean reportMessages(Webhook target) throws IOException {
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
          postNotification(target, ids, false);
          advancePosition(cursor);
          ids.clear();
        }
      }
    } catch (ApiClient.GoneException e) {
      // Without a cursor the store was replaced, and any of its messages may be unreported.
      // A read from the start reports no later gap, so the start's cursor is taken first.
      String cursor = e.getResumeCursor() == null ? readLastCursor("", 0) : e.getResumeCursor();
      postNotification(target, List.of(), true);
      advancePosition(cursor);
    }
    return !position.equals(startPosition);
  }

  private void postNotification(Webhook target, List<String> ids, boolean isGap)
      throws IOException {
    Map<String, Object> body = Json.createObject("ids", ids, "gap", isGap);
    target.postJson(Json.encodeValue(body));
    retryMillis = MIN_RETRY_MILLIS;
    json.printResult(isGap ? "reported a gap" : "reported " + ids.size() + " messages", body);
  }

  /** After a failed write, the next one catches up. A restart before that only repeats ids. */
  private void advancePosition(@Nullable String cursor) {
    position = ApiClient.formatParameter("cursor", cursor);
    try {
      storePosition(position);
    } catch (StoreException e) {
      if (isOnce) {
        throw e;
      }
      System.err.println("baltic: " + e.getMessage() + "; a restart can repeat notifications");
    }
  }

  private void storePosition(String newPosition) {
    DurableFiles.replaceFile(getPositionFile(), newPosition.getBytes(StandardCharsets.UTF_8));
  }

  /** It outlasts the store, so that the loss of that is reported as a gap. */
  private Path getPositionFile() {
    String suffix = omitPassword().equals(webhook) ? "" : "." + computeKey(webhook);
    return resolveFile(computeKey(omitPassword()) + suffix);
  }

  /** Finds the file of release 0.2.0, or else the oldest one for another password. */
  private Optional<Path> findEarlierPositionFile() throws IOException {
    Path legacyFile = resolveFile(computeKey(webhook));
    if (Files.exists(legacyFile)) {
      return Optional.of(legacyFile);
    }
    String pattern = "notify-" + computeKey(omitPassword()) + "\\.[0-9a-f-]{36}";
    try (Stream<Path> files = Files.list(DeviceIdentity.getDirectory(data.directory))) {
      return files
          .filter(file -> file.getFileName().toString().matches(pattern))
          .min(Comparator.comparingLong(file -> file.toFile().lastModified()));
    }
  }

  private String omitPassword() {
    return webhook.replaceFirst("^([^/]*//[^/:@]*):[^/]*@", "$1@");
  }

  private String computeKey(String url) {
    return UUID.nameUUIDFromBytes((channel + "\n" + url).getBytes(StandardCharsets.UTF_8))
        .toString();
  }

  private Path resolveFile(String key) {
    return DeviceIdentity.getDirectory(data.directory).resolve("notify-" + key);
  }
}
