package io.balticrelay.protocol;

import io.balticrelay.protocol.identity.Credential;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Signatures of statements, without cryptography. */
public final class FakeSignatures {
  private FakeSignatures() {}

  public static byte[] signAsMember(Credential member, String kind, byte[] subject) {
    return signAs(member.getMemberId().value(), kind, subject);
  }

  public static byte[] signAsAuthority(String kind, byte[] subject) {
    return signAs(0, kind, subject);
  }

  private static byte[] signAs(long signer, String kind, byte[] subject) {
    return ByteBuffer.allocate(Credential.SIGNATURE_BYTES)
        .putLong(signer)
        .putInt(kind.hashCode())
        .putInt(Arrays.hashCode(subject))
        .array();
  }
}
