package io.balticrelay.protocol.message;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The signed header of message format 2. Immutable. */
public final class MessageHeader {
  public static final int VERSION = 2;
  public static final int MAX_DEPENDENCY_COUNT = 2048;
  public static final int MAX_EXTENSION_BYTES = 32 * 1024;

  /** The limit on timestamps, clocks and the sequence numbers of dependencies. */
  public static final long MAX_CLOCK = (1L << 53) - 1;

  private static final int MAX_FIXED_BYTES = 32;
  private static final int MAX_DEPENDENCY_BYTES = 22;

  private final long timestampMillis;
  private final long clock;
  private final List<Dependency> dependencies;
  private final long keyEpoch;
  private final ByteString extension;

  /** Weak, so that a long queue of messages takes no more heap than its bytes. */
  private volatile @Nullable WeakReference<ParsedExtension> parsedExtension;

  public MessageHeader(
      long timestampMillis,
      long clock,
      List<Dependency> dependencies,
      long keyEpoch,
      ByteString extension) {
    this.timestampMillis = timestampMillis;
    this.clock = clock;
    this.dependencies = dependencies;
    this.keyEpoch = keyEpoch;
    this.extension = extension;
  }

  /** Creates the header of a plaintext message. */
  public MessageHeader(long timestampMillis, long clock, List<Dependency> dependencies) {
    this(timestampMillis, clock, dependencies, 0, ByteString.EMPTY);
  }

  /** Returns the author's wall clock, which may be wrong. */
  public long timestampMillis() {
    return timestampMillis;
  }

  /** Returns a hybrid logical clock, above that of every message that the author had seen. */
  public long clock() {
    return clock;
  }

  public List<Dependency> dependencies() {
    return dependencies;
  }

  /** Returns 0 for plaintext, and otherwise 1 more than the roster version that the author knew. */
  public long keyEpoch() {
    return keyEpoch;
  }

  /** Returns the further fields, which are signed, stored and forwarded unchanged. */
  public ByteString extension() {
    return extension;
  }

  ParsedExtension getParsedExtension() {
    WeakReference<ParsedExtension> reference = parsedExtension;
    ParsedExtension parsed = reference == null ? null : reference.get();
    return parsed != null ? parsed : cacheExtension(ParsedExtension.parseExtension(this));
  }

  ParsedExtension cacheExtension(ParsedExtension parsed) {
    parsedExtension = new WeakReference<>(parsed);
    return parsed;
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

  @Override
  public boolean equals(Object other) {
    return other instanceof MessageHeader header
        && timestampMillis == header.timestampMillis
        && clock == header.clock
        && keyEpoch == header.keyEpoch
        && dependencies.equals(header.dependencies)
        && extension.equals(header.extension);
  }

  @Override
  public int hashCode() {
    return Objects.hash(timestampMillis, clock, dependencies);
  }

  @Override
  public String toString() {
    return "MessageHeader" + List.of(timestampMillis, clock, dependencies, keyEpoch, extension);
  }
}
