package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** The messages from {@code firstSequence} to {@code lastSequence} on the chain to {@code head}. */
public record FeedSpan(FeedPosition head, long firstSequence, long lastSequence) {
  static FeedSpan readFrom(WireReader reader) {
    FeedPosition head = FeedPosition.readFrom(reader);
    long lastSequence = head.sequence() - reader.readVarint();
    long firstSequence = lastSequence - reader.readVarint();
    WireReader.requireRange("firstSequence", firstSequence, 1, lastSequence);
    return new FeedSpan(head, firstSequence, lastSequence);
  }

  void writeTo(WireWriter writer) {
    head.writeTo(writer);
    writer.writeVarint(head.sequence() - lastSequence);
    writer.writeVarint(lastSequence - firstSequence);
  }

  /** Returns a span after {@code sequence}, on any branch that the receiver has. */
  static FeedSpan createSuccessors(MemberId author, long sequence, int messageCount) {
    long lastSequence = sequence + messageCount;
    return new FeedSpan(
        new FeedPosition(author, lastSequence, Hash.ZERO), sequence + 1, lastSequence);
  }

  /**
   * Returns the query for {@code log}, with its own head in a span of {@link #createSuccessors}.
   */
  RangeQuery createQuery(ChannelLog log) {
    if (isSuccessors()) {
      for (FeedPosition own : log.getHeads(head.author())) {
        if (own.sequence() >= firstSequence) {
          return new RangeQuery(own, firstSequence, Math.min(lastSequence, own.sequence()));
        }
      }
    }
    return new RangeQuery(head, firstSequence, lastSequence);
  }

  /** Returns whether {@link #createSuccessors} has created the span, whose head is no message. */
  boolean isSuccessors() {
    return head.hashHigh() == 0 && head.hashLow() == 0;
  }

  long getMessageCount() {
    return lastSequence - firstSequence + 1;
  }
}
