package io.balticrelay.node.identity;

import java.security.MessageDigest;

/** Ed25519 and SHA-256 on raw keys. Implementations are thread-safe and give equal results. */
interface CryptoProvider {
  /** The size of an Ed25519 private key (its seed) and of a public key. */
  int KEY_BYTES = 32;

  Signer createSigner(byte[] privateKey);

  /** Returns false also if {@code publicKey} or {@code signature} is malformed. */
  boolean verifySignature(byte[] publicKey, byte[] message, byte[] signature);

  MessageDigest createSha256();

  /** Signs with one private key. Thread-safe. */
  interface Signer {
    byte[] signMessage(byte[] message);
  }
}
