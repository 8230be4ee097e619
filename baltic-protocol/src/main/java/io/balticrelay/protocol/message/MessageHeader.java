package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * The signed header of message format 2.
 *
 * @param timestampMillis the author's wall clock, which may be wrong
 * @param clock a hybrid logical clock, above that of every message that the author had seen
 * @param keyEpoch 0 for plaintext; otherwise 1 more than the roster version that the author knew
 * @param extension fields of later releases, which are signed, stored and forwarded unchanged
 */
public record MessageHeader(
    long timestampMillis,
    long clock,
    List<Dependency> dependencies,
    long keyEpoch,
    ByteString extension) {
  public static final int VERSION = 2;
  public static final int MAX_DEPENDENCY_COUNT = 2048;
  public static final int MAX_EXTENSION_BYTES = 32 * 1024;

  /** The limit on timestamps, clocks and the sequence numbers of dependencies. */
  public static final long MAX_CLOCK = (1L << 53) - 1;

  private static final int MAX_FIXED_BYTES = 32;
  private static final int MAX_DEPENDENCY_BYTES = 22;

  /** Creates the header of a plaintext message. */
  public MessageHeader(long timestampMillis, long clock, List<Dependency> dependencies) {
    this(timestampMillis, clock, dependencies, 0, ByteString.EMPTY);
  }

  /** Returns the nearest value to {@code wallTimeMillis} that a header can hold. */
  public static long clampTimestamp(long wallTimeMillis) {
    return Math.max(0, Math.min(MAX_CLOCK, wallTimeMillis));
  }

  public static MessageHeader readFrom(WireReader reader) {
    MessageHeader header = new HeaderCodec().readHeader(reader);
    if (header == null) {
      throw new MalformedDataException("expected a message header, got none");
    }
    return header;
  }

  /** Writes the canonical encoding, which the message's hash covers. */
  public void writeTo(WireWriter writer) {
    new HeaderCodec().writeHeader(this, writer);
  }

  /** Returns an upper bound on the encoded size, at any index of a range. */
  public int getMaxEncodedBytes() {
    return MAX_FIXED_BYTES + dependencies.size() * MAX_DEPENDENCY_BYTES + extension.size();
  }
}
