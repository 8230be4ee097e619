package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.signaling.Route;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * A random walk of HyParView within {@code scope}, or its reply. The walk's last member cannot dial
 * its origin, so the reply returns along {@code path}.
 *
 * @param path the members that the walk has reached, from its origin on
 * @param entries routes from the origin, or in a reply from the replier; the first is that member
 */
public record Walk(Kind kind, ChannelId scope, List<MemberId> path, List<Route> entries)
    implements ControlFrame {
  private static final int MAX_ENTRY_COUNT = 16;

  /** The message of the paper. */
  public enum Kind {
    FORWARD_JOIN,
    FORWARD_JOIN_REPLY,
    SHUFFLE,
    SHUFFLE_REPLY
  }

  public static Walk readFrom(Kind kind, WireReader reader) {
    MembershipSchema.Walk fields = reader.readProto(MembershipSchema.Walk.parser());
    WireReader.requireRange("the number of entries", fields.getEntriesCount(), 1, MAX_ENTRY_COUNT);
    List<Route> entries = new ArrayList<>();
    fields.getEntriesList().forEach(entry -> entries.add(Paths.decodeRoute(entry)));
    return new Walk(
        kind, new ChannelId(fields.getScope()), Paths.decodePath(fields.getPath()), entries);
  }

  @Override
  public int getType() {
    return switch (kind) {
      case FORWARD_JOIN -> FrameTypes.FORWARD_JOIN;
      case FORWARD_JOIN_REPLY -> FrameTypes.FORWARD_JOIN_REPLY;
      case SHUFFLE -> FrameTypes.SHUFFLE;
      case SHUFFLE_REPLY -> FrameTypes.SHUFFLE_REPLY;
    };
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.Walk.Builder fields =
        MembershipSchema.Walk.newBuilder().setScope(scope.value()).setPath(Paths.encodePath(path));
    entries.forEach(entry -> fields.addEntries(Paths.encodeRoute(entry)));
    writer.writeProto(fields.build());
  }
}
