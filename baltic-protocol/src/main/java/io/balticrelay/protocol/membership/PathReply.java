package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The reply to a {@link ForwardJoin}, a {@link Shuffle} (HyParView's SHUFFLEREPLY) or a {@link
 * Search}, which returns along the request's path.
 *
 * @param isConclusive for a search: whether the rendezvous knows of all components
 * @param path from the request's origin to the replier, both included
 * @param entries routes from the replier; for a walk, the first one is the replier itself
 */
record PathReply(
    Request request,
    ChannelId scope,
    boolean isConclusive,
    List<MemberId> path,
    List<Route> entries)
    implements ControlFrame {
  static final int TYPE = 24;

  /** The kind of request that is answered. */
  enum Request {
    FORWARD_JOIN,
    SHUFFLE,
    SEARCH
  }

  static PathReply readFrom(WireReader reader) {
    return new PathReply(
        reader.readEnum(Request.values()),
        ChannelId.readFrom(reader),
        reader.readBoolean(),
        Route.readPath(reader),
        reader.readList(Shuffle.MAX_ENTRY_COUNT, Route::readFrom));
  }

  /** Returns the entries as routes from the origin. */
  List<Route> getRoutesFromOrigin() {
    List<Route> routes = new ArrayList<>();
    for (Route entry : entries) {
      routes.add(entry.prependHop(path).removeHolder(path.get(0)));
    }
    return routes;
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeEnum(request);
    scope.writeTo(writer);
    writer.writeBoolean(isConclusive);
    writer.writeList(path, MemberId::writeTo);
    writer.writeList(entries, Route::writeTo);
  }
}
