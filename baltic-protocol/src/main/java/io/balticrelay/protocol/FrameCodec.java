package io.balticrelay.protocol;

import io.balticrelay.protocol.attachment.AttachmentFrame;
import io.balticrelay.protocol.broadcast.GossipFrame;
import io.balticrelay.protocol.broadcast.GraftFrame;
import io.balticrelay.protocol.broadcast.IHaveFrame;
import io.balticrelay.protocol.broadcast.PruneFrame;
import io.balticrelay.protocol.broadcast.RouteFrame;
import io.balticrelay.protocol.channel.LeaveFrame;
import io.balticrelay.protocol.channel.SharedStatementFrame;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatusFrame;
import io.balticrelay.protocol.discovery.ContactList;
import io.balticrelay.protocol.discovery.ContactQuery;
import io.balticrelay.protocol.discovery.Join;
import io.balticrelay.protocol.discovery.JoinReply;
import io.balticrelay.protocol.discovery.ReachabilityRequest;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.link.Hello;
import io.balticrelay.protocol.membership.CredentialQuery;
import io.balticrelay.protocol.membership.Disconnect;
import io.balticrelay.protocol.membership.DuplicateIdentityNotice;
import io.balticrelay.protocol.membership.Heartbeat;
import io.balticrelay.protocol.membership.RevocationNotice;
import io.balticrelay.protocol.membership.RevocationStep;
import io.balticrelay.protocol.membership.RootList;
import io.balticrelay.protocol.membership.Search;
import io.balticrelay.protocol.membership.SearchReply;
import io.balticrelay.protocol.membership.ViewUpdate;
import io.balticrelay.protocol.membership.Walk;
import io.balticrelay.protocol.names.NameRequest;
import io.balticrelay.protocol.names.NameResponse;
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
import io.balticrelay.protocol.retention.PolicyFrame;
import io.balticrelay.protocol.signaling.AddressReport;
import io.balticrelay.protocol.signaling.Answer;
import io.balticrelay.protocol.signaling.LinkOpen;
import io.balticrelay.protocol.signaling.Offer;
import io.balticrelay.protocol.signaling.PunchFrame;
import io.balticrelay.protocol.signaling.Refusal;
import io.balticrelay.protocol.signaling.RelayOffer;
import io.balticrelay.protocol.signaling.RelayRequest;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;

/** Converts frames to bytes and back: a type byte, then the frame's fields. */
public final class FrameCodec {
  private FrameCodec() {}

  public static int getEncodedSize(Frame frame) {
    return 1 + WireWriter.countBytes(frame::writeTo);
  }

  /** Appends {@link #getEncodedSize} bytes to {@code target}. */
  public static void encodeFrame(Frame frame, ByteBuffer target) {
    target.put((byte) frame.getType());
    WireWriter.appendValue(target, frame::writeTo);
  }

  /**
   * Decodes one whole frame. Payloads are views of {@code source}, which the caller must not reuse.
   *
   * @throws MalformedDataException if the bytes are not a valid frame
   */
  public static Frame decodeFrame(ByteBuffer source) {
    return WireReader.decodeValue(source, FrameCodec::readFrame);
  }

  private static Frame readFrame(WireReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case FrameTypes.HELLO -> Hello.readFrom(reader);
      case FrameTypes.OFFER -> Offer.readFrom(reader);
      case FrameTypes.ANSWER -> Answer.readFrom(reader);
      case FrameTypes.REFUSAL -> Refusal.readFrom(reader);
      case FrameTypes.LINK_OPEN -> LinkOpen.readFrom(reader);
      case FrameTypes.RELAY_REQUEST -> RelayRequest.readFrom(reader);
      case FrameTypes.RELAY_OFFER -> RelayOffer.readFrom(reader);
      case FrameTypes.ADDRESS_REPORT -> AddressReport.readFrom(reader);
      case FrameTypes.PUNCH -> PunchFrame.readFrom(reader);
      case FrameTypes.HEARTBEAT -> Heartbeat.readFrom(reader);
      case FrameTypes.VIEW_UPDATE -> ViewUpdate.readFrom(reader);
      case FrameTypes.DISCONNECT -> Disconnect.readFrom(reader);
      case FrameTypes.JOIN -> Join.readFrom(reader);
      case FrameTypes.JOIN_REPLY -> JoinReply.readFrom(reader);
      case FrameTypes.FORWARD_JOIN -> Walk.readFrom(Walk.Kind.FORWARD_JOIN, reader);
      case FrameTypes.SHUFFLE -> Walk.readFrom(Walk.Kind.SHUFFLE, reader);
      case FrameTypes.SEARCH -> Search.readFrom(reader);
      case FrameTypes.SEARCH_REPLY -> SearchReply.readFrom(reader);
      case FrameTypes.REVOCATION_STEP -> RevocationStep.readFrom(reader);
      case FrameTypes.CONTACT_LIST -> ContactList.readFrom(reader);
      case FrameTypes.FORWARD_JOIN_REPLY -> Walk.readFrom(Walk.Kind.FORWARD_JOIN_REPLY, reader);
      case FrameTypes.SHUFFLE_REPLY -> Walk.readFrom(Walk.Kind.SHUFFLE_REPLY, reader);
      case FrameTypes.ROOT_LIST -> RootList.readFrom(reader);
      case FrameTypes.REVOCATION_NOTICE -> RevocationNotice.readFrom(reader);
      case FrameTypes.DUPLICATE_IDENTITY_NOTICE -> DuplicateIdentityNotice.readFrom(reader);
      case FrameTypes.CREDENTIAL_QUERY -> CredentialQuery.readFrom(reader);
      case FrameTypes.CONTACT_QUERY -> ContactQuery.readFrom(reader);
      case FrameTypes.REACHABILITY_REQUEST -> ReachabilityRequest.readFrom(reader);
      case FrameTypes.STATUS -> StatusFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.LEAVE -> LeaveFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.STATEMENTS ->
          SetStepFrame.Statements.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.HEADS -> SetStepFrame.Heads.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.REQUEST -> RequestFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.PREVIEW_REQUEST ->
          PreviewRequestFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.RESPONSE -> ResponseFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.GOSSIP -> GossipFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.IHAVE -> IHaveFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.ROUTE -> RouteFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.GRAFT -> GraftFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.PRUNE -> PruneFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.FLOOR_REQUEST -> FloorRequest.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.FLOOR_RESPONSE -> FloorResponse.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.REPLICATE -> ReplicateRequest.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.ACKNOWLEDGEMENT ->
          Acknowledgement.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.RECRUIT -> RecruitFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.APPLICATION_DIGEST ->
          DigestFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.ARCHIVE -> ArchiveFrame.readFrom(ChannelId.readFrom(reader), reader);
      case FrameTypes.SHARED_STATEMENT -> new SharedStatementFrame(Statement.readFrom(reader));
      case FrameTypes.NAME_REQUEST -> NameRequest.readFrom(reader);
      case FrameTypes.NAME_RESPONSE -> NameResponse.readFrom(reader);
      case FrameTypes.CLOCK -> ClockFrame.readFrom(reader);
      case FrameTypes.RETENTION_POLICY -> PolicyFrame.readFrom(reader);
      default -> AttachmentFrame.readFrom(type, reader);
    };
  }
}
