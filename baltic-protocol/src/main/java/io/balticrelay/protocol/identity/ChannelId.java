package io.balticrelay.protocol.identity;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A channel's identifier: the first 8 bytes of the SHA-256 hash of its UTF-8 name. */
public record ChannelId(long value) implements Comparable<ChannelId> {
  /** The leading zero bits of a derived scope. One name in 16 million has as many. */
  private static final int SCOPE_PREFIX_BIT_COUNT = 24;

  /** A direct-mapped cache. Its elements are immutable, so threads share it without a lock. */
  private static final @Nullable NamedId[] RECENT_IDS = new NamedId[256];

  private record NamedId(String name, ChannelId id) {}

  public static ChannelId fromName(String name) {
    int index = name.hashCode() & (RECENT_IDS.length - 1);
    NamedId recent = RECENT_IDS[index];
    if (recent == null || !recent.name.equals(name)) {
      long value = Identifiers.hashToLong(name.getBytes(StandardCharsets.UTF_8));
      recent = new NamedId(name, new ChannelId(value));
      RECENT_IDS[index] = recent;
    }
    return recent.id;
  }

  public static ChannelId readFrom(WireReader reader) {
    return new ChannelId(reader.readLong());
  }

  /**
   * Returns the id of the membership scope {@code index} for a subset of this channel's members.
   */
  public ChannelId deriveScope(int index) {
    return new ChannelId((value >>> SCOPE_PREFIX_BIT_COUNT) ^ index);
  }

  /** Returns whether this is a result of {@link #deriveScope}, which no status shows. */
  public boolean isDerivedScope() {
    return Long.numberOfLeadingZeros(value) >= SCOPE_PREFIX_BIT_COUNT;
  }

  /** Returns an id that a channel shares with its derived scopes 0 and 1, and that is no scope. */
  public ChannelId getScopeGroup() {
    long scope = isDerivedScope() ? value : deriveScope(0).value;
    return new ChannelId(scope | Long.MIN_VALUE | 1);
  }

  public void writeTo(WireWriter writer) {
    writer.writeLong(value);
  }

  @Override
  public int compareTo(ChannelId other) {
    return Long.compare(value, other.value);
  }

  // The generated methods bootstrap method handles, which costs start-up time.
  @Override
  public boolean equals(Object other) {
    return other instanceof ChannelId id && id.value == value;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(value);
  }

  @Override
  public String toString() {
    return Identifiers.formatHex(value);
  }
}
