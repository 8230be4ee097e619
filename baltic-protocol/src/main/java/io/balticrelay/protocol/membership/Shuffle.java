package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.net.InetSocketAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * HyParView's SHUFFLE: a random walk that carries passive entries.
 *
 * @param path the members that have sent the frame, from the origin on
 * @param entries routes from the origin
 * @param probeAddress where the origin may be reachable without a ticket; the last member tries it
 */
record Shuffle(List<MemberId> path, List<Route> entries, @Nullable InetSocketAddress probeAddress)
    implements ControlFrame {
  static final int TYPE = 22;
  static final int MAX_ENTRY_COUNT = 8;

  static Shuffle readFrom(WireReader reader) {
    return new Shuffle(
        Route.readPath(reader),
        reader.readList(MAX_ENTRY_COUNT, Route::readFrom),
        reader.readOptional(WireReader::readAddress));
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeList(path, MemberId::writeTo);
    writer.writeList(entries, Route::writeTo);
    writer.writeOptional(probeAddress, (address, target) -> target.writeAddress(address));
  }
}
