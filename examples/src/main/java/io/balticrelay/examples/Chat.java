package io.balticrelay.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.balticrelay.node.Addresses;
import io.balticrelay.node.BalticNode;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.PostReceipt;
import io.balticrelay.node.Subscription;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;

/** Prints a channel's history and new messages, and posts each line of standard input. */
public final class Chat {
  private Chat() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 3) {
      System.err.println("usage: Chat DATA_DIR CONTACT_HOST:PORT CHANNEL");
      System.exit(2);
    }
    String channel = arguments[2];
    try (BalticNode node =
            BalticNode.builder(Path.of(arguments[0]))
                .addContact(Addresses.parse(arguments[1]))
                .addChannel(channel)
                .start();
        Subscription subscription = node.subscribe(channel, Cursor.START)) {
      printMessages(subscription);
      BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        PostReceipt receipt = node.postMessage(channel, line.getBytes(UTF_8));
        // From here on, the post survives a crash and the node retries until it is saved.
        receipt.stored().join();
        receipt.saved().thenAccept(holders -> System.out.println("(saved by " + holders + ")"));
      }
    }
  }

  /** Requests the next batch only after printing this one, which is all the backpressure needed. */
  private static void printMessages(Subscription subscription) {
    subscription
        .readNext()
        .thenAcceptAsync(
            messages -> {
              for (Message message : messages) {
                // Another member's bytes must not reach the terminal as control characters.
                String text = new String(message.copyPayload(), UTF_8).replaceAll("\\p{Cc}", "?");
                System.out.println(message.id().author() + ": " + text);
              }
              printMessages(subscription);
            })
        .exceptionally(
            failure -> {
              System.err.println("reading has ended: " + failure.getCause().getMessage());
              return null;
            });
  }
}
