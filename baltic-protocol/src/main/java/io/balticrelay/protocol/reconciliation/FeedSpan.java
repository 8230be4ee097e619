package io.balticrelay.protocol.reconciliation;

import io.balticrelay.protocol.message.FeedPosition;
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

  long getMessageCount() {
    return lastSequence - firstSequence + 1;
  }
}
