package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.balticrelay.cli.console.ExitCodes;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baltic post}. */
@Command(
    name = "post",
    description = {
      "Post a message through the running node.",
      "Exits with 1 if the message is stored but not saved in time. The node keeps trying, so posting it again makes a duplicate unless both calls have the same --key."
    },
    footer = {
      "",
      "Examples:",
      "  baltic post --data phone1 crew 'gate 4 is open'",
      "  baltic post --data phone1 crew -- '-5 degrees at the gate'",
      "  baltic post --data phone1 crew --key photo-17 < photo.jpg",
      "  baltic post --data phone1 crew --lines < readings.txt"
    })
public final class PostCommand implements Callable<Integer> {
  /** Exceeds the node's limit on unsaved posts, so that this one rarely makes the command wait. */
  private static final int MAX_AWAITED_BYTES = 64 << 20;

  @Mixin DataOption data = new DataOption();
  @Mixin JsonOption json = new JsonOption();

  @Parameters(index = "0", paramLabel = "CHANNEL", description = "A followed channel.")
  String channel = "";

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TEXT",
      description = "The payload, up to 65,536 bytes. Default: standard input.")
  @Nullable String text;

  @Option(
      names = "--lines",
      description =
          "Post each non-empty line of standard input, and wait for all. The input is UTF-8, or UTF-16 with a byte-order mark; a line ends at LF, CRLF or CR, and is posted as UTF-8.")
  boolean postsLines;

  @Option(
      names = "--wait",
      paramLabel = "saved|stored",
      description = "Wait for three other members (the default), or only for this device's disk.")
  State awaitedState = State.SAVED;

  @Option(
      names = "--timeout-ms",
      paramLabel = "N",
      description =
          "How long to wait while no post of the channel becomes saved. Default: ${DEFAULT-VALUE}.")
  int timeoutMillis = 10_000;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "An idempotency key, in ASCII: repeating the command then posts nothing twice.")
  @Nullable String key;

  @Override
  public Integer call() throws IOException {
    if (postsLines && text != null) {
      throw new IllegalArgumentException("--lines reads standard input, so TEXT must be absent");
    }
    if (key != null && !key.matches("[ -~]+")) {
      throw new IllegalArgumentException("--key must be printable ASCII, and not empty");
    }
    ApiClient client = ApiClient.forDataDirectory(data.directory);
    String baseKey = key == null ? UUID.randomUUID().toString() : key;
    if (postsLines) {
      return postLines(client, baseKey);
    }
    byte[] payload =
        text == null
            ? System.in.readNBytes(BalticNode.MAX_PAYLOAD_BYTES + 1)
            : text.getBytes(StandardCharsets.UTF_8);
    if (payload.length > BalticNode.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "a payload must have at most " + BalticNode.MAX_PAYLOAD_BYTES + " bytes");
    }
    return printOutcome(sendPost(client, "/messages?", payload, baseKey, awaitedState));
  }

  /**
   * New posts are saved in order, so only the last batch is awaited. With {@code --key}, any line
   * may repeat an earlier post, so every batch is.
   */
  private int postLines(ApiClient client, String baseKey) throws IOException {
    LineBatcher batcher = new LineBatcher(System.in);
    Deque<Batch> awaitedBatches = new ArrayDeque<>();
    long awaitedBytes = 0;
    long messageCount = 0;
    String previousId = null;
    // The last post before the last request, which awaitBatch does not repeat.
    String earlierId = null;
    long earlierCount = 0;
    boolean hasAllLines = true;
    for (byte[] body = batcher.readBatch(); body.length > 0; body = batcher.readBatch()) {
      Batch batch = new Batch("/lines?first_index=" + messageCount + "&", body);
      JsonNode ids = sendPost(client, batch.target(), body, baseKey, State.STORED).path("ids");
      if (previousId != null && key == null && awaitedState == State.SAVED) {
        hasAllLines &= checkEarlierLines(client, previousId, messageCount);
        earlierId = previousId;
        earlierCount = messageCount;
      }
      printStoredIds(ids);
      previousId = ids.path(ids.size() - 1).asText();
      messageCount += ids.size();
      if (key == null || awaitedState == State.STORED) {
        awaitedBatches.clear();
        awaitedBytes = 0;
      }
      awaitedBatches.add(batch);
      awaitedBytes += body.length;
      while (awaitedBytes > MAX_AWAITED_BYTES) {
        awaitedBytes -= awaitedBatches.element().body().length;
        JsonNode reply = awaitBatch(client, awaitedBatches.remove(), baseKey);
        if (!isSaved(reply)) {
          System.err.println("baltic: no line after the first " + messageCount + " is posted");
          return printOutcome(reply);
        }
      }
    }
    if (!hasAllLines) {
      return ExitCodes.FAILURE;
    }
    while (awaitedState == State.SAVED && !awaitedBatches.isEmpty()) {
      JsonNode reply = awaitBatch(client, awaitedBatches.remove(), baseKey);
      if (earlierId != null && !checkEarlierLines(client, earlierId, earlierCount)) {
        return ExitCodes.FAILURE;
      } else if (!isSaved(reply) || awaitedBatches.isEmpty()) {
        return printOutcome(reply);
      }
    }
    return ExitCodes.SUCCESS;
  }

  /** A node whose store was lost or restored between two requests lacks the earlier lines. */
  private boolean checkEarlierLines(ApiClient client, String lastId, long lineCount) {
    try {
      client.sendRequest("GET", ApiClient.getChannelPath(channel) + "/messages/" + lastId);
      return true;
    } catch (IOException e) {
      System.err.println(
          "baltic: some of the first " + lineCount + " lines may be lost: " + e.getMessage());
      return false;
    }
  }

  private void printStoredIds(JsonNode ids) {
    StringBuilder output = new StringBuilder();
    for (JsonNode id : ids) {
      output
          .append(
              json.isEnabled
                  ? "{\"id\":" + id + ",\"state\":\"stored\",\"holders\":[]}"
                  : "stored " + id.asText())
          .append('\n');
    }
    System.out.print(output);
  }

  private JsonNode awaitBatch(ApiClient client, Batch batch, String baseKey) throws IOException {
    return ((ObjectNode) sendPost(client, batch.target(), batch.body(), baseKey, State.SAVED))
        .without("ids");
  }

  private static boolean isSaved(JsonNode reply) {
    return reply.path("state").asText().equals("saved");
  }

  /** Posts are saved in order, so the wait continues while earlier ones become saved. */
  private JsonNode sendPost(
      ApiClient client, String targetPrefix, byte[] body, String postKey, State state)
      throws IOException {
    String target =
        ApiClient.getChannelPath(channel)
            + targetPrefix
            + "wait="
            + state.name().toLowerCase(Locale.ROOT)
            + "&timeout_ms="
            + timeoutMillis;
    long savedCount = state == State.SAVED ? getSavedCount(client) : 0;
    while (true) {
      JsonNode reply =
          client.postPayload(
              target,
              body,
              postKey,
              Math.max(0, timeoutMillis),
              error -> printStoredIds(error.path("ids")));
      if (state == State.STORED || isSaved(reply)) {
        return reply;
      }
      long previousCount = savedCount;
      try {
        savedCount = getSavedCount(client);
      } catch (IOException e) {
        System.err.println("baltic: cannot read the node's status: " + e.getMessage());
      }
      if (savedCount == previousCount) {
        return reply;
      }
    }
  }

  private long getSavedCount(ApiClient client) throws IOException {
    JsonNode channels = client.getStatus().path("channels");
    String name = channels.has(channel) ? channel : ChannelNames.normalizeName(channel);
    return channels.path(name).path("savedCount").asLong();
  }

  private int printOutcome(JsonNode reply) {
    String state = reply.path("state").asText();
    System.out.println(json.isEnabled ? reply.toString() : state + " " + reply.path("id").asText());
    if (awaitedState == State.SAVED && !state.equals("saved")) {
      System.err.println(
          "baltic: not saved within "
              + timeoutMillis
              + " ms; the node keeps trying until three other members hold the message");
      return ExitCodes.FAILURE;
    }
    return ExitCodes.SUCCESS;
  }

  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  private record Batch(String target, byte[] body) {}

  enum State {
    SAVED,
    STORED
  }
}
