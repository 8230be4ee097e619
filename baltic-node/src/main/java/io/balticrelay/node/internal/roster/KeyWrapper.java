package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.Credential;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.digests.SHA512Digest;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.crypto.params.X25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc7748.X25519Field;
import org.jspecify.annotations.Nullable;

/** Encrypts epoch keys for members with HPKE (RFC 9180). Not thread-safe. */
public final class KeyWrapper {
  private static final int PUBLIC_KEY_BYTES = 32;
  public static final int WRAPPED_KEY_BYTES =
      PUBLIC_KEY_BYTES + ChannelCrypto.KEY_BYTES + ChannelCrypto.TAG_BYTES;

  private final HPKE hpke =
      new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
  private final AsymmetricCipherKeyPair keyPair;

  public KeyWrapper(byte[] seed) {
    keyPair = hpke.deriveKeyPair(seed);
  }

  /** Uses the X25519 form of the Ed25519 key of {@code identity}: its scalar (RFC 8032, 5.1.5). */
  KeyWrapper(DeviceIdentity identity) {
    byte[] hash = new byte[2 * PUBLIC_KEY_BYTES];
    SHA512Digest digest = new SHA512Digest();
    byte[] privateKey = identity.getPrivateKey();
    digest.update(privateKey, 0, privateKey.length);
    digest.doFinal(hash, 0);
    X25519PrivateKeyParameters scalar = new X25519PrivateKeyParameters(hash, 0);
    keyPair = new AsymmetricCipherKeyPair(scalar.generatePublicKey(), scalar);
  }

  /** Returns the X25519 form of the key in {@code credential}: (1 + y) / (1 - y) (RFC 7748). */
  public static ByteString convertPublicKey(Credential credential) {
    int[] y = X25519Field.create();
    int[] one = X25519Field.create();
    int[] numerator = X25519Field.create();
    int[] denominator = X25519Field.create();
    X25519Field.decode255(credential.getPublicKey(), y);
    X25519Field.one(one);
    X25519Field.apm(one, y, numerator, denominator);
    X25519Field.inv(denominator, denominator);
    X25519Field.mul(numerator, denominator, numerator);
    X25519Field.normalize(numerator);
    byte[] publicKey = new byte[PUBLIC_KEY_BYTES];
    X25519Field.encode(numerator, publicKey);
    return ByteString.copyFrom(publicKey);
  }

  public ByteString getPublicKey() {
    return ByteString.copyFrom(hpke.serializePublicKey(keyPair.getPublic()));
  }

  /** Returns null if {@code publicKey} is malformed or has a small order. */
  public @Nullable ByteString wrapKey(ByteString publicKey, ByteString epochId, ByteString key) {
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
  public @Nullable ByteString unwrapKey(ByteString epochId, ByteString wrappedKey) {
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
