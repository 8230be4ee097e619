package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the streams report of messages that peers have pruned. */
class PrunedGapTest {
  private static final String GAP = "gap";

  private TestDeployment deployment;
  private Path dataDirectory;
  private LogFixture author;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    dataDirectory = deployment.getDataDirectory("device");
    author = new LogFixture(dataDirectory);
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void reportsPrunedMessagesBeforeLaterOneOfAnotherChannel() throws Exception {
    author.signMessages("jobs", 1);
    author.storeMessages("jobs");
    Cursor cursor;
    try (BalticNode node = startNode()) {
      cursor = awaitResult(node.subscribeAll(Cursor.START).readNext()).get(0).cursor();
    }
    author.signMessages("jobs", 2, 3);
    author.signMessages("chat", 4);
    author.storeMessages("chat");
    author.storePrunedFloor("jobs", 1);

    assertThat(readUntil(startNode()::subscribeAll, cursor, "4")).containsExactly(GAP, "4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsLostMessagesBelowFloorOnce(boolean isDeviceStream) throws Exception {
    for (long timestamp = 1_000_001; timestamp <= 1_000_005; timestamp++) {
      author.signMessages("jobs", timestamp);
    }
    author.storeMessages("jobs");
    try (BalticNode node = startNode()) {
      readUntil(node::subscribeAll, Cursor.START, "1000005");
    }
    Path segment;
    try (Stream<Path> paths = Files.walk(dataDirectory.resolve("store"))) {
      segment =
          paths
              .filter(path -> path.toString().matches(".*[0-9a-f]\\.segment"))
              .findFirst()
              .orElseThrow();
    }
    String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
    Files.writeString(
        segment, content.replaceAll("100000[23]", "damaged"), StandardCharsets.ISO_8859_1);
    author.signMessages("jobs", 1_000_006);
    author.storePrunedFloor("jobs", 5);
    BalticNode node = startNode();

    assertThat(
            readUntil(
                cursor ->
                    isDeviceStream ? node.subscribeAll(cursor) : node.subscribe("jobs", cursor),
                Cursor.START,
                "1000005"))
        .containsExactly("1000001", GAP, "1000004", "1000005");
  }

  /** Returns the payloads up to {@code lastPayload}, with {@link #GAP} for each refusal. */
  private static List<String> readUntil(
      Function<Cursor, Subscription> subscriber, Cursor cursor, String lastPayload) {
    List<String> payloads = new ArrayList<>();
    Subscription subscription = subscriber.apply(cursor);
    while (!payloads.contains(lastPayload)) {
      Subscription current = subscription;
      Throwable failure =
          catchThrowable(() -> payloads.addAll(decodePayloads(awaitResult(current.readNext()))));
      if (failure != null) {
        assertThat(failure).hasCauseInstanceOf(BalticException.class);
        BalticException refusal = (BalticException) failure.getCause();
        assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.PRUNED);
        payloads.add(GAP);
        subscription = subscriber.apply(refusal.getResumeCursor());
      }
    }
    return payloads;
  }

  private BalticNode startNode() throws IOException {
    return deployment.startNode(
        deployment.createBuilder("device").addChannel("jobs").addChannel("chat").setOffline(true));
  }
}
