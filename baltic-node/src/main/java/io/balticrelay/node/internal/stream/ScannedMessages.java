package io.balticrelay.node.internal.stream;

import io.balticrelay.node.internal.stream.DeviceStreamIndex.IndexRecord;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.store.record.StoredMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The messages that the merge has read for a reader, which then needs no second read of the log.
 * Each is handed out once, because its reader owns the payload. Thread-safe.
 */
final class ScannedMessages {
  private static final int MAX_BYTES = 3 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  private final Map<ChannelId, Map<Long, StoredMessage>> messagesByChannel = new HashMap<>();
  private long byteCount;
  private boolean isRecording;
  private boolean isFirstScan;

  synchronized void startRecording() {
    isRecording = true;
    isFirstScan = true;
  }

  synchronized void stopRecording() {
    isRecording = false;
  }

  synchronized void addMessages(ChannelId channel, List<StoredMessage> messages) {
    if (!isRecording) {
      return;
    }
    // The reader has taken all that was deliverable, so the rest is held.
    if (isFirstScan && byteCount > MAX_BYTES / 2) {
      clear();
    }
    isFirstScan = false;
    Map<Long, StoredMessage> byOffset =
        messagesByChannel.computeIfAbsent(channel, unused -> new HashMap<>());
    for (int index = 0; index < messages.size() && byteCount < MAX_BYTES; index++) {
      StoredMessage message = messages.get(index);
      byteCount += countBytes(message) - countBytes(byOffset.put(message.offset(), message));
    }
  }

  /** Returns null unless the message of {@code record} is present. */
  synchronized @Nullable StoredMessage takeMessage(IndexRecord record) {
    Map<Long, StoredMessage> byOffset = messagesByChannel.get(record.channel());
    StoredMessage message = byOffset == null ? null : byOffset.remove(record.offset());
    byteCount -= countBytes(message);
    return message != null && message.prefixHash() == record.channelHash() ? message : null;
  }

  synchronized void clear() {
    messagesByChannel.clear();
    byteCount = 0;
  }

  private static int countBytes(@Nullable StoredMessage message) {
    return message == null ? 0 : MESSAGE_OVERHEAD_BYTES + message.payload().remaining();
  }
}
