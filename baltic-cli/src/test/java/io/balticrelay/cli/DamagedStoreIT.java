package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.protocol.identity.ChannelId;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Damages a stopped node's segment, and reads through its API while peers repair it. */
class DamagedStoreIT {
  private static final int MESSAGE_COUNT = 12;

  enum Damage {
    FLIPPED_BYTES,
    CUT_IN_HALF
  }

  @ParameterizedTest
  @EnumSource
  void deliversSameMessagesAtSameOffsets(Damage damage, @TempDir Path directory) throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      Node phone = fleet.startFollower("phone", contact);
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        Node author = index % 2 == 0 ? contact : phone;
        author.client().saveMessage(ProcessFleet.CHANNEL, new byte[2000 + index]);
      }
      List<JsonNode> expected = phone.client().awaitMessages(ProcessFleet.CHANNEL, MESSAGE_COUNT);
      phone.killProcess();

      Path segment =
          directory.resolve(
              "phone/store/channel-"
                  + ChannelId.fromName(ProcessFleet.CHANNEL)
                  + "/0000000000000000.segment");
      byte[] bytes = Files.readAllBytes(segment);
      if (damage == Damage.CUT_IN_HALF) {
        bytes = Arrays.copyOf(bytes, bytes.length / 2);
      } else {
        for (int position = 5000; position < bytes.length; position += 5000) {
          bytes[position] ^= 1;
        }
      }
      Files.write(segment, bytes);

      TestClient client =
          fleet
              .startNode(
                  "phone", "--offline", "--firewall", "cone", "--contact", contact.udpAddress())
              .client();
      String target = "/v1/channels/" + ProcessFleet.CHANNEL + "/messages";
      assertThat(readStatusCode(client, target)).isZero();
      assertThat(fleet.runCommand("tail", "--data", "phone", ProcessFleet.CHANNEL).exitCode())
          .isEqualTo(1);
      assertThat(
              IntStream.range(0, MESSAGE_COUNT)
                  .anyMatch(offset -> readStatusCode(client, target + "?after=" + offset) == 503))
          .isTrue();

      client.sendRequest("POST", "/v1/connect");
      TestClient.waitUntil("the store is repaired", () -> readStatusCode(client, target) == 200);
      assertThat(client.readMessages(ProcessFleet.CHANNEL)).isEqualTo(expected);
      client.saveMessage(ProcessFleet.CHANNEL, new byte[1]);
      List<JsonNode> messages =
          contact.client().awaitMessages(ProcessFleet.CHANNEL, MESSAGE_COUNT + 1);
      assertThat(messages.get(MESSAGE_COUNT).path("sequence").asInt())
          .isEqualTo(MESSAGE_COUNT / 2 + 1);
    }
  }

  /** Returns 0 if the response ends before its last chunk. */
  private static int readStatusCode(TestClient client, String target) {
    try {
      return client.sendRequest("GET", target).statusCode();
    } catch (CompletionException e) {
      return 0;
    }
  }
}
