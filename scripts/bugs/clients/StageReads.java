import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;

/**
 * Runs one reader for each case in the arguments from the third on, until a line arrives on standard
 * input. It then prints the offsets that each has received, as CASE=OFFSETS.
 */
public final class StageReads {
  private static final int TIMEOUT_MILLIS = ClientSupport.IS_CONTROL ? 600_000 : 200;
  private static final int WORK_MILLIS = 80;

  private final ProcessedMessages processed = new ProcessedMessages();
  private final Executor executor = Executors.newSingleThreadExecutor();
  private final String caseName;
  private final Subscription subscription;

  private StageReads(String caseName, Subscription subscription) {
    this.caseName = caseName;
    this.subscription = subscription;
  }

  public static void main(String[] arguments) throws Exception {
    BalticNode node = ClientSupport.createBuilder(arguments).start();
    ClientSupport.waitUntilCaughtUp(node);
    List<StageReads> readers = new ArrayList<>();
    for (String caseName : List.of(arguments).subList(2, arguments.length)) {
      readers.add(new StageReads(caseName, node.subscribe(ClientSupport.CHANNEL, Cursor.START)));
    }
    readers.forEach(reader -> new Thread(reader::readMessages).start());
    ClientSupport.printValue("ready", true);
    ClientSupport.readCommand();
    for (StageReads reader : readers) {
      ClientSupport.printValue(reader.caseName, reader.processed.listNumbers(Message::offset));
    }
    System.exit(0);
  }

  private void readMessages() {
    while (true) {
      try {
        readBatch();
      } catch (TimeoutException e) {
        ClientSupport.sleepMillis(WORK_MILLIS);
      } catch (InterruptedException | ExecutionException e) {
        if (!(e.getCause() instanceof TimeoutException)) {
          e.printStackTrace();
          System.exit(2);
        }
      }
    }
  }

  @SuppressWarnings("unchecked")
  private void readBatch() throws InterruptedException, ExecutionException, TimeoutException {
    CompletableFuture<List<Message>> read = readUnprocessed();
    switch (caseName) {
      case "apply" -> storeResult(read.thenApply(StageReads::decodeMessages));
      case "applyAsync" -> {
        // The application's other work occupies the executor for longer than some timeouts.
        if (Math.random() < 0.3) {
          executor.execute(() -> ClientSupport.sleepMillis(4 * WORK_MILLIS));
        }
        storeResult(read.thenApplyAsync(StageReads::decodeMessages, executor));
      }
      case "compose" ->
          storeResult(
              read.thenCompose(batch -> CompletableFuture.completedFuture(decodeMessages(batch))));
      case "applyToEither" ->
          storeResult(read.applyToEither(new CompletableFuture<>(), StageReads::decodeMessages));
      case "applyThenLog" ->
          storeResult(read.thenApply(StageReads::decodeMessages).whenComplete(StageReads::logFailure));
      case "completeOnTimeout" ->
          read.thenApply(StageReads::decodeMessagesSlowly)
              .completeOnTimeout(List.of(), TIMEOUT_MILLIS, MILLISECONDS)
              .thenAccept(processed::addAll)
              .get();
      case "consumerTimeout" -> {
        // A timeout does not stop a running consumer, so the next read must wait for its cursor.
        CompletableFuture<Void> stored =
            read.thenApply(StageReads::decodeMessages).thenAccept(this::storeMessagesSlowly);
        try {
          stored.copy().orTimeout(TIMEOUT_MILLIS, MILLISECONDS).get();
        } finally {
          if (!read.cancel(false)) {
            stored.get();
          }
        }
      }
      case "anyOfAfterTimeout" -> {
        try {
          storeResult(read.thenApply(StageReads::decodeMessages));
        } catch (TimeoutException e) {
          Object batch =
              CompletableFuture.anyOf(readUnprocessed(), new CompletableFuture<>()).get();
          processed.addAll(decodeMessages((List<Message>) batch));
        }
      }
      case "composeOnExecutor" ->
          storeResult(
              read.thenCompose(
                  batch -> CompletableFuture.supplyAsync(() -> decodeMessages(batch), executor)));
      case "runAfterEither" -> {
        CompletableFuture<Void> stored = read.thenCompose(this::storeMessagesAsync);
        CompletableFuture<Void> shutdown = new CompletableFuture<>();
        (ClientSupport.IS_CONTROL ? stored : stored.runAfterEither(shutdown, () -> {})).get();
      }
      case "applyThenComplete" -> {
        CompletableFuture<List<Message>> stage = read.thenApply(StageReads::decodeMessages);
        try {
          storeResult(stage);
        } catch (TimeoutException e) {
          CountDownLatch storedLatch = new CountDownLatch(1);
          stage.whenComplete(
              (decoded, failure) -> {
                processed.addAll(decoded);
                storedLatch.countDown();
              });
          storedLatch.await();
        }
      }
      case "stageInAnyOf" -> {
        CompletableFuture<List<Message>> stage = read.thenApply(StageReads::decodeMessages);
        try {
          storeResult(stage);
        } catch (TimeoutException e) {
          Object decoded = CompletableFuture.anyOf(new CompletableFuture<>(), stage).get();
          processed.addAll((List<Message>) decoded);
        }
      }
      case "polledLoop" -> {
        CompletableFuture<Void> loop = runReadLoop(read);
        while (!loop.isDone()) {
          try {
            loop.get(TIMEOUT_MILLIS, MILLISECONDS);
          } catch (TimeoutException e) {
            ClientSupport.sleepMillis(WORK_MILLIS);
          }
        }
      }
      case "combinedArgument" ->
          storeResult(
              CompletableFuture.completedFuture("schema")
                  .thenCombine(read, (schema, batch) -> decodeMessages(batch)));
      default -> throw new IllegalArgumentException("unknown case " + caseName);
    }
  }

  private CompletableFuture<List<Message>> readUnprocessed() {
    return subscription.readNext(processed.getCursor(ClientSupport.CHANNEL));
  }

  private void storeResult(CompletableFuture<List<Message>> stage)
      throws InterruptedException, ExecutionException, TimeoutException {
    processed.addAll(stage.get(TIMEOUT_MILLIS, MILLISECONDS));
  }

  private CompletableFuture<Void> storeMessagesAsync(List<Message> messages) {
    List<Message> decoded = decodeMessages(messages);
    return CompletableFuture.runAsync(() -> storeMessagesSlowly(decoded), executor);
  }

  private CompletableFuture<Void> runReadLoop(CompletableFuture<List<Message>> read) {
    return read.thenCompose(
        batch ->
            CompletableFuture.runAsync(() -> storeMessagesSlowly(decodeMessages(batch)), executor)
                .thenCompose(unused -> runReadLoop(readUnprocessed())));
  }

  private void storeMessagesSlowly(List<Message> decoded) {
    ClientSupport.sleepMillis(WORK_MILLIS);
    processed.addAll(decoded);
  }

  private static void logFailure(List<Message> decoded, Throwable failure) {
    if (failure != null) {
      failure.printStackTrace();
    }
  }

  private static List<Message> decodeMessagesSlowly(List<Message> messages) {
    List<Message> decoded = decodeMessages(messages);
    ClientSupport.sleepMillis(WORK_MILLIS);
    return decoded;
  }

  private static List<Message> decodeMessages(List<Message> messages) {
    return messages.stream().toList();
  }
}
