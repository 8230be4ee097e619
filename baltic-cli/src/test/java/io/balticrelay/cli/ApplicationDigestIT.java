package io.balticrelay.cli;

import static io.balticrelay.cli.TestClient.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.balticrelay.testbed.jvm.NodeJvm;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An application's own digest, on processes that post no message. */
class ApplicationDigestIT {
  @TempDir Path directory;
  private final List<Member> members = new ArrayList<>();
  private ProcessFleet fleet;
  private String contactAddress;

  private record Status(
      String id,
      boolean isCaughtUp,
      String content,
      long graftCount,
      String eagerPeers,
      String lazyPeers) {}

  private record Member(Process process, PrintStream commands, BufferedReader replies) {
    Status runCommand(String command) {
      commands.println(command);
      try {
        String[] fields = replies.readLine().split(";", -1);
        return new Status(
            fields[0],
            Boolean.parseBoolean(fields[1]),
            fields[2],
            Long.parseLong(fields[3]),
            fields[4],
            fields[5]);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    Status getStatus() {
      return runCommand("status");
    }
  }

  @BeforeEach
  void startMembers() throws Exception {
    fleet = new ProcessFleet(directory);
    contactAddress = fleet.startNode("contact", "--firewall", "public").udpAddress();
    for (int index = 0; index < 4; index++) {
      members.add(startMember("laptop" + index));
    }
    List<String> ids = members.stream().map(member -> member.getStatus().id()).toList();
    waitUntil(
        "each pair is linked, and three links are eager",
        () -> {
          List<Status> statuses = members.stream().map(Member::getStatus).toList();
          return statuses.stream().allMatch(Status::isCaughtUp)
              && statuses.stream().mapToLong(status -> countIds(ids, status.eagerPeers())).sum()
                  == 6
              && statuses.stream().mapToLong(status -> countIds(ids, status.lazyPeers())).sum()
                  == 6;
        });
  }

  private static long countIds(List<String> ids, String peers) {
    return ids.stream().filter(peers::contains).count();
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void graftsLazyPeerWhenTheTreeStopsForwardingTheState() throws Exception {
    Member reader =
        members.stream()
            .filter(member -> !member.getStatus().eagerPeers().contains(","))
            .findFirst()
            .orElseThrow();
    Status before = reader.getStatus();
    Member writer = findMember(before.lazyPeers());
    findMember(before.eagerPeers()).runCommand("freeze");

    waitUntil(
        "the reader has grafted a lazy peer",
        () -> {
          writer.runCommand("append 10");
          Status status = reader.getStatus();
          return status.graftCount() > before.graftCount()
              && !status.eagerPeers().equals(before.eagerPeers());
        });

    String expectedContent = writer.getStatus().content();
    waitUntil(
        "the reader has the state", () -> reader.getStatus().content().equals(expectedContent));
  }

  @Test
  void returningDeviceIsCaughtUpOnlyWithTheWholeState() throws Exception {
    members.get(3).process().destroyForcibly().waitFor();
    String expectedContent = members.get(0).runCommand("append 5000000").content();

    Member returning = startMember("laptop3");
    Status status = returning.getStatus();
    for (long deadlineNanos = System.nanoTime() + TestClient.TIMEOUT.toNanos();
        !status.isCaughtUp() && System.nanoTime() < deadlineNanos; ) {
      status = returning.getStatus();
    }

    assertThat(status.isCaughtUp()).isTrue();
    assertThat(status.content()).isEqualTo(expectedContent);
  }

  private Member findMember(String peers) {
    return members.stream()
        .filter(member -> peers.contains(member.getStatus().id()))
        .findFirst()
        .orElseThrow();
  }

  private Member startMember(String name) throws IOException, InterruptedException {
    List<String> command =
        NodeJvm.createCommand(
            DigestApplication.class.getName(),
            List.of(),
            List.of(fleet.enrollDevice(name).toString(), contactAddress));
    Process process =
        fleet.startProcess(
            new ProcessBuilder(command).redirectError(directory.resolve(name + ".log").toFile()));
    return new Member(
        process,
        new PrintStream(process.getOutputStream(), true, UTF_8),
        process.inputReader(UTF_8));
  }
}
