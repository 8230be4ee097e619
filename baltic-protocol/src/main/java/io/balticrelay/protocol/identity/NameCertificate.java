package io.balticrelay.protocol.identity;

import com.google.protobuf.ByteString;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;

/**
 * A device's display name, which the deployment's authority signs once.
 *
 * @param signedName the signature of {@link #encodeSubject}, followed by the UTF-8 name
 */
public record NameCertificate(ByteString publicKey, ByteString signedName) {
  public static final String SIGNATURE_KIND = "display name 1";
  public static final int MAX_NAME_BYTES = 128;

  public static NameCertificate of(Credential device, ByteString signedName) {
    return new NameCertificate(ByteString.copyFrom(device.getPublicKey()), signedName);
  }

  public static byte[] encodeSubject(byte[] publicKey, ByteString name) {
    return ByteString.copyFrom(publicKey).concat(name).toByteArray();
  }

  public static NameCertificate readFrom(WireReader reader) {
    return new NameCertificate(
        ByteString.copyFrom(reader.readBytes(Credential.PUBLIC_KEY_BYTES)),
        ByteString.copyFrom(reader.readBuffer(Credential.SIGNATURE_BYTES + MAX_NAME_BYTES)));
  }

  public void writeTo(WireWriter writer) {
    writer.writeBytes(publicKey.toByteArray());
    writer.writeBuffer(signedName.asReadOnlyByteBuffer());
  }

  public MemberId computeMemberId() {
    return MemberId.fromPublicKey(publicKey.toByteArray());
  }

  /** Returns the name of an authentic certificate. */
  public String decodeName() {
    return signedName.substring(Credential.SIGNATURE_BYTES).toStringUtf8();
  }

  public boolean isAuthentic(Verifier verifier) {
    return signedName.size() > Credential.SIGNATURE_BYTES
        && verifier.isSignedByAuthority(
            SIGNATURE_KIND,
            encodeSubject(
                publicKey.toByteArray(), signedName.substring(Credential.SIGNATURE_BYTES)),
            signedName.substring(0, Credential.SIGNATURE_BYTES).toByteArray());
  }

  /** Checks signatures of the authority. */
  public interface Verifier {
    boolean isSignedByAuthority(String kind, byte[] subject, byte[] signature);
  }
}
