package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.DiscoverySchema;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Contact records: the reply to a {@link ContactQuery}, or the news of a changed address. */
public record ContactList(List<Entry> entries) implements ControlFrame {
  static final int MAX_ENTRY_COUNT = 128;

  /**
   * A record, and the sender's knowledge of its addresses.
   *
   * @param confirmedMask bit i is set if some member has had a connection to the contact at address
   *     i of the record
   */
  public record Entry(ContactRecord record, int confirmedMask) {
    /**
     * Returns an entry that confirms those addresses of {@code record} that are in {@code known}.
     */
    static Entry of(ContactRecord record, Collection<InetSocketAddress> known) {
      int mask = 0;
      for (int index = 0; index < record.addresses().size(); index++) {
        mask |= known.contains(record.addresses().get(index)) ? 1 << index : 0;
      }
      return new Entry(record, mask);
    }

    List<InetSocketAddress> getConfirmedAddresses() {
      List<InetSocketAddress> confirmed = new ArrayList<>();
      for (int index = 0; index < record.addresses().size(); index++) {
        if ((confirmedMask & (1 << index)) != 0) {
          confirmed.add(record.addresses().get(index));
        }
      }
      return confirmed;
    }

    /** Returns a hash that only saves bytes: a collision delays one record. */
    int getFingerprint() {
      return Long.hashCode(
          record.member().value() * (2 * (31 * record.sequence() + confirmedMask) + 1));
    }
  }

  public static ContactList readFrom(WireReader reader) {
    DiscoverySchema.ContactList proto = reader.readProto(DiscoverySchema.ContactList.parser());
    List<Entry> entries =
        WireReader.decodeRepeated(
            "entries",
            proto.getEntriesList(),
            MAX_ENTRY_COUNT,
            entry ->
                new Entry(
                    ContactRecord.decodeRecord(entry.getRecord()), entry.getConfirmedAddresses()));
    return new ContactList(entries);
  }

  @Override
  public int getType() {
    return FrameTypes.CONTACT_LIST;
  }

  @Override
  public void writeTo(WireWriter writer) {
    DiscoverySchema.ContactList.Builder builder = DiscoverySchema.ContactList.newBuilder();
    for (Entry entry : entries) {
      builder.addEntries(
          DiscoverySchema.ContactList.Entry.newBuilder()
              .setRecord(entry.record().encoded())
              .setConfirmedAddresses(entry.confirmedMask()));
    }
    writer.writeProto(builder.build());
  }
}
