package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.port.StateStore;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** Tells whose store a device state belongs to, by its {@link Watermark}s. */
public final class WatermarkAuthors {
  private WatermarkAuthors() {}

  /** Returns the authors of the saved own messages that {@code state} names, in any release. */
  public static Set<MemberId> findAuthors(StateStore state) {
    Set<MemberId> authors = new TreeSet<>();
    for (String prefix : List.of("own-feed-", "watermark-")) {
      for (String key : state.listKeys(prefix)) {
        WireReader reader =
            new WireReader(ByteBuffer.wrap(Objects.requireNonNull(state.readValue(key))));
        try {
          // Each format starts with a length, a count of positions, and the first one's author.
          reader.readVarint();
          if (reader.readVarint() > 0) {
            authors.add(MemberId.readFrom(reader));
          }
        } catch (MalformedDataException expected) {
          // The value names nobody.
        }
      }
    }
    return authors;
  }
}
