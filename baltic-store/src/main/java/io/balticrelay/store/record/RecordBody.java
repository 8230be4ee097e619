package io.balticrelay.store.record;

import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The second block of a record: a range in its wire encoding, and the hash of each message.
 *
 * @param hashes decoded on demand, because a read needs at most one
 */
public record RecordBody(MessageRange range, ByteBuffer hashes) {
  /**
   * Exceeds the largest range: its payloads and headers, 44 bytes per message, and under 256 bytes
   * more.
   */
  public static final int MAX_BLOCK_BYTES = 272 * 1024;

  public static RecordBody readFrom(WireReader reader) {
    MessageRange range = MessageRange.readFrom(reader);
    int expectedBytes = range.posts().size() * Hash.BYTES;
    ByteBuffer hashes = reader.readBuffer(expectedBytes);
    if (hashes.remaining() != expectedBytes) {
      throw new MalformedDataException(
          "expected " + expectedBytes + " bytes of hashes, got " + hashes.remaining());
    }
    return new RecordBody(range, hashes);
  }

  static RecordBody fromRange(VerifiedRange verified) {
    byte[] hashes = new byte[verified.hashes().size() * Hash.BYTES];
    writeHashes(verified.hashes(), new WireWriter(hashes, 0));
    return new RecordBody(verified.range(), ByteBuffer.wrap(hashes));
  }

  public static void writeRange(VerifiedRange verified, WireWriter writer) {
    verified.range().writeTo(writer);
    writer.writeVarint((long) verified.hashes().size() * Hash.BYTES);
    writeHashes(verified.hashes(), writer);
  }

  private static void writeHashes(List<Hash> hashes, WireWriter writer) {
    for (int index = 0, count = hashes.size(); index < count; index++) {
      hashes.get(index).writeTo(writer);
    }
  }

  /** Returns the hash of the message at {@code index}; at -1, of the range's predecessor. */
  public Hash getHash(int index) {
    if (index < 0) {
      return range.previousHash();
    }
    ByteBuffer view = hashes.duplicate();
    ((Buffer) view).position(index * Hash.BYTES);
    return Hash.readFrom(new WireReader(view));
  }
}
