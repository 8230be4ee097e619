package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/** The messages from {@code firstSequence} to {@code lastSequence} on the chain to {@code head}. */
public record FeedSpan(FeedPosition head, long firstSequence, long lastSequence) {
  static FeedSpan readFrom(WireReader reader) {
    FeedPosition head = FeedPosition.readFrom(reader);
    long lastSequence = head.sequence() - reader.readVarint();
    long firstSequence = lastSequence - reader.readVarint();
    if (firstSequence < 1) {
      throw new MalformedDataException("firstSequence must be positive, got " + firstSequence);
    }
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
