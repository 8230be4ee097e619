package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.channel.Channel;
import io.balticrelay.protocol.channel.ChannelPeer;
import io.balticrelay.protocol.channel.NodeContext;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.context.Alarm;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.Counter;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * Signed messages that the log lacks and that are not on their author's disk alone: another member
 * has served the message, or the author has, and states that it is saved. The positions survive
 * restarts. Only the messages, a floor above them or an operator erase them.
 */
final class BacklogEvidence {
  private static final String STATE_KEY = "backlog-evidence";
  private static final int MAX_POSITION_COUNT = 64;

  private final Channel channel;
  private final MissingFeeds missingFeeds;
  private final OfferFilter filter;

  /** A position with {@link Hash#ZERO} stands for any message with its sequence number. */
  private final ArrayDeque<FeedPosition> positions = new ArrayDeque<>(0);

  private final Alarm writeAlarm;
  private boolean isDirty;

  BacklogEvidence(Channel channel, MissingFeeds missingFeeds, OfferFilter filter) {
    this.filter = filter;
    this.channel = channel;
    this.missingFeeds = missingFeeds;
    writeAlarm = channel.getContext().createAlarm(this::writeState);
    byte[] value =
        channel.getContext().getStore().getChannelState(channel.getId()).readValue(STATE_KEY);
    try {
      if (value != null) {
        positions.addAll(
            WireReader.decodeValue(
                ByteBuffer.wrap(value),
                reader -> reader.readList(MAX_POSITION_COUNT, FeedPosition::readFrom)));
      }
    } catch (MalformedDataException e) {
      channel.getContext().incrementCounter(Counter.STORE_FAILURES);
    }
  }

  /** Returns up to which sequence number the verified {@code head} of {@code peer} is evidence. */
  static long getEvidenceSequence(ChannelPeer peer, FeedPosition head) {
    StatusFrame status = peer.getStatus();
    return peer.getId().equals(head.author())
        ? Math.min(head.sequence(), status == null ? 0 : status.savedSequence())
        : head.sequence();
  }

  boolean hasMissingPosition() {
    return (!positions.isEmpty() && positions.stream().anyMatch(this::isMissing))
        || filter.hasOwedHistory();
  }

  private boolean isMissing(FeedPosition position) {
    return position.equals(omitHash(position, position.sequence()))
        ? position.sequence() > channel.getFeedEnd(position.author())
        : missingFeeds.isMissing(position);
  }

  private static FeedPosition omitHash(FeedPosition position, long sequence) {
    return new FeedPosition(position.author(), sequence, Hash.ZERO);
  }

  /** Takes the {@code end} of a verified range that {@code sender} has served from its log. */
  void addPosition(ChannelPeer sender, FeedPosition end) {
    long sequence = getEvidenceSequence(sender, end);
    FeedPosition position = sequence == end.sequence() ? end : omitHash(end, sequence);
    if (positions.size() == MAX_POSITION_COUNT) {
      positions.removeIf(other -> !isMissing(other));
    }
    if (positions.size() < MAX_POSITION_COUNT
        && isMissing(position)
        && !positions.contains(position)) {
      positions.addFirst(position);
      markDirty();
    }
  }

  /** Erases all evidence, for an operator. */
  void forgetBacklog() {
    filter.forgetOwedHistory();
    clearPositions();
  }

  void clearPositions() {
    if (!positions.isEmpty()) {
      positions.clear();
      markDirty();
    }
  }

  private void markDirty() {
    isDirty = true;
    writeAlarm.scheduleWithin(0);
  }

  /** Retries a failed write, and asks whether retention has ended what no peer offers. */
  void runMaintenance() {
    writeState();
    for (FeedPosition position : positions) {
      if (isMissing(position) && !missingFeeds.isOffered(position)) {
        filter.requestFloor(position.author(), position.sequence());
      }
    }
  }

  /** Writes the positions if they have changed. */
  void writeState() {
    if (!isDirty) {
      return;
    }
    NodeContext context = channel.getContext();
    try {
      context
          .getStore()
          .getChannelState(channel.getId())
          .writeValue(
              STATE_KEY,
              WireWriter.encodeValue(writer -> writer.writeList(positions, FeedPosition::writeTo)));
      context.requestSync();
      isDirty = false;
    } catch (StoreException e) {
      context.incrementCounter(Counter.STORE_FAILURES);
    }
  }
}
