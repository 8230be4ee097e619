package io.balticrelay.protocol.sync;

import io.balticrelay.protocol.channel.ChannelFrame;
import io.balticrelay.protocol.channel.FrameTypes;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.List;

/**
 * Opens a channel on a link, or repeats the comparison of the two version vectors.
 *
 * @param bucketHashes one hash for each bucket of authors; at least one
 */
public record SummaryFrame(ChannelId channel, long messageCount, List<Integer> bucketHashes)
    implements ChannelFrame {
  static final int MAX_BUCKET_COUNT = 4096;

  public static SummaryFrame readFrom(ChannelId channel, WireReader reader) {
    long messageCount = reader.readVarint();
    List<Integer> bucketHashes = reader.readList(MAX_BUCKET_COUNT, WireReader::readInt);
    if (bucketHashes.isEmpty()) {
      throw new MalformedDataException("a summary must have at least 1 bucket, got 0");
    }
    return new SummaryFrame(channel, messageCount, bucketHashes);
  }

  @Override
  public int getType() {
    return FrameTypes.SUMMARY;
  }

  @Override
  public void writeFields(WireWriter writer) {
    writer.writeVarint(messageCount);
    writer.writeList(bucketHashes, (hash, target) -> target.writeInt(hash));
  }
}
