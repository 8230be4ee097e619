package io.balticrelay.store;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Hash;
import io.balticrelay.protocol.message.MessageRange;
import io.balticrelay.protocol.message.Post;
import io.balticrelay.protocol.message.VerifiedRange;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * The first block of a record, which is also the record's entry in the segment's index file. It
 * holds everything that the in-memory index needs.
 *
 * @param credential the encoded credential if {@code firstSequence} is 1, else empty
 * @param bodyBytes the size of the record's second block
 * @param syncedBytes the part of the segment that was durable when the record was written
 */
@SuppressWarnings("ArrayRecordComponent") // Headers are never compared.
record RecordHeader(
    MemberId author,
    long firstSequence,
    int previousShortHash,
    byte[] credential,
    long[] postIds,
    int[] shortHashes,
    int[] payloadSizes,
    int[] payloadChecksums,
    Hash lastHash,
    int bodyBytes,
    long syncedBytes) {
  private static final byte[] NO_CREDENTIAL = {};

  static RecordHeader fromRange(VerifiedRange verified, int bodyBytes, long syncedBytes) {
    MessageRange range = verified.range();
    int count = range.posts().size();
    Credential credential = range.credential();
    RecordHeader header =
        new RecordHeader(
            range.author(),
            range.firstSequence(),
            range.previousHash().getShortHash(),
            credential == null ? NO_CREDENTIAL : WireWriter.encodeValue(credential::writeTo),
            new long[count],
            new int[count],
            new int[count],
            new int[count],
            verified.getLastHash(),
            bodyBytes,
            syncedBytes);
    for (int index = 0; index < count; index++) {
      Post post = range.posts().get(index);
      header.postIds[index] = post.id();
      header.shortHashes[index] = verified.hashes().get(index).getShortHash();
      header.payloadSizes[index] = post.payload().remaining();
      header.payloadChecksums[index] = Blocks.computeChecksum(post.payload().duplicate());
    }
    return header;
  }

  static RecordHeader readFrom(WireReader reader) {
    MemberId author = MemberId.readFrom(reader);
    long firstSequence = reader.readVarint();
    int previousShortHash = firstSequence == 1 ? 0 : reader.readInt();
    byte[] credential =
        firstSequence == 1
            ? reader.readBytes(Credential.PUBLIC_KEY_BYTES + Credential.SIGNATURE_BYTES)
            : NO_CREDENTIAL;
    int count = reader.readCount(MessageRange.MAX_MESSAGE_COUNT);
    if (firstSequence == 0 || count == 0) {
      throw new MalformedDataException(
          "invalid record: firstSequence " + firstSequence + ", " + count + " messages");
    }
    RecordHeader header =
        new RecordHeader(
            author,
            firstSequence,
            previousShortHash,
            credential,
            new long[count],
            new int[count],
            new int[count],
            new int[count],
            Hash.readFrom(reader),
            reader.readCount(RecordBody.MAX_BLOCK_BYTES),
            reader.readVarint());
    for (int index = 0; index < count; index++) {
      header.postIds[index] = reader.readLong();
      header.shortHashes[index] = reader.readInt();
      header.payloadSizes[index] = reader.readCount(Post.MAX_PAYLOAD_BYTES);
      header.payloadChecksums[index] = reader.readInt();
    }
    return header;
  }

  void writeTo(WireWriter writer) {
    author.writeTo(writer);
    writer.writeVarint(firstSequence);
    if (firstSequence == 1) {
      writer.writeBytes(credential);
    } else {
      writer.writeInt(previousShortHash);
    }
    writer.writeVarint(postIds.length);
    lastHash.writeTo(writer);
    writer.writeVarint(bodyBytes);
    writer.writeVarint(syncedBytes);
    for (int index = 0; index < postIds.length; index++) {
      writer.writeLong(postIds[index]);
      writer.writeInt(shortHashes[index]);
      writer.writeVarint(payloadSizes[index]);
      writer.writeInt(payloadChecksums[index]);
    }
  }
}
