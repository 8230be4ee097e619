package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.signaling.Route;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.List;

/**
 * The reply to a {@link Search}, which returns along its path.
 *
 * @param path from the search's origin to the replier, both included
 * @param isConclusive whether the replier is a directory with which all others have had time to
 *     register
 * @param isFull whether the directory may lack a registration because it had no capacity. Such a
 *     reply is not conclusive.
 * @param needsArchivedChannels whether the directory lacks the channels of the origin's archive id
 * @param channels the channels of the answered queries
 * @param scarceArchives some of the origin's archives that no online member carries, and that fewer
 *     than three online laptops hold in the origin's version
 */
public record SearchReply(
    ChannelId directory,
    Shard shard,
    List<MemberId> path,
    boolean isConclusive,
    boolean isFull,
    boolean needsArchivedChannels,
    List<ChannelId> channels,
    List<Entry> entries,
    List<ChannelId> scarceArchives)
    implements ControlFrame {
  private static final int MAX_ENTRY_COUNT = 16 * Search.MAX_QUERY_COUNT;

  /**
   * A member to link to.
   *
   * @param route from the replier
   * @param archiveId {@link Search.Archive#NO_ID} if the member carries {@code channel}
   */
  record Entry(ChannelId channel, Route route, long archiveId) {
    boolean isArchive() {
      return archiveId != Search.Archive.NO_ID;
    }
  }

  public static SearchReply readFrom(WireReader reader) {
    MembershipSchema.SearchReply fields = reader.readProto(MembershipSchema.SearchReply.parser());
    List<Entry> entries =
        WireReader.decodeRepeated(
            "entries",
            fields.getEntriesList(),
            MAX_ENTRY_COUNT,
            entry ->
                new Entry(
                    new ChannelId(entry.getChannel()),
                    Paths.decodeRoute(entry.getRoute()),
                    entry.getArchiveId()));
    return new SearchReply(
        new ChannelId(fields.getDirectory()),
        Shard.fromFields(fields.getShardIndex(), fields.getMaxShardIndex()),
        Paths.decodePath(fields.getPath()),
        fields.getIsConclusive(),
        fields.getIsFull(),
        fields.getNeedsArchivedChannels(),
        WireReader.decodePacked(fields.getChannels(), Search.MAX_QUERY_COUNT, ChannelId::readFrom),
        entries,
        WireReader.decodePacked(
            fields.getScarceArchives(), Search.MAX_QUERY_COUNT, ChannelId::readFrom));
  }

  @Override
  public int getType() {
    return FrameTypes.SEARCH_REPLY;
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.SearchReply.Builder fields =
        MembershipSchema.SearchReply.newBuilder()
            .setDirectory(directory.value())
            .setShardIndex(shard.index())
            .setMaxShardIndex(shard.count() - 1)
            .setPath(Paths.encodePath(path))
            .setIsConclusive(isConclusive)
            .setIsFull(isFull)
            .setNeedsArchivedChannels(needsArchivedChannels)
            .setScarceArchives(WireWriter.encodePacked(scarceArchives, ChannelId::writeTo))
            .setChannels(WireWriter.encodePacked(channels, ChannelId::writeTo));
    for (Entry entry : entries) {
      fields.addEntries(
          MembershipSchema.SearchReply.Entry.newBuilder()
              .setChannel(entry.channel().value())
              .setRoute(Paths.encodeRoute(entry.route()))
              .setArchiveId(entry.archiveId()));
    }
    writer.writeProto(fields.build());
  }
}
