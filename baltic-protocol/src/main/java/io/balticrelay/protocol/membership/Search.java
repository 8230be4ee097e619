package io.balticrelay.protocol.membership;

import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.link.ControlFrame;
import io.balticrelay.protocol.overlay.ArchiveVersion;
import io.balticrelay.protocol.overlay.PeerDescriptor;
import io.balticrelay.protocol.wire.FrameTypes;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.protocol.wire.schema.MembershipSchema;
import java.util.List;

/**
 * Travels to the owner of {@code shard} in {@code directory}, and registers its origin at that
 * {@link ChannelDirectory}.
 *
 * @param path the members that have sent the frame, from the origin on
 * @param randomHopCount the leading hops that are random, to get around a member that drops
 *     searches
 * @param acceptsNearbyCarriers whether a member on the way may answer with carriers that it knows
 * @param withdrawnChannels the channels for whose component the origin no longer speaks
 */
public record Search(
    ChannelId directory,
    Shard shard,
    PeerDescriptor origin,
    List<MemberId> path,
    int randomHopCount,
    boolean acceptsNearbyCarriers,
    List<Query> queries,
    List<ChannelId> withdrawnChannels,
    Archive archive)
    implements ControlFrame {
  static final int MAX_QUERY_COUNT = 32;
  static final int MAX_RANDOM_HOP_COUNT = 3;

  /**
   * Asks for the components of {@code channel} other than that of {@code root}, and for archives.
   *
   * @param visitedArchiveIds the archives that the origin does not need again
   */
  record Query(ChannelId channel, MemberId root, List<Long> visitedArchiveIds) {
    static final int MAX_VISITED_COUNT = 384;
  }

  /**
   * The logs that the origin holds without carrying their channels.
   *
   * @param id new whenever the channels change or the origin reconnects; {@link #NO_ID} without
   *     logs
   * @param channels one page of them, or none if the directory should have all under {@code id}
   * @param omittedCount the number of channels in the other pages
   * @param versions the versions that the directory lacks under {@code id}, or a part of them
   */
  record Archive(
      long id, List<ChannelId> channels, int omittedCount, List<ArchiveVersion> versions) {
    static final long NO_ID = 0;
    static final Archive NONE = new Archive(NO_ID, List.of(), 0, List.of());
    static final int MAX_CHANNEL_COUNT = 16_384;
    static final int MAX_VERSION_COUNT = 2_048;

    /** An even id marks a registration that is refreshed rarely, and therefore lasts longer. */
    static long createId(long randomBits, boolean isLongLived) {
      return isLongLived ? (randomBits << 2) | 2 : randomBits | 1;
    }

    boolean isLongLived() {
      return id % 2 == 0;
    }
  }

  public static Search readFrom(WireReader reader) {
    MembershipSchema.Search fields = reader.readProto(MembershipSchema.Search.parser());
    List<Query> queries =
        WireReader.decodeRepeated(
            "queries",
            fields.getQueriesList(),
            MAX_QUERY_COUNT,
            query ->
                new Query(
                    new ChannelId(query.getChannel()),
                    new MemberId(query.getRoot()),
                    WireReader.decodePacked(
                        query.getVisitedArchiveIds(),
                        Query.MAX_VISITED_COUNT,
                        WireReader::readLong)));
    return new Search(
        new ChannelId(fields.getDirectory()),
        Shard.fromFields(fields.getShardIndex(), fields.getMaxShardIndex()),
        PeerDescriptor.fromProto(fields.getOrigin()).withChannels(List.of()),
        Paths.decodePath(fields.getPath()),
        WireReader.requireCount("random_hop_count", fields.getRandomHopCount(), Paths.MAX_LENGTH),
        fields.getAcceptsNearbyCarriers(),
        queries,
        WireReader.decodePacked(
            fields.getWithdrawnChannels(), PeerDescriptor.MAX_CHANNEL_COUNT, ChannelId::readFrom),
        new Archive(
            fields.getArchiveId(),
            WireReader.decodePacked(
                fields.getArchivedChannels(), Archive.MAX_CHANNEL_COUNT, ChannelId::readFrom),
            WireReader.requireCount(
                "omitted_channel_count", fields.getOmittedChannelCount(), Integer.MAX_VALUE),
            WireReader.decodePacked(
                fields.getArchiveVersions(), Archive.MAX_VERSION_COUNT, ArchiveVersion::readFrom)));
  }

  /** Returns the frame for the next hop. */
  Search withPath(List<MemberId> extendedPath, List<Query> unansweredQueries) {
    return new Search(
        directory,
        shard,
        origin,
        extendedPath,
        randomHopCount,
        acceptsNearbyCarriers,
        unansweredQueries,
        withdrawnChannels,
        archive);
  }

  @Override
  public int getType() {
    return FrameTypes.SEARCH;
  }

  @Override
  public void writeTo(WireWriter writer) {
    MembershipSchema.Search.Builder fields =
        MembershipSchema.Search.newBuilder()
            .setDirectory(directory.value())
            .setShardIndex(shard.index())
            .setMaxShardIndex(shard.count() - 1)
            .setOrigin(origin.toProto())
            .setPath(Paths.encodePath(path))
            .setRandomHopCount(randomHopCount)
            .setAcceptsNearbyCarriers(acceptsNearbyCarriers)
            .setWithdrawnChannels(WireWriter.encodePacked(withdrawnChannels, ChannelId::writeTo))
            .setArchiveId(archive.id())
            .setOmittedChannelCount(archive.omittedCount())
            .setArchivedChannels(WireWriter.encodePacked(archive.channels(), ChannelId::writeTo))
            .setArchiveVersions(
                WireWriter.encodePacked(archive.versions(), ArchiveVersion::writeTo));
    for (Query query : queries) {
      fields.addQueries(
          MembershipSchema.Search.Query.newBuilder()
              .setChannel(query.channel().value())
              .setRoot(query.root().value())
              .setVisitedArchiveIds(
                  WireWriter.encodePacked(
                      query.visitedArchiveIds(), (id, target) -> target.writeLong(id))));
    }
    writer.writeProto(fields.build());
  }
}
