package io.balticrelay.node.identity;

import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Signature;
import java.security.SignatureException;
import org.conscrypt.Conscrypt;
import org.conscrypt.OpenSslEdDsaPrivateKey;
import org.conscrypt.OpenSslEdDsaPublicKey;

/** BoringSSL through Conscrypt. Its speed does not depend on the JIT compiler. */
final class ConscryptProvider implements CryptoProvider {
  private static final String ALGORITHM = "Ed25519";

  private final Provider provider = Conscrypt.newProvider();
  private final ThreadLocal<Signature> signatures = ThreadLocal.withInitial(this::createSignature);

  /** Loads the native library, and returns whether this platform has one. */
  static boolean isAvailable() {
    return Conscrypt.isAvailable();
  }

  @Override
  public Signer createSigner(byte[] privateKey) {
    PrivateKey key = new OpenSslEdDsaPrivateKey(privateKey);
    return message -> {
      try {
        Signature signer = createSignature();
        signer.initSign(key);
        signer.update(message);
        return signer.sign();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("Conscrypt failed to sign with Ed25519", e);
      }
    };
  }

  @Override
  public boolean verifySignature(byte[] publicKey, byte[] message, byte[] signature) {
    try {
      Signature verifier = signatures.get();
      verifier.initVerify(new OpenSslEdDsaPublicKey(publicKey));
      verifier.update(message);
      return verifier.verify(signature);
    } catch (InvalidKeyException | SignatureException | IllegalArgumentException e) {
      return false;
    }
  }

  @Override
  public MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256", provider);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Conscrypt has no SHA-256", e);
    }
  }

  private Signature createSignature() {
    try {
      return Signature.getInstance(ALGORITHM, provider);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Conscrypt has no Ed25519", e);
    }
  }
}
