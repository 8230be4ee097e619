package io.balticrelay.protocol.identity;

import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A device's public key, signed by the deployment's authority. Immutable. */
public final class Credential {
  public static final int PUBLIC_KEY_BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;

  /** The size of {@link #writeTo}. */
  public static final int BYTES = PUBLIC_KEY_BYTES + SIGNATURE_BYTES;

  private final byte[] publicKey;
  private final byte[] authoritySignature;

  /** Hashed at its first use, which a credential in a stored record seldom has. */
  private volatile @Nullable MemberId memberId;

  /** Takes ownership of both arrays. */
  public Credential(byte[] publicKey, byte[] authoritySignature) {
    this(publicKey, authoritySignature, null);
  }

  private Credential(byte[] publicKey, byte[] authoritySignature, @Nullable MemberId memberId) {
    this.publicKey = publicKey;
    this.authoritySignature = authoritySignature;
    this.memberId = memberId;
  }

  /**
   * Reads a credential without hashing its key. The caller must have stored it together with its
   * {@code memberId}, under one checksum.
   */
  public static Credential readStored(WireReader reader, MemberId memberId) {
    return new Credential(
        reader.readBytes(PUBLIC_KEY_BYTES), reader.readBytes(SIGNATURE_BYTES), memberId);
  }

  public static Credential readFrom(WireReader reader) {
    return new Credential(reader.readBytes(PUBLIC_KEY_BYTES), reader.readBytes(SIGNATURE_BYTES));
  }

  public void writeTo(WireWriter writer) {
    writer.writeBytes(publicKey);
    writer.writeBytes(authoritySignature);
  }

  public MemberId getMemberId() {
    MemberId id = memberId;
    if (id == null) {
      id = MemberId.fromPublicKey(publicKey);
      memberId = id;
    }
    return id;
  }

  /** Returns the raw Ed25519 key, which the caller must not modify. */
  public byte[] getPublicKey() {
    return publicKey;
  }

  /** Returns the authority's signature, which the caller must not modify. */
  public byte[] getAuthoritySignature() {
    return authoritySignature;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Credential credential
        && Arrays.equals(publicKey, credential.publicKey)
        && Arrays.equals(authoritySignature, credential.authoritySignature);
  }

  @Override
  public int hashCode() {
    return getMemberId().hashCode();
  }
}
