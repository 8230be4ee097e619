package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static io.balticrelay.cli.ProcessFleet.readText;
import static io.balticrelay.cli.TestClient.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.testbed.jvm.NodeJvm;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compiles the sources in examples/ against this build, and runs them beside real nodes. */
class ExamplesIT {
  @TempDir Path directory;
  private final List<Process> exampleProcesses = new ArrayList<>();

  @Test
  void chatPostsAndGaugesConverge() throws Exception {
    compileExamples();
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      Path chatOutput =
          startExample(fleet, "Chat", "phone1", "hello\n", contact.udpAddress(), CHANNEL);
      Path firstOutput = startExample(fleet, "Gauges", "phone2", "7 120\n", contact.udpAddress());
      Path secondOutput =
          startExample(fleet, "Gauges", "phone3", "7 90\n8 5\n", contact.udpAddress());

      waitUntil("the post is saved", () -> readText(chatOutput).contains("saved by"));
      waitUntil("the post is printed", () -> readText(chatOutput).contains(": hello"));
      for (Path output : List.of(firstOutput, secondOutput)) {
        waitUntil(output + " has all peaks", () -> readText(output).contains("{7=120, 8=5}"));
      }
      assertThat(contact.client().awaitMessages(CHANNEL, 1).get(0).path("payload").binaryValue())
          .asString()
          .isEqualTo("hello");
    }
  }

  @Test
  void chatPostsAndFetchesAFile() throws Exception {
    compileExamples();
    Path photo = Files.writeString(directory.resolve("photo"), "content");
    Path copy = directory.resolve("copy");
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      Path authorOutput =
          startExample(
              fleet, "Chat", "phone1", "/attach " + photo + "\n", contact.udpAddress(), CHANNEL);
      waitUntil("the file is saved", () -> readText(authorOutput).contains("attachment saved by"));
      byte[] payload =
          contact.client().awaitMessages(CHANNEL, 1).get(0).path("payload").binaryValue();
      String reference = new String(payload, StandardCharsets.UTF_8).substring("photo ".length());

      Path readerOutput =
          startExample(
              fleet,
              "Chat",
              "phone2",
              "/get " + reference + " " + copy + "\n",
              contact.udpAddress(),
              CHANNEL);

      waitUntil("the file is fetched", () -> readText(readerOutput).contains("(fetched)"));
      assertThat(copy).hasContent("content");
    }
  }

  @Test
  void chatReopensAPrivateChannelAtItsNewestPage() throws Exception {
    compileExamples();
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      String[] options = {fleet.startCrew().udpAddress(), "hr", "--create-private"};
      fleet.runSuccessfully(
          "device",
          "enroll",
          "--deployment",
          "authority",
          "--data",
          "phone",
          "--class",
          "phone",
          "--name",
          "Anna");
      String lines = "oldest\n" + "newer\n".repeat(49) + "newest\n";
      Path output = startExample(fleet, "Chat", "phone", lines, options);
      waitUntil(
          "all posts are saved",
          () -> readText(output).lines().filter(line -> line.contains("saved by")).count() == 51);
      exampleProcesses.get(0).getOutputStream().close();
      assertThat(exampleProcesses.get(0).waitFor()).isZero();

      startExample(fleet, "Chat", "phone", "/older\n", options);

      waitUntil("the older page is printed", () -> readText(output).contains("oldest"));
      assertThat(readText(output))
          .containsSubsequence("channel private:", "Anna: newest (saved)", "Anna: oldest (saved)");
    }
  }

  @Test
  void chatOnANewDevicePrintsOnlyTheNewestPage() throws Exception {
    compileExamples();
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      byte[] lines = ("earlier\n".repeat(199) + "earlier, last\n").getBytes(StandardCharsets.UTF_8);
      ProcessFleet.Result result =
          fleet.runWithInput(
              lines, "post", "--data", "contact", "--lines", "--wait", "stored", CHANNEL);
      assertThat(result.exitCode()).isZero();
      contact.client().awaitMessages(CHANNEL, 200);

      Path output = startExample(fleet, "Chat", "phone", "", contact.udpAddress(), CHANNEL);
      waitUntil("the page is printed", () -> readText(output).contains(": earlier, last"));
      contact.client().saveMessage(CHANNEL, "later".getBytes(StandardCharsets.UTF_8));
      waitUntil("the new message is printed", () -> readText(output).contains(": later"));

      assertThat(readText(output).lines().filter(line -> line.contains(": earlier"))).hasSize(50);
    }
  }

  @Test
  void chatPrintsTheEarlierMessagesOnceItsDeviceIsAMember() throws Exception {
    compileExamples();
    try (ProcessFleet fleet = new ProcessFleet(directory)) {
      Node contact = fleet.startCrew();
      Node phone = fleet.startFollower("phone", contact);
      String channel =
          fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "contact");
      fleet.runSuccessfully("follow", "--data", "phone", channel);
      fleet.runSuccessfully("post", "--data", "contact", "--wait", "stored", channel, "earlier");
      waitUntil(
          "the phone has the ciphertext",
          () ->
              phone.client().getStatus().path("channels").path(channel).path("messageCount").asInt()
                  == 1);
      phone.process().destroy();
      phone.process().waitFor();
      fleet.runSuccessfully("channel", "add-member", channel, phone.id(), "--data", "contact");

      Path output = startExample(fleet, "Chat", "phone", "", contact.udpAddress(), channel);

      waitUntil("the earlier message is printed", () -> readText(output).contains(": earlier"));
    }
  }

  private void compileExamples() throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("-d", directory.resolve("classes").toString()));
    try (Stream<Path> files = Files.walk(Path.of("../examples/src/main/java"))) {
      files.filter(Files::isRegularFile).forEach(file -> arguments.add(file.toString()));
    }
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(null, null, null, arguments.toArray(String[]::new)))
        .isZero();
  }

  /** Returns the file of the example's output. Its input stays open, so that it keeps running. */
  private Path startExample(
      ProcessFleet fleet, String className, String device, String input, String... options)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(List.of(fleet.enrollDevice(device).toString()));
    arguments.addAll(List.of(options));
    List<String> command =
        NodeJvm.createCommand("io.balticrelay.examples." + className, List.of(), arguments);
    int classPathIndex = command.indexOf("-cp") + 1;
    command.set(
        classPathIndex,
        command.get(classPathIndex) + File.pathSeparator + directory.resolve("classes"));
    Path output = directory.resolve(device + ".txt");
    Process process =
        fleet.startProcess(
            new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile()));
    exampleProcesses.add(process);
    process.getOutputStream().write(input.getBytes(StandardCharsets.UTF_8));
    process.getOutputStream().flush();
    return output;
  }
}
