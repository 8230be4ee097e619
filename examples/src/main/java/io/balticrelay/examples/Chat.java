package io.balticrelay.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.ChannelAccess;
import io.balticrelay.node.ChannelNames;
import io.balticrelay.node.ChannelProgress;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.History;
import io.balticrelay.node.HistoryQuery;
import io.balticrelay.node.Message;
import io.balticrelay.node.MessageId;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.StoredPost;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.attachment.Attachments;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.protocol.identity.MemberId;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Prints a channel's newest 50 messages and the new ones, and posts each line of standard input.
 * {@code /older} prints the previous page; {@code /add ID} and {@code /remove ID} change the members
 * of a private channel. {@code /attach FILE} posts a file, and {@code /get REFERENCE FILE} fetches one.
 */
public final class Chat {
  private static final int PAGE_SIZE = 50;
  private static final HistoryQuery PAGE = HistoryQuery.NEWEST.withLimit(PAGE_SIZE);

  private final BalticNode node;
  private final String channel;
  private final Set<MessageId> printedIds = ConcurrentHashMap.newKeySet();

  private final long startMillis = System.currentTimeMillis();

  /** Null after the oldest page. Guarded by this. */
  private HistoryQuery nextPage = PAGE;

  /** Up to this offset, only pages print the messages from before {@link #startMillis}. */
  private long historyEndOffset;

  /** The authors of the new messages that precede the first page. Guarded by this. */
  private final Set<MemberId> activeAuthors = new HashSet<>();

  /** Guarded by this. */
  private long maxPrintedOffset;

  private Chat(BalticNode node, String channel) {
    this.node = node;
    this.channel = channel;
  }

