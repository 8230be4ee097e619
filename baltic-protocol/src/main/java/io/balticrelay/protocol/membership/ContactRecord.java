package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;

/**
 * A contact, as gossiped and as persisted.
 *
 * @param ageSeconds the time since any member was known to be connected to it
 */
record ContactRecord(InetSocketAddress address, PeerDescriptor descriptor, long ageSeconds) {
  static ContactRecord readFrom(WireReader reader) {
    return new ContactRecord(
        reader.readAddress(), PeerDescriptor.readFrom(reader), reader.readCount(Integer.MAX_VALUE));
  }

  void writeTo(WireWriter writer) {
    writer.writeAddress(address);
    descriptor.writeTo(writer);
    writer.writeVarint(ageSeconds);
  }
}
