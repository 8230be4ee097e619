package io.balticrelay.protocol.retention;

import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.Lane;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.RetentionSchema;
import org.jspecify.annotations.Nullable;

/**
 * The retention policy of a channel, or without {@code policy} a request for it. It needs no open
 * channel on its link.
 *
 * @param attachmentSize with {@code attachmentHash}, the attachment that a request of release 0.2.0
 *     names and expects in the answer
 * @param knownVersion in a request, the version of the sender's policy, or 0
 * @param longerRecord in an answer, the {@link PolicyRecord} whose period overrides {@code policy}
 */
public record PolicyFrame(
    ChannelId channel,
    long attachmentSize,
    Hash attachmentHash,
    long knownVersion,
    @Nullable Statement policy,
    @Nullable Statement longerRecord)
    implements Frame {
  static PolicyFrame createRequest(ChannelId channel, long knownVersion) {
    return new PolicyFrame(channel, 0, Hash.ZERO, knownVersion, null, null);
  }

  PolicyFrame createAnswer(Statement answeredPolicy, @Nullable Statement answeredRecord) {
    return new PolicyFrame(
        channel, attachmentSize, attachmentHash, 0, answeredPolicy, answeredRecord);
  }

  public static PolicyFrame readFrom(WireReader reader) {
    ChannelId channel = ChannelId.readFrom(reader);
    long attachmentSize = reader.readVarint();
    Hash attachmentHash = Hash.readFrom(reader);
    RetentionSchema.PolicyQuery query = reader.readProto(RetentionSchema.PolicyQuery.parser());
    return new PolicyFrame(
        channel,
        attachmentSize,
        attachmentHash,
        query.getKnownVersion(),
        reader.readOptional(Statement::readFrom),
        PolicyRecord.decodeStatement(query.getLongerRecord()));
  }

  @Override
  public Lane getLane() {
    return Lane.LIVE;
  }

  @Override
  public int getType() {
    return FrameTypes.RETENTION_POLICY;
  }

  @Override
  public void writeTo(WireWriter writer) {
    channel.writeTo(writer);
    writer.writeVarint(attachmentSize);
    attachmentHash.writeTo(writer);
    writer.writeProto(
        RetentionSchema.PolicyQuery.newBuilder()
            .setKnownVersion(knownVersion)
            .setLongerRecord(PolicyRecord.encodeStatement(longerRecord))
            .build());
    writer.writeOptional(policy, Statement::writeTo);
  }
}
