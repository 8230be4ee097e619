package io.balticrelay.protocol.membership;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.signaling.Route;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Lists of members in which each is linked to the next, and their encoding. */
final class Paths {
  /** More than twice the diameter of an overlay of millions. */
  static final int MAX_LENGTH = 32;

  private Paths() {}

  static List<MemberId> decodePath(ByteString field) {
    return WireReader.decodePacked(field, MAX_LENGTH, MemberId::readFrom);
  }

  static ByteString encodePath(List<MemberId> path) {
    return WireWriter.encodePacked(path, MemberId::writeTo);
  }

  static Route decodeRoute(MembershipSchema.Route fields) {
    return new Route(PeerDescriptor.fromProto(fields.getMember()), decodePath(fields.getBrokers()));
  }

  static MembershipSchema.Route encodeRoute(Route route) {
    return MembershipSchema.Route.newBuilder()
        .setMember(route.member().toProto())
        .setBrokers(encodePath(route.brokers()))
        .build();
  }

  static List<MemberId> extendPath(List<MemberId> path, MemberId member) {
    List<MemberId> extended = new ArrayList<>(path);
    extended.add(member);
    return extended;
  }

  static List<MemberId> reversePath(List<MemberId> path) {
    List<MemberId> reversed = new ArrayList<>(path);
    Collections.reverse(reversed);
    return reversed;
  }

  /**
   * Returns whether a request that has taken {@code path} can come from {@code sender}, and go on.
   */
  static boolean isRequestFrom(MemberId sender, List<MemberId> path) {
    return !path.isEmpty()
        && path.size() < MAX_LENGTH / 2
        && path.get(path.size() - 1).equals(sender);
  }

  /** Turns a route of the last member of {@code path} into one of the first, without loops. */
  static Route joinRoute(List<MemberId> path, Route route) {
    List<MemberId> joined = new ArrayList<>(path);
    joined.addAll(route.brokers());
    List<MemberId> brokers = new ArrayList<>();
    for (int index = joined.lastIndexOf(path.get(0)) + 1;
        index < joined.size() && !joined.get(index).equals(route.member().id());
        index = joined.lastIndexOf(joined.get(index)) + 1) {
      brokers.add(joined.get(index));
    }
    return new Route(route.member(), brokers);
  }
}
