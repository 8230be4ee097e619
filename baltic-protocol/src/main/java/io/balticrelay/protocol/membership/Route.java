package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A passive entry: a member and the chain of brokers that leads to it.
 *
 * @param brokers consecutive members are linked; the first is connected to the entry's holder, and
 *     the last to {@code member}. Empty if the holder is itself connected to {@code member}.
 */
record Route(PeerDescriptor member, List<MemberId> brokers) {
  /** The limit on any path: more than the diameter of an overlay of millions. */
  static final int MAX_LENGTH = 32;

  static Route readFrom(WireReader reader) {
    return new Route(PeerDescriptor.readFrom(reader), readPath(reader));
  }

  static List<MemberId> readPath(WireReader reader) {
    return reader.readList(MAX_LENGTH, MemberId::readFrom);
  }

  static List<MemberId> extendPath(List<MemberId> path, MemberId member) {
    List<MemberId> extended = new ArrayList<>(path.size() + 1);
    extended.addAll(path);
    extended.add(member);
    return extended;
  }

  void writeTo(WireWriter writer) {
    member.writeTo(writer);
    writer.writeList(brokers, MemberId::writeTo);
  }

  /** Returns this entry for a holder that reaches the present holder through {@code prefix}. */
  Route prepend(List<MemberId> prefix) {
    List<MemberId> joined = new ArrayList<>(prefix);
    joined.addAll(brokers);
    int memberIndex = joined.indexOf(member.id());
    return new Route(
        member, memberIndex < 0 ? joined : List.copyOf(joined.subList(0, memberIndex)));
  }
}
