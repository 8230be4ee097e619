package io.balticrelay.cli.device;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ExitCodes;
import io.balticrelay.node.BalticNode;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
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
      "  baltic post --data phone1 crew --key photo-17 < photo.jpg",
      "  baltic post --data phone1 crew --lines < readings.txt"
    })
public final class PostCommand implements Callable<Integer> {
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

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
      description = "Post each non-empty line of standard input, and wait for the last.")
  boolean postsLines;

  @Option(
      names = "--wait",
      paramLabel = "saved|stored",
      description = "Wait for three other members (the default), or only for this device's disk.")
  State awaitedState = State.SAVED;

  @Option(
      names = "--timeout-ms",
      paramLabel = "N",
      description = "How long to wait for saved. Default: ${DEFAULT-VALUE}.")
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
    if (text != null && text.indexOf('\uFFFD') >= 0) {
      throw new IllegalArgumentException(
          "TEXT is invalid in the locale's encoding; pass it on standard input");
    }
    if (key != null && !key.matches("[ -~]+")) {
      throw new IllegalArgumentException("--key must be printable ASCII, and not empty");
    }
    ApiClient client = ApiClient.connect(data.directory);
    String baseKey = key == null ? UUID.randomUUID().toString() : key;
    if (postsLines) {
      return postLines(client, baseKey);
    }
    byte[] payload =
        text == null
            ? System.in.readNBytes(BalticNode.MAX_PAYLOAD_BYTES + 1)
            : text.getBytes(StandardCharsets.UTF_8);
    return printReceipt(postPayload(client, payload, baseKey, awaitedState));
  }

  /** Holders of the last message also hold its predecessors, so only the last is awaited. */
  private int postLines(ApiClient client, String baseKey) throws IOException {
    InputStream input = new BufferedInputStream(System.in);
    byte[] lastPayload = null;
    long messageCount = 0;
    for (byte[] line = readLine(input); line != null; line = readLine(input)) {
      byte[] payload = trimLine(line, messageCount == 0);
      if (payload.length > 0) {
        messageCount++;
        printReceipt(postPayload(client, payload, baseKey + "/" + messageCount, State.STORED));
        lastPayload = payload;
      }
    }
    if (lastPayload == null || awaitedState == State.STORED) {
      return ExitCodes.SUCCESS;
    }
    return printReceipt(
        postPayload(client, lastPayload, baseKey + "/" + messageCount, State.SAVED));
  }

  /** Returns the next line, or null at the end. Stops early in a line that is too long to post. */
  private static byte @Nullable [] readLine(InputStream input) throws IOException {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    int value = input.read();
    if (value < 0) {
      return null;
    }
    while (value >= 0 && value != '\n' && line.size() < 2 * BalticNode.MAX_PAYLOAD_BYTES) {
      line.write(value);
      value = input.read();
    }
    return line.toByteArray();
  }

  private static byte[] trimLine(byte[] line, boolean isFirst) {
    int markLength = BYTE_ORDER_MARK.length;
    boolean hasMark = isFirst && Arrays.equals(Arrays.copyOf(line, markLength), BYTE_ORDER_MARK);
    boolean hasReturn = line.length > 0 && line[line.length - 1] == '\r';
    return Arrays.copyOfRange(line, hasMark ? markLength : 0, line.length - (hasReturn ? 1 : 0));
  }

  private Receipt postPayload(ApiClient client, byte[] payload, String postKey, State state)
      throws IOException {
    if (payload.length > BalticNode.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "a payload must have at most " + BalticNode.MAX_PAYLOAD_BYTES + " bytes");
    }
    String target =
        ApiClient.getChannelPath(channel)
            + "/messages?wait="
            + state.name().toLowerCase(Locale.ROOT)
            + "&timeout_ms="
            + timeoutMillis;
    return new Receipt(
        state, client.postPayload(target, payload, postKey, Math.max(0, timeoutMillis)));
  }

  private int printReceipt(Receipt receipt) {
    JsonNode reply = receipt.reply();
    String state = reply.path("state").asText();
    System.out.println(json.isEnabled ? reply.toString() : state + " " + reply.path("id").asText());
    if (receipt.awaitedState() == State.SAVED && !state.equals("saved")) {
      System.err.println(
          "baltic: not saved within "
              + timeoutMillis
              + " ms; the node keeps trying until three other members hold the message");
      return ExitCodes.FAILURE;
    }
    return ExitCodes.SUCCESS;
  }

  enum State {
    SAVED,
    STORED
  }

  private record Receipt(State awaitedState, JsonNode reply) {}
}
