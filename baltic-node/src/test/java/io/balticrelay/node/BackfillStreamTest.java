package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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

  /** Reads the device stream if {@code channel} is null, and resumes after each error. */
  private List<String> readStream(String channel, Cursor cursor, boolean includesBackfill)
      throws IOException {
    List<String> items = new ArrayList<>();
    lastCursor = cursor;
    NodeBuilder builder = deployment.createBuilder("device").setOffline(true);
    try (BalticNode node = deployment.startNode(builder.addChannel("jobs").addChannel("chat"))) {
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
