package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Revocations that the receiver may lack.
 *
 * @param setHash the hash of the sender's whole set, sent without entries when a link opens
 */
record RevocationList(long setHash, List<Revocation> revocations) implements ControlFrame {
  static final int TYPE = 25;
  static final int MAX_ENTRY_COUNT = 1024;

  static RevocationList readFrom(WireReader reader) {
    return new RevocationList(
        reader.readLong(), reader.readList(MAX_ENTRY_COUNT, Revocation::readFrom));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeLong(setHash);
    writer.writeList(revocations, Revocation::writeTo);
  }
}
