package io.balticrelay.protocol.replication;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.message.FeedPosition;
import io.balticrelay.protocol.port.Authenticator;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;
import java.util.List;

/**
 * A holder's signed statement that it has synced these positions, with their predecessors, and will
 * serve them. The signature lets any member relay it.
 */
public record Acknowledgement(
    ChannelId channel, List<FeedPosition> positions, Credential holder, ByteString signature)
    implements ChannelFrame {
  /** The limit on the positions of an acknowledgement, and of a request for one. */
  static final int MAX_POSITION_COUNT = 256;

  private static final String KIND = "acknowledgement 1";

  static Acknowledgement signPositions(
      Authenticator authenticator, ChannelId channel, List<FeedPosition> positions) {
    byte[] signature = authenticator.signStatement(KIND, encodeSubject(channel, positions));
    return new Acknowledgement(
        channel, positions, authenticator.getCredential(), ByteString.copyFrom(signature));
  }

  boolean isAuthentic(Authenticator authenticator) {
    return authenticator.isSignedByMember(
        KIND, encodeSubject(channel, positions), holder, signature.toByteArray());
  }

  private static byte[] encodeSubject(ChannelId channel, List<FeedPosition> positions) {
    return WireWriter.encodeValue(
        writer -> {
          channel.writeTo(writer);
          writer.writeList(positions, FeedPosition::writeTo);
        });
  }

  public static Acknowledgement readFrom(ChannelId channel, WireReader reader) {
    ReplicationSchema.Acknowledgement fields =
        reader.readProto(ReplicationSchema.Acknowledgement.parser());
    return new Acknowledgement(
        channel,
        FeedPosition.decodeList(fields.getPositions(), MAX_POSITION_COUNT),
        WireReader.decodeField(fields.getHolder(), Credential::readFrom),
        fields.getSignature());
  }

  @Override
  public int getType() {
    return FrameTypes.ACKNOWLEDGEMENT;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        ReplicationSchema.Acknowledgement.newBuilder()
            .setPositions(FeedPosition.encodeList(positions))
            .setHolder(WireWriter.encodeField(holder::writeTo))
            .setSignature(signature)
            .build());
  }
}
