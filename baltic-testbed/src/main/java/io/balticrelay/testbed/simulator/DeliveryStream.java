package io.balticrelay.testbed.simulator;

import io.balticrelay.testbed.check.DeviceObserver;
import io.balticrelay.testbed.simulator.disk.StoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** A channel's messages in one store's delivery order, and the application's position in them. */
final class DeliveryStream {
  private final int channel;
  private final List<StoredMessage> initialMessages;

  /** Whether read messages are kept, for the device stream or for a restored snapshot. */
  private final boolean keepsReadMessages;

  /** The stream's last messages. */
  private final List<StoredMessage> tail = new ArrayList<>();

  private long messageCount;
  private long readOffset;
  private long readPostId;
  private boolean isOpen;

  /** Creates a stream whose {@code initialMessages} the application has already read. */
  DeliveryStream(int channel, List<StoredMessage> initialMessages, boolean keepsReadMessages) {
    this.channel = channel;
    this.initialMessages = initialMessages;
    this.keepsReadMessages = keepsReadMessages;
    messageCount = initialMessages.size();
    readOffset = messageCount;
    readPostId = messageCount == 0 ? 0 : getMessage(messageCount).getPost().id();
  }

  /** Returns a closed copy, which the application reads from the start. */
  DeliveryStream copyStream() {
    DeliveryStream copy = new DeliveryStream(channel, initialMessages, keepsReadMessages);
    copy.tail.addAll(tail);
    copy.messageCount = messageCount;
    copy.readOffset = 0;
    copy.readPostId = 0;
    return copy;
  }

  void open(
      long nowMicros, DeviceObserver observer, Directory directory, LongConsumer postListener) {
    isOpen = true;
    observer.onStreamOpened(nowMicros, channel, readOffset, readPostId, messageCount);
    readMessages(nowMicros, observer, directory, postListener);
  }

  void close() {
    isOpen = false;
  }

  void add(StoredMessage message) {
    tail.add(message);
    messageCount++;
  }

  /**
   * Reports the unread messages, if the stream is open, and passes their ids to {@code
   * postListener}.
   */
  void readMessages(
      long nowMicros, DeviceObserver observer, Directory directory, LongConsumer postListener) {
    while (isOpen && readOffset < messageCount) {
      StoredMessage message = getMessage(++readOffset);
      readPostId = message.getPost().id();
      postListener.accept(readPostId);
      observer.onDelivered(
          nowMicros,
          channel,
          readOffset,
          directory.findDevice(message.getPosition().author()),
          message.getPosition().sequence(),
          readPostId,
          message.getPost().payload().remaining());
    }
    if (isOpen && !keepsReadMessages) {
      tail.clear();
    }
  }

  long getMessageCount() {
    return messageCount;
  }

  StoredMessage getMessage(long offset) {
    return offset <= initialMessages.size()
        ? initialMessages.get((int) offset - 1)
        : tail.get(tail.size() - 1 - (int) (messageCount - offset));
  }
}
