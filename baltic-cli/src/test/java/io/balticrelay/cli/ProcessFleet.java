package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.node.identity.DeviceIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One deployment whose commands and nodes run as processes of the launcher, in one directory. */
final class ProcessFleet implements AutoCloseable {
  static final String CHANNEL = "crew";
  private static final Pattern READY_LINE =
      Pattern.compile("member (\\w+) listens on UDP (\\S+) and http://(\\S+)\\R");

  private final Path launcher;
  private final Path directory;
  private final List<Process> processes = new ArrayList<>();

  ProcessFleet(Path directory) throws IOException, InterruptedException {
    this(Path.of(System.getProperty("baltic.launcher")), directory);
  }

  ProcessFleet(Path launcher, Path directory) throws IOException, InterruptedException {
    this.launcher = launcher;
    this.directory = directory;
    runSuccessfully("deployment", "create", "authority");
  }

  /** Runs a command with {@code input} on its standard input. */
  Result runWithInput(byte[] input, String... arguments) throws IOException, InterruptedException {
    Path inputFile = Files.write(Files.createTempFile(directory, "input", ""), input);
    Path outputFile = Files.createTempFile(directory, "output", "");
    Path errorFile = Files.createTempFile(directory, "error", "");
    Process process =
        startProcess(
            createProcessBuilder(List.of(), List.of(arguments))
                .redirectInput(inputFile.toFile())
                .redirectOutput(outputFile.toFile())
                .redirectError(errorFile.toFile()));
    assertThat(process.waitFor(TestClient.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    return new Result(process.exitValue(), readText(outputFile), readText(errorFile));
  }

  Result runCommand(String... arguments) throws IOException, InterruptedException {
    return runWithInput(new byte[0], arguments);
  }

  /** Runs a command that must succeed, and returns its output. */
  String runSuccessfully(String... arguments) throws IOException, InterruptedException {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.error()).isZero();
    return result.output().strip();
  }

  /** Enrolls the device {@code name} unless it exists, and returns its data directory. */
  Path enrollDevice(String name) throws IOException, InterruptedException {
    if (Files.notExists(directory.resolve(name))) {
      String deviceClass = name.startsWith("phone") ? "phone" : "laptop";
      runSuccessfully(
          "device", "enroll", "--deployment", "authority", "--data", name, "--class", deviceClass);
    }
    return directory.resolve(name);
  }

  /** Starts the device {@code name}, which is enrolled at the first call, and waits for its API. */
  Node startNode(String name, String... options) throws IOException, InterruptedException {
    return startWrappedNode(List.of(), name, options);
  }

  /** Like {@link #startNode}, with {@code wrapper} in front of the launcher's command line. */
  Node startWrappedNode(List<String> wrapper, String name, String... options)
      throws IOException, InterruptedException {
    enrollDevice(name);
    List<String> arguments =
        new ArrayList<>(List.of("node", "run", "--data", name, "--listen", "127.0.0.1:0"));
    arguments.addAll(List.of(options));
    Path logFile = Files.createTempFile(directory, name, ".log");
    Process process =
        startProcess(
            createProcessBuilder(wrapper, arguments)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile()));
    Matcher readyLine = READY_LINE.matcher("");
    TestClient.waitUntil(
        name + " is ready",
        () -> {
          assertThat(process.isAlive()).as(() -> readText(logFile)).isTrue();
          return readyLine.reset(readText(logFile)).find();
        });
    String token = DeviceIdentity.readApiToken(directory.resolve(name));
    return new Node(
        readyLine.group(1), readyLine.group(2), process, new TestClient(readyLine.group(3), token));
  }

  /**
   * Starts a contact and two firewalled laptops that follow {@link #CHANNEL}. Returns the contact.
   */
  Node startCrew() throws IOException, InterruptedException {
    Node contact = startNode("contact", "--firewall", "public", "--follow", CHANNEL);
    for (int index = 1; index <= 2; index++) {
      startFollower("laptop" + index, contact);
    }
    return contact;
  }

  Node startFollower(String name, Node contact) throws IOException, InterruptedException {
    return startNode(
        name, "--firewall", "cone", "--contact", contact.udpAddress(), "--follow", CHANNEL);
  }

  ProcessBuilder createProcessBuilder(List<String> wrapper, List<String> arguments) {
    List<String> command = new ArrayList<>(wrapper);
    command.add(launcher.toString());
    command.addAll(arguments);
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    return builder;
  }

  Process startProcess(ProcessBuilder builder) throws IOException {
    Process process = builder.start();
    processes.add(process);
    return process;
  }

  static String readText(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
  }

  record Result(int exitCode, String output, String error) {}

  record Node(String id, String udpAddress, Process process, TestClient client) {
    void killProcess() {
      process.destroyForcibly().onExit().join();
    }

    List<String> getPeers() {
      return client.getStatus().path("links").findValuesAsText("peer");
    }
  }
}
