package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;
import java.util.List;

/**
 * Asks any peer for up to {@code maxCount} contacts.
 *
 * @param fingerprints those of the {@link ContactList.Entry entries} that the sender has
 */
public record ContactQuery(List<Integer> fingerprints, int maxCount) implements ControlFrame {
  public static ContactQuery readFrom(WireReader reader) {
    DiscoverySchema.ContactQuery proto = reader.readProto(DiscoverySchema.ContactQuery.parser());
    WireReader.requireCount(
        "the number of fingerprints",
        proto.getFingerprintsCount(),
        2 * ContactDirectory.CONTACT_CAPACITY);
    return new ContactQuery(
        proto.getFingerprintsList(),
        WireReader.requireCount("max_count", proto.getMaxCount(), ContactList.MAX_ENTRY_COUNT));
  }

  @Override
  public int getType() {
    return FrameTypes.CONTACT_QUERY;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeProto(
        DiscoverySchema.ContactQuery.newBuilder()
            .addAllFingerprints(fingerprints)
            .setMaxCount(maxCount)
            .build());
  }
}
