package io.balticrelay.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs small workloads through the launcher, on real child processes. */
class FleetIT {
  private static final int EXIT_TIMEOUT_SECONDS = 240;
  private static final int HISTORY_MESSAGE_COUNT = 300;
  private static final int CREW_CHANNEL = 0;
  private static final int SECOND_CONTACT = 1;
  private static final int RETURNING_DEVICE = 5;

  private static final String SET_UP =
      """
      {"type":"workload","version":1,"name":"test","seed":3,"duration_s":22}
      {"type":"device","id":"a","class":"laptop","nat":"public","channels":["crew","side"],"online":true,"synced_until_s":0}
      {"type":"device","id":"b","class":"laptop","nat":"public","channels":["crew"],"online":true,"synced_until_s":0}
      {"type":"device","id":"c","class":"laptop","nat":"cone","channels":["crew"],"online":true,"synced_until_s":0}
      {"type":"device","id":"d","class":"laptop","nat":"cone","channels":["crew"],"online":true,"synced_until_s":0}
      {"type":"device","id":"e","class":"phone","nat":"symmetric","channels":["crew"],"delay_ms":5,"online":true,"synced_until_s":0}
      {"type":"device","id":"f","class":"phone","nat":"cone","channels":["crew"],"down_mbit_s":50,"online":false,"synced_until_s":null}
      {"type":"history","channel":"crew","from_s":-600,"to_s":0,"size":500,"counts":{"a":200,"e":100}}
      """;

  private static final String ALL_EVENT_TYPES =
      """
      {"type":"put","t":0,"device":"c","channel":"crew","size":300000}
      {"type":"post","t":0,"device":"c","channel":"crew","size":1000}
      {"type":"open","t":0,"device":"a","attachment":0}
      {"type":"snapshot","t":0.5,"device":"d"}
      {"type":"offline","t":1,"device":"e","mode":"graceful"}
      {"type":"post","t":1.2,"device":"e","channel":"crew","size":65536}
      {"type":"online","t":1.5,"device":"f"}
      {"type":"follow","t":2,"device":"b","channel":"side"}
      {"type":"pause","t":2,"device":"c"}
      {"type":"offline","t":2.5,"device":"d","mode":"kill"}
      {"type":"resume","t":3,"device":"c"}
      {"type":"online","t":3,"device":"e"}
      {"type":"online","t":3,"device":"d","disk":"snapshot"}
      {"type":"partition","t":3.5,"groups":[["b","c"]]}
      {"type":"post","t":3.6,"device":"b","channel":"crew","size":0}
      {"type":"heal","t":4}
      {"type":"offline","t":4,"device":"f","mode":"kill"}
      {"type":"online","t":4,"device":"f","disk":"empty"}
      {"type":"rebind","t":4.5,"device":"c"}
      {"type":"link","t":4.5,"device":"c","delay_ms":10}
      {"type":"offline","t":5,"device":"e","mode":"silent"}
      {"type":"online","t":5.5,"device":"e"}
      {"type":"unfollow","t":6,"device":"b","channel":"side"}
      {"type":"open","t":6,"device":"f","attachment":0}
      """;

  private static final String POSTS_AND_RETURN =
      """
      {"type":"post","t":0,"device":"a","channel":"crew","size":1000}
      {"type":"online","t":1,"device":"f"}
      {"type":"post","t":6,"device":"a","channel":"crew","size":1000}
      """;

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroy();
      process.waitFor();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void runsEveryEventType(int nodesPerProcess) throws Exception {
    Files.writeString(directory.resolve("workload"), SET_UP + ALL_EVENT_TYPES);

    expectExit(
        0,
        startCommand(
            "fleet run workload --out out --trace --warm-up-s 6 --nodes-per-process "
                + nodesPerProcess));

    assertThat(Files.readAllLines(directory.resolve("out/shard-0.trace.tsv")))
        .filteredOn(line -> line.contains("\tsaved\t"))
        .hasSize(3);
    assertThat(Files.readAllLines(directory.resolve("out/shard-0.trace.tsv")))
        .anyMatch(line -> line.contains("\tattachment_saved\t"))
        .filteredOn(line -> line.contains("\tattachment_opened\t"))
        .hasSize(2)
        .allMatch(line -> line.endsWith("INTACT"));
    assertThat(readLastOffset("out/shard-0.trace.tsv", RETURNING_DEVICE))
        .isEqualTo(HISTORY_MESSAGE_COUNT + 3);
    assertThat(directory.resolve("out/data-0")).doesNotExist();
  }

