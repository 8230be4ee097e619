package io.balticrelay.protocol.replication;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.message.Dependency;
import io.balticrelay.protocol.wire.schema.ReplicationSchema;

/**
 * A draft's dependency on another channel, as it was when the post was accepted.
 *
 * @param savedLength how far that channel's feed was saved if {@code isUnsaved}, or 0
 */
record FrontierEntry(Dependency dependency, boolean isUnsaved, long savedLength) {
  static FrontierEntry decodeEntry(ReplicationSchema.SharedFrontier.Entry fields) {
    return new FrontierEntry(
        new Dependency(
            new ChannelId(fields.getChannel()),
            fields.getSequence(),
            fields.getTag(),
            fields.getDraftTimestamp(),
            fields.getTimestamp()),
        fields.getIsUnsaved(),
        fields.getSavedLength());
  }

  ChannelId getChannel() {
    return dependency.channel();
  }

  ReplicationSchema.SharedFrontier.Entry encodeEntry() {
    return ReplicationSchema.SharedFrontier.Entry.newBuilder()
        .setChannel(dependency.channel().value())
        .setSequence(dependency.sequence())
        .setTag(dependency.tag())
        .setDraftTimestamp(dependency.draftTimestampMillis())
        .setTimestamp(dependency.timestampMillis())
        .setIsUnsaved(isUnsaved)
        .setSavedLength(savedLength)
        .build();
  }
}
