package io.balticrelay.testbed.fleet.child;

import io.balticrelay.node.Cursor;
import io.balticrelay.node.Message;
import io.balticrelay.node.NodeStatus;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.testbed.check.OpenOutcome;
import io.balticrelay.testbed.workload.PayloadKind;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** Encodes what one node's client and firewall observe. Thread-safe. */
final class DeviceReporter {
  private static final int MAX_BATCH_MESSAGE_COUNT = 1024;

  private final ObservationOutput output;
  private final int device;
  private final PayloadKind payloadKind;
  private boolean isAborted;

  DeviceReporter(ObservationOutput output, int device, PayloadKind payloadKind) {
    this.payloadKind = payloadKind;
    this.output = output;
    this.device = device;
  }

  void reportProcessStarted() {
    reportEvent(ObservationType.PROCESS_STARTED, writer -> {});
  }

  void reportStreamOpened(int channel, long afterOffset, long afterPostId, long storedCount) {
    reportEvent(
        ObservationType.STREAM_OPENED,
        writer -> {
          writer.writeVarint(channel);
          writer.writeVarint(afterOffset);
          writer.writeLong(afterPostId);
          writer.writeVarint(storedCount);
        });
  }

  /** Compares each payload with the seeded one of its post id, and reports the messages. */
  void reportDelivered(int channel, List<Message> messages) {
    for (int start = 0; start < messages.size(); start += MAX_BATCH_MESSAGE_COUNT) {
      List<Message> batch =
          messages.subList(start, Math.min(messages.size(), start + MAX_BATCH_MESSAGE_COUNT));
      boolean[] isIntact = new boolean[batch.size()];
      for (int index = 0; index < isIntact.length; index++) {
        Message message = batch.get(index);
        isIntact[index] = isIntact(message);
      }
      reportEvent(
          ObservationType.DELIVERED,
          writer -> {
            writer.writeVarint(channel);
            writer.writeVarint(isIntact.length);
            for (int index = 0; index < isIntact.length; index++) {
              writeMessage(batch.get(index), isIntact[index], writer);
            }
          });
    }
  }

  private boolean isIntact(Message message) {
    return payloadKind.matchesPayload(
        message.id().postId(), AttachmentClient.skipReference(message.payload()));
  }

  private static void writeMessage(Message message, boolean isIntact, WireWriter writer) {
    writer.writeVarint(message.offset());
    message.id().author().writeTo(writer);
    writer.writeVarint(message.sequence());
    writer.writeLong(message.id().postId());
    writer.writeVarint(
        isIntact ? AttachmentClient.skipReference(message.payload()).remaining() + 1 : 0);
  }

  void reportDeviceStreamOpened(Cursor cursor) {
    reportEvent(
        ObservationType.DEVICE_STREAM_OPENED, writer -> writer.writeVarint(cursor.offset()));
  }

  void reportDeviceStreamDelivered(Message message) {
    long postId = message.id().postId();
    boolean isIntact = isIntact(message);
    reportEvent(
        ObservationType.DEVICE_STREAM_DELIVERED,
        writer -> {
          writer.writeVarint(message.cursor().offset());
          writer.writeInt(message.cursor().prefixHash());
          writer.writeLong(isIntact ? postId : 0);
        });
  }

  /** Reports a message of a history page, if its payload is intact. */
  void reportPreviewed(Message message) {
    if (isIntact(message)) {
      reportEvent(
          ObservationType.PREVIEWED,
          writer -> {
            ChannelId.fromName(message.channel()).writeTo(writer);
            writer.writeLong(message.id().postId());
          });
    }
  }

  void reportPostStored(long postId) {
    reportEvent(ObservationType.POST_STORED, writer -> writer.writeLong(postId));
  }

  void reportReferenceRead(long postId, String reference) {
    reportEvent(
        ObservationType.REFERENCE_READ,
        writer -> {
          writer.writeLong(postId);
          writer.writeBuffer(StandardCharsets.UTF_8.encode(reference));
        });
  }

  void reportAttachmentOpened(long postId, OpenOutcome outcome) {
    reportEvent(
        ObservationType.ATTACHMENT_OPENED,
        writer -> {
          writer.writeLong(postId);
          writer.writeEnum(outcome);
        });
  }

  /** Takes {@code POST_SAVED} or {@code ATTACHMENT_SAVED}. */
  void reportSaved(ObservationType type, long postId, List<MemberId> holders) {
    reportEvent(
        type,
        writer -> {
          writer.writeLong(postId);
          writer.writeList(holders, MemberId::writeTo);
        });
  }

  void reportCaughtUp(ChannelId channel, boolean isCaughtUp) {
    reportClaim(ObservationType.CAUGHT_UP_CHANGED, channel, isCaughtUp);
  }

  void reportFirstStatus(NodeStatus status) {
    status
        .channels()
        .forEach(
            (name, progress) ->
                reportClaim(
                    ObservationType.FIRST_STATUS, ChannelId.fromName(name), progress.isCaughtUp()));
  }

  private void reportClaim(ObservationType type, ChannelId channel, boolean isCaughtUp) {
    reportEvent(
        type,
        writer -> {
          channel.writeTo(writer);
          writer.writeBoolean(isCaughtUp);
        });
  }

  void reportLinkUp(MemberId peer, List<ChannelId> channels) {
    reportEvent(
        ObservationType.LINK_UP,
        writer -> {
          peer.writeTo(writer);
          writer.writeList(channels, ChannelId::writeTo);
        });
  }

  void reportLinkDown(MemberId peer) {
    reportEvent(ObservationType.LINK_DOWN, peer::writeTo);
  }

  void reportSample(
      int pendingHandshakeCount, long receivedBytes, long sentBytes, long livePayloadCount) {
    reportEvent(
        ObservationType.SAMPLE,
        writer -> {
          writer.writeVarint(pendingHandshakeCount);
          writer.writeVarint(receivedBytes);
          writer.writeVarint(sentBytes);
          writer.writeVarint(livePayloadCount);
        });
  }

  void reportFramesReceived(MemberId peer) {
    reportEvent(ObservationType.FRAMES_RECEIVED, peer::writeTo);
  }

  void reportUnticketedLink(MemberId peer) {
    reportEvent(ObservationType.UNTICKETED_LINK, peer::writeTo);
  }

  void reportCounter(String name, long value) {
    reportEvent(
        ObservationType.COUNTER,
        writer -> {
          writer.writeBuffer(StandardCharsets.UTF_8.encode(name));
          writer.writeLong(value);
        });
  }

  /** Drops all later observations, as the death of a process would. */
  synchronized void stopReporting() {
    isAborted = true;
  }

  void reportAborted() {
    output.writeObservation(ObservationType.ABORTED, device, writer -> {});
  }

  private synchronized void reportEvent(ObservationType type, Consumer<WireWriter> body) {
    if (!isAborted) {
      output.writeObservation(type, device, body);
    }
  }
}
