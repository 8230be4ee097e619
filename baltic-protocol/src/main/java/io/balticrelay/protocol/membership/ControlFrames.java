package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.handshake.Answer;
import io.balticrelay.protocol.handshake.LinkOpen;
import io.balticrelay.protocol.handshake.Offer;
import io.balticrelay.protocol.handshake.Refusal;
import io.balticrelay.protocol.handshake.RelayRequest;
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
    return switch (type) {
      case Hello.TYPE -> Hello.readFrom(reader);
      case Offer.TYPE -> Offer.readFrom(reader);
      case Answer.TYPE -> Answer.readFrom(reader);
      case Refusal.TYPE -> Refusal.readFrom(reader);
      case LinkOpen.TYPE -> new LinkOpen(reader.readLong());
      case RelayRequest.TYPE -> new RelayRequest(reader.readLong());
      case Heartbeat.TYPE -> Heartbeat.readFrom(reader);
      case ViewUpdate.TYPE -> ViewUpdate.readFrom(reader);
      case Disconnect.TYPE -> Disconnect.readFrom(reader);
      case Join.TYPE -> Join.readFrom(reader);
      case JoinReply.TYPE -> JoinReply.readFrom(reader);
      case ForwardJoin.TYPE -> ForwardJoin.readFrom(reader);
      case Shuffle.TYPE -> Shuffle.readFrom(reader);
      case Search.TYPE -> Search.readFrom(reader);
      case PathReply.TYPE -> PathReply.readFrom(reader);
      case RevocationList.TYPE -> RevocationList.readFrom(reader);
      case ContactMove.TYPE -> new ContactMove(ContactRecord.readFrom(reader));
      default -> UnknownFrame.readFrom(type, reader);
    };
  }
}
