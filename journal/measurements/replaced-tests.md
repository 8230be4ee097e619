# Replaced tests

Each section is the account of the model that replaced the tests. [The second reading](replaced-tests-verdicts.md) has the verdicts.

## Replaced by g1 (old and new versions in the diff below)
(The ReadErrorTest replacement is in the patch cursor-reads-remainder, which commit f6cba1f5 has deleted.)
- scripts/bugs/clients/*.java: decision 1. Each asynchronous read passes the cursor of the last processed message. No .py assertion, timeout or count changed, and ProcessedMessages keeps duplicates. Read closely: StageReads "consumerTimeout" now waits for a consumer that is already running before it reads again. ReadAfterTimeout covers both forms.
- bad_outbox_sector_stops_node: decision 9 refuses the post that it required. It now requires, for each file, that an empty follower gets all posts, a refusal, a status naming the file, and the post in order after the repair.
- stat_error_erases_outbox: the node now starts read-only, so the later post needs a restart. Same final assertion.
- unreadable_outbox_shows_zero_unsaved: its branch for a started node did not run before. A read-only node is not caughtUp, so the setup waits for "connected". Same assertions.
- ReadErrorTest.refusesStoreWhoseOutboxCannotBeLookedUp: required a failed opening; now requires failed writes and syncs that name the file, and an untouched file.
- Patch 1 (b0853a37) deleted ReadAfterTimeoutTest and MissedBatchTest's callback case; CursorReadTest replaces them.
diff --git a/scripts/bugs/clients/CallbackDeadlocks.java b/scripts/bugs/clients/CallbackDeadlocks.java
index fea85e4f..4b794046 100644
--- a/scripts/bugs/clients/CallbackDeadlocks.java
+++ b/scripts/bugs/clients/CallbackDeadlocks.java
@@ -64,7 +64,7 @@ public final class CallbackDeadlocks {
     node.followChannel("day-shift").join();
     Subscription subscription = node.subscribe("day-shift", Cursor.START);
     subscription
-        .readNext()
+        .readNext(Cursor.START)
         .whenCompleteAsync(
             (messages, failure) -> node.followChannel("night-shift").join(), CALLBACK_EXECUTOR);
     ClientSupport.printValue(
@@ -82,7 +82,7 @@ public final class CallbackDeadlocks {
     node.disconnect().join();
     PostReceipt receipt = node.postMessage(ClientSupport.CHANNEL, new byte[1]);
     receipt.stored().join();
-    CompletableFuture<?> read = node.subscribe(ClientSupport.CHANNEL, Cursor.START).readNext();
+    CompletableFuture<?> read = node.subscribe(ClientSupport.CHANNEL, Cursor.START).readNext(Cursor.START);
     ClientSupport.sleepMillis(500);
     // When the post has ended, wait for the reader to end too.
     receipt.saved().whenCompleteAsync((holders, failure) -> read.join(), CALLBACK_EXECUTOR);
diff --git a/scripts/bugs/clients/ComposedReads.java b/scripts/bugs/clients/ComposedReads.java
index 72c5052f..83e2c0a6 100644
--- a/scripts/bugs/clients/ComposedReads.java
+++ b/scripts/bugs/clients/ComposedReads.java
@@ -6,7 +6,6 @@ import io.balticrelay.node.Message;
 import io.balticrelay.node.Subscription;
 import java.util.List;
 import java.util.concurrent.CompletableFuture;
-import java.util.concurrent.CopyOnWriteArrayList;
 import java.util.concurrent.ExecutionException;
 import java.util.concurrent.TimeoutException;
 
@@ -19,7 +18,7 @@ public final class ComposedReads {
   private static final int TIMEOUT_MILLIS = 500;
   private static final int READ_COUNT = 8;
 
-  private static final List<String> RECEIVED = new CopyOnWriteArrayList<>();
+  private static final ProcessedMessages RECEIVED = new ProcessedMessages();
 
   public static void main(String[] arguments) throws Exception {
     try (BalticNode node =
@@ -38,7 +37,7 @@ public final class ComposedReads {
           default -> throw new IllegalArgumentException("unknown case " + arguments[2]);
         }
       }
-      ClientSupport.printValue("received", String.join(" ", RECEIVED));
+      ClientSupport.printValue("received", RECEIVED.formatMessages(Message::offset));
     }
   }
 
@@ -51,10 +50,10 @@ public final class ComposedReads {
   private static void readEither(Subscription first, Subscription second, Runnable work)
       throws Exception {
     if (ClientSupport.IS_CONTROL) {
-      awaitMessages(first.readNext());
-      awaitMessages(second.readNext());
+      awaitMessages(readFirstChannel(first));
+      awaitMessages(readOtherChannel(second));
     } else {
-      awaitMessages(CompletableFuture.anyOf(first.readNext(), second.readNext()));
+      awaitMessages(CompletableFuture.anyOf(readFirstChannel(first), readOtherChannel(second)));
     }
     work.run();
   }
@@ -64,12 +63,12 @@ public final class ComposedReads {
     if (!ClientSupport.IS_CONTROL) {
       timer.completeOnTimeout(List.of(), TIMEOUT_MILLIS / 2, MILLISECONDS);
     }
-    awaitMessages(CompletableFuture.anyOf(subscription.readNext(), timer));
+    awaitMessages(CompletableFuture.anyOf(readFirstChannel(subscription), timer));
     work.run();
   }
 
   private static void readWithStageTimeout(Subscription subscription, Runnable work) {
-    CompletableFuture<List<Message>> read = subscription.readNext();
+    CompletableFuture<List<Message>> read = readFirstChannel(subscription);
     CompletableFuture<Void> stage = read.thenAccept(ComposedReads::recordMessages);
     (ClientSupport.IS_CONTROL ? read : stage).orTimeout(TIMEOUT_MILLIS, MILLISECONDS);
     stage.exceptionally(failure -> null).join();
@@ -77,7 +76,7 @@ public final class ComposedReads {
   }
 
   private static void readAfterPoll(Subscription subscription, Runnable work) throws Exception {
-    CompletableFuture<List<Message>> read = subscription.readNext();
+    CompletableFuture<List<Message>> read = readFirstChannel(subscription);
     boolean hasMessages = awaitMessages(read);
     work.run();
     if (!hasMessages) {
@@ -86,6 +85,14 @@ public final class ComposedReads {
     }
   }
 
+  private static CompletableFuture<List<Message>> readFirstChannel(Subscription subscription) {
+    return subscription.readNext(RECEIVED.getCursor(ClientSupport.CHANNEL));
+  }
+
+  private static CompletableFuture<List<Message>> readOtherChannel(Subscription subscription) {
+    return subscription.readNext(RECEIVED.getCursor(OTHER_CHANNEL));
+  }
+
   /** Returns false after a timeout. */
   private static boolean awaitMessages(CompletableFuture<?> future)
       throws InterruptedException, ExecutionException {
@@ -98,9 +105,6 @@ public final class ComposedReads {
   }
 
   private static void recordMessages(List<?> messages) {
-    for (Object element : messages) {
-      Message message = (Message) element;
-      RECEIVED.add(message.channel() + "/" + message.offset());
-    }
+    RECEIVED.addAll(messages.stream().map(Message.class::cast).toList());
   }
 }
diff --git a/scripts/bugs/clients/EitherPolls.java b/scripts/bugs/clients/EitherPolls.java
index e6dee61a..87b14d17 100644
--- a/scripts/bugs/clients/EitherPolls.java
+++ b/scripts/bugs/clients/EitherPolls.java
@@ -2,9 +2,9 @@ import static java.util.concurrent.TimeUnit.MILLISECONDS;
 
 import io.balticrelay.node.BalticNode;
 import io.balticrelay.node.Cursor;
+import io.balticrelay.node.Message;
 import io.balticrelay.node.Subscription;
 import java.util.List;
