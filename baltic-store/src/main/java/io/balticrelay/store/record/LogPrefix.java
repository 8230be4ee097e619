package io.balticrelay.store.record;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * Totals of a log's records before {@code position}, pruned ones included.
 *
 * @param headerBytes the size of their entries in the index file of the last one's segment
 * @param newestClock the highest clock, or 0 if no message has a header
 * @param newestTimestamp the timestamp of the message with that clock
 */
public record LogPrefix(
    long position,
    long headerBytes,
    long lastOffset,
    int prefixHash,
    long payloadBytes,
    long newestClock,
    long newestTimestamp) {
  public static final LogPrefix EMPTY = new LogPrefix(0, 0, 0, 0, 0, 0, 0);

  public static LogPrefix readFrom(WireReader reader) {
    return new LogPrefix(
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }

  public void writeTo(WireWriter writer) {
    writer.writeVarint(position);
    writer.writeVarint(headerBytes);
    writer.writeVarint(lastOffset);
    writer.writeInt(prefixHash);
    writer.writeVarint(payloadBytes);
    writer.writeVarint(newestClock);
    writer.writeVarint(newestTimestamp);
  }
}
