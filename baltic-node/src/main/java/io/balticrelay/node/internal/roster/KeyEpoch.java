package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.channel.Statement;
import io.balticrelay.protocol.channel.StatementSet;
import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The public description of one key of a private channel. It links the keys of its parent epochs,
 * and inherits their scopes, so neither its size nor the number of grants grows with the rotations.
 *
 * @param id a hash of the statement's signer and body, so that nobody can declare another scope
 * @param commitment a hash of the key
 * @param scope the exclusions beyond those of its parents
 * @param scopeHash the hash of the whole scope for which it may encrypt, or empty for none
 * @param links the key of each parent, in an envelope with the parent's id under this epoch's key
 */
public record KeyEpoch(
    ByteString id,
    MemberId creator,
    ByteString commitment,
    Scope scope,
    ByteString scopeHash,
    List<ByteString> links,
    Statement statement) {
  public static final String KIND = StatementSet.PRIVATE_KIND_PREFIX + "epoch 2";

  /** The kind that earlier builds wrote: a commitment and the whole scope, without links. */
  public static final String UNLINKED_KIND = StatementSet.PRIVATE_KIND_PREFIX + "epoch 1";

  public static final int ID_BYTES = 16;

  // These keep the body below Statement.MAX_BODY_BYTES.
  public static final int MAX_LINK_COUNT = 256;
  public static final int MAX_EXCLUSION_COUNT = 2048;

  /** Returns null if {@code statement} is malformed. */
  public static @Nullable KeyEpoch parseStatement(Statement statement) {
    Credential signer = statement.signer();
    if (signer == null) {
      return null;
    }
    boolean hasLinks = statement.kind().equals(KIND);
    byte[] hash =
        ChannelCrypto.computeMac(
            signer.getPublicKey(),
            hasLinks ? "linked epoch id" : "epoch id",
            statement.body().toByteArray());
    try {
      return WireReader.decodeField(
          statement.body(),
          reader -> {
            ByteString commitment = ByteString.copyFrom(reader.readBytes(ChannelCrypto.KEY_BYTES));
            Scope scope = Scope.readFrom(reader);
            return new KeyEpoch(
                ByteString.copyFrom(hash, 0, ID_BYTES),
                signer.getMemberId(),
                commitment,
                scope,
                hasLinks
                    ? ByteString.copyFrom(reader.readBuffer(ChannelCrypto.KEY_BYTES))
                    : scope.computeHash(),
                hasLinks ? reader.readList(MAX_LINK_COUNT, KeyEpoch::readLink) : List.of(),
                statement);
          });
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static ByteString readLink(WireReader reader) {
    return ByteString.copyFrom(reader.readBytes(ChannelCrypto.SEALED_KEY_BYTES));
  }

  public static ByteString encodeBody(
      ByteString key, Scope scope, ByteString scopeHash, List<ByteString> links) {
    return computeCommitment(key)
        .concat(
            WireWriter.encodeField(
                writer -> {
                  scope.writeTo(writer);
                  writer.writeBuffer(scopeHash.asReadOnlyByteBuffer());
                  writer.writeList(links, (link, output) -> output.writeBytes(link.toByteArray()));
                }));
  }

  /** A creator derives its key, so it needs no grant, even after the loss of its store. */
  public static ByteString deriveKey(
      ChannelCrypto crypto, Scope scope, ByteString scopeHash, List<ByteString> parentIds) {
    return ByteString.copyFrom(
        crypto.deriveSecret(
            "linked epoch key",
            WireWriter.encodeValue(scope::writeTo),
            scopeHash.toByteArray(),
            ByteString.copyFrom(parentIds).toByteArray()));
  }

  /** Returns the key, if {@code crypto} is the creator's. */
  public ByteString deriveKey(ChannelCrypto crypto) {
    return statement.kind().equals(KIND)
        ? deriveKey(crypto, scope, scopeHash, getParentIds())
        : ByteString.copyFrom(
            crypto.deriveSecret("epoch key", WireWriter.encodeValue(scope::writeTo)));
  }

  public List<ByteString> getParentIds() {
    List<ByteString> ids = new ArrayList<>(links.size());
    links.forEach(
        link ->
            ids.add(
                Objects.requireNonNull(ChannelCrypto.findEpochId(link.asReadOnlyByteBuffer()))));
    return ids;
  }

  public boolean hasKey(ByteString key) {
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
   * @param exclusions the version of each removal, or {@link #REVOKED}
   */
  public record Scope(long term, SortedMap<MemberId, Long> exclusions) {
    static final long REVOKED = Long.MAX_VALUE;

    static Scope readFrom(WireReader reader) {
      long term = reader.readLong();
      SortedMap<MemberId, Long> exclusions = new TreeMap<>();
      for (int count = reader.readCount(Statement.MAX_BODY_BYTES); count > 0; count--) {
        exclusions.put(MemberId.readFrom(reader), reader.readLong());
      }
      return new Scope(term, exclusions);
    }

    public void writeTo(WireWriter writer) {
      writer.writeLong(term);
      writer.writeVarint(exclusions.size());
      exclusions.forEach(
          (member, version) -> {
            member.writeTo(writer);
            writer.writeLong(version);
          });
    }

    public ByteString computeHash() {
      return ByteString.copyFrom(
          ChannelCrypto.computeMac(WireWriter.encodeValue(this::writeTo), "scope"));
    }
  }
}
