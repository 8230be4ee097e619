package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.reconciliation.Statement;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The public description of one key of a private channel.
 *
 * @param id a hash of the other fields, so that nobody can declare another scope for it
 * @param commitment a hash of the key
 */
record KeyEpoch(ByteString id, MemberId creator, ByteString commitment, Scope scope) {
  static final String KIND = "private epoch 1";
  static final int ID_BYTES = 16;

  /** Returns null if {@code statement} is malformed. */
  static @Nullable KeyEpoch parseStatement(Statement statement) {
    Credential signer = statement.signer();
    if (signer == null) {
      return null;
    }
    byte[] hash =
        ChannelCrypto.computeMac(signer.getPublicKey(), "epoch id", statement.body().toByteArray());
    try {
      return WireReader.decodeField(
          statement.body(),
          reader ->
              new KeyEpoch(
                  ByteString.copyFrom(hash, 0, ID_BYTES),
                  signer.getMemberId(),
                  ByteString.copyFrom(reader.readBytes(ChannelCrypto.KEY_BYTES)),
                  Scope.readFrom(reader)));
    } catch (MalformedDataException e) {
      return null;
    }
  }

  static ByteString encodeBody(ByteString key, Scope scope) {
    return computeCommitment(key).concat(WireWriter.encodeField(scope::writeTo));
  }

  boolean hasKey(ByteString key) {
    return computeCommitment(key).equals(commitment);
  }

  private static ByteString computeCommitment(ByteString key) {
    return ByteString.copyFrom(ChannelCrypto.computeMac(key.toByteArray(), "commitment"));
  }

  /**
   * Who must not get a key. It travels with the key, so that it also binds a member that has not
   * yet received the removals.
   *
   * @param term the version of the authority's latest appointment, or 0
   * @param exclusions the version of each removal, or {@link Long#MAX_VALUE} for a revocation
   */
  record Scope(long term, SortedMap<MemberId, Long> exclusions) {
    static Scope readFrom(WireReader reader) {
      long term = reader.readLong();
      SortedMap<MemberId, Long> exclusions = new TreeMap<>();
      for (int count = reader.readCount(Statement.MAX_BODY_BYTES); count > 0; count--) {
        exclusions.put(MemberId.readFrom(reader), reader.readLong());
      }
      return new Scope(term, exclusions);
    }

    void writeTo(WireWriter writer) {
      writer.writeLong(term);
      writer.writeVarint(exclusions.size());
      exclusions.forEach(
          (member, version) -> {
            member.writeTo(writer);
            writer.writeLong(version);
          });
    }
  }
}
