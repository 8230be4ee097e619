package io.balticrelay.node.identity;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** BouncyCastle's pure-Java Ed25519 and the platform's SHA-256. */
final class PortableProvider implements CryptoProvider {
  static byte[] derivePublicKey(byte[] privateKey) {
    return new Ed25519PrivateKeyParameters(privateKey).generatePublicKey().getEncoded();
  }

  @Override
  public Signer createSigner(byte[] privateKey) {
    Ed25519PrivateKeyParameters key = new Ed25519PrivateKeyParameters(privateKey);
    return message -> {
      byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
      key.sign(Ed25519.Algorithm.Ed25519, null, message, 0, message.length, signature, 0);
      return signature;
    };
  }

  @Override
  public boolean verifySignature(byte[] publicKey, byte[] message, byte[] signature) {
    return Ed25519.verify(signature, 0, publicKey, 0, message, 0, message.length);
  }

  @Override
  public MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the platform has no SHA-256 provider", e);
    }
  }
}
