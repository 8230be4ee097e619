package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.cli.ProcessFleet.Result;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The attachment commands on real processes. */
class AttachmentIT {
  @Test
  void readerGetsAFileAfterItsAuthorIsKilled(@TempDir Path directory) throws Exception {
    byte[] content = new byte[5_000_000];
    new Random(1).nextBytes(content);
    Files.write(directory.resolve("drawing"), content);
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      Node author = fleet.startFollower("author", contact);

      String reference =
          fleet.runSuccessfully(
              "attachment", "put", "--data", "author", CHANNEL, "drawing", "--timeout-ms", "60000");

      assertThat(fleet.runSuccessfully("attachment", "status", "--data", "author", reference))
          .endsWith(", saved");
      author.process().destroyForcibly().waitFor();
      fleet.startNode("reader", "--contact", contact.udpAddress(), "--attachment-quota-mib", "0,0");
      fleet.runSuccessfully("attachment", "get", "--data", "reader", reference, "copy");
      assertThat(Files.mismatch(directory.resolve("copy"), directory.resolve("drawing")))
          .isEqualTo(-1);
      assertThat(fleet.runSuccessfully("attachment", "status", "--data", "reader", reference))
          .startsWith("0 of");
      assertThat(
              fleet
                  .runCommand("attachment", "get", "--data", "reader", reference, "copy")
                  .exitCode())
          .isEqualTo(2);
    }
  }

  @Test
  void interruptedPutPrintsItsReference(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("note"), "text");
    Path outputFile = directory.resolve("output");
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node phone = fleet.startNode("phone", "--offline", "--follow", CHANNEL);
      List<String> arguments =
          List.of(
              "attachment", "put", "--data", "phone", CHANNEL, "note", "--timeout-ms", "600000");
      Process put =
          fleet.startProcess(
              fleet.createProcessBuilder(List.of(), arguments).redirectOutput(outputFile.toFile()));
      TestClient.waitUntil(
          "the put", () -> phone.client().getStatus().at("/attachments/unsavedCount").asInt() == 1);
      TestClient.waitUntil(
          "the command waits for holders",
          () -> dumpThreads(put).contains("AttachmentCommand$Put.awaitSaved"));

      put.destroy();

      put.waitFor();
      String reference = Files.readString(outputFile).strip();
      assertThat(fleet.runSuccessfully("attachment", "get", "--data", "phone", reference))
          .isEqualTo("text");
    }
  }

  private static String dumpThreads(Process jvm) {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    try (InputStream output =
        new ProcessBuilder(jcmd.toString(), String.valueOf(jvm.pid()), "Thread.print")
            .start()
            .getInputStream()) {
      return new String(output.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void offlinePutPrintsItsReferenceAndBlocksARetirement(@TempDir Path directory) throws Exception {
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      fleet.startNode("phone", "--offline", "--follow", CHANNEL);

      Result put =
          fleet.runWithInput(
              "note".getBytes(StandardCharsets.UTF_8),
              "attachment",
              "put",
              "--data",
              "phone",
              CHANNEL,
              "--timeout-ms",
              "0");

      String reference = put.output().strip();
      assertThat(put.exitCode()).isEqualTo(1);
      assertThat(fleet.runSuccessfully("attachment", "get", "--data", "phone", reference))
          .isEqualTo("note");
      assertThat(fleet.runSuccessfully("status", "--data", "phone"))
          .contains("attachments: 1 unsaved");
      Result retirement = fleet.runCommand("retire", "--data", "phone", "--timeout-s", "0");
      assertThat(retirement.exitCode()).isEqualTo(1);
      assertThat(retirement.error()).contains("1 own attachments are not yet saved");

      fleet.runSuccessfully("attachment", "delete", "--data", "phone", reference);

      assertThat(
              fleet
                  .runCommand(
                      "attachment",
                      "get",
                      "--data",
                      "phone",
                      reference,
                      "copy",
                      "--timeout-ms",
                      "1")
                  .exitCode())
          .isEqualTo(1);
      assertThat(directory).isDirectoryNotContaining("glob:**/{copy,*.tmp}");
      assertThat(fleet.runCommand("attachment", "get", "--data", "phone", "ba1x").exitCode())
          .isEqualTo(2);
    }
  }
}
