package io.balticrelay.node;

import static io.balticrelay.node.TestDeployment.CHANNEL;
import static io.balticrelay.node.TestDeployment.awaitResult;
import static io.balticrelay.node.TestDeployment.decodePayloads;
import static io.balticrelay.node.TestDeployment.encodeText;
import static io.balticrelay.node.TestDeployment.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.balticrelay.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each message is delivered once, however the application has waited for an earlier read. */
class ReadAfterTimeoutTest {
  private TestDeployment deployment;
  private BalticNode node;
  private Subscription subscription;
  private CompletableFuture<List<Message>> firstRead;

  @BeforeEach
  void startRead(@TempDir Path directory) throws IOException {
    deployment = new TestDeployment(directory);
    node = deployment.startFollower("reader", deployment.startHolders());
    subscription = node.subscribe(CHANNEL, Cursor.START);
    firstRead = subscription.readNext();
  }

  @AfterEach
  void closeDeployment() {
    deployment.close();
  }

  private void saveText(String text) {
    awaitResult(node.postMessage(CHANNEL, encodeText(text)).saved());
  }

  private List<String> readTexts() {
    return decodePayloads(awaitResult(subscription.readNext()));
  }

  private static void assertTimesOut(CompletableFuture<?> future) {
    assertThatThrownBy(() -> future.get(1, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
  }

  private static CompletableFuture<List<String>> decodePayloadsAsync(List<Message> messages) {
    return CompletableFuture.supplyAsync(
        () -> decodePayloads(messages), task -> new Thread(task).start());
  }

  @SuppressWarnings("unchecked") // The other future never completes.
  private static CompletableFuture<List<Message>> relayRead(CompletableFuture<?> read) {
    return (CompletableFuture<List<Message>>)
        (CompletableFuture<?>) CompletableFuture.anyOf(read, new CompletableFuture<>());
  }

  @Test
  void aTimedOutAnyOfConsumesNoMessage() {
    assertTimesOut(relayRead(firstRead));
    saveText("first");
    waitUntil(firstRead::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  private CompletableFuture<Void> consumeTexts(String chain, List<String> texts) {
    CompletableFuture<List<Message>> read = subscription.readNext();
    return switch (chain) {
      case "decoded" -> read.thenApply(batch -> decodePayloads(batch)).thenAccept(texts::addAll);
      case "either" ->
          read.acceptEither(
              new CompletableFuture<>(), batch -> texts.addAll(decodePayloads(batch)));
      case "handled" ->
          read.thenAccept(batch -> texts.addAll(decodePayloads(batch)))
              .exceptionally(failure -> null);
      default -> read.thenAccept(batch -> texts.addAll(decodePayloads(batch)));
    };
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "decoded", "handled", "either"})
  void onlyTheConsumerOfTheLastPollGetsTheBatch(String chain) {
    List<String> earlierTexts = new ArrayList<>();
    List<String> lastTexts = new ArrayList<>();
    CompletableFuture<Void> earlierPoll = consumeTexts(chain, earlierTexts);
    assertTimesOut(earlierPoll);
    CompletableFuture<Void> lastPoll = consumeTexts(chain, lastTexts);
    assertTimesOut(lastPoll);
    saveText("first");
    waitUntil(() -> earlierPoll.isDone() && lastPoll.isDone());
    saveText("second");

    assertThat(earlierTexts).isEmpty();
    assertThat(lastTexts).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"direct", "decoded", "handled", "either"})
  void aSkippedConsumerTakesNoBatch(String chain) {
    List<String> texts = new ArrayList<>();
    CompletableFuture<Void> loop =
        consumeTexts(chain, texts).thenCompose(unused -> consumeTexts(chain, texts));
    assertTimesOut(loop);
    assertThat(subscription.readNext()).isSameAs(firstRead);
    saveText("first");
    awaitResult(loop);
    saveText("second");

    assertThat(texts).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aBatchThatIsAccessedThroughAnyOfIsNotRepeated() {
    CompletableFuture<List<Message>> relay = relayRead(firstRead);
    saveText("first");
    assertThat(decodePayloads(awaitResult(relay))).containsExactly("first");
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aReaderThatReadsAheadThroughAnyOfGetsEachMessageOnce() {
    CompletableFuture<List<Message>> relay = relayRead(firstRead);
    saveText("first");
    List<Message> firstBatch = awaitResult(relay);
    List<Message> repeatedBatch = awaitResult(relayRead(subscription.readNext()));
    saveText("second");

    assertThat(decodePayloads(firstBatch)).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
    assertThat(repeatedBatch).isEmpty();
  }

  @Test
  void aBatchThatAnyOfMissesRepeatedlyIsKept() {
    assertTimesOut(relayRead(firstRead));
    saveText("first");
    waitUntil(firstRead::isDone);
    List<List<Message>> missedBatches = new ArrayList<>();
    for (int count = 0; count < 3; count++) {
      missedBatches.add(awaitResult(relayRead(subscription.readNext())));
    }
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
    missedBatches.forEach(batch -> assertThat(batch).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(strings = {"anyOf", "either", "failure", "default", "cancel", "get"})
  void aStageThatEndsBeforeItsReadConsumesNoMessage(String ending) {
    CompletableFuture<List<Message>> timer = new CompletableFuture<>();
    switch (ending) {
      case "anyOf" -> assertThat(CompletableFuture.anyOf(firstRead, timer)).isNotDone();
      case "either" -> assertThat(firstRead.applyToEither(timer, List::size)).isNotDone();
      case "failure" ->
          firstRead.thenApply(List::size).completeExceptionally(new TimeoutException());
      case "default" -> firstRead.thenApply(List::size).complete(0);
      case "cancel" -> firstRead.thenApply(List::size).cancel(false);
      default -> assertTimesOut(firstRead.exceptionally(failure -> List.of()));
    }
    timer.complete(List.of());
    saveText("first");
    waitUntil(firstRead::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(strings = {"either", "failure", "default", "cancel", "get"})
  void aLaterStageThatEndsBeforeItsReadConsumesNoMessage(String ending) {
    CompletableFuture<List<Message>> timer = new CompletableFuture<>();
    CompletableFuture<List<Message>> stage =
        firstRead.whenComplete((messages, failure) -> {}).exceptionally(failure -> List.of());
    switch (ending) {
      case "either" -> assertThat(stage.applyToEither(timer, List::size)).isNotDone();
      case "failure" -> stage.thenApply(List::size).completeExceptionally(new TimeoutException());
      case "default" -> stage.thenApply(List::size).complete(0);
      case "cancel" -> stage.thenApply(List::size).cancel(false);
      default -> assertTimesOut(stage);
    }
    timer.complete(List.of());
    saveText("first");
    waitUntil(stage::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "apply",
        "async",
        "handle",
        "twice",
        "deadline",
        "compose",
        "either",
        "log",
        "task",
        "joinedTask",
        "combine"
      })
  void aResultThatNobodyHasRetrievedAfterATimeoutConsumesNoMessage(String chain) {
    CompletableFuture<List<String>> texts =
        switch (chain) {
          case "async" -> firstRead.thenApplyAsync(TestDeployment::decodePayloads);
          case "handle" -> firstRead.handle((messages, failure) -> decodePayloads(messages));
          case "compose" ->
              firstRead.thenCompose(
                  messages -> CompletableFuture.completedFuture(decodePayloads(messages)));
          case "either" ->
              firstRead.applyToEither(new CompletableFuture<>(), TestDeployment::decodePayloads);
          case "task" -> firstRead.thenCompose(ReadAfterTimeoutTest::decodePayloadsAsync);
          case "joinedTask" ->
              firstRead.thenApply(messages -> decodePayloadsAsync(messages).join());
          case "combine" ->
              firstRead.thenCombine(
                  CompletableFuture.completedFuture(0),
                  (messages, other) -> decodePayloads(messages));
          case "log" ->
              firstRead
                  .thenApply(TestDeployment::decodePayloads)
                  .whenComplete((result, failure) -> {});
          default -> firstRead.thenApply(TestDeployment::decodePayloads);
        };
    switch (chain) {
      case "twice" -> assertTimesOut(texts.thenApply(List::size));
      case "deadline" ->
          waitUntil(texts.thenApply(List::size).orTimeout(1, TimeUnit.MILLISECONDS)::isDone);
      default -> assertTimesOut(texts);
    }
    saveText("first");
    waitUntil(texts::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aBatchThatAnyOfTakesAfterATimedOutFunctionIsNotRepeated() {
    CompletableFuture<List<String>> texts = firstRead.thenApply(TestDeployment::decodePayloads);
    assertTimesOut(texts);
    CompletableFuture<List<Message>> relay = relayRead(subscription.readNext());
    saveText("first");
    waitUntil(texts::isDone);
    assertThat(decodePayloads(awaitResult(relay))).containsExactly("first");
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aTimedOutFunctionThatRunsAfterTheNextReadConsumesNoMessage() {
    CompletableFuture<Runnable> task = new CompletableFuture<>();
    assertTimesOut(firstRead.thenApplyAsync(TestDeployment::decodePayloads, task::complete));
    saveText("first");
    Runnable function = awaitResult(task);
    List<Message> batch = awaitResult(subscription.readNext());

    function.run();

    assertThat(decodePayloads(batch)).containsExactly("first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aComposedTaskTakesItsBatchUnlessItsStageHasEnded(boolean hasEnded) {
    CompletableFuture<Runnable> task = new CompletableFuture<>();
    CompletableFuture<List<String>> texts =
        firstRead.thenCompose(
            messages ->
                CompletableFuture.supplyAsync(() -> decodePayloads(messages), task::complete));
    saveText("first");
    Runnable decoder = awaitResult(task);
    if (hasEnded) {
      texts.completeExceptionally(new TimeoutException());
    }
    decoder.run();
    saveText("second");

    assertThat(readTexts()).containsExactly(hasEnded ? "first" : "second");
  }

  @Test
  void aListThatATimedOutFunctionReturnsIsTakenThroughAnyOf() {
    CompletableFuture<List<Message>> stage = firstRead.thenApply(messages -> messages);
    assertTimesOut(stage);
    saveText("first");
    assertThat(decodePayloads(awaitResult(relayRead(stage)))).containsExactly("first");
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aConsumerOfADefaultValueConsumesNoMessage() {
    List<CompletableFuture<Integer>> stages = new ArrayList<>();
    stages.add(
        firstRead.thenApply(
            messages -> {
              stages.get(0).complete(0);
              return messages.size();
            }));
    CompletableFuture<Void> consumer = stages.get(0).thenAccept(size -> assertThat(size).isZero());
    saveText("first");
    awaitResult(consumer);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
  }

  @Test
  void aConsumerThatTimesOutWhileItRunsTakesItsBatch() {
    List<CompletableFuture<Void>> stages = new ArrayList<>();
    stages.add(
        firstRead
            .thenApply(TestDeployment::decodePayloads)
            .thenAccept(texts -> stages.get(0).completeExceptionally(new TimeoutException())));
    saveText("first");
    waitUntil(stages.get(0)::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aTimedOutFunctionThatReadsAgainTakesItsBatch() {
    CompletableFuture<Boolean> nextRead =
        firstRead.thenApplyAsync(messages -> subscription.readNext().isDone());
    assertTimesOut(nextRead);
    saveText("first");
    waitUntil(nextRead::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFunctionOfTwoReadsTakesTheOthersBatchUnlessItHasTimedOut(boolean hasTimedOut) {
    awaitResult(node.followChannel("idle"));
    CompletableFuture<List<String>> texts =
        node.subscribe("idle", Cursor.START)
            .readNext()
            .applyToEither(firstRead, TestDeployment::decodePayloads);
    if (hasTimedOut) {
      assertTimesOut(texts);
    }
    saveText("first");
    waitUntil(texts::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly(hasTimedOut ? "first" : "second");
  }

  @Test
  void aFunctionThatPrecedesRunAfterEitherTakesItsBatch() {
    CompletableFuture<Void> either =
        firstRead
            .thenApply(TestDeployment::decodePayloads)
            .runAfterEither(new CompletableFuture<>(), () -> {});
    saveText("first");
    awaitResult(either);
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aCallbackThatIsAddedAfterATimeoutTakesTheBatch() {
    CompletableFuture<List<String>> texts = firstRead.thenApply(TestDeployment::decodePayloads);
    assertTimesOut(texts);
    CompletableFuture<List<String>> callback = texts.whenComplete((result, failure) -> {});
    saveText("first");
    waitUntil(callback::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  @ExpectedFailure("the node cannot see that anyOf has stopped waiting for a stage")
  void aTimedOutAnyOfOfAStageConsumesNoMessage() {
    CompletableFuture<List<String>> texts = firstRead.thenApply(TestDeployment::decodePayloads);
    assertTimesOut(CompletableFuture.anyOf(texts, new CompletableFuture<>()));
    saveText("first");
    waitUntil(texts::isDone);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
  }

  @Test
  void aResultThatIsRetrievedAfterATimeoutIsNotRepeated() {
    CompletableFuture<List<String>> texts = firstRead.thenApply(TestDeployment::decodePayloads);
    assertTimesOut(texts);
    saveText("first");
    assertThat(awaitResult(texts)).containsExactly("first");
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aConsumerThatRunsAfterATimeoutTakesItsBatch() {
    List<String> texts = new ArrayList<>();
    CompletableFuture<Void> consumer =
        firstRead.thenApply(TestDeployment::decodePayloads).thenAccept(texts::addAll);
    assertTimesOut(consumer);
    saveText("first");
    waitUntil(consumer::isDone);
    saveText("second");

    assertThat(texts).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aCallbackThatIsBusyWithTheOtherFutureConsumesNoMessage() {
    CompletableFuture<List<Message>> otherRead = new CompletableFuture<>();
    CompletableFuture<Void> either =
        firstRead.acceptEither(
            otherRead,
            messages -> {
              saveText("first");
              waitUntil(firstRead::isDone);
            });
    otherRead.complete(List.of());
    awaitResult(either);
    saveText("second");

    assertThat(readTexts()).containsExactly("first");
    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aChainWithoutATimeoutTakesItsBatchBeforeTheListIsAccessed() {
    CompletableFuture<List<Message>> stage =
        firstRead.whenComplete((messages, failure) -> {}).exceptionally(failure -> List.of());
    saveText("first");
    List<Message> firstBatch = awaitResult(stage);
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
    assertThat(decodePayloads(firstBatch)).containsExactly("first");
  }

  @Test
  void aBatchThatIsAccessedThroughAnyOfAfterATimeoutIsNotRepeated() {
    assertTimesOut(firstRead);
    saveText("first");
    assertThat(decodePayloads(awaitResult(relayRead(firstRead)))).containsExactly("first");
    saveText("second");

    assertThat(readTexts()).containsExactly("second");
  }

  @Test
  void aCallbackOfAnyOfKeepsItsBatch() {
    CompletableFuture<List<Message>> batch =
        relayRead(firstRead)
            .thenApply(
                messages -> {
                  assertThat(subscription.readNext()).isNotDone();
                  return messages;
                });
    // A thread that waits for batch could run the callback itself.
    saveText("first");
    waitUntil(batch::isDone);

    assertThat(decodePayloads(batch.join())).containsExactly("first");
  }

  @Test
  void readAvailableReplacesATimedOutRead() {
    assertTimesOut(firstRead);

    assertThat(awaitResult(subscription.readAvailable())).isEmpty();

    saveText("first");
    assertThat(readTexts()).containsExactly("first");
    waitUntil(firstRead::isCancelled);
  }

  @Test
  void readAvailableLeavesTheMessagesToAWaitingCallback() {
    CompletableFuture<List<String>> texts = firstRead.thenApply(TestDeployment::decodePayloads);

    assertThat(awaitResult(subscription.readAvailable())).isEmpty();

    saveText("first");
    assertThat(awaitResult(texts)).containsExactly("first");
  }
}
