package io.balticrelay.protocol.messaging;

import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.channel.LeaveFrame;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.reconciliation.DigestFrame;
import io.balticrelay.protocol.reconciliation.PreviewRequestFrame;
import io.balticrelay.protocol.reconciliation.RequestFrame;
import io.balticrelay.protocol.reconciliation.ResponseFrame;
import io.balticrelay.protocol.reconciliation.SetStepFrame;
import io.balticrelay.protocol.replication.Acknowledgement;
import io.balticrelay.protocol.replication.ArchiveFrame;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.replication.ReplicateRequest;
import io.balticrelay.protocol.retention.ClockFrame;
import io.balticrelay.protocol.retention.FloorRequest;
import io.balticrelay.protocol.retention.FloorResponse;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.UnknownFrame;
import io.balticrelay.protocol.wire.WireReader;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Decodes the data plane's frames. */
public final class MessagingFrames {
  private MessagingFrames() {}

  /**
   * Reads the fields of a frame whose type byte is {@code type}.
   *
   * @throws MalformedDataException if the fields are invalid
   */
  public static Frame readFrame(int type, WireReader reader) {
    if (type == FrameTypes.CLOCK) {
      return ClockFrame.readFrom(reader);
    }
    BiFunction<ChannelId, WireReader, Frame> decoder = findDecoder(type);
    return decoder == null
        ? UnknownFrame.readFrom(type, reader)
        : decoder.apply(ChannelId.readFrom(reader), reader);
  }

  private static @Nullable BiFunction<ChannelId, WireReader, Frame> findDecoder(int type) {
    return switch (type) {
      case FrameTypes.STATUS -> StatusFrame::readFrom;
      case FrameTypes.LEAVE -> LeaveFrame::readFrom;
      case FrameTypes.STATEMENTS -> SetStepFrame.Statements::readFrom;
      case FrameTypes.HEADS -> SetStepFrame.Heads::readFrom;
      case FrameTypes.REQUEST -> RequestFrame::readFrom;
      case FrameTypes.PREVIEW_REQUEST -> PreviewRequestFrame::readFrom;
      case FrameTypes.RESPONSE -> ResponseFrame::readFrom;
      case FrameTypes.GOSSIP -> GossipFrame::readFrom;
      case FrameTypes.IHAVE -> IHaveFrame::readFrom;
      case FrameTypes.ROUTE -> RouteFrame::readFrom;
      case FrameTypes.GRAFT -> GraftFrame::readFrom;
      case FrameTypes.PRUNE -> PruneFrame::readFrom;

      case FrameTypes.FLOOR_REQUEST -> FloorRequest::readFrom;
      case FrameTypes.FLOOR_RESPONSE -> FloorResponse::readFrom;
      case FrameTypes.REPLICATE -> ReplicateRequest::readFrom;
      case FrameTypes.ACKNOWLEDGEMENT -> Acknowledgement::readFrom;
      case FrameTypes.RECRUIT -> RecruitFrame::readFrom;
      case FrameTypes.APPLICATION_DIGEST -> DigestFrame::readFrom;
      case FrameTypes.ARCHIVE -> ArchiveFrame::readFrom;
      default -> null;
    };
  }
}