  @Test
  void resumesAKilledShardAndMergesOnlyWhenNoShardIsMissing() throws Exception {
    Files.writeString(directory.resolve("workload"), SET_UP + POSTS_AND_RETURN);
    Files.writeString(directory.resolve("hosts"), "127.0.0.1\r\n127.0.0.1\r\n");
    int firstPort = 5_000 + new Random().nextInt(4_000);
    List<String> shards = new ArrayList<>();
    for (int shard = 0; shard < 2; shard++) {
      shards.add(
          "fleet run workload --hosts hosts --trace --warm-up-s 6 --first-port %d --shard %d --out out%d"
              .formatted(firstPort, shard, shard));
      expectExit(0, startCommand(shards.get(shard) + " --prepare-only"));
    }
    long startEpochSeconds = Instant.now().getEpochSecond() + 10;
    String startOption = " --start-at " + startEpochSeconds;
    Process first = startCommand(shards.get(0) + startOption);
    Process second = startCommand(shards.get(1) + startOption);
    TestClient.waitUntil(
        "the shard has children after t = 2",
        () ->
            !second.isAlive()
                || (Instant.now().getEpochSecond() > startEpochSeconds + 1
                    && second.children().count() > 1));
    assertThat(second.isAlive()).as("the shard runs, after this output:%n%s", readLogs()).isTrue();

    List<ProcessHandle> children = second.children().toList();
    second.destroyForcibly().waitFor();
    // An exited process has no command, also while nobody has reaped it.
    TestClient.waitUntil(
        "the children have exited",
        () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
    expectExit(0, startCommand(shards.get(1) + startOption));
    expectExit(0, first);

    expectExit(2, startCommand("fleet report out0 --out merged"));
    expectExit(0, startCommand("fleet report out0 out1 --out merged"));
    assertThat(readReport("merged").path("save_ms").path("count").asInt()).isEqualTo(2);
    assertThat(readLastOffset("out1/shard-1.trace.tsv", SECOND_CONTACT))
        .isEqualTo(HISTORY_MESSAGE_COUNT + 2);
  }

  private Process startCommand(String arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(System.getProperty("baltic.launcher")));
    command.addAll(List.of(arguments.split(" ")));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("log").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private void expectExit(int expectedCode, Process process) throws Exception {
    assertThat(process.waitFor(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
    assertThat(process.exitValue())
        .as(
            "exit code, after this output:%n%s",
            process.exitValue() == expectedCode ? "" : readLogs())
        .isEqualTo(expectedCode);
  }

  /** Returns the commands' output and the standard error of every child process. */
  private String readLogs() throws IOException {
    StringBuilder logs = new StringBuilder(Files.readString(directory.resolve("log")));
    for (String name : List.of("out/shard-0.logs", "out0/shard-0.logs", "out1/shard-1.logs")) {
      for (File file :
          Objects.requireNonNullElse(directory.resolve(name).toFile().listFiles(), new File[0])) {
        logs.append(file).append(":\n").append(Files.readString(file.toPath()));
      }
    }
    return logs.toString();
  }

  private JsonNode readReport(String outputDirectory) throws IOException {
    return new ObjectMapper()
        .readTree(directory.resolve(outputDirectory + "/report.json").toFile());
  }

  /** Returns the offset of the last message that {@code device} has read from the crew channel. */
  private long readLastOffset(String traceFile, int device) throws IOException {
    String marker = "\t" + device + "\tdelivered\t" + CREW_CHANNEL + "\t";
    return Files.readAllLines(directory.resolve(traceFile)).stream()
        .filter(line -> line.contains(marker))
        .mapToLong(line -> Long.parseLong(line.split("\t", -1)[4]))
        .reduce(0, (earlier, later) -> later);
  }
}