  public static void main(String[] arguments) throws IOException {
    boolean isCreating = arguments.length == 4 && arguments[3].equals("--create-private");
    if (arguments.length != 3 && !isCreating) {
      System.err.println("usage: Chat DATA_DIR CONTACT_HOST:PORT CHANNEL [--create-private]");
      System.exit(2);
    }
    try (BalticNode node =
        BalticNode.builder(Path.of(arguments[0]))
            .addContact(Addresses.parse(arguments[1]))
            .setOffline(true) // Until the page on the disk is printed.
            .start()) {
      String channel = isCreating ? node.createPrivateChannel(arguments[2]).join() : arguments[2];
      node.followChannel(channel).join();
      System.out.println("member " + node.getId() + " in channel " + channel);
      Chat chat = new Chat(node, ChannelNames.normalizeName(channel));
      chat.openConversation();
      node.connect().join();
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        try {
          chat.handleLine(line);
        } catch (CompletionException | IllegalArgumentException e) {
          System.err.println((e.getCause() == null ? e : e.getCause()).getMessage());
        }
      }
    }
  }

  private synchronized void openConversation() {
    // This waits for a rebuild of the index, during which messageCount is 0.
    node.getHistoryFloor(channel).join();
    // The offset is taken before the page is read, so that no message falls between the two.
    ChannelProgress progress = node.getStatus().join().channels().get(channel);
    printNextPage();
    if (printedIds.isEmpty()) {
      historyEndOffset = Long.MAX_VALUE;
      runWhenReadable(this::printFirstPage);
    }
    for (StoredPost post : node.getStoredPosts().join()) {
      if (post.channel().equals(channel)) {
        trackPost(post.id(), post.copyPayload());
      }
    }
    if (printedIds.isEmpty() || progress.access() == ChannelAccess.READABLE) {
      printNewMessages(node.subscribe(channel, progress.messageCount()));
    } else {
      // The page lacks the messages that this device cannot decrypt yet.
      long afterOffset = maxPrintedOffset;
      runWhenReadable(() -> printNewMessages(node.subscribe(channel, afterOffset)));
    }
  }

  /** Runs {@code task} once this device has caught up and has the keys. */
  private void runWhenReadable(Runnable task) {
    node.getStatus()
        .thenAcceptAsync(
            status -> {
              ChannelProgress progress = status.channels().get(channel);
              if (progress.isCaughtUp() && progress.access() == ChannelAccess.READABLE) {
                task.run();
              } else {
                runWhenReadable(task);
              }
            },
            CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS));
  }

  /** Leaves the new messages to the stream, which may be yet to print their predecessors. */
  private synchronized void printFirstPage() {
    historyEndOffset = node.getStatus().join().channels().get(channel).messageCount();
    nextPage = PAGE;
    readNextPage().stream().filter(this::isHistory).forEach(this::printMessage);
  }

  private void handleLine(String line) {
    String argument = line.substring(line.indexOf(' ') + 1);
    if (line.equals("/older")) {
      printNextPage();
    } else if (line.startsWith("/add ")) {
      node.addChannelMember(channel, MemberId.parse(argument)).join();
    } else if (line.startsWith("/remove ")) {
      node.removeChannelMember(channel, MemberId.parse(argument)).join();
    } else if (line.startsWith("/attach ")) {
      postFile(Path.of(argument));
    } else if (line.startsWith("/get ")) {
      fetchFile(argument.split(" ", 2));
    } else {
      postText(line);
    }
  }

  private void postText(String text) {
    byte[] payload = text.getBytes(UTF_8);
    PostReceipt receipt = node.postMessage(channel, payload);
    // From here on, the post survives a crash and the node retries until it is saved.
    receipt.stored().join();
    trackPost(receipt.id(), payload);
  }

  /** The message has only the reference, and the attachment is saved separately. */
  private void postFile(Path file) {
    Attachments attachments = node.getAttachments();
    String reference = attachments.putFile(channel, file, ProgressListener.NONE).join();
    postText(file.getFileName() + " " + reference);
    attachments
        .awaitSaved(reference)
        .thenAccept(holders -> System.out.println("(attachment saved by " + holders + ") " + file));
  }

  /** Returns at once, so that the conversation continues during the download. */
  private void fetchFile(String[] arguments) {
    if (arguments.length != 2) {
      throw new IllegalArgumentException("usage: /get REFERENCE FILE");
    }
    Path file = Path.of(arguments[1]);
    node.getAttachments()
        .getFile(arguments[0], file, Duration.ofSeconds(30), ProgressListener.NONE)
        .whenComplete(
            (result, failure) ->
                System.out.println(
                    failure == null ? "(fetched) " + file : "(not fetched) " + failure.getCause()));
  }

  private void trackPost(MessageId id, byte[] payload) {
    System.out.println("(stored) " + formatPayload(payload));
    node.awaitSaved(channel, id)
        .thenAccept(
            holders -> System.out.println("(saved by " + holders + ") " + formatPayload(payload)));
  }

  private synchronized void printNextPage() {
    if (nextPage == null) {
      System.out.println("(no older messages)");
      return;
    }
    readNextPage().forEach(this::printMessage);
  }

  /** Returns the page's messages, the oldest first. */
  private synchronized List<Message> readNextPage() {
    History page = node.readHistory(channel, nextPage).join();
    nextPage = page.next() == null ? null : PAGE.withBefore(page.next());
    List<Message> messages = new ArrayList<>(page.messages());
    Collections.reverse(messages);
    return messages;
  }

  private void printNewMessages(Subscription subscription) {
    printMessagesAfter(subscription, subscription.getCursor());
  }

  /** Requests the next batch only after printing this one, which is all the backpressure needed. */
  private void printMessagesAfter(Subscription subscription, Cursor cursor) {
    subscription
        .readNext(cursor)
        .thenAcceptAsync(
            messages -> {
              messages.forEach(this::printIfNew);
              printMessagesAfter(subscription, messages.get(messages.size() - 1).cursor());
            })
        .exceptionally(
            failure -> {
              subscription.close();
              resumeReading(failure.getCause());
              return null;
            });
  }

  private synchronized boolean isHistory(Message message) {
    Long timestampMillis = message.timestampMillis();
    return message.offset() <= historyEndOffset
        && (timestampMillis == null || timestampMillis < startMillis);
  }

  private synchronized void printIfNew(Message message) {
    if (isHistory(message)) {
      return;
    }
    MemberId author = message.id().author();
    if (historyEndOffset == Long.MAX_VALUE && activeAuthors.add(author)) {
      // The author's earlier messages have all arrived, so the first page will add none of them.
      nextPage = PAGE;
      readNextPage().stream()
          .filter(earlier -> earlier.id().author().equals(author) && isHistory(earlier))
          .forEach(this::printMessage);
    }
    printMessage(message);
  }

  private void resumeReading(Throwable failure) {
    if (failure instanceof BalticException refusal && refusal.getResumeCursor() != null) {
      System.out.println("(retention has removed messages that this device has missed)");
      printNewMessages(node.subscribe(channel, refusal.getResumeCursor()));
    } else if (!(failure instanceof BalticException refusal)
        || refusal.getReason() != BalticException.Reason.CLOSED) {
      System.err.println("reading has ended: " + failure.getMessage());
      System.exit(1);
    }
  }

  private synchronized void printMessage(Message message) {
    maxPrintedOffset = Math.max(maxPrintedOffset, message.offset());
    if (printedIds.add(message.id())) {
      MemberId author = message.id().author();
      String name = message.authorName() == null ? author.toString() : message.authorName();
      String state = author.equals(node.getId()) && isSaved(message.id()) ? " (saved)" : "";
      System.out.println(name + ": " + formatPayload(message.copyPayload()) + state);
    }
  }

  /** A device that has lost its store has no record of its earlier posts. */
  private boolean isSaved(MessageId id) {
    return node.getPostStatus(channel, id)
        .handle((status, failure) -> failure == null && status.isSaved())
        .join();
  }

  /** Another member's bytes must not reach the terminal as control characters. */
  private static String formatPayload(byte[] payload) {
    return new String(payload, UTF_8).replaceAll("\\p{Cc}", "?");
  }
}
