package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A contact's reply to {@link Join}.
 *
 * @param retryAfterMillis positive if the join is refused
 * @param candidates members that the contact can broker
 * @param contacts other contacts, also with a refusal
 */
record JoinReply(
    int retryAfterMillis, List<PeerDescriptor> candidates, List<ContactRecord> contacts)
    implements ControlFrame {
  static final int TYPE = 20;
  static final int MAX_ENTRY_COUNT = 256;
  private static final int USUAL_ENTRY_COUNT = 30;

  /** The budget of each list, which keeps the frame small when descriptors are large. */
  static final int MAX_LIST_BYTES = 32 * 1024;

  static JoinReply readFrom(WireReader reader) {
    return new JoinReply(
        reader.readCount(Refusal.MAX_RETRY_MILLIS),
        reader.readList(MAX_ENTRY_COUNT, PeerDescriptor::readFrom),
        reader.readList(MAX_ENTRY_COUNT, ContactRecord::readFrom));
  }

  /**
   * Returns the entries for each channel of {@code joiner}: {@code limit}, or fewer if it has many.
   */
  static int getShare(int limit, PeerDescriptor joiner) {
    return Math.max(1, Math.min(limit, USUAL_ENTRY_COUNT / Math.max(1, joiner.channels().size())));
  }

  /** Returns the longest prefix of {@code items} that one list of a reply may hold. */
  static <T> List<T> truncateList(Collection<T> items, BiConsumer<T, WireWriter> encoder) {
    List<T> prefix = new ArrayList<>();
    int byteCount = 0;
    for (T item : items) {
      byteCount += WireWriter.countBytes(writer -> encoder.accept(item, writer));
      if (byteCount > MAX_LIST_BYTES || prefix.size() == MAX_ENTRY_COUNT) {
        break;
      }
      prefix.add(item);
    }
    return prefix;
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeVarint(retryAfterMillis);
    writer.writeList(candidates, PeerDescriptor::writeTo);
    writer.writeList(contacts, ContactRecord::writeTo);
  }
}
