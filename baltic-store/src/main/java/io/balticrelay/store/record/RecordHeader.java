package io.balticrelay.store.record;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.FeedFloor;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageHeader;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.Crc32c;
import io.balticrelay.store.row.Rows;
import java.util.Objects;

/**
 * The first block of a record, which is also the record's entry in the segment's index file. A
 * channel's index is a function of these headers. A header without messages adds a floor below
 * {@code firstSequence}, and has no body.
 *
 * @param format the store format that wrote it: 2 or 3. Format 2 has no clocks and no placements.
 * @param isGap for a floor, whether readers must be told of it; for messages, whether an offset is
 *     left out before them to tell readers that
 * @param isGapDeferred for a floor, whether its first successor also follows a gap
 * @param gapSalt the random term that the record's gap adds to the prefix hash, or 0. A gap also
 *     covers later floors, so a cursor behind it must not be valid behind another log's gap.
 * @param floorReason a floor's reason. The gap of a floor with a known one takes an offset at once,
 *     and otherwise before the floor's first successor.
 * @param credential the encoded credential of a floor or of a feed's first message, else empty
 * @param previousBranch the branch of the first message's predecessor, or that of an existing floor
 *     whose reason the record changes
 * @param placements each message's {@link Placement}
 * @param lastHash the hash of the last message, or of the floor
 * @param floorClock an upper bound on the clocks up to a floor
 * @param floorTimestamp an upper bound on the timestamps up to a floor
 * @param bodyBytes the size of the record's second block
 * @param syncedBytes the part of the segment that was durable when the record was written
 */
