package io.balticrelay.transport;

import io.balticrelay.protocol.identity.Credential;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A credential in the shape of an X.509 certificate, which is what TLS can carry. The subject's key
 * is the device's key, so the handshake proves its possession. The signature field holds the
 * authority's signature of the credential. All other bytes are constant.
 */
final class CredentialCertificate {
  private static final String ED25519_ALGORITHM = "300506032b6570";
  private static final String EMPTY_NAME = "3000";
  private static final String VALIDITY =
      "301e" + "170d3730303130313030303030305a" + "170d3439313233313233353935395a";
  private static final byte[] BEFORE_KEY =
      HexFormat.of()
          .parseHex(
              "3081a6305a020101"
                  + (ED25519_ALGORITHM + EMPTY_NAME + VALIDITY + EMPTY_NAME)
                  + ("302a" + ED25519_ALGORITHM + "032100"));
  private static final byte[] BEFORE_SIGNATURE =
      HexFormat.of().parseHex(ED25519_ALGORITHM + "034100");
  private static final int KEY_END = BEFORE_KEY.length + Credential.PUBLIC_KEY_BYTES;
  private static final int SIGNATURE_START = KEY_END + BEFORE_SIGNATURE.length;
  private static final int CERTIFICATE_BYTES = SIGNATURE_START + Credential.SIGNATURE_BYTES;

  private CredentialCertificate() {}

  static byte[] encodeCredential(Credential credential) {
    return ByteBuffer.allocate(CERTIFICATE_BYTES)
        .put(BEFORE_KEY)
        .put(credential.getPublicKey())
        .put(BEFORE_SIGNATURE)
        .put(credential.getAuthoritySignature())
        .array();
  }

  /** Returns null unless {@code certificate} is exactly what {@link #encodeCredential} returns. */
  static @Nullable Credential decodeCredential(byte[] certificate) {
    if (certificate.length != CERTIFICATE_BYTES) {
      return null;
    }
    Credential credential =
        new Credential(
            Arrays.copyOfRange(certificate, BEFORE_KEY.length, KEY_END),
            Arrays.copyOfRange(certificate, SIGNATURE_START, CERTIFICATE_BYTES));
    return Arrays.equals(encodeCredential(credential), certificate) ? credential : null;
  }
}
