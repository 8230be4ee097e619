package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;

/**
 * Asks the receiver to become a replica. It accepts by opening the channel on the link.
 *
 * @param payloadBytes the size of the channel's history, for the receiver's quota
 * @param archiveHash for {@link Kind#ARCHIVE}, the sender's {@link ArchiveVersion#hash}; for {@link
 *     Kind#AGE}, the hash of its version vector
 * @param ageMillis for {@link Kind#AGE}, the time since the newest message of that vector
 */
public record RecruitFrame(
    ChannelId channel, long payloadBytes, Kind kind, long archiveHash, long ageMillis)
    implements ChannelFrame {
  /** The reason for a request, or the answer to one. */
  public enum Kind {
    /** The channel has too few online laptops. */
    AVAILABILITY,
    /** A post waits for holders. */
    SAVING,
    /** The sender has no capacity, and is asked again after 15 s at the earliest. */
    REFUSAL,
    /** Like {@link #AVAILABILITY}, from a replica that sees no follower. */
    UNFOLLOWED,
    /** Like {@link #UNFOLLOWED}, from an archive. A member with the same version refuses. */
    ARCHIVE,
    /** No request. Reports the {@link LogAge} that a copy of the sender's log inherits. */
    AGE,
    /** The sender refuses {@link #SAVING} and the other requests, but not {@link #LAST_RESORT}. */
    METERED,
    /** Like {@link #SAVING}, to a metered member, once no other is left to ask. */
    LAST_RESORT
  }

  public RecruitFrame(ChannelId channel, long payloadBytes, Kind kind) {
    this(channel, payloadBytes, kind, ArchiveVersion.UNKNOWN_HASH, 0);
  }

  public static RecruitFrame readFrom(ChannelId channel, WireReader reader) {
    ReplicationSchema.Recruit fields = reader.readProto(ReplicationSchema.Recruit.parser());
    return new RecruitFrame(
        channel,
        WireReader.requireRange("payloadBytes", fields.getPayloadBytes(), 0, Long.MAX_VALUE),
        WireReader.decodeEnum(fields.getKindValue(), Kind.values()),
        fields.getArchiveHash(),
        WireReader.requireRange("ageMillis", fields.getAgeMillis(), 0, MessageHeader.MAX_CLOCK));
  }

  @Override
  public int getType() {
    return FrameTypes.RECRUIT;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeProto(
        ReplicationSchema.Recruit.newBuilder()
            .setPayloadBytes(payloadBytes)
            .setKindValue(WireWriter.encodeEnum(kind))
            .setArchiveHash(archiveHash)
            .setAgeMillis(ageMillis)
            .build());
  }
}