@SuppressWarnings("ArrayRecordComponent") // Headers are never compared.
public record RecordHeader(
    int format,
    boolean isGap,
    boolean isGapDeferred,
    int gapSalt,
    FeedFloor.Reason floorReason,
    MemberId author,
    long firstSequence,
    int previousShortHash,
    int previousBranch,
    byte[] credential,
    long[] postIds,
    int[] shortHashes,
    int[] payloadSizes,
    int[] payloadChecksums,
    long[] timestamps,
    long[] clocks,
    int[] placements,
    Hash lastHash,
    long floorClock,
    long floorTimestamp,
    int bodyBytes,
    long syncedBytes) {
  /** Exceeds the largest header block: 37 bytes per message, and under 256 bytes more. */
  public static final int MAX_BLOCK_BYTES = 38 * 1024;

  private static final int GAP_FLAG = 1;

  /** Without it, a floor's clock bounds its timestamps too. */
  private static final int FLOOR_TIMESTAMP_FLAG = 2;

  /** The position of {@code floorReason} in the flags. */
  private static final int REASON_SHIFT = 2;

  private static final int DEFERRED_GAP_FLAG = 16;

  /** The higher flags are reserved. */
  private static final int GAP_SALT_FLAG = 32;

  private static final int MAX_FLAGS =
      GAP_SALT_FLAG
          | DEFERRED_GAP_FLAG
          | GAP_FLAG
          | FLOOR_TIMESTAMP_FLAG
          | (FeedFloor.Reason.PRUNED.code << REASON_SHIFT);

  private static final byte[] NO_CREDENTIAL = {};

  /** Creates a header whose placements the caller fills in, and which has no sizes yet. */
  public static RecordHeader fromRange(VerifiedRange verified, int previousBranch) {
    MessageRange range = verified.range();
    int count = range.posts().size();
    byte[] credential =
        range.firstSequence() == 1
            ? WireWriter.encodeValue(Objects.requireNonNull(range.credential())::writeTo)
            : NO_CREDENTIAL;
    RecordHeader header =
        allocateHeader(
            3,
            range.author(),
            range.firstSequence(),
            range.previousHash().getShortHash(),
            previousBranch,
            credential,
            count,
            verified.getLastHash(),
            0,
            0);
    for (int index = 0; index < count; index++) {
      Post post = range.posts().get(index);
      header.postIds[index] = post.id();
      header.shortHashes[index] = verified.hashes().get(index).getShortHash();
      header.payloadSizes[index] = post.payload().remaining();
      header.payloadChecksums[index] = Crc32c.computeChecksum(post.payload());
      MessageHeader messageHeader = post.header();
      if (messageHeader != null) {
        header.timestamps[index] = messageHeader.timestampMillis();
        header.clocks[index] = messageHeader.clock();
      }
    }
    return header;
  }

  /** Takes the {@code branch} that begins at {@code floor}, or {@link Placement#NO_BRANCH}. */
  public static RecordHeader fromFloor(
      FeedFloor floor, int branch, boolean isGap, boolean isGapDeferred) {
    return allocateHeader(
            3,
            floor.credential().getMemberId(),
            floor.sequence() + 1,
            floor.hash().getShortHash(),
            branch,
            WireWriter.encodeValue(floor.credential()::writeTo),
            0,
            floor.hash(),
            floor.clock(),
            floor.timestampMillis())
        .copyWith(isGap, isGapDeferred, 0, floor.reason(), 0, 0);
  }

  /** Reads either format. Format 3 has a zero where format 2 has the first sequence number. */
  public static RecordHeader readFrom(WireReader reader) {
    MemberId author = MemberId.readFrom(reader);
    long firstSequence = reader.readVarint();
    int format = firstSequence == 0 ? 3 : 2;
    int previousBranch = Placement.NO_BRANCH;
    long flags = 0;
    if (format == 3) {
      flags = WireReader.requireRange("flags", reader.readByte(), 0, MAX_FLAGS);
      previousBranch = reader.readCount(Placement.MAX_BRANCH_COUNT) - 1;
      firstSequence =
          WireReader.requireRange("firstSequence", reader.readVarint(), 1, Long.MAX_VALUE);
    }
    int gapSalt = (flags & GAP_SALT_FLAG) == 0 ? 0 : reader.readInt();
    int previousShortHash = firstSequence == 1 ? 0 : reader.readInt();
    byte[] credential = firstSequence == 1 ? reader.readBytes(Credential.BYTES) : NO_CREDENTIAL;
    int minCount = format == 3 && firstSequence > 1 ? 0 : 1;
    int count =
        (int)
            WireReader.requireRange(
                "messageCount", reader.readVarint(), minCount, MessageRange.MAX_MESSAGE_COUNT);
    credential = count == 0 ? reader.readBytes(Credential.BYTES) : credential;
    long floorClock = count == 0 ? reader.readLong() : 0;
    long floorTimestamp =
        (flags & FLOOR_TIMESTAMP_FLAG) == 0 ? floorClock : readTime(reader, floorClock);
    RecordHeader header =
        allocateHeader(
                format,
                author,
                firstSequence,
                previousShortHash,
                previousBranch,
                credential,
                count,
                Hash.readFrom(reader),
                floorClock,
                floorTimestamp)
            .copyWith(
                (flags & GAP_FLAG) != 0,
                (flags & DEFERRED_GAP_FLAG) != 0,
                gapSalt,
                FeedFloor.Reason.fromCode(
                    (int)
                        WireReader.requireRange(
                            "floorReason",
                            (flags >>> REASON_SHIFT) & 3,
                            0,
                            FeedFloor.Reason.PRUNED.code)),
                reader.readCount(count == 0 ? 0 : RecordBody.MAX_BLOCK_BYTES),
                reader.readVarint());
    for (int index = 0; index < count; index++) {
      header.postIds[index] = reader.readLong();
      header.shortHashes[index] = reader.readInt();
      header.payloadSizes[index] = reader.readCount(Post.MAX_STORED_PAYLOAD_BYTES);
      header.payloadChecksums[index] = reader.readInt();
      if (format == 3) {
        header.placements[index] = reader.readCount(Placement.MAX_VALUE);
        header.timestamps[index] = readTime(reader, index == 0 ? 0 : header.timestamps[index - 1]);
        header.clocks[index] = readTime(reader, header.timestamps[index]);
      }
    }
    return header;
  }

  public void writeTo(WireWriter writer) {
    author.writeTo(writer);
    if (format == 3) {
      writer.writeVarint(0);
      writer.writeByte(
          (isGap ? GAP_FLAG : 0)
              | (isGapDeferred ? DEFERRED_GAP_FLAG : 0)
              | (gapSalt == 0 ? 0 : GAP_SALT_FLAG)
              | (floorTimestamp == floorClock ? 0 : FLOOR_TIMESTAMP_FLAG)
              | (floorReason.code << REASON_SHIFT));
      writer.writeVarint(previousBranch + 1L);
    }
    writer.writeVarint(firstSequence);
    if (gapSalt != 0) {
      writer.writeInt(gapSalt);
    }
    if (firstSequence == 1) {
      writer.writeBytes(credential);
    } else {
      writer.writeInt(previousShortHash);
    }
    writer.writeVarint(getCount());
    if (isFloor()) {
      writer.writeBytes(credential);
      writer.writeLong(floorClock);
    }
    if (floorTimestamp != floorClock) {
      writer.writeSignedVarint(floorTimestamp - floorClock);
    }
    lastHash.writeTo(writer);
    writer.writeVarint(bodyBytes);
    writer.writeVarint(syncedBytes);
    for (int index = 0; index < getCount(); index++) {
      writer.writeLong(postIds[index]);
      writer.writeInt(shortHashes[index]);
      writer.writeVarint(payloadSizes[index]);
      writer.writeInt(payloadChecksums[index]);
      if (format == 3) {
        writer.writeVarint(placements[index]);
        writer.writeSignedVarint(timestamps[index] - (index == 0 ? 0 : timestamps[index - 1]));
        writer.writeSignedVarint(clocks[index] - timestamps[index]);
      }
    }
  }

  public RecordHeader withSizes(int newBodyBytes, long newSyncedBytes) {
    return copyWith(isGap, isGapDeferred, gapSalt, floorReason, newBodyBytes, newSyncedBytes);
  }

  public RecordHeader withGap() {
    return copyWith(true, isGapDeferred, gapSalt, floorReason, bodyBytes, syncedBytes);
  }

  public RecordHeader withGapSalt(int newGapSalt) {
    return copyWith(isGap, isGapDeferred, newGapSalt, floorReason, bodyBytes, syncedBytes);
  }

  private RecordHeader copyWith(
      boolean newIsGap,
      boolean newIsGapDeferred,
      int newGapSalt,
      FeedFloor.Reason newFloorReason,
      int newBodyBytes,
      long newSyncedBytes) {
    return new RecordHeader(
        format,
        newIsGap,
        newIsGapDeferred,
        newGapSalt,
        newFloorReason,
        author,
        firstSequence,
        previousShortHash,
        previousBranch,
        credential,
        postIds,
        shortHashes,
        payloadSizes,
        payloadChecksums,
        timestamps,
        clocks,
        placements,
        lastHash,
        floorClock,
        floorTimestamp,
        newBodyBytes,
        newSyncedBytes);
  }

  public int getCount() {
    return postIds.length;
  }

  public boolean isFloor() {
    return postIds.length == 0;
  }

  /** Returns a payload's size and checksum. Equal digests do not prove equal payloads. */
  public long getPayloadDigest(int index) {
    return Rows.joinWords(payloadSizes[index], payloadChecksums[index]);
  }

  /** Cursors hold sums of these values, so the function is part of the store's format. */
  int hashMessage(int index) {
    return hashMessage(author, postIds[index], payloadChecksums[index]);
  }

  /** Returns the term that {@code post} adds to a prefix hash. */
  public static int hashMessage(MemberId author, Post post) {
    return hashMessage(author, post.id(), Crc32c.computeChecksum(post.payload()));
  }

  private static int hashMessage(MemberId author, long postId, int payloadChecksum) {
    return (int) mixBits(mixBits(mixBits(author.value()) + postId) + payloadChecksum);
  }

  private static long mixBits(long value) {
    long product = (value ^ (value >>> 32)) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }

  private static long readTime(WireReader reader, long base) {
    return WireReader.requireRange(
        "time", base + reader.readSignedVarint(), 0, MessageHeader.MAX_CLOCK);
  }

  private static RecordHeader allocateHeader(
      int format,
      MemberId author,
      long firstSequence,
      int previousShortHash,
      int previousBranch,
      byte[] credential,
      int count,
      Hash lastHash,
      long floorClock,
      long floorTimestamp) {
    return new RecordHeader(
        format,
        false,
        false,
        0,
        FeedFloor.Reason.UNKNOWN,
        author,
        firstSequence,
        previousShortHash,
        previousBranch,
        credential,
        new long[count],
        new int[count],
        new int[count],
        new int[count],
        new long[count],
        new long[count],
        new int[count],
        lastHash,
        floorClock,
        floorTimestamp,
        0,
        0);
  }
}
