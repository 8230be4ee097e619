package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.message.Hash;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A path from a feed's first message to a leaf. Only the author's thread extends it. Other threads
 * depend only on messages that reached them in an earlier window.
 */
final class Branch {
  final Feed feed;
  private volatile StoredMessage[] messages;
  private int length;

  /** Creates a branch that shares the messages up to {@code forkPoint} with an existing one. */
  Branch(Feed feed, @Nullable StoredMessage forkPoint) {
    this.feed = feed;
    this.length = forkPoint == null ? 0 : forkPoint.sequence;
    this.messages =
        forkPoint == null ? new StoredMessage[0] : Arrays.copyOf(forkPoint.branch.messages, length);
  }

  StoredMessage getMessage(int sequence) {
    return messages[sequence - 1];
  }

  @Nullable StoredMessage findMessage(long sequence, Hash hash) {
    StoredMessage[] current = messages;
    StoredMessage message = sequence <= current.length ? current[(int) sequence - 1] : null;
    return message != null && message.hash.equals(hash) ? message : null;
  }

  boolean endsWith(StoredMessage message) {
    return message.sequence == length;
  }

  void add(StoredMessage message) {
    if (length == messages.length) {
      messages = Arrays.copyOf(messages, length + length / 2 + 2);
    }
    messages[length++] = message;
  }
}
