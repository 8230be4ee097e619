package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.balticrelay.cli.ProcessFleet.Node;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the main job from the release archive, outside the checkout and without the testbed. */
class MainJobIT {
  @Test
  void killedPhoneCatchesUpWithStableOffsets(@TempDir Path directory) throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(extractRelease(directory), directory)) {
      Node contact = fleet.startCrew();
      Node author = fleet.startFollower("author", contact);
      Node phone = fleet.startFollower("phone", contact);
      byte[] largePayload = new byte[65_536];
      new Random(1).nextBytes(largePayload);
      author.client().saveMessage(CHANNEL, largePayload);
      List<JsonNode> earlierMessages = phone.client().awaitMessages(CHANNEL, 1);
      phone.killProcess();

      byte[] lines = "\uFEFFfirst\r\n\r\nsecond \u001B[2J\nthird".getBytes(StandardCharsets.UTF_8);
      ProcessFleet.Result linesResult =
          fleet.runWithInput(
              lines, "post", "--data", "author", CHANNEL, "--lines", "--timeout-ms", "60000");
      assertThat(linesResult.exitCode()).as(linesResult.error()).isZero();
      for (int index = 0; index < 100; index++) {
        author.client().saveMessage(CHANNEL, index % 10 == 0 ? largePayload : new byte[index]);
      }
      phone = fleet.startFollower("phone", contact);
      List<JsonNode> messages = phone.client().awaitMessages(CHANNEL, 104);

      assertThat(messages)
          .startsWith(earlierMessages.get(0))
          .isEqualTo(author.client().readMessages(CHANNEL));
      assertThat(messages.get(4).path("payload").binaryValue()).isEqualTo(largePayload);
      assertThat(
              fleet
                  .runSuccessfully("tail", "--data", "phone", CHANNEL, "--after", "1")
                  .lines()
                  .limit(3))
          .containsExactly(
              "2 " + author.id() + " first",
              "3 " + author.id() + " second \\x1b[2J",
              "4 " + author.id() + " third");
      JsonNode status =
          TestClient.parseJson(
              fleet.runSuccessfully("status", "--data", "phone", "--wait", "--json"));
      assertThat(status.at("/channels/crew/caughtUp").asBoolean()).isTrue();
      assertThat(fleet.runSuccessfully("doctor", "--data", "phone"))
          .contains("crew: 104 messages, caught up");
    }
  }

  @Test
  void releaseHasEachFileThatItsDocumentationLinksTo(@TempDir Path directory) throws Exception {
    extractRelease(directory);
    Path root = directory.resolve("install dir");
    List<Path> targets = new ArrayList<>();
    try (Stream<Path> pages = Files.list(root.resolve("docs"))) {
      for (Path page :
          Stream.concat(Stream.of(root.resolve("README.md")), pages.filter(Files::isRegularFile))
              .toList()) {
        Pattern.compile("]\\(([^):#]+)[)#]")
            .matcher(Files.readString(page))
            .results()
            .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
      }
    }

    assertThat(targets).isNotEmpty().filteredOn(Files::notExists).isEmpty();
  }

  private static Path extractRelease(Path directory) throws IOException, InterruptedException {
    Path installDirectory = Files.createDirectory(directory.resolve("install dir"));
    Process tar =
        new ProcessBuilder(
                "tar", "--strip-components=1", "-xzf", System.getProperty("baltic.release"))
            .directory(installDirectory.toFile())
            .start();
    assertThat(tar.waitFor()).isZero();
    Files.delete(installDirectory.resolve("lib/baltic-testbed.jar"));
    return Files.createSymbolicLink(directory.resolve("baltic"), Path.of("install dir/bin/baltic"));
  }
}
