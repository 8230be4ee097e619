package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.discovery.DiscoveryFrames;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.UnknownFrame;
import io.balticrelay.protocol.wire.WireReader;

/** Decodes the frames of the control lane. */
public final class ControlFrames {
  /** Control frames have the types below this one. */
  public static final int TYPE_LIMIT = 64;

  private ControlFrames() {}

  public static Frame readFrame(int type, WireReader reader) {
    Frame frame =
        switch (type) {
          case Hello.TYPE -> Hello.readFrom(reader);
          case Heartbeat.TYPE -> Heartbeat.readFrom(reader);
          case ViewUpdate.TYPE -> ViewUpdate.readFrom(reader);
          case Disconnect.TYPE -> Disconnect.readFrom(reader);
          case Walk.FORWARD_JOIN_TYPE -> Walk.readFrom(Walk.Kind.FORWARD_JOIN, reader);
          case Walk.FORWARD_JOIN_REPLY_TYPE -> Walk.readFrom(Walk.Kind.FORWARD_JOIN_REPLY, reader);
          case Walk.SHUFFLE_TYPE -> Walk.readFrom(Walk.Kind.SHUFFLE, reader);
          case Walk.SHUFFLE_REPLY_TYPE -> Walk.readFrom(Walk.Kind.SHUFFLE_REPLY, reader);
          case Search.TYPE -> Search.readFrom(reader);
          case SearchReply.TYPE -> SearchReply.readFrom(reader);
          case RootList.TYPE -> RootList.readFrom(reader);
          case RevocationStep.TYPE -> RevocationStep.readFrom(reader);
          case RevocationNotice.TYPE -> RevocationNotice.readFrom(reader);
          case DuplicateIdentityNotice.TYPE -> DuplicateIdentityNotice.readFrom(reader);
          default -> DiscoveryFrames.readFrame(type, reader);
        };
    return frame == null ? UnknownFrame.readFrom(type, reader) : frame;
  }
}