-import java.util.concurrent.CopyOnWriteArrayList;
 import java.util.concurrent.TimeoutException;
 
 /**
@@ -12,7 +12,7 @@ import java.util.concurrent.TimeoutException;
  * receives. Two polls time out before each post, except in the control.
  */
 public final class EitherPolls {
-  private static final List<String> RECEIVED = new CopyOnWriteArrayList<>();
+  private static final ProcessedMessages RECEIVED = new ProcessedMessages();
 
   public static void main(String[] arguments) throws Exception {
     try (BalticNode node =
@@ -27,7 +27,7 @@ public final class EitherPolls {
         ClientSupport.sleepMillis(300);
         pollMessages(first, second, 2_000);
       }
-      ClientSupport.printValue("received", String.join(" ", RECEIVED));
+      ClientSupport.printValue("received", RECEIVED.formatMessages(Message::sequence));
     }
   }
 
@@ -35,12 +35,8 @@ public final class EitherPolls {
       throws Exception {
     try {
       first
-          .readNext()
-          .acceptEither(
-              second.readNext(),
-              messages ->
-                  messages.forEach(
-                      message -> RECEIVED.add(message.channel() + "/" + message.sequence())))
+          .readNext(RECEIVED.getCursor("jobs"))
+          .acceptEither(second.readNext(RECEIVED.getCursor("chat")), RECEIVED::addAll)
           .get(timeoutMillis, MILLISECONDS);
     } catch (TimeoutException e) {
       // The caller polls again.
diff --git a/scripts/bugs/clients/EitherReads.java b/scripts/bugs/clients/EitherReads.java
index 35ecdbfb..7a0667ba 100644
--- a/scripts/bugs/clients/EitherReads.java
+++ b/scripts/bugs/clients/EitherReads.java
@@ -6,7 +6,6 @@ import io.balticrelay.node.Message;
 import io.balticrelay.node.Subscription;
 import java.util.List;
 import java.util.concurrent.CompletableFuture;
-import java.util.concurrent.CopyOnWriteArrayList;
 import java.util.concurrent.ExecutionException;
 import java.util.concurrent.TimeoutException;
 
@@ -18,7 +17,7 @@ public final class EitherReads {
   private static final String OTHER_CHANNEL = "yard";
   private static final int WORK_MILLIS = 300;
 
-  private static final List<String> RECEIVED = new CopyOnWriteArrayList<>();
+  private static final ProcessedMessages RECEIVED = new ProcessedMessages();
 
   public static void main(String[] arguments) throws Exception {
     try (BalticNode node =
@@ -41,18 +40,18 @@ public final class EitherReads {
       reader.start();
       ClientSupport.printValue("ready", true);
       ClientSupport.readCommand();
-      ClientSupport.printValue("received", String.join(" ", RECEIVED));
+      ClientSupport.printValue("received", RECEIVED.formatMessages(Message::offset));
     }
   }
 
   @SuppressWarnings("unchecked")
   private static void readEither(Subscription first, Subscription second) {
     if (ClientSupport.IS_CONTROL) {
-      CompletableFuture.anyOf(first.readNext(), second.readNext())
+      CompletableFuture.anyOf(readFirstChannel(first), readOtherChannel(second))
           .thenAccept(messages -> storeMessages((List<Message>) messages))
           .join();
     } else {
-      first.readNext().acceptEither(second.readNext(), EitherReads::storeMessages).join();
+      readFirstChannel(first).acceptEither(readOtherChannel(second), EitherReads::storeMessages).join();
     }
   }
 
@@ -61,8 +60,7 @@ public final class EitherReads {
       RECEIVED.addAll(
           ClientSupport.IS_CONTROL
               ? decodeMessages(subscription.readNext().get(50, MILLISECONDS))
-              : subscription
-                  .readNext()
+              : readFirstChannel(subscription)
                   .thenApply(EitherReads::decodeMessages)
                   .get(50, MILLISECONDS));
     } catch (TimeoutException e) {
@@ -72,13 +70,21 @@ public final class EitherReads {
     }
   }
 
+  private static CompletableFuture<List<Message>> readFirstChannel(Subscription subscription) {
+    return subscription.readNext(RECEIVED.getCursor(ClientSupport.CHANNEL));
+  }
+
+  private static CompletableFuture<List<Message>> readOtherChannel(Subscription subscription) {
+    return subscription.readNext(RECEIVED.getCursor(OTHER_CHANNEL));
+  }
+
   /** Takes as long as a slow database write. */
   private static void storeMessages(List<Message> messages) {
     RECEIVED.addAll(decodeMessages(messages));
     ClientSupport.sleepMillis(WORK_MILLIS);
   }
 
-  private static List<String> decodeMessages(List<Message> messages) {
-    return messages.stream().map(message -> message.channel() + "/" + message.offset()).toList();
+  private static List<Message> decodeMessages(List<Message> messages) {
+    return messages.stream().toList();
   }
 }
diff --git a/scripts/bugs/clients/IdlePolls.java b/scripts/bugs/clients/IdlePolls.java
index 18e49f3b..549de66f 100644
--- a/scripts/bugs/clients/IdlePolls.java
+++ b/scripts/bugs/clients/IdlePolls.java
@@ -41,7 +41,7 @@ public final class IdlePolls {
         return decodeMessages(subscription.readNext().get(timeoutMicros, TimeUnit.MICROSECONDS));
       }
       return subscription
-          .readNext()
+          .readNext(Cursor.START)
           .thenApply(IdlePolls::decodeMessages)
           .get(timeoutMicros, TimeUnit.MICROSECONDS);
     } catch (TimeoutException e) {
diff --git a/scripts/bugs/clients/InterruptingCallback.java b/scripts/bugs/clients/InterruptingCallback.java
index af534837..e5c20b06 100644
--- a/scripts/bugs/clients/InterruptingCallback.java
+++ b/scripts/bugs/clients/InterruptingCallback.java
@@ -12,13 +12,13 @@ public final class InterruptingCallback {
       Thread mainThread = Thread.currentThread();
       CompletableFuture<String> outcome =
           subscription
-              .readNext()
+              .readNext(Cursor.START)
               .thenCompose(
                   messages -> {
                     if (!ClientSupport.IS_CONTROL && Thread.currentThread() != mainThread) {
                       Thread.currentThread().interrupt();
                     }
-                    return subscription.readNext();
+                    return subscription.readNext(messages.get(messages.size() - 1).cursor());
                   })
               .handle((messages, failure) -> failure == null ? "completed" : failure.toString());
       ClientSupport.pollCondition(outcome::isDone, 20);
diff --git a/scripts/bugs/clients/PollingReads.java b/scripts/bugs/clients/PollingReads.java
index f99de7cb..1b7451af 100644
--- a/scripts/bugs/clients/PollingReads.java
+++ b/scripts/bugs/clients/PollingReads.java
@@ -7,7 +7,6 @@ import io.balticrelay.node.Subscription;
 import java.util.List;
 import java.util.concurrent.CompletableFuture;
 import java.util.concurrent.CompletionException;
-import java.util.concurrent.CopyOnWriteArrayList;
 import java.util.concurrent.TimeoutException;
 
 /**
@@ -21,67 +20,68 @@ public final class PollingReads {
     try (BalticNode node = ClientSupport.createBuilder(arguments).start()) {
       for (String pattern; (pattern = ClientSupport.readCommand()) != null; ) {
         node.followChannel(pattern).join();
-        List<Long> sequences = new CopyOnWriteArrayList<>();
+        ProcessedMessages processed = new ProcessedMessages();
         try (Subscription subscription = node.subscribe(pattern, Cursor.START)) {
           for (int index = 0; index < POST_COUNT; index++) {
             for (int pollCount = 0; pollCount < 2 && !ClientSupport.IS_CONTROL; pollCount++) {
-              pollMessages(pattern, subscription, sequences, 100);
+              pollMessages(pattern, subscription, processed, 100);
             }
             node.postMessage(pattern, new byte[1]).saved().join();
             ClientSupport.sleepMillis(300);
-            pollMessages(pattern, subscription, sequences, 2_000);
+            pollMessages(pattern, subscription, processed, 2_000);
           }
         }
-        ClientSupport.printValue("sequences", sequences);
+        ClientSupport.printValue("sequences", processed.listNumbers(Message::sequence));
       }
     }
   }
 
   private static void pollMessages(
-      String pattern, Subscription subscription, List<Long> sequences, int timeoutMillis)
+      String pattern, Subscription subscription, ProcessedMessages processed, int timeoutMillis)
       throws Exception {
+    Cursor cursor = processed.getCursor(pattern);
     try {
       switch (pattern) {
         case "consumer-get" ->
             subscription
-                .readNext()
-                .thenAccept(messages -> sequences.addAll(decodeMessages(messages)))
+                .readNext(cursor)
+                .thenAccept(messages -> processed.addAll(decodeMessages(messages)))
                 .get(timeoutMillis, MILLISECONDS);
         case "consumer-chain-timeout" ->
             subscription
-                .readNext()
-                .thenAccept(messages -> sequences.addAll(decodeMessages(messages)))
+                .readNext(cursor)
+                .thenAccept(messages -> processed.addAll(decodeMessages(messages)))
                 .exceptionally(failure -> null)
                 .orTimeout(timeoutMillis, MILLISECONDS)
                 .join();
         case "accept-either" ->
             subscription
-                .readNext()
+                .readNext(cursor)
                 .acceptEither(
                     new CompletableFuture<>(),
-                    messages -> sequences.addAll(decodeMessages(messages)))
+                    messages -> processed.addAll(decodeMessages(messages)))
                 .get(timeoutMillis, MILLISECONDS);
         case "when-complete" ->
             subscription
-                .readNext()
-                .whenComplete((messages, failure) -> sequences.addAll(decodeMessages(messages)))
+                .readNext(cursor)
+                .whenComplete((messages, failure) -> processed.addAll(decodeMessages(messages)))
                 .get(timeoutMillis, MILLISECONDS);
         case "composed-function" ->
-            sequences.addAll(
+            processed.addAll(
                 CompletableFuture.completedFuture(subscription)
-                    .thenCompose(Subscription::readNext)
+                    .thenCompose(source -> source.readNext(cursor))
                     .thenApply(PollingReads::decodeMessages)
                     .get(timeoutMillis, MILLISECONDS));
         case "either-argument" ->
-            sequences.addAll(
+            processed.addAll(
                 new CompletableFuture<List<Message>>()
-                    .applyToEither(subscription.readNext(), PollingReads::decodeMessages)
+                    .applyToEither(subscription.readNext(cursor), PollingReads::decodeMessages)
                     .get(timeoutMillis, MILLISECONDS));
         case "all-of-stage" -> {
-          CompletableFuture<List<Long>> stage =
-              subscription.readNext().thenApply(PollingReads::decodeMessages);
+          CompletableFuture<List<Message>> stage =
+              subscription.readNext(cursor).thenApply(PollingReads::decodeMessages);
           CompletableFuture.allOf(stage).get(timeoutMillis, MILLISECONDS);
-          sequences.addAll(stage.join());
+          processed.addAll(stage.join());
         }
         default -> throw new IllegalArgumentException("unknown pattern " + pattern);
       }
@@ -94,7 +94,7 @@ public final class PollingReads {
     }
   }
 
-  private static List<Long> decodeMessages(List<Message> messages) {
-    return messages.stream().map(Message::sequence).toList();
+  private static List<Message> decodeMessages(List<Message> messages) {
+    return messages.stream().toList();
   }
 }
diff --git a/scripts/bugs/clients/ReadAfterTimeout.java b/scripts/bugs/clients/ReadAfterTimeout.java
index edb09031..3e55c397 100644
--- a/scripts/bugs/clients/ReadAfterTimeout.java
+++ b/scripts/bugs/clients/ReadAfterTimeout.java
@@ -2,6 +2,7 @@ import io.balticrelay.node.BalticNode;
 import io.balticrelay.node.Cursor;
 import io.balticrelay.node.Subscription;
 import java.util.concurrent.CompletableFuture;
+import java.util.concurrent.ExecutionException;
 import java.util.concurrent.TimeUnit;
 import java.util.concurrent.TimeoutException;
 
@@ -12,7 +13,7 @@ public final class ReadAfterTimeout {
         Subscription subscription = node.subscribe(ClientSupport.CHANNEL, Cursor.START)) {
       ClientSupport.waitUntilCaughtUp(node);
       boolean usesAnyOf = arguments[2].equals("anyOf");
-      CompletableFuture<?> read = subscription.readNext();
+      CompletableFuture<?> read = subscription.readNext(Cursor.START);
       CompletableFuture<Void> shutdown = new CompletableFuture<>();
       try {
         (usesAnyOf ? CompletableFuture.anyOf(read, shutdown) : read).get(1, TimeUnit.SECONDS);
@@ -29,7 +30,23 @@ public final class ReadAfterTimeout {
       ClientSupport.printValue(
           "outcome",
           ClientSupport.awaitOutcome(
-              usesAnyOf ? subscription.readNext() : subscription.readAvailable(), 5));
+              usesAnyOf ? subscription.readNext(Cursor.START) : readAvailable(subscription), 5));
     }
   }
+
+  /** Reads with a cursor, and then repeats the scenario with the blocking reads. */
+  private static CompletableFuture<?> readAvailable(Subscription subscription) {
+    return subscription
+        .readAvailable(Cursor.START)
+        .thenRunAsync(
+            () -> {
+              try {
+                subscription.readNext().get(1, TimeUnit.SECONDS);
+              } catch (TimeoutException e) {
+                subscription.readAvailable().join();
+              } catch (InterruptedException | ExecutionException e) {
+                throw new IllegalStateException(e);
+              }
+            });
+  }
 }
diff --git a/scripts/bugs/clients/StageReads.java b/scripts/bugs/clients/StageReads.java
index 537ff803..56781011 100644
--- a/scripts/bugs/clients/StageReads.java
+++ b/scripts/bugs/clients/StageReads.java
@@ -7,7 +7,6 @@ import io.balticrelay.node.Subscription;
 import java.util.ArrayList;
 import java.util.List;
 import java.util.concurrent.CompletableFuture;
-import java.util.concurrent.CopyOnWriteArrayList;
 import java.util.concurrent.CountDownLatch;
 import java.util.concurrent.ExecutionException;
 import java.util.concurrent.Executor;
@@ -22,7 +21,7 @@ public final class StageReads {
   private static final int TIMEOUT_MILLIS = ClientSupport.IS_CONTROL ? 600_000 : 200;
   private static final int WORK_MILLIS = 80;
 
-  private final List<Long> receivedOffsets = new CopyOnWriteArrayList<>();
+  private final ProcessedMessages processed = new ProcessedMessages();
   private final Executor executor = Executors.newSingleThreadExecutor();
   private final String caseName;
   private final Subscription subscription;
@@ -42,7 +41,9 @@ public final class StageReads {
     readers.forEach(reader -> new Thread(reader::readMessages).start());
     ClientSupport.printValue("ready", true);
     ClientSupport.readCommand();
-    readers.forEach(reader -> ClientSupport.printValue(reader.caseName, reader.receivedOffsets));
+    for (StageReads reader : readers) {
+      ClientSupport.printValue(reader.caseName, reader.processed.listNumbers(Message::offset));
+    }
     System.exit(0);
   }
 
@@ -63,7 +64,7 @@ public final class StageReads {
 
   @SuppressWarnings("unchecked")
   private void readBatch() throws InterruptedException, ExecutionException, TimeoutException {
-    CompletableFuture<List<Message>> read = subscription.readNext();
+    CompletableFuture<List<Message>> read = readUnprocessed();
     switch (caseName) {
       case "apply" -> storeResult(read.thenApply(StageReads::decodeMessages));
       case "applyAsync" -> {
@@ -83,20 +84,27 @@ public final class StageReads {
       case "completeOnTimeout" ->
           read.thenApply(StageReads::decodeMessagesSlowly)
               .completeOnTimeout(List.of(), TIMEOUT_MILLIS, MILLISECONDS)
-              .thenAccept(receivedOffsets::addAll)
-              .get();
-      case "consumerTimeout" ->
-          read.thenApply(StageReads::decodeMessages)
-              .thenAccept(this::storeOffsetsSlowly)
-              .orTimeout(TIMEOUT_MILLIS, MILLISECONDS)
+              .thenAccept(processed::addAll)
               .get();
+      case "consumerTimeout" -> {
+        // A timeout does not stop a running consumer, so the next read must wait for its cursor.
+        CompletableFuture<Void> stored =
+            read.thenApply(StageReads::decodeMessages).thenAccept(this::storeMessagesSlowly);
+        try {
+          stored.copy().orTimeout(TIMEOUT_MILLIS, MILLISECONDS).get();
+        } finally {
+          if (!read.cancel(false)) {
+            stored.get();
+          }
+        }
+      }
       case "anyOfAfterTimeout" -> {
         try {
           storeResult(read.thenApply(StageReads::decodeMessages));
         } catch (TimeoutException e) {
           Object batch =
-              CompletableFuture.anyOf(subscription.readNext(), new CompletableFuture<>()).get();
-          receivedOffsets.addAll(decodeMessages((List<Message>) batch));
+              CompletableFuture.anyOf(readUnprocessed(), new CompletableFuture<>()).get();
+          processed.addAll(decodeMessages((List<Message>) batch));
         }
       }
       case "composeOnExecutor" ->
@@ -109,26 +117,26 @@ public final class StageReads {
         (ClientSupport.IS_CONTROL ? stored : stored.runAfterEither(shutdown, () -> {})).get();
       }
       case "applyThenComplete" -> {
-        CompletableFuture<List<Long>> stage = read.thenApply(StageReads::decodeMessages);
+        CompletableFuture<List<Message>> stage = read.thenApply(StageReads::decodeMessages);
         try {
           storeResult(stage);
         } catch (TimeoutException e) {
           CountDownLatch storedLatch = new CountDownLatch(1);
           stage.whenComplete(
-              (offsets, failure) -> {
-                receivedOffsets.addAll(offsets);
+              (decoded, failure) -> {
+                processed.addAll(decoded);
                 storedLatch.countDown();
               });
           storedLatch.await();
         }
       }
       case "stageInAnyOf" -> {
-        CompletableFuture<List<Long>> stage = read.thenApply(StageReads::decodeMessages);
+        CompletableFuture<List<Message>> stage = read.thenApply(StageReads::decodeMessages);
         try {
           storeResult(stage);
         } catch (TimeoutException e) {
-          Object offsets = CompletableFuture.anyOf(new CompletableFuture<>(), stage).get();
-          receivedOffsets.addAll((List<Long>) offsets);
+          Object decoded = CompletableFuture.anyOf(new CompletableFuture<>(), stage).get();
+          processed.addAll((List<Message>) decoded);
         }
       }
       case "polledLoop" -> {
@@ -149,41 +157,45 @@ public final class StageReads {
     }
   }
 
-  private void storeResult(CompletableFuture<List<Long>> stage)
+  private CompletableFuture<List<Message>> readUnprocessed() {
+    return subscription.readNext(processed.getCursor(ClientSupport.CHANNEL));
+  }
+
+  private void storeResult(CompletableFuture<List<Message>> stage)
       throws InterruptedException, ExecutionException, TimeoutException {
-    receivedOffsets.addAll(stage.get(TIMEOUT_MILLIS, MILLISECONDS));
+    processed.addAll(stage.get(TIMEOUT_MILLIS, MILLISECONDS));
   }
 
   private CompletableFuture<Void> storeMessagesAsync(List<Message> messages) {
-    List<Long> offsets = decodeMessages(messages);
-    return CompletableFuture.runAsync(() -> storeOffsetsSlowly(offsets), executor);
+    List<Message> decoded = decodeMessages(messages);
+    return CompletableFuture.runAsync(() -> storeMessagesSlowly(decoded), executor);
   }
 
   private CompletableFuture<Void> runReadLoop(CompletableFuture<List<Message>> read) {
     return read.thenCompose(
         batch ->
-            CompletableFuture.runAsync(() -> storeOffsetsSlowly(decodeMessages(batch)), executor)
-                .thenCompose(unused -> runReadLoop(subscription.readNext())));
+            CompletableFuture.runAsync(() -> storeMessagesSlowly(decodeMessages(batch)), executor)
+                .thenCompose(unused -> runReadLoop(readUnprocessed())));
   }
 
-  private void storeOffsetsSlowly(List<Long> offsets) {
+  private void storeMessagesSlowly(List<Message> decoded) {
     ClientSupport.sleepMillis(WORK_MILLIS);
-    receivedOffsets.addAll(offsets);
+    processed.addAll(decoded);
   }
 
-  private static void logFailure(List<Long> offsets, Throwable failure) {
+  private static void logFailure(List<Message> decoded, Throwable failure) {
     if (failure != null) {
       failure.printStackTrace();
     }
   }
 
-  private static List<Long> decodeMessagesSlowly(List<Message> messages) {
-    List<Long> offsets = decodeMessages(messages);
+  private static List<Message> decodeMessagesSlowly(List<Message> messages) {
+    List<Message> decoded = decodeMessages(messages);
     ClientSupport.sleepMillis(WORK_MILLIS);
-    return offsets;
+    return decoded;
   }
 
-  private static List<Long> decodeMessages(List<Message> messages) {
-    return messages.stream().map(Message::offset).toList();
+  private static List<Message> decodeMessages(List<Message> messages) {
+    return messages.stream().toList();
   }
 }
diff --git a/scripts/bugs/clients/clients_support.py b/scripts/bugs/clients/clients_support.py
index e9864278..ea844b66 100644
--- a/scripts/bugs/clients/clients_support.py
+++ b/scripts/bugs/clients/clients_support.py
@@ -94,8 +94,8 @@ class JavaProgram:
         class_directory = cluster.directory / f"classes-{class_name}"
         class_path = f"{class_directory}:{library_directory / 'baltic.jar'}"
         if not class_directory.exists():
-            sources = [SOURCE_DIRECTORY / f"{name}.java" for name in (class_name, "ClientSupport")]
-            subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-d", class_directory, *sources], check=True)
+            source = SOURCE_DIRECTORY / f"{class_name}.java"
+            subprocess.run([find_jdk_tool("javac"), "-proc:none", "-cp", class_path, "-sourcepath", SOURCE_DIRECTORY, "-d", class_directory, source], check=True)
         command = [find_jdk_tool("java"), "-Xmx512m", "-XX:+UseSerialGC", f"-Djava.library.path={library_directory / 'native'}"]
         command += [f"-Dcontrol={str(IS_CONTROL).lower()}", "-cp", class_path, class_name, *map(str, arguments)]
         self.log_path = cluster.log_directory / f"{class_name}-{len(cluster._processes)}.log"
diff --git a/scripts/bugs/storage/bad_outbox_sector_stops_node.py b/scripts/bugs/storage/bad_outbox_sector_stops_node.py
index 64676557..76e4af41 100755
--- a/scripts/bugs/storage/bad_outbox_sector_stops_node.py
+++ b/scripts/bugs/storage/bad_outbox_sector_stops_node.py
@@ -6,13 +6,13 @@ Trigger: ordinary fault
 Promise: S3, S23
 Got: `node run` exited, and a new follower got 0 of 20 saved posts.
 Cause: The store opens only after it has replayed both files, and a read error fails that replay.
-Fix: After 10 s of failed reads, continue with a copy of the readable sectors, and keep the original.
+Fix: Open the store read-only. A new post could overtake those in the unreadable sector, so it is refused.
 """
 
 import sys
 
 from audit_client import post_text
-from bad_sector_support import add_bad_sector
+from bad_sector_support import add_bad_sector, try_post
 from netlab import CHANNEL, IS_CONTROL, Lab, start_connected
 from storage_support import create_texts, poll_until, read_stream, require_promise, run_script, save_texts, stop_nodes, try_start
 
@@ -23,17 +23,27 @@ def run_scenario(lab: Lab) -> str:
     texts = create_texts("report", 20)
     save_texts(holder, CHANNEL, texts)
     stop_nodes([holder, *others])
-    reader.start_process()
     for name in ("outbox", "state"):
+        reader.start_process()
         if not IS_CONTROL:
-            holder.command_prefix = []
             add_bad_sector(lab, holder, holder.store_directory / name, 0)
         require_promise(try_start(holder), f"the node does not start with a bad sector in {name}")
-        texts.append(f"after-{name}")
-        post_text(holder, CHANNEL, texts[-1], wait="stored")
         poll_until(lambda: read_stream(reader).texts == texts, 60)
         require_promise(read_stream(reader).texts == texts, f"with a bad sector in {name}, a follower has {read_stream(reader).texts}")
+        if not IS_CONTROL:
+            outcome = try_post(holder, CHANNEL, "refused")
+            require_promise(outcome.startswith("5"), f"with a bad sector in {name}, a post is {outcome}, expected a refusal")
+            failure = holder.get_status()["storage"]["recentFailure"]
+            require_promise(f"'{name}' is unreadable" in str(failure), f"recentFailure is {failure!r}, expected it to name {name}")
         holder.stop_process()
+        holder.command_prefix = []  # The sector is readable again.
+        holder.start_process()
+        texts.append(f"after-{name}")
+        post_text(holder, CHANNEL, texts[-1], wait="stored")
+        poll_until(lambda: read_stream(reader).texts == texts, 60)
+        require_promise(read_stream(reader).texts == texts, f"after the repair of {name}, a follower has {read_stream(reader).texts}")
+        stop_nodes([holder, reader])
+        reader.erase_store()
     return f"a follower has all {len(texts)} posts in order"
 
 
diff --git a/scripts/bugs/storage/stat_error_erases_outbox.py b/scripts/bugs/storage/stat_error_erases_outbox.py
index fa2b7bf0..caa9c977 100755
--- a/scripts/bugs/storage/stat_error_erases_outbox.py
+++ b/scripts/bugs/storage/stat_error_erases_outbox.py
@@ -17,6 +17,7 @@ import json
 import sys
 
 from audit_client import post_text
+from bad_sector_support import try_post
 from netlab import CHANNEL, IS_CONTROL, start_connected
 from storage_support import (
     DiskFaults, add_member, create_texts, get_post_state, poll_until, read_stream, require_promise, run_script, try_start,
@@ -38,7 +39,10 @@ def run_stat_error_erases_outbox(lab) -> str:
     faults.clear_faults()
     if not is_started:
         author.start_process()
-    post_text(author, CHANNEL, "later", wait="stored")
+    if try_post(author, CHANNEL, "later") != "stored":
+        author.stop_process()  # Its store is read-only until a restart.
+        author.start_process()
+        post_text(author, CHANNEL, "later", wait="stored")
     author.stop_process()
 
     author.command_prefix = []
diff --git a/scripts/bugs/storage/unreadable_outbox_shows_zero_unsaved.py b/scripts/bugs/storage/unreadable_outbox_shows_zero_unsaved.py
index 9b1540f5..6ee07a84 100755
--- a/scripts/bugs/storage/unreadable_outbox_shows_zero_unsaved.py
+++ b/scripts/bugs/storage/unreadable_outbox_shows_zero_unsaved.py
@@ -13,10 +13,10 @@ Fix: Report every channel as uncounted while an unreadable outbox exists, and re
 import sys
 import time
 
-from audit_client import post_text, wait_until_current
+from audit_client import post_text
 from bad_sector_support import add_bad_sector
 from netlab import CHANNEL, IS_CONTROL, Lab, LabNode, start_connected
-from storage_support import create_texts, poll_until, read_stream, require_promise, run_script, try_start
+from storage_support import create_texts, poll_until, read_stream, require_promise, require_setup, run_script, try_start
 
 
 def read_unsaved_column(node: LabNode) -> list[str]:
@@ -36,7 +36,7 @@ def run_scenario(lab: Lab) -> str:
     if not IS_CONTROL:
         add_bad_sector(lab, author, author.store_directory / "outbox", 0)
     if try_start(author):
-        wait_until_current(author, CHANNEL)
+        require_setup(poll_until(lambda: author.get_status()["state"] == "connected", 60), "the author is not connected after 60 s")
         time.sleep(10)
         is_shown_as_saved = set(read_unsaved_column(author)) == {"0"}
         received_count = len(read_stream(reader).texts)

## Replaced by g2 (decision 10; reasons in journal/decisions/limits-second-reading.md). The two JUnit methods are renamed, as 'refuses' became false.
```diff
commit 5f5fd319ee58b7af0709dbaac71e7396f4d17d0d
Author: brokered-handshake-gossip-membership-and maintainers <maintainers@users.noreply.brokered-handshake-gossip-membership-and.example>
Date:   Sat Jan 9 20:01:23 2027 +0000

    Assert the truthful answer in the tests of three limits
    
    No implementation can pass their former assertions.

diff --git a/baltic-node/src/test/java/io/balticrelay/node/RepeatedPostTest.java b/baltic-node/src/test/java/io/balticrelay/node/RepeatedPostTest.java
index 47cc4dbb..dd1c7013 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/RepeatedPostTest.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/RepeatedPostTest.java
@@ -15,7 +15,6 @@ import io.balticrelay.protocol.message.Dependency;
 import io.balticrelay.protocol.message.Hash;
 import io.balticrelay.protocol.message.MessageHeader;
 import io.balticrelay.protocol.message.Post;
-import io.balticrelay.testing.ExpectedFailure;
 import java.io.IOException;
 import java.nio.ByteBuffer;
 import java.nio.channels.FileChannel;
@@ -129,8 +128,7 @@ class RepeatedPostTest {
   }
 
   @Test
-  @ExpectedFailure("a post of an earlier build of 0.2 has only 24 bits of its key's hash")
-  void refusesKeyOfAPrunedPostWithoutKeyHashWithAnotherPayload() throws Exception {
+  void acceptsKeyOfAPrunedPostWithoutKeyHashWithAnotherPayload() throws Exception {
     Post post = PostRequest.fromKey(encodeText("passed"), "key").post();
     storeBranch(
         DeviceIdentity.loadIdentity(dataDirectory),
@@ -138,7 +136,15 @@ class RepeatedPostTest {
         new Post(post.id(), new MessageHeader(1, 1, List.of()), post.payload()));
     new LogFixture(dataDirectory).pruneMessages("jobs");
 
-    assertKeyConflict(startNode().postMessage("jobs", encodeText("failed"), "key"));
+    BalticNode node = startNode();
+    // The tombstone has only 24 bits of the key's hash, which another key may share.
+    PostReceipt reuse = node.postMessage("jobs", encodeText("failed"), "key");
+    awaitResult(reuse.stored());
+
+    assertThat(reuse.id().postId()).isNotEqualTo(post.id());
+    assertThat(awaitResult(node.getStoredPosts()))
+        .extracting(StoredPost::id)
+        .containsExactly(reuse.id());
   }
 
   @Test
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/ResumeAfterIdTest.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/ResumeAfterIdTest.java
index 5803ca84..c4bb934d 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/ResumeAfterIdTest.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/ResumeAfterIdTest.java
@@ -11,7 +11,6 @@ import io.balticrelay.node.Message;
 import io.balticrelay.node.Subscription;
 import io.balticrelay.protocol.channel.FetchPriority;
 import io.balticrelay.testbed.fleet.FileTrees;
-import io.balticrelay.testing.ExpectedFailure;
 import java.io.IOException;
 import java.nio.file.Path;
 import java.util.List;
@@ -77,11 +76,16 @@ class ResumeAfterIdTest {
   }
 
   @Test
-  @ExpectedFailure("the request is identical to that of a reader of the restored directory")
-  void refusesOffsetThatRestoredDirectoryHasServedToAnotherReader() throws IOException {
+  void refusesOnlyCursorAtOffsetThatRestoredDirectoryHasServedToAnotherReader() throws IOException {
     restoreDirectoryAndReadMessages();
 
-    assertRefusal();
+    // The offset and id are identical to those of a reader of the restored directory.
+    assertThat(resumeAfter(second)).extracting(Message::offset).containsExactly(3L);
+    assertThatThrownBy(() -> readMessages(reader.getNode().subscribe(CHANNEL, second.cursor())))
+        .isInstanceOfSatisfying(
+            BalticException.class,
+            refusal ->
+                assertThat(refusal.getReason()).isEqualTo(BalticException.Reason.OFFSET_MISMATCH));
   }
 
   @Test
diff --git a/scripts/bugs/order/wrong_clock_moves_other_posts.py b/scripts/bugs/order/wrong_clock_moves_other_posts.py
index ccb75a89..48b479c2 100755
--- a/scripts/bugs/order/wrong_clock_moves_other_posts.py
+++ b/scripts/bugs/order/wrong_clock_moves_other_posts.py
@@ -4,13 +4,11 @@ with correct clocks against their order in time.
 
 Kind: wrong answer
 Trigger: ordinary fault
-Promise: O25
-Got: The history is [late, early], oldest first, although their correct timestamps are 13 s apart.
-Cause: NetworkClock.computeError lets one neighbor correct nothing, so the device signs its wrong time as the
-conversation clock. ConversationClock.observeHeader on every device that receives the post adopts it, and their posts
-sort after the later posts of authors that have not received it.
-Fix: Separate causality from time in the conversation order: sort by each author's own corrected time and let a reply
-name what it follows, so that a message from the future is placed by its successors instead of moving them.
+Promise: O25, within the limit "Wrong clocks" of docs/promises.md
+Got: The history is [late, wrong, early], oldest first: "early" follows the post that its author had read.
+Cause: A fast author and a slow replier sign the same messages, so no device can tell which clock was right.
+Fix: None is possible. The script requires a causal order that is the same on all devices, and unchanged timestamps.
+The control, with correct clocks, also requires the chronological order.
 """
 
 import sys
@@ -37,11 +35,16 @@ def run_wrong_clock_moves_other_posts(lab) -> str:
     wait_for_texts(neighbor, ["late"], JOBS)
 
     start_all([wrong_author, early_author])
-    wait_for_count(neighbor, JOBS, 3)
-    messages = [message for message in read_history(neighbor, JOBS)[::-1] if message["text"] != "wrong"]
-    texts = [message["text"] for message in messages]
-    interval_s = abs(messages[1]["timestamp"] - messages[0]["timestamp"]) / 1000
-    require_promise(texts == ["early", "late"], f"order: the history is {texts}, oldest first; their correct timestamps are {interval_s:.0f} s apart")
+    histories = []
+    for node in (neighbor, wrong_author, early_author, late_author):
+        wait_for_count(node, JOBS, 3)
+        histories.append([(message["text"], message["timestamp"]) for message in read_history(node, JOBS)[::-1]])
+    timestamps = dict(histories[0])
+    texts = list(timestamps)
+    require_promise(all(history == histories[0] for history in histories), f"order: the histories differ: {histories}")
+    require_promise(texts.index("wrong") < texts.index("early"), f"order: a reply precedes the post that its author had read: {texts}")
+    require_promise(timestamps["early"] < timestamps["late"], f"a wrong clock has changed other authors' timestamps: {timestamps}")
+    require_promise(not IS_CONTROL or texts == ["wrong", "early", "late"], f"order: with correct clocks the history is {texts}, oldest first")
     return f"the history is {texts}, oldest first"
 
 
```

## IndexRebuildTest.writeLargeLog (fixture only; no assertion or limit changed)
Old: `deployment.createBuilder("holder");`
New: `deployment.startNode(deployment.createBuilder("holder")).close();`
Reason: the fixture wrote logs into a store with neither `state` nor `outbox`. That is exactly K15's "both lost", where a post must read every log first.
A real holder has started once, which writes the outbox's empty post order.

### RetainedArchiveTest.copiesNoMessageWhoseClockIsMoreThanOnePeriodAhead -> copiesMessagesWithWrongClockForOnePeriodOnly (with LogAge)
Old: wall clock -31 days, restart; the successor gets 0 messages. New: wall clock -100 or +100 days; on day 20 the successor gets all messages, and on day 31 its successor gets 0.
Reason: The plan for this fix requires that a log whose newest clock is a period off is copied. The old purpose (a future clock must not pass copies on for ever) is the second assertion. The old name would be false.
### RetainedArchiveTest.repeatsAgeCheckAfterStoreFailures (patch 3)
The assertion "not recruited" moved from "reads fail" to "the opening fails": the age check reads no message any more.

## g5 (old versions: `git show 1b9b77fd:PATH`)
- HistoryFetchTest.fetchesMerge*AfterLoweredSince* (3) -> holdsMerge*: inverted as ordered. Old: merge delivered without its side branch. New: held, then delivered after the branch or forget-backlog.
- HistoryFetchTest.fetchesNoPrunedMessageAgainIfOneOfThreeHoldersCannotReadIt -> ...IfOneHolderCannotReadIt: the same case plus three.
- FloorReasonTest.fetchesUntimedHistoryAfterSuccessorsOnlyIfUnexpiredOnHolder -> ...AsBackfill. Old: 2 held if Answer.isExpired, else 5. New: 2 streamed and 3 backfill in all cases; isExpired is deleted as ordered.
- FloorOrderTest.ordersMessagesOfAnEarlierRelease...: old (expected failure) wrote the floors into the store; new fetches from a real holder with since, and asserts the same order. Fails without the FloorServer change. The old scenario (floors already stored) still misorders: README row.
- PrunedPrefixTest.attachesForkWhosePrunedPrefix...(wasHeld=false): old [100]; new [1..8, 100], as no successor was delivered (decision 5).
- PrunedPrefixTest.showsDeferredGapAfterPrunedMessagesHaveReachedFloor -> showsNo...: old 1-3, gap, 11, 12; new 1..12 without a gap. readPostIds there now omits BACKFILL, as a default stream does.
- FakeLog: isEnded -> isBackfill, modelling the store; getPostIds omits backfill.
- Histories model: removed the exemptions wasPeriodExtended and "pruned history has channel order only". Added: `undelivered`/`held_back` excuse a post that may be pruned AND whose successor that reader has delivered; pages must still have it.

Old versions: `git show 7e4c3d53:PATH`.
- RevocationTest.newDeviceFetchesThousands...: limit 5000*72*1.1 -> 5000*80*1.1. The ordered id adds 8 bytes; the factor 1.1 is unchanged.
- RosterChangeTest.authorityAttestationCountsOnlyIfItPrecedesThatOfAMember: old: clock offset -1 h admits, +1 h excludes. New: same revocation id admits, another excludes, each against the wall-time order. Two neighboring tests lose their wait for the next millisecond.
- RevokedAdministratorTest.returningMemberAcceptsAnAdditionThatTheRevokingNodeLacked and scripts/bugs/access/revocation_splits_members.py: old (expected failure): accepted at once, which is undecidable. New: awaiting_administrator and a refused post, then the old assertions after an appointment and add-member. The script keeps the old path if the revoking node has the addition.
- RevokedAdministratorTest.formerAdministratorGrantsNoKeyInAPartition (expected failure; accepted limit) -> formerAdministratorGrantsKeysOnlyUntilThePartitionEnds, renamed because the old name is false: reads "secret" in the partition, not "later" after it.

## g8: replaced tests. Old and new versions: the diffs below. Reason for all: decision 6 refuses an unknown id, and every added member has a grant.
- PrivateKeyDurabilityTest#memberWithAnUnknownCredential..., UndecryptedGrantTest#lastRecipientWithoutLogWaits: assert the refusal, add by credential, and require the read after the creator (and the retired recipient) are gone. The second asserted "retire waits"; it now asserts that nothing is lost.
- Tests of a member without a grant keep their assertions, and add it as earlier releases did (addWithoutCredential): UndecryptedGrantTest (5), LostStoreKeyTest, PrivateRetirementTest#lastKeyHolderWaits..., PrivateKeyDurabilityTest (4), OfflineChannelFixture's synthetic ids. PrivateChannelTest#deviceStreamWaitsForTheKey... and operator/{lost_store_hides_private_key,retire_during_grant_delay,retire_unopened_grant} list it by appointment.
- WithheldKeyTest and two of KeyDistributionTest withhold the credential grant, which a correct author now signs.
- Random ids became enrolled credentials, with the same counts: private_key_quota (an external case), removed_member_evicted_grant, appointment_large_roster, interrupted_roster_skips_post, private_full_disk_*; key_arrival_has_no_event passes the device's credential.
- Stricter: private_saved_without_grant requires `saved`; random histories lose the exemption "without a key recipient"; PrivateChannelIT requires the refusal instead of a warning.
```diff
0a2c35c1 Give every member of a private channel a grant

diff --git a/baltic-node/src/test/java/io/balticrelay/node/FullDiskGrantTest.java b/baltic-node/src/test/java/io/balticrelay/node/FullDiskGrantTest.java
index a2e0725f..a09f59a6 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/FullDiskGrantTest.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/FullDiskGrantTest.java
@@ -87,7 +87,7 @@ final class FullDiskGrantTest extends OfflineChannelFixture {
                 Set.of(),
                 grants -> Set.of());
     new KeyPublisher(id, statements, creator.authenticator, crypto, wrapper)
-        .publishGrants(keyRing, keyRing.getHeads());
+        .publishGrants(keyRing, keyRing.getHeads(), List.of());
     return statements.getItems(0, -1);
   }
 }
diff --git a/baltic-node/src/test/java/io/balticrelay/node/KeyDistributionTest.java b/baltic-node/src/test/java/io/balticrelay/node/KeyDistributionTest.java
index b309d22d..a670b978 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/KeyDistributionTest.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/KeyDistributionTest.java
@@ -131,7 +131,10 @@ final class KeyDistributionTest extends OfflineChannelFixture {
 
   @Test
   void soleMemberGrantsToTheCredentialOfAPeerFromBeforeItsRestart() throws IOException {
+    // The fixture gives a stopped node no credential.
+    creator.stopNode(true);
     NodeEngine member = startEngine("member");
+    creator = startEngine("creator");
     assertThat(creator.identity.isTrusted(member.authenticator.getCredential())).isTrue();
     Membership.LinkStatus link = new Membership.LinkStatus(getId(member), "", false, List.of(), 1);
     awaitResult(creator.calls.runCall(() -> creator.events.onLinkUp(link)));
@@ -319,7 +322,7 @@ final class KeyDistributionTest extends OfflineChannelFixture {
     copyStatements(creator, reader, statement -> true);
     assertThat(getAccess(node)).isEqualTo(ChannelAccess.NOT_A_MEMBER);
     setMember(node.getId(), true);
-    copyStatements(creator, reader, statement -> true);
+    copyStatements(creator, reader, statement -> !KeyGrant.isForCredential(statement));
     assertThat(getAccess(node)).isEqualTo(ChannelAccess.AWAITING_KEY);
     copyStatements(reader, creator, statement -> true);
     waitUntil(() -> !findGrants(creator, reader).isEmpty());
@@ -405,7 +408,7 @@ final class KeyDistributionTest extends OfflineChannelFixture {
             statement.kind().equals(ChannelRoster.MEMBER_KIND)
                 || !creator.identity.getMemberId().equals(statement.getSignerId()));
     Post sealed = encryptPost(author);
-    copyStatements(author, creator, statement -> true);
+    copyStatements(author, creator, statement -> !KeyGrant.isForCredential(statement));
     appendPost(creator, author, channel, sealed);
     setMember(authorId, false);
     assertThat(creator.privateChannels.openPost(channel, authorId, sealed, 1))
diff --git a/baltic-node/src/test/java/io/balticrelay/node/OfflineChannelFixture.java b/baltic-node/src/test/java/io/balticrelay/node/OfflineChannelFixture.java
index 0fb1fe24..3cbad926 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/OfflineChannelFixture.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/OfflineChannelFixture.java
@@ -86,12 +86,25 @@ abstract class OfflineChannelFixture {
     awaitResult(new BalticNode(target).awaitMessageCount(name, 1));
   }
 
+  /** An id without a running node is added without a credential, as by an earlier release. */
   void setMember(MemberId member, boolean isMember) {
-    BalticNode node = new BalticNode(creator);
-    awaitResult(
-        isMember
-            ? node.addChannelMember(channel, member)
-            : node.removeChannelMember(channel, member));
+    setMember(creator, member, isMember);
+  }
+
+  void setMember(NodeEngine administrator, MemberId member, boolean isMember) {
+    BalticNode node = new BalticNode(administrator);
+    if (!isMember) {
+      awaitResult(node.removeChannelMember(channel, member));
+    } else if (engines.stream().anyMatch(engine -> getId(engine).equals(member))) {
+      awaitResult(node.addChannelMember(channel, member));
+    } else {
+      addWithoutCredential(administrator, member);
+    }
+  }
+
+  void addWithoutCredential(NodeEngine administrator, MemberId member) {
+    PrivateChannel target = getChannel(administrator);
+    awaitResult(administrator.calls.runCall(() -> target.signChange(member, true)));
   }
 
   /** Adds members that have published a public key and run no node. */
@@ -120,10 +133,28 @@ abstract class OfflineChannelFixture {
   NodeEngine startEngine(String name) throws IOException {
     NodeEngine engine =
         NodeEngine.startNode(new TestDeployment(directory).createBuilder(name).setOffline(true));
+    // A new device and the running ones know each other's credentials, as after a link.
+    if (engines.stream().noneMatch(other -> getId(other).equals(getId(engine)))) {
+      for (NodeEngine other : engines) {
+        storeCredential(other, engine);
+        storeCredential(engine, other);
+      }
+    }
     engines.add(engine);
     return engine;
   }
 
+  /** Does nothing if {@code target} has stopped. */
+  private static void storeCredential(NodeEngine target, NodeEngine peer) {
+    Runnable task =
+        () -> {
+          if (target.identity.isTrusted(peer.identity.getCredential())) {
+            StoredCredentials.storeCredential(target, getId(peer));
+          }
+        };
+    awaitResult(target.calls.runCall(task).exceptionally(closed -> null));
+  }
+
   NodeEngine startMember(String name) throws IOException {
     NodeEngine engine = startEngine(name);
     awaitResult(new BalticNode(engine).followChannel(channel));
diff --git a/baltic-node/src/test/java/io/balticrelay/node/PrivateChannelTest.java b/baltic-node/src/test/java/io/balticrelay/node/PrivateChannelTest.java
index a52bacb6..908ae929 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/PrivateChannelTest.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/PrivateChannelTest.java
@@ -220,7 +220,13 @@ final class PrivateChannelTest {
     deployment.createBuilder("member");
     MemberId memberId =
         DeviceIdentity.loadIdentity(deployment.getDataDirectory("member")).getMemberId();
-    awaitResult(creator.addChannelMember(channel, memberId));
+    // An appointment lists the member without its credential, so it has no grant.
+    ChannelMembers roster =
+        new ChannelMembers(creator.getId(), List.of(creator.getId(), memberId), List.of(), 1, 0);
+    awaitResult(
+        creator.applyAppointment(
+            channel,
+            Appointments.signAppointment(Authority.fromSeed(1), channel, creator.getId(), roster)));
     BalticNode keyHolder = startMember("key-holder");
     saveText(creator, "private");
     awaitResult(creator.postMessage(CHANNEL, encodeText("open")).saved());
@@ -308,7 +314,7 @@ final class PrivateChannelTest {
             Appointments.signAppointment(
                 Authority.fromSeed(1), channel, successor.getId(), roster)));
     awaitResult(successor.removeChannelMember(channel, creator.getId()));
-    awaitResult(creator.addChannelMember(channel, unconfirmed.getId()));
+    awaitResult(creator.addChannelMember(channel, unconfirmed.getCredential()));
     awaitResult(creator.removeChannelMember(channel, successor.getId()));
     awaitResult(creator.connect());
     BalticNode added = startFollower("added");
diff --git a/baltic-node/src/test/java/io/balticrelay/node/RosterChangeTest.java b/baltic-node/src/test/java/io/balticrelay/node/RosterChangeTest.java
index 3f850da9..4a71fd20 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/RosterChangeTest.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/RosterChangeTest.java
@@ -610,7 +610,7 @@ final class RosterChangeTest extends OfflineChannelFixture {
     appointAdministrator(successor, successor);
     setMember(OTHER_ID, false);
     addStatements(successor, List.of(copyChange(creator, OTHER_ID, FUTURE_VERSION)));
-    awaitResult(new BalticNode(successor).addChannelMember(channel, OTHER_ID));
+    setMember(successor, OTHER_ID, true);
 
     appointAdministrator(successor, creator);
 
diff --git a/baltic-node/src/test/java/io/balticrelay/node/WithheldKeyTest.java b/baltic-node/src/test/java/io/balticrelay/node/WithheldKeyTest.java
index 6b2b4615..4561b5dc 100644
--- a/baltic-node/src/test/java/io/balticrelay/node/WithheldKeyTest.java
+++ b/baltic-node/src/test/java/io/balticrelay/node/WithheldKeyTest.java
@@ -24,8 +24,8 @@ final class WithheldKeyTest extends OfflineChannelFixture {
   void deliverPosts() throws IOException {
     keyOwner = startMember("owner");
     NodeEngine absent = startMember("absent");
-    // Without the creator's epoch and public key, the owner creates an epoch and cannot grant it.
-    // Another member's public key keeps it from granting the key to the creator's credential.
+    // Without the creator's epoch and public key, the owner creates an epoch and grants it only to
+    // the creator's credential. It withholds that grant.
     copyStatements(
         creator,
         keyOwner,
@@ -33,7 +33,7 @@ final class WithheldKeyTest extends OfflineChannelFixture {
             statement.kind().equals(ChannelRoster.MEMBER_KIND)
                 || getId(absent).equals(statement.getSignerId()));
     unreadablePost = encryptPost(keyOwner);
-    copyAllStatements(keyOwner, creator);
+    copyStatements(keyOwner, creator, statement -> !KeyGrant.isForCredential(statement));
     assertThat(isReadable(creator, keyOwner, unreadablePost)).isFalse();
     appendPost(creator, keyOwner, channel, unreadablePost);
 
diff --git a/baltic-testbed/src/test/java/io/balticrelay/node/VirtualNode.java b/baltic-testbed/src/test/java/io/balticrelay/node/VirtualNode.java
index 48b41998..4aa559be 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/node/VirtualNode.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/node/VirtualNode.java
@@ -117,6 +117,12 @@ public final class VirtualNode {
         });
   }
 
+  /** Adds {@code member} as an earlier release did, without publishing its credential. */
+  public CompletableFuture<Void> addWithoutCredential(String channel, MemberId member) {
+    return engine.calls.runCall(
+        () -> engine.privateChannels.getChannel(channel).signChange(member, true));
+  }
+
   public void closeNode() {
     threads.runClosingCall(node::close);
   }
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Device.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Device.java
index 334fe888..f3c17bb3 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Device.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Device.java
@@ -6,6 +6,7 @@ import io.balticrelay.node.NodeBuilder;
 import io.balticrelay.node.NodeListener;
 import io.balticrelay.node.VirtualNode;
 import io.balticrelay.node.identity.DeviceIdentity;
+import io.balticrelay.protocol.identity.Credential;
 import io.balticrelay.protocol.identity.DeviceClass;
 import io.balticrelay.protocol.identity.MemberId;
 import io.balticrelay.protocol.membership.MembershipConfig.Reachability;
@@ -38,6 +39,7 @@ final class Device {
 
   final int index;
   final MemberId id;
+  final Credential credential;
   final Host host;
   final Path directory;
   final Application application;
@@ -76,6 +78,7 @@ final class Device {
             isContact() || world.drawChance(0.6) ? DeviceClass.LAPTOP : DeviceClass.PHONE);
     identity.saveIdentity(directory);
     id = identity.getMemberId();
+    credential = identity.getCredential();
     loop = world.engine.createLoop(toString());
     NatType natType = world.drawChance(0.15) ? NatType.SYMMETRIC : NatType.CONE;
     host =
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/LostStoreKeyTest.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/LostStoreKeyTest.java
index 45539b3f..79225f97 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/LostStoreKeyTest.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/LostStoreKeyTest.java
@@ -102,7 +102,7 @@ class LostStoreKeyTest {
   }
 
   private void addReaderAndEraseCreatorStore() throws IOException {
-    world.awaitResult(creator.getNode().addChannelMember(channel, reader.id));
+    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, reader.id));
     world.runFor(SETTLE_MILLIS);
     world.awaitResult(creator.getNode().unfollowChannel(channel));
     creator.closeProcess();
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Operations.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Operations.java
index a56864b6..af0b7eab 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Operations.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/Operations.java
@@ -257,7 +257,8 @@ final class Operations {
     if (isMember) {
       following.wasAddedAgain = following.wasRemoved;
       following.wasAdded = true;
-      world.awaitResult(channel.administrator.getNode().addChannelMember(channel.name, device.id));
+      world.awaitResult(
+          channel.administrator.getNode().addChannelMember(channel.name, device.credential));
     } else {
       world.awaitResult(
           channel.administrator.getNode().removeChannelMember(channel.name, device.id));
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/UndecryptedGrantTest.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/UndecryptedGrantTest.java
index 9de370d4..fa666a4c 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/UndecryptedGrantTest.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/UndecryptedGrantTest.java
@@ -1,10 +1,11 @@
 package io.balticrelay.testbed.histories;
 
 import static org.assertj.core.api.Assertions.assertThat;
+import static org.assertj.core.api.Assertions.assertThatThrownBy;
 
+import io.balticrelay.node.BalticException;
 import io.balticrelay.node.Cursor;
 import io.balticrelay.node.Subscription;
-import io.balticrelay.testing.ExpectedFailure;
 import java.io.IOException;
 import java.nio.file.Path;
 import java.util.Random;
@@ -27,7 +28,7 @@ class UndecryptedGrantTest {
   private Device recipient;
   private Device replacement;
 
-  /** Has never been online, so it gets no grant for its credential. */
+  /** Has never been online, so no other device has its credential. */
   private Device newcomer;
 
   private String channel;
@@ -58,7 +59,7 @@ class UndecryptedGrantTest {
   @ParameterizedTest
   @ValueSource(booleans = {false, true})
   void lastRecipientWaitsUntilItHasGrantedTheKey(boolean isRestarted) throws IOException {
-    addMember(newcomer);
+    addNewcomerWithoutCredential();
     creator.killProcess();
     if (isRestarted) {
       recipient.closeProcess();
@@ -80,7 +81,7 @@ class UndecryptedGrantTest {
 
   @Test
   void confirmsWhileCreatorIsHolder() {
-    addMember(newcomer);
+    addNewcomerWithoutCredential();
 
     startRetirement();
 
@@ -90,7 +91,7 @@ class UndecryptedGrantTest {
   @Test
   void confirmsIfEveryRemainingMemberHasGrant() throws IOException {
     addMember(world.devices.get(0)); // The creator knows the credential of each holder.
-    addMember(newcomer);
+    addNewcomerWithoutCredential();
     removeMember(newcomer);
     creator.killProcess();
 
@@ -101,7 +102,7 @@ class UndecryptedGrantTest {
 
   @Test
   void confirmsIfOtherMemberHasGrantOfLaterEpoch() throws IOException {
-    addMember(newcomer);
+    addNewcomerWithoutCredential();
     newcomer.bringOnline();
     followChannel(newcomer);
     addMember(world.devices.get(0));
@@ -120,7 +121,7 @@ class UndecryptedGrantTest {
 
   @Test
   void confirmsAfterOwnRemoval() throws IOException {
-    addMember(newcomer);
+    addNewcomerWithoutCredential();
     removeMember(recipient);
     creator.killProcess();
 
@@ -129,15 +130,16 @@ class UndecryptedGrantTest {
     assertThat(isConfirmed()).isTrue();
   }
 
+  /** A device without the log does not know of its grant, so it must not have the only one. */
   @Test
-  @ExpectedFailure("a device without the channel's log does not know that it has the only grant")
   void lastRecipientWithoutLogWaits() throws IOException {
     Device device = new Device(world, world.devices.size());
     world.devices.add(device);
     device.bringOnline();
     world.runFor(SETTLE_MILLIS);
     addMember(device);
-    addMember(newcomer);
+    assertThatThrownBy(() -> addMember(newcomer)).isInstanceOf(BalticException.class);
+    world.awaitResult(creator.getNode().addChannelMember(channel, newcomer.credential));
     removeMember(recipient);
     recipient = device;
     world.awaitResult(recipient.getNode().startRetirement());
@@ -145,7 +147,18 @@ class UndecryptedGrantTest {
     creator.killProcess();
     world.runFor(SETTLE_MILLIS);
 
-    assertThat(isConfirmed()).isFalse();
+    recipient.killProcess();
+    newcomer.bringOnline();
+    followChannel(newcomer);
+
+    try (Subscription stream = newcomer.getNode().subscribe(channel, Cursor.START)) {
+      assertThat(world.awaitResult(stream.readAvailable())).hasSize(1);
+    }
+  }
+
+  private void addNewcomerWithoutCredential() {
+    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, newcomer.id));
+    world.runFor(SETTLE_MILLIS);
   }
 
   private boolean isConfirmed() {
bd203d75 Add members with credentials in the tests and scripts

diff --git a/baltic-cli/src/test/java/io/balticrelay/cli/PrivateChannelIT.java b/baltic-cli/src/test/java/io/balticrelay/cli/PrivateChannelIT.java
index d4aedcbf..65780e9f 100644
--- a/baltic-cli/src/test/java/io/balticrelay/cli/PrivateChannelIT.java
+++ b/baltic-cli/src/test/java/io/balticrelay/cli/PrivateChannelIT.java
@@ -116,9 +116,46 @@ class PrivateChannelIT {
               fleet
                   .runCommand("channel", "add-member", channel, unknownId, "--data", "phone2")
                   .error())
-          .contains("no device with id " + unknownId);
+          .contains("no member in reach has the credential of " + unknownId, "409");
+      fleet.enrollDevice("spare");
+      JsonNode spare =
+          parseJson(fleet.runSuccessfully("device", "credential", "--data", "spare", "--json"));
+      String spareId = spare.path("id").asText();
+      String credentialOption = "--credential=" + spare.path("credential").asText();
+      assertThat(
+              fleet
+                  .runCommand(
+                      "channel",
+                      "add-member",
+                      channel,
+                      unknownId,
+                      "--data",
+                      "phone2",
+                      credentialOption)
+                  .exitCode())
+          .isEqualTo(2);
+      fleet.runSuccessfully(
+          "channel", "add-member", channel, spareId, "--data", "phone2", "--deployment=authority");
+      assertThat(
+              parseJson(
+                      fleet.runSuccessfully(
+                          "channel",
+                          "remove-member",
+                          channel,
+                          spareId,
+                          "--data",
+                          "phone2",
+                          "--json"))
+                  .path("keyDisclosed")
+                  .asBoolean())
+          .isTrue();
+      fleet.runSuccessfully(
+          "channel", "add-member", channel, spareId, "--data", "phone2", credentialOption);
+      assertThat(restarted.client().sendRequest("GET", "/v1/credential").body())
+          .contains(fleet.runSuccessfully("device", "credential", "--data", "phone2").strip());
       assertThat(fleet.runSuccessfully("channel", "list", "--data", "phone2"))
-          .contains(channel + "  administrator " + member.id(), "(Anna)", unknownId + " (has not");
+          .contains(channel + "  administrator " + member.id(), "(Anna)", spareId + " (has not")
+          .doesNotContain(unknownId);
     }
     try (Stream<Path> paths = Files.walk(directory)) {
       for (Path file : paths.filter(Files::isRegularFile).toList()) {
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/MemberGrantTest.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/MemberGrantTest.java
index 83a0a418..be296a97 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/MemberGrantTest.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/MemberGrantTest.java
@@ -5,8 +5,12 @@ import static org.assertj.core.api.Assertions.assertThatThrownBy;
 
 import io.balticrelay.node.BalticException;
 import io.balticrelay.node.Cursor;
+import io.balticrelay.node.MemberRemoval;
 import io.balticrelay.node.PostReceipt;
 import io.balticrelay.node.Subscription;
+import io.balticrelay.node.identity.Authority;
+import io.balticrelay.protocol.identity.Credential;
+import io.balticrelay.protocol.identity.DeviceClass;
 import io.balticrelay.protocol.identity.MemberId;
 import io.balticrelay.testbed.fleet.FileTrees;
 import java.io.IOException;
@@ -156,6 +160,62 @@ class MemberGrantTest {
     assertThat(getMembers()).containsExactly(creator.id);
   }
 
+  @Test
+  void refusesACredentialOfAnotherDeployment() {
+    Credential foreign = Authority.fromSeed(-1).enrollDevice(DeviceClass.PHONE).getCredential();
+
+    assertThatThrownBy(
+            () -> world.awaitResult(creator.getNode().addChannelMember(channel, foreign)))
+        .hasMessageContaining("has not signed");
+    assertThat(getMembers()).containsExactly(creator.id);
+  }
+
+  /** The recipient cannot tell a late removal from the loss of the creator. */
+  @ParameterizedTest
+  @ValueSource(booleans = {false, true})
+  void lateRemovalReportsTheDisclosure(boolean isRestarted) {
+    saveText(creator, "first");
+    followAndReadTexts(member);
+    creator.setDisconnected(true);
+    addMember(member);
+    creator.setDisconnected(false);
+    world.runFor(5_000);
+    creator.setDisconnected(true);
+    if (isRestarted) {
+      creator.closeProcess();
+      creator.startProcess(true);
+    }
+
+    assertThat(removeMember(member).isKeyDisclosed()).isTrue();
+    assertThat(removeMember(member).isKeyDisclosed()).as("a retry").isTrue();
+    assertThat(followAndReadTexts(member)).containsExactly("first");
+  }
+
+  @Test
+  void additionThatIsUndoneOfflineReportsNoDisclosure() {
+    saveText(creator, "first");
+    creator.setDisconnected(true);
+    world.awaitResult(creator.getNode().addChannelMember(channel, phone.credential));
+
+    assertThat(removeMember(phone).isKeyDisclosed()).isFalse();
+    creator.setDisconnected(false);
+    assertThat(followAndReadTexts(phone)).isEmpty();
+    assertThat(removeMember(phone).isKeyDisclosed()).as("a retry").isFalse();
+    addMember(phone);
+    assertThat(removeMember(phone).isKeyDisclosed()).isTrue();
+  }
+
+  @Test
+  void removalBeforeTheFirstKeyReportsNoDisclosure() {
+    addMember(member);
+
+    assertThat(removeMember(member).isKeyDisclosed()).isFalse();
+  }
+
+  private MemberRemoval removeMember(Device device) {
+    return world.awaitResult(creator.getNode().removeChannelMember(channel, device.id));
+  }
+
   private Device enrollDevice() throws IOException {
     Device device = new Device(world, world.devices.size());
     world.devices.add(device);
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateKeyDurabilityTest.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateKeyDurabilityTest.java
index bfaf7e1a..02b92b94 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateKeyDurabilityTest.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateKeyDurabilityTest.java
@@ -37,7 +37,7 @@ class PrivateKeyDurabilityTest extends PrivateChannelFixture {
   void streamWaitsForTheKeyOfAFormerMemberThatIsOffline() throws IOException {
     member = enrollOfflineDevice();
     saveText(creator, "first");
-    addMember(member);
+    addWithoutCredential(member);
     creator.setDisconnected(true);
     member.bringOnline();
     followChannel(member);
@@ -59,11 +59,13 @@ class PrivateKeyDurabilityTest extends PrivateChannelFixture {
 
   @Test
   void postIsSavedOnlyOnceAnotherMemberCanGetItsKey() throws IOException {
-    addMember(member);
+    member = enrollOfflineDevice();
+    addWithoutCredential(member);
     PostReceipt receipt = postText(creator, "first");
     world.runFor(SETTLE_MILLIS);
     assertThat(receipt.saved()).isNotDone();
 
+    member.bringOnline();
     world.awaitResult(member.getNode().followChannel(channel));
     world.awaitResult(receipt.saved());
     creator.killProcess();
@@ -100,11 +102,12 @@ class PrivateKeyDurabilityTest extends PrivateChannelFixture {
   }
 
   @Test
-  @ExpectedFailure("no key can be encrypted for a device whose credential no carrier has")
   void memberWithAnUnknownCredentialReadsASoleMembersPost() throws IOException {
     member = enrollOfflineDevice();
     saveText(creator, "first");
-    addMember(member);
+    assertThatThrownBy(() -> addMember(member)).isInstanceOf(BalticException.class);
+    world.awaitResult(creator.getNode().addChannelMember(channel, member.credential));
+    world.runFor(SETTLE_MILLIS);
     creator.killProcess();
     member.bringOnline();
     followChannel(member);
@@ -371,18 +374,20 @@ class PrivateKeyDurabilityTest extends PrivateChannelFixture {
   void formerFollowerWithoutALinkGrantsToEachNewMember() throws IOException {
     for (int index = DEVICE_COUNT; index < LARGE_DEVICE_COUNT; index++) {
       world.devices.add(new Device(world, index));
-      world.devices.get(index).bringOnline();
     }
+    world.devices.subList(DEVICE_COUNT, LARGE_DEVICE_COUNT - 4).forEach(Device::bringOnline);
     List<Device> newcomers = world.devices.subList(LARGE_DEVICE_COUNT - 4, LARGE_DEVICE_COUNT);
     addMember(member);
     followChannel(member);
-    newcomers.forEach(this::addMember);
+    newcomers.forEach(this::addWithoutCredential);
     saveText(creator, "first");
     member.closeProcess();
     world.awaitResult(creator.getNode().unfollowChannel(channel));
     world.runFor(SETTLE_MILLIS);
 
     for (Device device : newcomers) {
+      device.bringOnline();
+      world.runFor(SETTLE_MILLIS);
       followChannel(device);
       assertThat(readTexts(device)).as(device.toString()).containsExactly("first");
       device.closeProcess();
@@ -619,6 +624,11 @@ class PrivateKeyDurabilityTest extends PrivateChannelFixture {
     assertThat(readTexts(creator)).containsExactly("first");
   }
 
+  private void addWithoutCredential(Device device) {
+    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, device.id));
+    world.runFor(SETTLE_MILLIS);
+  }
+
   private void appendFirstPost(Device target, Device author, Post post) {
     world.awaitResult(
         target.getVirtualNode().appendFirstPost(channel, author.getVirtualNode(), post));
@@ -660,16 +670,18 @@ class PrivateKeyDurabilityTest extends PrivateChannelFixture {
   }
 
   @Test
-  void memberThatHasUnfollowedStillGrantsItsKeys() {
+  void memberThatHasUnfollowedStillGrantsItsKeys() throws IOException {
+    newcomer = enrollOfflineDevice();
     addMember(member);
     followChannel(member);
     saveText(creator, "first");
-    addMember(newcomer);
+    addWithoutCredential(newcomer);
     creator.closeProcess();
     world.awaitResult(member.getNode().unfollowChannel(channel));
     member.closeProcess();
     member.bringOnline();
 
+    newcomer.bringOnline();
     followChannel(newcomer);
 
     assertThat(readTexts(newcomer)).containsExactly("first");
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateRetirementTest.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateRetirementTest.java
index a575937e..67b16075 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateRetirementTest.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/PrivateRetirementTest.java
@@ -27,7 +27,7 @@ class PrivateRetirementTest {
 
   @BeforeEach
   void createChannel(@TempDir Path directory) throws IOException {
-    world = new World(new Random(1), DEVICE_COUNT, directory, null);
+    world = new World(new Random(1), DEVICE_COUNT + 1, directory, null);
     for (int index = 0; index < DEVICE_COUNT; index++) {
       world.devices.add(new Device(world, index));
     }
@@ -51,7 +51,9 @@ class PrivateRetirementTest {
   @ParameterizedTest
   @ValueSource(booleans = {false, true})
   void lastKeyHolderWaitsForMemberThatHasNotFollowed(boolean isUnfollowed) throws IOException {
-    addMember(newcomer);
+    newcomer = new Device(world, DEVICE_COUNT);
+    world.devices.add(newcomer);
+    world.awaitResult(creator.getVirtualNode().addWithoutCredential(channel, newcomer.id));
     world.runFor(SETTLE_MILLIS);
     assertThat(isConfirmed(creator)).isTrue();
     retireDevice(member);
@@ -65,6 +67,7 @@ class PrivateRetirementTest {
     world.runFor(SETTLE_MILLIS);
     assertThat(isConfirmed(creator)).isFalse();
 
+    newcomer.bringOnline();
     world.awaitResult(newcomer.getNode().followChannel(channel));
     retireDevice(creator);
 
diff --git a/scripts/bugs/access/access_support.py b/scripts/bugs/access/access_support.py
index 50ea4434..cdbe2991 100644
--- a/scripts/bugs/access/access_support.py
+++ b/scripts/bugs/access/access_support.py
@@ -144,7 +144,15 @@ def fill_volume(mount_point: Path) -> Path:
     return path
 
 
-def add_unused_members(administrator: LabNode, channel: str, member_count: int) -> None:
-    """Adds member_count ids that never follow. About 10 additions fill one 4 KiB block of a carrier's state file."""
-    for _ in range(member_count):
-        administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{os.urandom(8).hex()}")
+def enroll_unused_devices(lab: Lab, device_count: int) -> dict[str, str]:
+    """Enrolls device_count devices that never run, and returns their credentials by member id."""
+    library_directory = Path(os.environ.get("BALTIC_LIB") or lab.launcher.resolve().parent.parent / "lib")
+    command = ["java", f"-Djava.library.path={library_directory / 'native'}", "-cp", str(library_directory / "baltic.jar")]
+    command += [str(Path(__file__).with_name("EnrollDevices.java")), str(lab.directory / "authority"), str(device_count)]
+    return dict(line.split() for line in subprocess.check_output(command, text=True).splitlines())
+
+
+def add_unused_members(lab: Lab, administrator: LabNode, channel: str, member_count: int) -> None:
+    """Adds member_count devices that never follow. At most 10 additions fill one 4 KiB block of a carrier's state file."""
+    for member_id, credential in enroll_unused_devices(lab, member_count).items():
+        administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{member_id}?credential={credential}")
diff --git a/scripts/bugs/access/appointment_large_roster.py b/scripts/bugs/access/appointment_large_roster.py
index 168cff5a..f39bff85 100755
--- a/scripts/bugs/access/appointment_large_roster.py
+++ b/scripts/bugs/access/appointment_large_roster.py
@@ -10,11 +10,10 @@ Cause: ChannelRoster.encodeRoster puts 9 bytes for every present and former memb
 Fix: Let an appointment name the last accepted version of the earlier administrator instead of copying the roster.
 """
 
-import os
 import sys
 from concurrent.futures import ThreadPoolExecutor
 
-from access_support import add_devices, require_promise, run_bug, run_with_authority
+from access_support import add_devices, enroll_unused_devices, require_promise, run_bug, run_with_authority
 from audit_client import create_private_channel, get_channel_path, get_roster
 from netlab import IS_CONTROL, start_connected
 
@@ -28,13 +27,14 @@ def run_appointment_large_roster(lab) -> str:
     channel = create_private_channel(administrator, "hr", [successor])
     successor.stop_process()
 
-    def add_and_remove_member(_: int) -> None:
-        path = f"{get_channel_path(channel)}/members/{os.urandom(8).hex()}"
-        administrator.call_api("PUT", path)
+    def add_and_remove_member(member_id: str, credential: str) -> None:
+        path = f"{get_channel_path(channel)}/members/{member_id}"
+        administrator.call_api("PUT", f"{path}?credential={credential}")
         administrator.call_api("DELETE", path)
 
+    credentials = enroll_unused_devices(lab, FORMER_MEMBER_COUNT)
     with ThreadPoolExecutor(16) as executor:
-        list(executor.map(add_and_remove_member, range(FORMER_MEMBER_COUNT)))
+        list(executor.map(add_and_remove_member, credentials.keys(), credentials.values()))
     result = run_with_authority(lab, administrator, "channel", "set-administrator", channel, successor.id)
     roster = get_roster(administrator, channel)
     summary = f"with {len(roster['formerMembers'])} former members, set-administrator exited with code {result.returncode}: {result.stdout[:150]}"
diff --git a/scripts/bugs/access/interrupted_roster_skips_post.py b/scripts/bugs/access/interrupted_roster_skips_post.py
index 4ea8a3d6..1bfba2ef 100644
--- a/scripts/bugs/access/interrupted_roster_skips_post.py
+++ b/scripts/bugs/access/interrupted_roster_skips_post.py
@@ -16,12 +16,13 @@ Fix: skip only messages that had arrived before a completed comparison of statem
 import contextlib
 import http.client
 import json
-import os
 import sys
 import threading
 import time
 
-from access_support import add_devices, describe_channel, require_promise, run_bug, set_online, wait_for_texts, wait_until_confirmed
+from access_support import (
+    add_devices, describe_channel, enroll_unused_devices, require_promise, run_bug, set_online, wait_for_texts, wait_until_confirmed,
+)
 from audit_client import (
     create_private_channel, decode_message, follow_channel, get_channel_path, get_progress, get_roster, post_text, read_texts,
     set_membership, wait_for_condition,
@@ -64,9 +65,9 @@ def run_interrupted_roster_skips_post(lab: Lab) -> str:
     wait_for_texts(reader, channel, ["before"])
     reader.set_online(False)
 
-    for _ in range(FORMER_MEMBER_COUNT):
-        path = f"{get_channel_path(channel)}/members/{os.urandom(8).hex()}"
-        administrator.call_api("PUT", path)
+    for member_id, credential in enroll_unused_devices(lab, FORMER_MEMBER_COUNT).items():
+        path = f"{get_channel_path(channel)}/members/{member_id}"
+        administrator.call_api("PUT", f"{path}?credential={credential}")
         administrator.call_api("DELETE", path)
     for author in authors:
         set_membership(administrator, channel, author, True)
diff --git a/scripts/bugs/access/private_full_disk_member_never_grants.py b/scripts/bugs/access/private_full_disk_member_never_grants.py
index a5719a66..877b4279 100755
--- a/scripts/bugs/access/private_full_disk_member_never_grants.py
+++ b/scripts/bugs/access/private_full_disk_member_never_grants.py
@@ -33,7 +33,7 @@ def run_private_full_disk_member_never_grants(lab) -> str:
     wait_for_condition(lambda: newcomer.id in get_roster(author, channel)["members"], "the addition has not spread")
     if not IS_CONTROL:
         fill_volume(mount_point)
-    add_unused_members(administrator, channel, 30)  # Uses up the last block of the author's state file.
+    add_unused_members(lab, administrator, channel, 30)  # Uses up the last block of the author's state file.
     administrator.stop_process()
 
     follow_channel(newcomer, channel)
diff --git a/scripts/bugs/access/private_full_disk_skips_post.py b/scripts/bugs/access/private_full_disk_skips_post.py
index a69da369..1fc22bb1 100755
--- a/scripts/bugs/access/private_full_disk_skips_post.py
+++ b/scripts/bugs/access/private_full_disk_skips_post.py
@@ -34,7 +34,7 @@ def run_private_full_disk_skips_post(lab) -> str:
     post_text(administrator, channel, "first")
     wait_for_texts(reader, channel, ["first"])
     filler_path = None if IS_CONTROL else fill_volume(mount_point)
-    add_unused_members(administrator, channel, 30)  # Uses up the last block of the reader's state file.
+    add_unused_members(lab, administrator, channel, 30)  # Uses up the last block of the reader's state file.
     create_private_channel(administrator, "hr", [newcomer])
     wait_for_texts(newcomer, channel, ["first"])
     if filler_path:
diff --git a/scripts/bugs/access/private_full_disk_stale_key.py b/scripts/bugs/access/private_full_disk_stale_key.py
index e38d4de5..9fceb9c5 100755
--- a/scripts/bugs/access/private_full_disk_stale_key.py
+++ b/scripts/bugs/access/private_full_disk_stale_key.py
@@ -33,7 +33,7 @@ def run_private_full_disk_stale_key(lab) -> str:
     post_text(author, channel, "first")
     wait_for_texts(removed, channel, ["first"])
     filler_path = None if IS_CONTROL else fill_volume(mount_point)
-    add_unused_members(administrator, channel, 30)  # Uses up the last block of the author's state file.
+    add_unused_members(lab, administrator, channel, 30)  # Uses up the last block of the author's state file.
     author.set_online(False)
     set_membership(administrator, channel, removed, False)
     wait_for_condition(lambda: get_progress(removed, channel)["access"] == "removed", "the removal has not spread")
diff --git a/scripts/bugs/access/private_saved_without_grant.py b/scripts/bugs/access/private_saved_without_grant.py
index dd03c1d4..d35c6427 100755
--- a/scripts/bugs/access/private_saved_without_grant.py
+++ b/scripts/bugs/access/private_saved_without_grant.py
@@ -18,7 +18,6 @@ import sys
 
 from access_support import READ_TIMEOUT_S, add_devices, describe_channel, poll_condition, require_promise, run_bug, send_post, wait_until_confirmed
 from audit_client import create_private_channel, follow_channel, read_texts, set_membership, wait_for_count
-from cluster import require_condition
 from netlab import IS_CONTROL, start_connected
 
 
@@ -32,9 +31,7 @@ def run_private_saved_without_grant(lab) -> str:
         wait_until_confirmed(administrator, channel, [member])
     member.set_online(False)
     response = send_post(administrator, channel, "first")
-    if response.status != 200:
-        require_condition(not IS_CONTROL, f"the post returned {response.status}")
-        return f"the post is not reported as saved: status {response.status}"
+    require_promise(response.status == 200, f"the post to an offline member is not saved: status {response.status}")
     holder_count = len(json.loads(response.body)["holders"])
     administrator.kill_process()
 
diff --git a/scripts/bugs/access/removed_member_evicted_grant.py b/scripts/bugs/access/removed_member_evicted_grant.py
index 5f677b4a..042e28fe 100755
--- a/scripts/bugs/access/removed_member_evicted_grant.py
+++ b/scripts/bugs/access/removed_member_evicted_grant.py
@@ -11,10 +11,11 @@ Cause: StatementSet evicts a signer's oldest grants at 256 KiB, and a removed me
 Fix: Keep the device's own newest grants, which only its device key opens, in identity/private-channels/.
 """
 
-import os
 import sys
 
-from access_support import READ_TIMEOUT_S, add_devices, describe_channel, poll_condition, require_promise, run_bug, wait_for_texts
+from access_support import (
+    READ_TIMEOUT_S, add_devices, describe_channel, enroll_unused_devices, poll_condition, require_promise, run_bug, wait_for_texts,
+)
 from audit_client import create_private_channel, get_channel_path, post_text, read_history, set_membership, wait_for_count
 from netlab import IS_CONTROL, start_connected
 
@@ -30,9 +31,9 @@ def run_removed_member_evicted_grant(lab) -> str:
     post_text(administrator, channel, "first")
     wait_for_texts(removed, channel, ["first"])
     set_membership(administrator, channel, removed, False)
-    for index in range(ROTATION_COUNT):
-        path = f"{get_channel_path(channel)}/members/{os.urandom(8).hex()}"
-        administrator.call_api("PUT", path)
+    for index, (member_id, credential) in enumerate(enroll_unused_devices(lab, ROTATION_COUNT).items()):
+        path = f"{get_channel_path(channel)}/members/{member_id}"
+        administrator.call_api("PUT", f"{path}?credential={credential}")
         administrator.call_api("DELETE", path)
         post_text(administrator, channel, f"later-{index}")
     removed.stop_process()
e953eb85 Require private posts to be saved in random histories

diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/QuietPeriod.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/QuietPeriod.java
index ab01d9bb..b8a8706e 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/QuietPeriod.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/QuietPeriod.java
@@ -1,6 +1,5 @@
 package io.balticrelay.testbed.histories;
 
-import io.balticrelay.node.ChannelMembers;
 import io.balticrelay.node.ChannelProgress;
 import io.balticrelay.node.HistoryQuery;
 import io.balticrelay.node.NodeStatus;
@@ -243,29 +242,6 @@ final class QuietPeriod {
     }
   }
 
-  /** A post must not be saved while other members exist, and none of them can get its key. */
-  private boolean hasKeyRecipient(Device author, ModelChannel channel) {
-    List<Device> members =
-        world.devices.stream()
-            .filter(other -> other != author && !other.isRevoked)
-            .filter(other -> other.getFollowing(channel).isMember)
-            .toList();
-    return members.isEmpty()
-        || members.stream()
-            .anyMatch(
-                member ->
-                    member.getFollowing(channel).announcedMillis != ModelPost.NEVER
-                        || (onlineDevices.contains(member)
-                            && member.getFollowing(channel).isFetched()));
-  }
-
-  /** Returns whether {@code author} lists other members, and marks each of them as unconfirmed. */
-  private boolean lacksAllPublicKeys(Device author, ModelChannel channel) {
-    ChannelMembers roster = world.awaitResult(author.getNode().getChannelMembers(channel.name));
-    int otherCount = roster.members().size() - 1;
-    return otherCount > 0 && roster.unconfirmedMembers().size() == otherCount;
-  }
-
   private void checkSaved(Device device) {
     for (int index : device.store.unsavedPosts.stream().toArray()) {
       ModelPost post = world.posts.get(index);
@@ -283,12 +259,6 @@ final class QuietPeriod {
       if (!mayPost || candidateCount < Application.HOLDER_COUNT) {
         continue;
       }
-      if (post.channel.isPrivate()
-          && !hasKeyRecipient(device, post.channel)
-          && lacksAllPublicKeys(device, post.channel)) {
-        world.keyRecipientExcuseCount++;
-        continue;
-      }
       if (isAwaitingUnreachablePost(device, post.channel)) {
         blockedPosts.add(post);
       } else {
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistories.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistories.java
index c7c57de8..b1d887c2 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistories.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistories.java
@@ -59,14 +59,13 @@ final class RandomHistories {
       }
     }
     System.out.printf(
-        "%d of %d seeds pass: %d posts, %d saved, %d deliveries, %d pruned errors, %d excused as without a key recipient, %d until forget-backlog; seeds by violation: %s%n",
+        "%d of %d seeds pass: %d posts, %d saved, %d deliveries, %d pruned errors, %d excused until forget-backlog; seeds by violation: %s%n",
         results.stream().filter(result -> result.violations().isEmpty()).count(),
         seedCount,
         results.stream().mapToLong(RandomHistory.Result::postCount).sum(),
         results.stream().mapToLong(RandomHistory.Result::savedCount).sum(),
         results.stream().mapToLong(RandomHistory.Result::deliveryCount).sum(),
         results.stream().mapToLong(RandomHistory.Result::prunedErrorCount).sum(),
-        results.stream().mapToLong(RandomHistory.Result::keyRecipientExcuseCount).sum(),
         results.stream().mapToLong(RandomHistory.Result::forgottenBacklogExcuseCount).sum(),
         seedCounts);
     return seedCounts.isEmpty();
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistory.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistory.java
index 319b7bcf..246d441c 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistory.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/RandomHistory.java
@@ -35,7 +35,6 @@ final class RandomHistory {
       long savedCount,
       long deliveryCount,
       long prunedErrorCount,
-      long keyRecipientExcuseCount,
       long forgottenBacklogExcuseCount,
       Map<String, String> violations) {}
 
@@ -77,7 +76,6 @@ final class RandomHistory {
         world.posts.stream().filter(post -> post.savedMillis != ModelPost.NEVER).count(),
         world.deliveryCount,
         world.prunedErrorCount,
-        world.keyRecipientExcuseCount,
         world.forgottenBacklogExcuseCount,
         world.violations);
   }
diff --git a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/World.java b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/World.java
index a8d8c933..99687d8e 100644
--- a/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/World.java
+++ b/baltic-testbed/src/test/java/io/balticrelay/testbed/histories/World.java
@@ -48,7 +48,6 @@ final class World {
   long prunedErrorCount;
 
   /** The checks that have excused an unsaved private post, since no other member has followed. */
-  long keyRecipientExcuseCount;
 
   /** The unsaved posts for which an operator had to forget an unreachable predecessor. */
   long forgottenBacklogExcuseCount;
0ee20b14 Port the scripts that add a device which has never connected

diff --git a/scripts/bugs/clients/key_arrival_has_no_event.py b/scripts/bugs/clients/key_arrival_has_no_event.py
index 40586c00..d4b4248f 100755
--- a/scripts/bugs/clients/key_arrival_has_no_event.py
+++ b/scripts/bugs/clients/key_arrival_has_no_event.py
@@ -42,12 +42,12 @@ def run_scenario(cluster: Cluster) -> str:
     contact, administrator, other_member, _ = cluster.start_nodes([[CHANNEL]] * 4)
     device = enroll_device(cluster)
     device.start_process(offline=True)
+    credential = json.loads(device.call_api("GET", "/v1/credential").body)["credential"]
     device.stop_process()
     channel = CHANNEL
     if not IS_CONTROL:
         channel = json.loads(administrator.call_api("PUT", "/v1/private-channels/hr").body)["channel"]
-        administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{device.id}")
-        # A post is saved only once another member can get its key.
+        administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{device.id}?credential={credential}")
         administrator.call_api("PUT", f"{get_channel_path(channel)}/members/{other_member.id}")
         other_member.call_api("PUT", get_channel_path(channel))
     post_lines(administrator, [f"note {index}" for index in range(MESSAGE_COUNT)], channel)
diff --git a/scripts/bugs/operator/lost_store_hides_private_key.py b/scripts/bugs/operator/lost_store_hides_private_key.py
index 34b7d86f..1b1607f6 100644
--- a/scripts/bugs/operator/lost_store_hides_private_key.py
+++ b/scripts/bugs/operator/lost_store_hides_private_key.py
@@ -14,7 +14,8 @@ Fix: At a start, archive each channel that has a roster file, and restore its st
 import sys
 
 from audit_client import (
-    create_private_channel, follow_channel, get_channel_path, get_progress, get_roster, post_text, set_membership, wait_for_condition,
+    add_without_credential, create_private_channel,
+    follow_channel, get_channel_path, get_progress, get_roster, post_text, wait_for_condition,
 )
 from netlab import IS_CONTROL, Lab, start_connected, wait_until_connected
 from operator_support import poll_condition, require_promise, run_case, run_cli, try_read_texts
@@ -32,7 +33,7 @@ def run_scenario(lab: Lab) -> str:
     channel = create_private_channel(administrator, "leads", [])
     follow_channel(carrier, channel)
     post_text(administrator, channel, "first")
-    set_membership(administrator, channel, reader, True)
+    add_without_credential(lab, administrator, channel, reader)
     wait_for_condition(lambda: reader.id in get_roster(carrier, channel)["members"], "the addition has not spread")
     administrator.call_api("DELETE", get_channel_path(channel))
     administrator.stop_process()
diff --git a/scripts/bugs/operator/retire_during_grant_delay.py b/scripts/bugs/operator/retire_during_grant_delay.py
index 2c3a1c28..f65a3701 100644
--- a/scripts/bugs/operator/retire_during_grant_delay.py
+++ b/scripts/bugs/operator/retire_during_grant_delay.py
@@ -15,7 +15,8 @@ import sys
 import time
 
 from audit_client import (
-    create_private_channel, follow_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition, wait_for_count,
+    add_without_credential, create_private_channel,
+    follow_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition, wait_for_count,
 )
 from cluster import CATCH_UP_TIMEOUT_S
 from netlab import IS_CONTROL, Lab, start_connected
@@ -31,8 +32,8 @@ def run_scenario(lab: Lab) -> str:
     channel = create_private_channel(creator, "leads", [])
     follow_channel(carrier, channel)
     post_text(creator, channel, "first")
-    for member in (retiring_member, reader):
-        set_membership(creator, channel, member, True)
+    add_without_credential(lab, creator, channel, reader)
+    set_membership(creator, channel, retiring_member, True)
     wait_for_condition(lambda: reader.id in get_roster(carrier, channel)["members"], "the additions have not spread")
     time.sleep(2)
     creator.stop_process()
diff --git a/scripts/bugs/operator/retire_unopened_grant.py b/scripts/bugs/operator/retire_unopened_grant.py
index 12134a3c..f2501d6f 100644
--- a/scripts/bugs/operator/retire_unopened_grant.py
+++ b/scripts/bugs/operator/retire_unopened_grant.py
@@ -17,7 +17,8 @@ import sys
 import time
 
 from audit_client import (
-    create_private_channel, follow_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition,
+    add_without_credential, create_private_channel,
+    follow_channel, get_progress, get_roster, post_text, set_membership, wait_for_condition,
 )
 from cluster import CATCH_UP_TIMEOUT_S
 from netlab import IS_CONTROL, Lab, start_connected
@@ -33,8 +34,8 @@ def run_scenario(lab: Lab) -> str:
     channel = create_private_channel(creator, "leads", [])
     follow_channel(carrier, channel)
     post_text(creator, channel, "first")  # With four devices online, retiring_member is one of its holders.
-    for member in (retiring_member, reader):
-        set_membership(creator, channel, member, True)
+    add_without_credential(lab, creator, channel, reader)
+    set_membership(creator, channel, retiring_member, True)
     wait_for_condition(lambda: reader.id in get_roster(carrier, channel)["members"], "the additions have not spread")
     lab.add_contact("replacement", channels=()).start_process()
     time.sleep(2)
diff --git a/scripts/harness/audit_client.py b/scripts/harness/audit_client.py
index 55f8033d..0fc0dbbf 100644
--- a/scripts/harness/audit_client.py
+++ b/scripts/harness/audit_client.py
@@ -139,6 +139,12 @@ def set_membership(administrator: LabNode, channel: str, member: LabNode, is_mem
     administrator.call_api("PUT" if is_member else "DELETE", f"{get_channel_path(channel)}/members/{member.id}")
 
 
+def add_without_credential(lab: Lab, administrator: LabNode, channel: str, member: LabNode) -> None:
+    """Appoints member, and then administrator again. An appointment publishes no credential, so member gets no grant until it follows."""
+    for appointee in (member, administrator):
+        run_authority_command(lab, administrator, "channel", "set-administrator", channel, appointee.id)
+
+
 def get_roster(node: LabNode, channel: str) -> JsonObject:
     return json.loads(node.call_api("GET", f"{get_channel_path(channel)}/members").body)
 
--- cases/private_key_quota.py	2027-01-09 17:31:49.347004242 +0000
+++ scripts/bugs/access/private_key_quota.py	2027-01-09 18:56:02.968282990 +0000
@@ -1,50 +1,42 @@
 #!/usr/bin/env python3
-"""The administrator of a private channel adds a member, removes it and posts, 200 times. It then adds a live member.
+"""An administrator adds a device, removes it and posts, 200 times; the channel then refuses posts, or a new member cannot read its history.
 
-docs/private-channels.md allows about 2,000 grants for each member, and these rotations need none. Each post must be
-accepted, and the new member must read the whole history. --control makes 20 rotations.
+Kind: promise
+Trigger: plain use
+Got: Post 125 gets 409.
+Cause: Each epoch listed all removals, and exhausted its signer's quota of statements.
+Fix: An epoch links its parents' keys, and lists only new removals.
 """
 
-import json
-import os
 import sys
-from urllib.parse import quote
 
-from cluster import CATCH_UP_TIMEOUT_S, PendingError, require_condition, wait_until
-from netlab import IS_CONTROL, add_base_nodes, run_case, start_connected
+from access_support import add_devices, enroll_unused_devices, poll_condition, require_promise, run_bug
+from audit_client import create_private_channel, follow_channel, get_channel_path, get_roster, read_texts, set_membership
+from cluster import CATCH_UP_TIMEOUT_S
+from netlab import IS_CONTROL, start_connected
 
 ROTATION_COUNT = 20 if IS_CONTROL else 200
 
 
 def run_private_key_quota(lab) -> str:
-    administrator, member, *_ = nodes = add_base_nodes(lab)
-    start_connected(nodes)
-    name = json.loads(administrator.call_api("PUT", "/v1/private-channels/hr").body)["channel"]
-    channel = quote(name, safe="")
-    path = f"/v1/channels/{channel}"
-    post_count = 0
-    for _ in range(ROTATION_COUNT):
-        member_path = f"{path}/members/{os.urandom(8).hex()}"
-        administrator.call_api("PUT", member_path)
-        administrator.call_api("DELETE", member_path)
+    administrator, member, *_ = add_devices(lab, "administrator", "member", "holder0", "holder1")
+    start_connected(lab.nodes)
+    channel = create_private_channel(administrator, "hr", [])
+    path = get_channel_path(channel)
+    for index, (member_id, credential) in enumerate(enroll_unused_devices(lab, ROTATION_COUNT).items()):
+        administrator.call_api("PUT", f"{path}/members/{member_id}?credential={credential}")
+        administrator.call_api("DELETE", f"{path}/members/{member_id}")
         response = administrator.send_request("POST", f"{path}/messages", b"notice")
-        if response.status not in (200, 202):
-            print(f"post {post_count + 1} returned {response.status} {response.body!r}")
-            break
-        post_count += 1
-    administrator.call_api("PUT", f"{path}/members/{member.id}")
-    member.call_api("PUT", path)
-
-    def check_history() -> None:
-        read_count = len(member.read_stream(channel))
-        missing_key_count = json.loads(member.call_api("GET", f"{path}/members").body)["missingKeyCount"]
-        message = f"the new member reads {read_count} of {post_count} posts; missingKeyCount={missing_key_count}"
-        require_condition(read_count == post_count, message, PendingError)
-
-    wait_until(check_history, CATCH_UP_TIMEOUT_S)
-    require_condition(post_count == ROTATION_COUNT, f"post_count={post_count}, expected {ROTATION_COUNT}")
-    return f"the new member reads all {post_count} posts"
+        require_promise(response.status in (200, 202), f"post {index + 1} returned {response.status} {response.body!r}")
+    set_membership(administrator, channel, member, True)
+    follow_channel(member, channel)
+
+    is_complete = poll_condition(lambda: len(read_texts(member, channel)) == ROTATION_COUNT, CATCH_UP_TIMEOUT_S)
+    missing_key_count = get_roster(member, channel)["missingKeyCount"]
+    summary = f"the new member reads {len(read_texts(member, channel))} of {ROTATION_COUNT} posts; missingKeyCount={missing_key_count}"
+    require_promise(is_complete, summary)
+    return summary
 
 
 if __name__ == "__main__":
-    sys.exit(run_case(run_private_key_quota))
+    sys.exit(run_bug(run_private_key_quota))
```

## Lost saved messages, repairs, and holding times without an epoch

- **`RandomFaultTest`** required `caughtUp` of a reader whose evidence was of a saved message with no copy left. Promise 2 forbids that claim.
  A device may now be `behind` if `LostMessages` shows such a message among the ancestors of a head that it or a neighbor has held. After the 5 minutes it runs
  `forgetBacklog`, and every final assertion applies. *Saved* means that the author held the message outside its outbox, so it includes the messages that an author
  [recovered](../decisions/random-histories.md#disk-faults-and-appointments) and reports as saved. The condition holds for 63 of the 4,800 devices of seeds 0 to 599. Workload and seeds are unchanged.
- **`Application.checkState`** reported `forgotten_backlog` when a repair ended `behind` without a new offset (2000077100025, 2000039200043).
  It now records no new backlog in a channel that a step has damaged, until the fault's 30 s of recovery have passed. As the second reading of 7136bf4c
  required, this covers no transient read error, no other channel, and no backlog from before the fault.
- **`RestoredClockTest.countsDowntimeInStoreWithoutEpochs`** required the counting that shortened periods after a restore. Its successor requires that
  the messages outlast the earlier downtime, and are pruned one period after the first confirmation.

## `ChannelDirectoryTest.fullDirectoriesSettleNoFollowerBeforeItVisitsTheArchive`

Its 131,072 archives no longer fill a directory, which now splits. They get the leading byte of the followed channel's id, so that they fill its shard at any
shard count. The assertions and times are unchanged.

## `BeaconReplayTest`

Members no longer store expired roots, so no test can delete that record. The case in which 180 members lacked it is deleted. The one in which all lack it, formerly an
expected failure, keeps its restarts, times and assertion.

## `order/joint_join_claims_caught_up`

Its seeder moved to `SeedAuthors.java`, and writes its statements under the kind "note 1" instead of "name 1". A node now takes name statements out of the comparison,
which would have removed the script's trigger. Their size and number, the times and the check are unchanged.

## `ReadErrorTest.skipsTombstonesThatStayUnreadable`

It required a post without any mark while the author's tombstones were unreadable, which lets a retry be delivered twice. It now requires exactly the mark of a possible repeat then,
and exactly that of a repeat afterwards, instead of any mark. Its faults and times are unchanged.

## The timing of birthday punches

The cone end now probes at half the rate, and only after the symmetric end has tested its sockets. `BirthdayPuncherTest` therefore expects 96 probes in 99 ms instead of 160,
and its stages start after the test's timeout of 1.2 s. Its limits on probes, sockets and descriptors are unchanged. A full NAT now ends the punch, so that case is its own test.
In `HolePunchTest`, a punch starts after four one-way delays instead of three, and the rejections that replace all sources come two at a time.

## The prefix hash of a gap

`FloorTest.leavesOutOneOffsetBeforeFirstMessageAfterGap` required a gap to have its predecessor's hash, which let [a cursor survive behind another log's gap](../bugs/retention/surviving-cursor.md).
It now requires another hash, and the same one after a rebuild of the index. The expected failure `BudgetHistoryTest.cursorBehindEarlierGapIsToldOfPrunedFeed` required `PRUNED`.
As `cursorBehindGapOfLostStoreIsRejected` it requires exactly `OFFSET_MISMATCH`, after the same steps. Neither change has had a second reading.

## The gap for a retry at a cache

`CacheHistoryTest.cacheReportsGapForRetryThatItsAuthorCannotCheck` saw the required `PRUNED` error as the model's violation `false_pruned`. The model now accepts that error for a pruned repeat,
so the test requires no violation at all, and that the cache's own device stream gets `PRUNED` after the retry. With the earlier model, the earlier test still passes. A second reader found it as strict, except that it no longer proves the repeat to be the only possible cause.
