package io.balticrelay.protocol.discovery;

import io.balticrelay.protocol.signaling.SignalingFrames;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Decodes the frames that {@link Connectivity} handles. */
public final class DiscoveryFrames {
  private DiscoveryFrames() {}

  /** Returns null, and reads nothing, if {@code type} is not one of discovery or signaling. */
  public static @Nullable Frame readFrame(int type, WireReader reader) {
    return switch (type) {
      case Join.TYPE -> Join.readFrom(reader);
      case JoinReply.TYPE -> JoinReply.readFrom(reader);
      case ContactList.TYPE -> ContactList.readFrom(reader);
      case ContactQuery.TYPE -> ContactQuery.readFrom(reader);
      case ReachabilityRequest.TYPE -> ReachabilityRequest.readFrom(reader);
      default -> SignalingFrames.readFrame(type, reader);
    };
  }
}
