package io.balticrelay.transport.tls;

import io.balticrelay.protocol.identity.Credential;
import io.balticrelay.transport.DeviceKeys;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Signature;
import java.util.Arrays;
import org.conscrypt.OpenSslEdDsaPrivateKey;
import org.conscrypt.OpenSslEdDsaPublicKey;
import org.jspecify.annotations.Nullable;

/**
 * A credential in the shape of an X.509 certificate, which is what TLS can carry. Conscrypt's TLS
 * does not sign with Ed25519, so the subject's key is a P-256 key of this process. The signature
 * field holds the credential and the device's signature of that key, as in libp2p's TLS handshake.
 * All other bytes are constant.
 */
final class CredentialCertificate {
  private static final String ECDSA_SHA256 = "300a06082a8648ce3d040302";
  private static final String NAME = "300c310a300806035504030c0162";
  private static final String VALIDITY =
      "301e" + "170d3730303130313030303030305a" + "170d3439313233313233353935395a";
  private static final byte[] BEFORE_KEY =
      ByteBufUtil.decodeHexDump("308201593081a6020101" + ECDSA_SHA256 + NAME + VALIDITY + NAME);
  private static final byte[] BEFORE_SIGNATURE =
      ByteBufUtil.decodeHexDump(ECDSA_SHA256 + "0381a100");

  /** Differs from the prefix of every other statement that a device signs. */
  private static final byte[] STATEMENT_PREFIX =
      "baltic-relay transport key 1\n".getBytes(StandardCharsets.US_ASCII);

  /** The size of a P-256 SubjectPublicKeyInfo. */
  private static final int KEY_BYTES = 91;

  private static final int CERTIFICATE_BYTES = 349;

  private CredentialCertificate() {}

  static byte[] createCertificate(DeviceKeys keys, byte[] tlsKey, Provider provider)
      throws GeneralSecurityException {
    Signature signer = Signature.getInstance("Ed25519", provider);
    signer.initSign(new OpenSslEdDsaPrivateKey(keys.privateKey()));
    signer.update(STATEMENT_PREFIX);
    signer.update(tlsKey);
    return encodeCertificate(tlsKey, keys.credential(), signer.sign());
  }

  private static byte[] encodeCertificate(byte[] tlsKey, Credential credential, byte[] signature) {
    return ByteBuffer.allocate(CERTIFICATE_BYTES)
        .put(BEFORE_KEY)
        .put(tlsKey)
        .put(BEFORE_SIGNATURE)
        .put(credential.getPublicKey())
        .put(credential.getAuthoritySignature())
        .put(signature)
        .array();
  }

  /** Returns null unless the certificate has the exact form and its credential signed its key. */
  static @Nullable Credential verifyCertificate(byte[] certificate, Provider provider) {
    if (certificate.length != CERTIFICATE_BYTES) {
      return null;
    }
    byte[] tlsKey =
        Arrays.copyOfRange(certificate, BEFORE_KEY.length, BEFORE_KEY.length + KEY_BYTES);
    int signatureStart = CERTIFICATE_BYTES - Credential.SIGNATURE_BYTES;
    int deviceKeyEnd = signatureStart - Credential.SIGNATURE_BYTES;
    byte[] signature = Arrays.copyOfRange(certificate, signatureStart, CERTIFICATE_BYTES);
    Credential credential =
        new Credential(
            Arrays.copyOfRange(
                certificate, deviceKeyEnd - Credential.PUBLIC_KEY_BYTES, deviceKeyEnd),
            Arrays.copyOfRange(certificate, deviceKeyEnd, signatureStart));
    if (!Arrays.equals(encodeCertificate(tlsKey, credential, signature), certificate)) {
      return null;
    }
    try {
      Signature verifier = Signature.getInstance("Ed25519", provider);
      verifier.initVerify(new OpenSslEdDsaPublicKey(credential.getPublicKey()));
      verifier.update(STATEMENT_PREFIX);
      verifier.update(tlsKey);
      return verifier.verify(signature) ? credential : null;
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return null;
    }
  }
}
