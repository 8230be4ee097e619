package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Changes to the sender's active view, which tell the receiver whom the sender can broker. */
record ViewUpdate(List<PeerDescriptor> added, List<MemberId> removed) implements ControlFrame {
  static final int TYPE = 17;

  /** Keeps a frame of the largest descriptors below {@link Frame#MAX_BYTES}. */
  static final int MAX_ADDED_COUNT = 24;

  static final int MAX_REMOVED_COUNT = 8192;

  static ViewUpdate readFrom(WireReader reader) {
    return new ViewUpdate(
        reader.readList(MAX_ADDED_COUNT, PeerDescriptor::readFrom),
        reader.readList(MAX_REMOVED_COUNT, MemberId::readFrom));
  }

  /** Returns the frames that carry the given changes: none if there are no changes. */
  static List<ViewUpdate> splitUpdate(List<PeerDescriptor> added, List<MemberId> removed) {
    List<ViewUpdate> frames = new ArrayList<>();
    for (int start = 0;
        start < added.size() || (start == 0 && !removed.isEmpty());
        start += MAX_ADDED_COUNT) {
      frames.add(
          new ViewUpdate(
              added.subList(start, Math.min(added.size(), start + MAX_ADDED_COUNT)),
              start == 0 ? removed : List.of()));
    }
    return frames;
  }

  @Override
  public int getType() {
    return TYPE;
  }

  @Override
  public void writeTo(WireWriter writer) {
    writer.writeList(added, PeerDescriptor::writeTo);
    writer.writeList(removed, MemberId::writeTo);
  }
}
