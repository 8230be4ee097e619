package io.balticrelay.node;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.protocol.identity.MemberId;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One device's symmetric cryptography in one private channel. Every secret derives from the device
 * key. An envelope is a nonce, an epoch id, and the AES-256-GCM ciphertext. Thread-safe.
 */
final class ChannelCrypto {
  static final int KEY_BYTES = 32;
  static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  private static final int HEADER_BYTES = NONCE_BYTES + KeyEpoch.ID_BYTES;

  private final byte[] nameBytes;
  private final byte[] secret;

  ChannelCrypto(DeviceIdentity identity, String channelName) {
    nameBytes = channelName.getBytes(StandardCharsets.UTF_8);
    secret = computeMac(identity.getPrivateKey(), "channel secret", nameBytes);
  }

  /** Returns the HMAC-SHA-256 of {@code purpose} and the length-prefixed {@code inputs}. */
  static byte[] computeMac(byte[] key, String purpose, byte[]... inputs) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(key, "HmacSHA256"));
      mac.update(("baltic-relay private " + purpose + " 1\n").getBytes(StandardCharsets.UTF_8));
      for (byte[] input : inputs) {
        mac.update(ByteBuffer.allocate(Integer.BYTES).putInt(input.length).array());
        mac.update(input);
      }
      return mac.doFinal();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the platform has no HMAC-SHA-256 provider", e);
    }
  }

  /** Returns 32 bytes that only this device can compute. */
  byte[] deriveSecret(String purpose, byte[]... inputs) {
    return computeMac(secret, purpose, inputs);
  }

  /** Keeps others from testing guesses of a key and a payload against the public post id. */
  long blindHash(long hash) {
    byte[] input = ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
    return ByteBuffer.wrap(deriveSecret("idempotency key", input)).getLong();
  }

  byte[] encodePostContext(MemberId author, long postId) {
    return ByteBuffer.allocate(1 + 2 * Long.BYTES + nameBytes.length)
        .put((byte) 'P')
        .putLong(author.value())
        .putLong(postId)
        .put(nameBytes)
        .array();
  }

  byte[] encodeDigestContext(char step) {
    return ByteBuffer.allocate(2 + nameBytes.length)
        .put((byte) 'D')
        .put((byte) step)
        .put(nameBytes)
        .array();
  }

  /**
   * Returns an envelope with {@code context} as its associated data. The nonce is a keyed hash of
   * the input, so it repeats only for a retry, whatever has happened to the disk.
   */
  byte[] sealEnvelope(ByteString epochId, ByteString key, byte[] context, byte[] plaintext) {
    byte[] envelope = new byte[HEADER_BYTES + plaintext.length + TAG_BYTES];
    System.arraycopy(deriveSecret("nonce", context, plaintext), 0, envelope, 0, NONCE_BYTES);
    epochId.copyTo(envelope, NONCE_BYTES);
    try {
      createCipher(Cipher.ENCRYPT_MODE, key, envelope, context)
          .doFinal(plaintext, 0, plaintext.length, envelope, HEADER_BYTES);
      return envelope;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption has failed", e);
    }
  }

  /** Returns null if {@code envelope}, which must have an epoch id, is not authentic. */
  static byte @Nullable [] openEnvelope(ByteString key, byte[] context, byte[] envelope) {
    try {
      return createCipher(Cipher.DECRYPT_MODE, key, envelope, context)
          .doFinal(envelope, HEADER_BYTES, envelope.length - HEADER_BYTES);
    } catch (BadPaddingException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption has failed", e);
    }
  }

  /** Returns null if {@code envelope} is too short. */
  static @Nullable ByteString findEpochId(byte[] envelope) {
    return envelope.length < HEADER_BYTES + TAG_BYTES
        ? null
        : ByteString.copyFrom(envelope, NONCE_BYTES, KeyEpoch.ID_BYTES);
  }

  /** Returns whether two own envelopes, of any epochs, have the same context and plaintext. */
  static boolean hasSameNonce(ByteBuffer first, ByteBuffer second) {
    return first.remaining() >= NONCE_BYTES
        && ByteString.copyFrom(second.duplicate())
            .startsWith(ByteString.copyFrom(first.duplicate(), NONCE_BYTES));
  }

  private static Cipher createCipher(int mode, ByteString key, byte[] envelope, byte[] context)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key.toByteArray(), "AES"),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, envelope, 0, NONCE_BYTES));
    cipher.updateAAD(context);
    return cipher;
  }
}
