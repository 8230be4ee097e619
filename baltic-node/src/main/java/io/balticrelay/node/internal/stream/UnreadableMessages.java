package io.balticrelay.node.internal.stream;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.BalticException.Reason;
import io.balticrelay.node.Cursor;
import io.balticrelay.node.Subscription;
import io.balticrelay.node.internal.privacy.PrivateChannels;
import io.balticrelay.node.internal.privacy.PrivateReader;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.store.ChannelReader;
import io.balticrelay.store.record.StoredMessage;
import java.util.List;

/**
 * Reports the posts from after a member's removal that precede a readable post in its log. A stream
 * cannot skip them silently, because a new addition makes them readable. Thread-safe.
 */
public final class UnreadableMessages {
  private static final int SCAN_BATCH_SIZE = 1024;

  private final PrivateChannels privateChannels;

  public UnreadableMessages(PrivateChannels privateChannels) {
    this.privateChannels = privateChannels;
  }

  /** Returns whether private channel {@code name} has not been opened, as after a read error. */
  boolean isStateUnavailable(String name) {
    return privateChannels.findReader(name) == null;
  }

  /** Throws {@link Reason#UNREADABLE} if the undecryptable message {@code first} is such a post. */
  void checkMessage(String name, ChannelReader log, StoredMessage first) {
    PrivateReader reader = privateChannels.findReader(name);
    if (reader == null
        || !reader.isFormerMember()
        || !privateChannels.isExcluded(name, first)
        || reader.getListedDevices().stream()
            .noneMatch(author -> isNextMessageReadable(name, log, author, first.offset()))) {
      return;
    }
    StoredMessage last = findLastUnreadable(name, log, first);
    Cursor resumeCursor = new Cursor(last.offset(), last.prefixHash());
    throw new BalticException(
        Reason.UNREADABLE,
        "this device is no longer a member, and has no key for offsets "
            + first.offset()
            + " to "
            + last.offset()
            + "; resume from cursor "
            + resumeCursor,
        resumeCursor);
  }

  private boolean isNextMessageReadable(
      String name, ChannelReader log, MemberId author, long afterOffset) {
    long offset = log.findNextOffset(author, afterOffset);
    return offset > 0
        && log.read(offset - 1, 1, Integer.MAX_VALUE).stream()
            .anyMatch(message -> !privateChannels.isPending(name, message));
  }

  private StoredMessage findLastUnreadable(String name, ChannelReader log, StoredMessage first) {
    StoredMessage last = first;
    List<StoredMessage> batch;
    do {
      batch = log.read(last.offset(), SCAN_BATCH_SIZE, Subscription.MAX_BATCH_BYTES);
      for (StoredMessage message : batch) {
        if (!privateChannels.isPending(name, message)) {
          return last;
        }
        last = message;
      }
    } while (!batch.isEmpty());
    return last;
  }
}
