package io.balticrelay.protocol.signaling;

import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Decodes the frames of tickets and paths. */
public final class SignalingFrames {
  private SignalingFrames() {}

  /** Returns null, and reads nothing, if {@code type} is not one of this package. */
  public static @Nullable Frame readFrame(int type, WireReader reader) {
    return switch (type) {
      case Offer.TYPE -> Offer.readFrom(reader);
      case Answer.TYPE -> Answer.readFrom(reader);
      case Refusal.TYPE -> Refusal.readFrom(reader);
      case LinkOpen.TYPE -> LinkOpen.readFrom(reader);
      case RelayRequest.TYPE -> RelayRequest.readFrom(reader);
      case RelayOffer.TYPE -> RelayOffer.readFrom(reader);
      case AddressReport.TYPE -> AddressReport.readFrom(reader);
      case PunchFrame.TYPE -> PunchFrame.readFrom(reader);
      default -> null;
    };
  }
}
