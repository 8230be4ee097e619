package io.balticrelay.node;

import com.google.protobuf.ByteString;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.jspecify.annotations.Nullable;

/** Encrypts epoch keys for members with HPKE (RFC 9180). Not thread-safe. */
final class KeyWrapper {
  private static final int PUBLIC_KEY_BYTES = 32;
  static final int WRAPPED_KEY_BYTES =
      PUBLIC_KEY_BYTES + ChannelCrypto.KEY_BYTES + ChannelCrypto.TAG_BYTES;

  private final HPKE hpke =
      new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
  private final AsymmetricCipherKeyPair keyPair;

  KeyWrapper(byte[] seed) {
    keyPair = hpke.deriveKeyPair(seed);
  }

  ByteString getPublicKey() {
    return ByteString.copyFrom(hpke.serializePublicKey(keyPair.getPublic()));
  }

  /** Returns null if {@code publicKey} is malformed or has a small order. */
  @Nullable ByteString wrapKey(ByteString publicKey, ByteString epochId, ByteString key) {
    if (publicKey.size() != PUBLIC_KEY_BYTES) {
      return null;
    }
    try {
      HPKEContextWithEncapsulation context =
          hpke.setupBaseS(
              hpke.deserializePublicKey(publicKey.toByteArray()), epochId.toByteArray());
      return ByteString.copyFrom(context.getEncapsulation())
          .concat(ByteString.copyFrom(context.seal(new byte[0], key.toByteArray())));
    } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException e) {
      return null;
    }
  }

  /** Returns null unless {@code wrappedKey} was made for this device and this epoch. */
  @Nullable ByteString unwrapKey(ByteString epochId, ByteString wrappedKey) {
    byte[] encapsulation = wrappedKey.substring(0, PUBLIC_KEY_BYTES).toByteArray();
    try {
      return ByteString.copyFrom(
          hpke.setupBaseR(encapsulation, keyPair, epochId.toByteArray())
              .open(new byte[0], wrappedKey.substring(PUBLIC_KEY_BYTES).toByteArray()));
    } catch (InvalidCipherTextException | IllegalArgumentException | IllegalStateException e) {
      return null;
    }
  }
}
