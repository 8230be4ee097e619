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
import io.balticrelay.protocol.replication.HoldAckFrame;
import io.balticrelay.protocol.replication.HoldFrame;
import io.balticrelay.protocol.replication.ProbeFrame;
import io.balticrelay.protocol.replication.RecruitFrame;
import io.balticrelay.protocol.sync.DigestFrame;
import io.balticrelay.protocol.sync.HeadsFrame;
import io.balticrelay.protocol.sync.RequestFrame;
import io.balticrelay.protocol.sync.ResponseFrame;
import io.balticrelay.protocol.sync.SummaryFrame;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;

/** Decodes the data plane's frames. */
public final class MessagingFrames {
  private MessagingFrames() {}

  /**
   * Reads the fields of a frame whose type byte is {@code type}.
   *
   * @throws MalformedDataException if the type is unknown or the fields are invalid
   */
  public static Frame readFrame(int type, WireReader reader) {
    ChannelId channel = ChannelId.readFrom(reader);
    return switch (type) {
      case FrameTypes.STATUS -> StatusFrame.readFrom(channel, reader);
      case FrameTypes.LEAVE -> new LeaveFrame(channel);
      case FrameTypes.SUMMARY -> SummaryFrame.readFrom(channel, reader);
      case FrameTypes.HEADS -> HeadsFrame.readFrom(channel, reader);
      case FrameTypes.REQUEST -> RequestFrame.readFrom(channel, reader);
      case FrameTypes.RESPONSE -> ResponseFrame.readFrom(channel, reader);
      case FrameTypes.GOSSIP -> GossipFrame.readFrom(channel, reader);
      case FrameTypes.IHAVE -> IHaveFrame.readFrom(channel, reader);
      case FrameTypes.ROUTE -> RouteFrame.readFrom(channel, reader);
      case FrameTypes.GRAFT -> new GraftFrame(channel);
      case FrameTypes.PRUNE -> PruneFrame.readFrom(channel, reader);
      case FrameTypes.HOLD -> HoldFrame.readFrom(channel, reader);
      case FrameTypes.HOLD_ACK -> HoldAckFrame.readFrom(channel, reader);
      case FrameTypes.RECRUIT -> RecruitFrame.readFrom(channel, reader);
      case FrameTypes.APPLICATION_DIGEST -> DigestFrame.readFrom(channel, reader);
      case FrameTypes.PROBE -> ProbeFrame.readFrom(channel, reader);
      default -> throw new MalformedDataException("unknown frame type " + type);
    };
  }
}
