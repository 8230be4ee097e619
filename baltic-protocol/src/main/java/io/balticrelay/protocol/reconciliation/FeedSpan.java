package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.port.ChannelLog;
import io.balticrelay.protocol.port.RangeQuery;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * The messages from {@code firstSequence} to {@code lastSequence} on the chain to {@code head}. A
 * response continues beyond them to the next signature that its sender has stored.
 *
 * @param isAligned whether another open request ends directly before this span. The response then
 *     omits the messages that precede the first signature, since that request will bring them.
 */
public record FeedSpan(
    FeedPosition head, long firstSequence, long lastSequence, boolean isAligned) {
  public FeedSpan(FeedPosition head, long firstSequence, long lastSequence) {
    this(head, firstSequence, lastSequence, false);
  }

  static FeedSpan readFrom(WireReader reader) {
    FeedPosition head = FeedPosition.readFrom(reader);
    long lastSequence = head.sequence() - reader.readVarint();
    long lengthField = reader.readVarint();
    long firstSequence = lastSequence - (lengthField >>> 1);
    boolean isAligned = (lengthField & 1) == 1;
    WireReader.requireRange("firstSequence", firstSequence, isAligned ? 2 : 1, lastSequence);
    return new FeedSpan(head, firstSequence, lastSequence, isAligned);
  }

  void writeTo(WireWriter writer) {
    head.writeTo(writer);
    writer.writeVarint(head.sequence() - lastSequence);
    writer.writeVarint(2 * (lastSequence - firstSequence) + (isAligned ? 1 : 0));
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
