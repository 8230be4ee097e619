package io.balticrelay.cli;

import static io.balticrelay.cli.ProcessFleet.CHANNEL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.balticrelay.cli.ProcessFleet.Node;
import io.balticrelay.cli.ProcessFleet.Result;
import io.balticrelay.protocol.identity.ChannelId;
import java.io.File;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A command exits with 0 only for a confirmed effect and written output. */
class CommandOutcomeIT {
  private static final File FULL_DEVICE = new File("/dev/full");

  private final Set<String> testedCommands = new TreeSet<>();
  private Path directory;
  private ProcessFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) throws Exception {
    this.directory = directory;
    fleet = new ProcessFleet(directory);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void noCommandSucceedsWithAFailingStandardOutput() throws Exception {
    assumeTrue(FULL_DEVICE.exists());
    Node contact = fleet.startCrew();
    Node phone = fleet.startFollower("phone", contact);
    phone.client().saveMessage(CHANNEL, "gate 4".getBytes(UTF_8));
    String channel =
        fleet.runSuccessfully("channel", "create", "hr", "--private", "--data", "phone");
    String request =
        fleet.runSuccessfully("device", "request", "--data", "new", "--class", "phone");
    String approval =
        fleet.runSuccessfully("device", "approve", "--deployment", "authority", request);
    String member = " " + channel + " " + contact.id() + " --data phone";

    Files.writeString(directory.resolve("photo"), "content");
    String reference =
        fleet.runSuccessfully(
            "attachment", "put", "--data", "phone", "--wait", "stored", CHANNEL, "photo");

    assertOutputFailures(
        "--version",
        "--help",
        "deployment create second",
        "device enroll --deployment authority --data other --class phone",
        "device request --data new --class phone",
        "device approve --deployment authority " + request,
        "device install --data new " + approval,
        "device credential --data new",
        "device list --deployment authority",
        "device revoke --deployment authority " + phone.id(),
        "channel set-retention --deployment authority crew --days 30",
        "channel create legal --private --data phone",
        "channel add-member" + member,
        "channel list --data phone",
        "channel remove-member" + member,
        "channel set-administrator --deployment authority" + member,
        "post --data phone crew text",
        "attachment put --data phone crew photo",
        "attachment get --data phone " + reference + " copy",
        "attachment status --data phone " + reference,
        "attachment delete --data phone " + reference,
        "history --data phone crew",
        "tail --data phone crew",
        "status --data phone",
        "doctor --data phone",
        "dashboard --data phone",
        "follow --data phone yard",
        "unfollow --data phone yard",
        "metered --data phone false",
        "sync --data phone",
        "release --data phone",
        "forget-backlog --data phone crew",
        "invite create --data phone");
    assertThat(fleet.runSuccessfully("device", "list", "--deployment", "authority"))
        .doesNotContain("revoked");
    fleet.startNode("guest");
    String offer = fleet.runSuccessfully("invite", "create", "--data", "phone");
    assertOutputFailures("invite accept --data guest " + offer, "retire --data guest");
    fleet.startNode("visitor");
    offer = fleet.runSuccessfully("invite", "create", "--data", "contact");
    String answer = fleet.runSuccessfully("invite", "accept", "--data", "visitor", offer);
    assertOutputFailures("invite complete --data contact " + answer, "disconnect --data phone");
    fleet.runSuccessfully("post", "--data", "phone", "--wait", "stored", CHANNEL, "unsaved");
    assertOutputFailures("posts --data phone", "connect --data phone");
    assertNotifyFails(phone);

    assertThat(testedCommands).containsAll(listDeviceCommands());
  }

  private void assertNotifyFails(Node phone) throws Exception {
    try (WebhookServer webhook = new WebhookServer()) {
      String commandLine = "notify --data phone crew --once --webhook " + webhook.getUrl();
      fleet.runSuccessfully(commandLine.split(" "));
      phone.client().saveMessage(CHANNEL, "gate 5".getBytes(UTF_8));
      assertOutputFailures(commandLine);
    }
  }

  /** Omits {@code node run}, which prints only to standard error, and the testbed. */
  private static List<String> listDeviceCommands() {
    List<String> names = new ArrayList<>();
    for (Map.Entry<String, CommandLine> entry :
        BalticCommand.createCommandLine().getSubcommands().entrySet()) {
      Object command = entry.getValue().getCommand();
      if (command.getClass().getPackageName().endsWith(".device")) {
        Set<String> children = entry.getValue().getSubcommands().keySet();
        children.forEach(child -> names.add(entry.getKey() + " " + child));
        names.add(entry.getKey());
      }
    }
    names.removeIf(name -> name.startsWith("node"));
    return names;
  }

  private void assertOutputFailures(String... commandLines) throws Exception {
    for (String commandLine : commandLines) {
      List<String> words = List.of(commandLine.split(" "));
      testedCommands.add(words.get(0));
      testedCommands.add(String.join(" ", words.subList(0, Math.min(2, words.size()))));
      List<String> command = new ArrayList<>(List.of(System.getProperty("baltic.launcher")));
      command.addAll(words);
      if (!commandLine.startsWith("--")) {
        command.add("--json");
      }
      Path errorFile = directory.resolve("error");
      Process process =
          fleet.startProcess(
              new ProcessBuilder(command)
                  .directory(directory.toFile())
                  .redirectOutput(FULL_DEVICE)
                  .redirectError(errorFile.toFile()));
      assertThat(process.waitFor(TestClient.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      String error = Files.readString(errorFile);
      assertThat(process.exitValue()).as("%s: %s", commandLine, error).isEqualTo(1);
      assertThat(error).as(commandLine).containsAnyOf("standard output", "No space left");
    }
  }

  @Test
  void aClosedPipeFailsOnlyCommandsThatChangeState() throws Exception {
    assumeTrue(new File("/bin/sh").exists());
    fleet.startNode("phone", "--offline", "--follow", CHANNEL);

    assertThat(runWithClosedPipe("post --data phone --wait stored crew text")).isEqualTo(1);
    assertThat(runWithClosedPipe("device request --data new --class phone")).isEqualTo(1);
    for (String commandLine :
        List.of(
            "status --data phone", "posts --data phone", "device list --deployment authority")) {
      assertThat(runWithClosedPipe(commandLine)).as(commandLine).isZero();
    }
  }

  /**
   * Returns the exit code. The shell starts the command only after the pipe's reader has closed.
   */
  private int runWithClosedPipe(String commandLine) throws Exception {
    Process process =
        fleet.startProcess(
            new ProcessBuilder(
                    "/bin/sh",
                    "-c",
                    "read line; exec \"$0\" " + commandLine,
                    System.getProperty("baltic.launcher"))
                .directory(directory.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD));
    process.getInputStream().close();
    process.getOutputStream().close();
    assertThat(process.waitFor(TestClient.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return process.exitValue();
  }

  @Test
  void retireFailsOnTheOnlyCopyOfARevocation() throws Exception {
    Node lostDevice = fleet.startNode("lost", "--offline");
    fleet.startNode("phone", "--offline");
    String[] arguments = "retire --data phone --timeout-s 0".split(" ");
    fleet.runSuccessfully("retire", "--data", "phone");
    fleet.runCommand(
        ("device revoke --deployment authority --data phone " + lostDevice.id()).split(" "));

    Result result = fleet.runCommand(arguments);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.error()).contains("revocations");
  }

  @Test
  void anEmptyVersionFileIsReportedWithoutAStackTrace() throws Exception {
    String[] arguments = "channel set-retention --deployment authority crew --days 30".split(" ");
    fleet.runSuccessfully(arguments);
    String channelId = ChannelId.fromName(CHANNEL).toString();
    Files.writeString(directory.resolve("authority/versions/" + channelId), "");

    Result result = fleet.runCommand(arguments);

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.error().lines().filter(line -> line.contains(channelId)))
        .singleElement()
        .asString()
        .startsWith("baltic: ");
  }

  @Test
  void aTextThatBeginsLikeAnOptionIsRefusedOrPosted() throws Exception {
    Node node = fleet.startNode("phone", "--offline", "--follow", CHANNEL);

    for (String text : List.of("-heavy rain", "-Valve 3 is closed")) {
      assertThat(fleet.runCommand("post", "--data", "phone", CHANNEL, text).exitCode())
          .isEqualTo(2);
      fleet.runSuccessfully("post", "--data", "phone", "--wait", "stored", CHANNEL, "--", text);
    }

    assertThat(node.client().getStatus().at("/channels/crew/unsavedCount").asInt()).isEqualTo(2);
  }

  @Test
  void theLinesBeforeARefusedOneAreReportedAsStored() throws Exception {
    fleet.startNode("phone", "--offline", "--follow", CHANNEL);
    fleet.runSuccessfully(
        "post", "--data", "phone", "--wait", "stored", "--key", "k/2", CHANNEL, "earlier");

    Result result =
        fleet.runWithInput(
            "a\nb\nconflict\nd\n".getBytes(UTF_8),
            "post --data phone --lines --key k crew".split(" "));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.output().lines()).hasSize(2).allMatch(line -> line.startsWith("stored "));
  }

  @Test
  void linesAreNotSavedWithTheirLastRequest() throws Exception {
    Node phone = fleet.startFollower("phone", fleet.startCrew());
    String target = "/v1/channels/crew/lines?timeout_ms=60000&first_index=1024";
    byte[] lastLine = "line 1024".getBytes(UTF_8);
    assertThat(
            phone
                .client()
                .sendRequest("POST", target, lastLine, "Idempotency-Key", "k")
                .statusCode())
        .isEqualTo(200);
    phone.client().sendRequest("POST", "/v1/disconnect");
    String lines =
        IntStream.rangeClosed(0, 1024)
            .mapToObj(index -> "line " + index + "\n")
            .collect(Collectors.joining());

    Result result =
        fleet.runWithInput(
            lines.getBytes(UTF_8),
            "post",
            "--data",
            "phone",
            CHANNEL,
            "--lines",
            "--key",
            "k",
            "--timeout-ms",
            "1000");

    assertThat(result.exitCode()).isEqualTo(1);
    assertThat(result.output()).doesNotContain("saved");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linesAreNotSavedIfTheNodeHasLostEarlierOnes(boolean isLostAfterLastLine) throws Exception {
    Node contact = fleet.startCrew();
    Node phone = fleet.startNode("phone", "--offline", "--follow", CHANNEL);
    Path outputFile = directory.resolve("output");
    Process process =
        fleet.startProcess(
            new ProcessBuilder(
                    System.getProperty("baltic.launcher"),
                    "post",
                    "--data",
                    "phone",
                    CHANNEL,
                    "--lines",
                    "--timeout-ms",
                    "60000")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile()));
    try (OutputStream input = process.getOutputStream()) {
      input.write("first\n".getBytes(UTF_8));
      input.flush();
      TestClient.waitUntil(
          "a line is stored", () -> ProcessFleet.readText(outputFile).contains("stored"));
      if (isLostAfterLastLine) {
        input.write("second\n".getBytes(UTF_8));
        input.flush();
        TestClient.waitUntil(
            "two lines are stored", () -> ProcessFleet.readText(outputFile).lines().count() == 2);
      }
      phone.killProcess();
      Files.move(directory.resolve("phone/store"), directory.resolve("lost-store"));
      fleet.startFollower("phone", contact);
      if (!isLostAfterLastLine) {
        input.write("second\n".getBytes(UTF_8));
      }
    }

    assertThat(process.waitFor()).isEqualTo(1);
    assertThat(outputFile).content().contains("may be lost");
  }

  @Test
  void theRosterNeitherAnticipatesNorPreventsARevocation() throws Exception {
    Node phone = fleet.startNode("phone", "--offline");
    fleet.runSuccessfully("deployment", "create", "foreign");
    String foreignId =
        TestClient.parseJson(
                fleet.runSuccessfully(
                    "device",
                    "enroll",
                    "--deployment",
                    "foreign",
                    "--data",
                    "other",
                    "--class",
                    "phone",
                    "--json"))
            .path("id")
            .asText();

    Result refused =
        fleet.runCommand(
            "device", "revoke", "--deployment", "foreign", "--data", "phone", foreignId);
    // No file can replace this directory, as on a read-only medium.
    Files.createDirectories(
        directory.resolve("authority/devices/" + phone.id() + ".revoked/entry"));
    Result unrecorded =
        fleet.runCommand("device", "revoke", "--deployment", "authority", phone.id());

    assertThat(unrecorded.error()).contains("binds only the devices that have received it");
    assertThat(refused.exitCode()).isNotZero();
    assertThat(fleet.runSuccessfully("device", "list", "--deployment", "foreign"))
        .contains("active");
    assertThat(unrecorded.output()).isNotBlank();
  }

  @Test
  void aFailedEnrollmentAddsNoDevice() throws Exception {
    fleet.enrollDevice("phone");
    Files.createFile(directory.resolve("file"));

    for (String name : List.of("phone", "file/phone", "")) {
      Result result =
          fleet.runCommand(
              "device", "enroll", "--deployment", "authority", "--data", name, "--class", "phone");
      assertThat(result.exitCode()).isNotZero();
    }

    assertThat(fleet.runSuccessfully("device", "list", "--deployment", "authority"))
        .hasLineCount(1);
  }

  @Test
  void aRestartedNodeKeepsItsDefaultPort() throws Exception {
    Node node = fleet.startNode("phone", "--offline");
    String url = fleet.runSuccessfully("dashboard", "--data", "phone");

    node.killProcess();
    fleet.startNode("phone", "--offline");

    assertThat(fleet.runSuccessfully("dashboard", "--data", "phone"))
        .startsWith(url.substring(0, url.indexOf('#') + 1));
  }
}
