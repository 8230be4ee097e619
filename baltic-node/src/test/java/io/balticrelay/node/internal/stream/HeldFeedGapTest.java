package io.balticrelay.node.internal.stream;

import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.BatchRead;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.LogFixture;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.TestDeployment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gaps in a log whose earlier messages the device stream still holds. */
class HeldFeedGapTest {
  private static final String GAP = "gap";

  private TestDeployment deployment;
  private LogFixture author;
  private LogFixture otherAuthor;
  private Cursor cursor = Cursor.START;

  /** Stores message 1, which is deliverable, and message 3, which waits for message 2 in chat. */
  @BeforeEach
  void storeHeldMessage(@TempDir Path directory) throws Exception {
    deployment = new TestDeployment(directory);
    deployment.createBuilder("device");
    otherAuthor = new LogFixture(deployment.getDataDirectory("device"));
    otherAuthor.signMessages("jobs", 1);
    otherAuthor.storeMessages("jobs");
    author = new LogFixture(deployment.getDataDirectory("device"));
    author.signMessages("chat", 2);
    author.signMessages("jobs", 3);
    author.storeMessages("jobs");
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  @Test
  void reportsGapBetweenReleasedMessages() throws Exception {
    storeAfterGap(author, 5);
    BalticNode node = startNode();
    assertThat(readEvents(node)).containsExactly("1", GAP);

    awaitResult(node.releaseHeldMessages(author.getAuthor()));

    assertThat(readEvents(node)).containsExactly("3", GAP, "5");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsGapBetweenHeldMessagesOnceAcrossRestarts(boolean isCrash) throws Exception {
    storeAfterGap(author, 5);
    assertThat(readEventsAndStop(isCrash)).containsExactly("1", GAP);

    author.storeMessages("chat");

    assertThat(readEventsAndStop(isCrash)).containsExactly("2", "3", GAP, "5");
    assertThat(readEventsAndStop(isCrash)).isEmpty();
  }

  @Test
  void reportsEachGapOfFeedWithMoreRunsThanTheLimit() throws Exception {
    List<String> expected = new ArrayList<>(List.of("2", "3"));
    for (int timestamp = 5; timestamp < 45; timestamp += 2) {
      storeAfterGap(author, timestamp);
      expected.addAll(List.of(GAP, String.valueOf(timestamp)));
    }
    readEventsAndStop(false);

    author.storeMessages("chat");

    assertThat(readEventsAndStop(false)).isEqualTo(expected);
  }

  @Test
  void repeatsNoGapOfAnotherFeed() throws Exception {
    storeAfterGap(otherAuthor, 5);
    assertThat(readEventsAndStop(false)).containsExactly("1", GAP, "5");

    author.storeMessages("chat");

    assertThat(readEventsAndStop(false)).containsExactly("2", "3");
  }

  /** Stores message {@code timestamp} without its predecessor. */
  private static void storeAfterGap(LogFixture fixture, long timestamp) throws Exception {
    fixture.signMessages("jobs", timestamp - 1);
    fixture.signMessages("jobs", timestamp);
    fixture.storeAfterGap("jobs");
  }

  private BalticNode startNode() throws IOException {
    return deployment.startNode(
        deployment.createBuilder("device").addChannel("jobs").addChannel("chat").setOffline(true));
  }

  private List<String> readEventsAndStop(boolean isCrash) throws Exception {
    BalticNode node = startNode();
    List<String> events = readEvents(node);
    if (isCrash) {
      node.abort();
    } else {
      node.close();
    }
    return events;
  }

  /** Advances {@link #cursor} to the end. Returns the payloads, and {@link #GAP} for each error. */
  private List<String> readEvents(BalticNode node) {
    List<String> events = new ArrayList<>();
    while (true) {
      try (Subscription subscription = node.subscribeAll(cursor)) {
        BatchRead batch = subscription.readAvailable();
        Throwable failure = catchThrowable(() -> awaitResult(batch));
        if (failure != null) {
          assertThat(failure).hasCauseInstanceOf(BalticException.class);
          BalticException refusal = (BalticException) failure.getCause();
          assertThat(refusal.getReason()).isEqualTo(Reason.PRUNED);
          events.add(GAP);
          cursor = refusal.getResumeCursor();
          continue;
        }
        List<Message> messages = awaitResult(batch);
        if (messages.isEmpty()) {
          return events;
        }
        events.addAll(decodePayloads(messages));
        cursor = messages.get(messages.size() - 1).cursor();
      }
    }
  }
}
