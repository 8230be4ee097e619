package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams of history that arrives below a pruned floor. An asterisk marks backfill. */
class BackfillStreamTest {
  private TestDeployment deployment;
  private LogFixture author;
  private Cursor lastCursor;
  private List<String> channels = List.of("jobs", "chat");

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    author = new LogFixture(deployment.getDataDirectory("device"));
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "chat")
  void deliversHistoryAfterItsSuccessorOnlyOnRequest(String channel) throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("chat", 2);
    author.storePrunedFloor("chat", 0);
    author.storeLastRange("chat");
    assertThat(readStream(channel, Cursor.START, false)).containsExactly("2");
    Cursor cursor = lastCursor;

    author.signWithFrontier("chat", 3);
    author.storeMessages("chat");

    assertThat(readStream(channel, cursor, false)).containsExactly("3");
    assertThat(readStream(channel, cursor, true)).containsExactly("1*", "3");
  }

  @Test
  void holdsNoLaterMessageForDependencyOfBackfill() throws Exception {
    author.signWithFrontier("jobs", 1);
    author.signWithFrontier("chat", 2);
    author.signWithoutDependencies("chat", 3);
    author.storePrunedFloor("chat", 0);
    author.storeLastRange("chat");
    assertThat(readStream(null, Cursor.START, false)).containsExactly("3");

    author.signWithoutDependencies("chat", 4);
    author.storeMessages("chat");

    assertThat(readStream(null, lastCursor, false)).containsExactly("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsHistoryInDeviceStreamOnlyAfterSuccessorInOtherChannel(boolean wasSuccessorRead)
      throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("chat", 2);
    author.signWithFrontier("jobs", 3);
    author.signWithFrontier("jobs", 4);
    author.storePrunedFloor("chat", 1);
    author.storeMessages("jobs");
    if (wasSuccessorRead) {
      assertThat(readStream(null, Cursor.START, false)).containsExactly("3", "4");
    }
    Cursor cursor = lastCursor;

    author.signWithFrontier("chat", 5);
    author.storeMessages("chat");

    assertThat(readStream("chat", Cursor.START, false)).containsExactly("1", "2", "5");
    if (wasSuccessorRead) {
      assertThat(readStream(null, cursor, false)).containsExactly("PRUNED", "5");
      assertThat(readStream(null, cursor, true)).containsExactly("1*", "2*", "5");
    } else {
      assertThat(readStream(null, Cursor.START, false)).containsExactly("1", "2", "3", "4", "5");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsHistoryAfterPrunedSuccessor(boolean isCheckpointLost) throws Exception {
    Cursor cursor = deliverSuccessor();
    if (isCheckpointLost) {
      Files.delete(getStreamFile("checkpoint"));
    }

    author.pruneMessages("jobs");
    author.signWithFrontier("chat", 4);
    author.storeMessages("chat");

    assertThat(readStream(null, cursor, false)).containsExactly("PRUNED", "4");
    assertThat(readStream(null, cursor, true)).containsExactly("1*", "2*", "4");
  }

  @Test
  void skipsHistoryAfterSuccessorInUnfollowedChannel() throws Exception {
    Cursor cursor = deliverSuccessor();
    try (BalticNode node = startNode()) {
      awaitResult(node.unfollowChannel("jobs"));
    }
    channels = List.of("chat");

    author.signWithFrontier("chat", 4);
    author.storeMessages("chat");

    assertThat(readStream(null, cursor, false)).containsExactly("PRUNED", "4");
    assertThat(readStream(null, cursor, true)).containsExactly("1*", "2*", "4");
  }

  @Test
  void skipsHistoryAfterSuccessorThatWasDeliveredBeforeTheFollow() throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("chat", 2);
    author.signWithFrontier("jobs", 3);
    author.storeMessages("jobs");
    channels = List.of("jobs");
    assertThat(readStream(null, Cursor.START, false)).containsExactly("3");
    channels = List.of("jobs", "chat");
    author.storePrunedFloor("chat", 1);
    assertThat(readStream(null, lastCursor, false)).containsExactly("PRUNED");
    Cursor cursor = lastCursor;

    author.signWithFrontier("chat", 4);
    author.storeMessages("chat");

    assertThat(readStream(null, cursor, false)).containsExactly("PRUNED", "4");
    assertThat(readStream(null, cursor, true)).containsExactly("1*", "2*", "4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"chat", "unfollowed"})
  void keepsOvertakenFileForMessagesThatPassNoFloor(String otherChannel) throws Exception {
    Cursor cursor = deliverSuccessor();
    Files.setLastModifiedTime(getStreamFile("overtaken"), FileTime.fromMillis(0));

    author.signWithFrontier(otherChannel, 4);
    author.signWithFrontier("jobs", 5);
    author.storeLastRange(otherChannel);
    author.storeMessages("jobs");

    assertThat(readStream(null, cursor, false)).endsWith("5");
    assertThat(Files.getLastModifiedTime(getStreamFile("overtaken")).toMillis()).isZero();
  }

  /** The device stream of an earlier release lacks the file too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsHistoryAfterLossOfOvertakenFile(boolean isDamaged) throws Exception {
    Cursor cursor = deliverSuccessor();
    Files.deleteIfExists(getStreamFile("overtaken"));
    if (isDamaged) {
      Files.write(getStreamFile("overtaken"), new byte[] {1, 2, 3, 4, 5, 6});
    }

    author.signWithFrontier("chat", 4);
    author.storeMessages("chat");

    assertThat(readStream(null, cursor, false)).containsExactly("PRUNED", "4");
  }

  @Test
  void deliversHistoryBeforeSuccessorInRebuiltOrder() throws Exception {
    deliverSuccessor();
    Files.write(getStreamFile("0000000000000000.order"), new byte[0]);

    author.storeMessages("chat");

    assertThat(readStream(null, Cursor.START, false)).containsExactly("1", "2", "3");
  }

  @Test
  void deliversHistoryThatFollowsTheDeliveredMessage() throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("jobs", 2);
    author.signWithFrontier("chat", 3);
    author.storePrunedFloor("chat", 1);
    author.storeMessages("jobs");
    assertThat(readStream(null, Cursor.START, false)).containsExactly("2");

    author.storeMessages("chat");

    assertThat(readStream(null, lastCursor, true)).containsExactly("1*", "3");
  }

  @Test
  void skipsHistoryByTimestampAfterPrunedSuccessorWithoutFrontier() throws Exception {
    author.signMessages("chat", 1);
    author.signMessages("jobs", 2);
    author.signWithoutDependencies("jobs", 3);
    author.signMessages("chat", 4);
    author.storePrunedFloor("chat", 1);
    author.storePrunedFloor("jobs", 0);
    author.storeLastRange("jobs");
    assertThat(readStream(null, Cursor.START, false)).containsExactly("3");

    author.pruneMessages("jobs");
    author.storeMessages("chat");

    assertThat(readStream(null, lastCursor, true)).containsExactly("1*", "4");
  }

  /** Delivers message 3 in "jobs" while 1 and 2 are below the pruned floor of "chat". */
  private Cursor deliverSuccessor() throws Exception {
    author.signWithFrontier("chat", 1);
    author.signWithFrontier("chat", 2);
    author.signWithFrontier("jobs", 3);
    author.storePrunedFloor("chat", 1);
    author.storeMessages("jobs");
    assertThat(readStream(null, Cursor.START, false)).containsExactly("3");
    return lastCursor;
  }

  private Path getStreamFile(String name) {
    return deployment.getDataDirectory("device").resolve("store/device-stream").resolve(name);
  }

  private BalticNode startNode() throws IOException {
    NodeBuilder builder = deployment.createBuilder("device").setOffline(true);
    channels.forEach(builder::addChannel);
    return deployment.startNode(builder);
  }

  /** Reads the device stream if {@code channel} is null, and resumes after each error. */
  private List<String> readStream(String channel, Cursor cursor, boolean includesBackfill)
      throws IOException {
    List<String> items = new ArrayList<>();
    lastCursor = cursor;
    try (BalticNode node = startNode()) {
      for (int previousCount = -1; previousCount < items.size(); ) {
        previousCount = items.size();
        try (Subscription subscription =
            channel == null ? node.subscribeAll(lastCursor) : node.subscribe(channel, lastCursor)) {
          subscription.setBackfill(includesBackfill);
          items.addAll(
              awaitResult(subscription.readAvailable(lastCursor).handle(this::formatBatch)));
        }
      }
    }
    return items;
  }

  private List<String> formatBatch(List<Message> messages, Throwable failure) {
    if (failure instanceof BalticException refusal) {
      lastCursor = refusal.getResumeCursor();
      return List.of(refusal.getReason().name());
    }
    messages.forEach(message -> lastCursor = message.cursor());
    return messages.stream()
        .map(message -> message.timestampMillis() + (message.isBackfill() ? "*" : ""))
        .toList();
  }
}
