package io.balticrelay.node.internal.roster;

import com.google.protobuf.ByteString;
import io.balticrelay.node.identity.AesGcmCipher;
import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.codec.ByteBuffers;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.message.Post;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Random;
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
public final class ChannelCrypto {
  public static final int KEY_BYTES = 32;
  static final int TAG_BYTES = 16;
  private static final int HEADER_BYTES = Post.NONCE_BYTES + KeyEpoch.ID_BYTES;
  public static final int SEALED_KEY_BYTES = HEADER_BYTES + KEY_BYTES + TAG_BYTES;

  /** The epoch id of a post that only its author can decrypt, until it gets the channel's key. */
  private static final ByteString DRAFT_ID = ByteString.copyFrom(new byte[KeyEpoch.ID_BYTES]);

  private final DeviceIdentity identity;
  private final MemberId self;
  private final byte[] nameBytes;
  private final byte[] secret;

  public ChannelCrypto(DeviceIdentity identity, String channelName) {
    this.identity = identity;
    self = identity.getMemberId();
    nameBytes = channelName.getBytes(StandardCharsets.UTF_8);
    secret = computeMac(identity.getPrivateKey(), "channel secret", nameBytes);
  }

  /** Returns the HMAC-SHA-256 of {@code purpose} and the length-prefixed {@code inputs}. */
  public static byte[] computeMac(byte[] key, String purpose, byte[]... inputs) {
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
  public byte[] deriveSecret(String purpose, byte[]... inputs) {
    return computeMac(secret, purpose, inputs);
  }

  /** Returns the wrapper that opens the grants of {@code KeyGrant.CREDENTIAL_KIND}. */
  public KeyWrapper createCredentialWrapper() {
    return new KeyWrapper(identity);
  }

  /** Keeps others from testing guesses of a key and a payload against the public post id. */
  public long blindHash(long hash) {
    byte[] input = ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
    return ByteBuffer.wrap(deriveSecret("idempotency key", input)).getLong();
  }

  /** Encrypts an own post. A retry has the same nonce, whatever its key; see {@link Post}. */
  public Post sealPost(ByteString epochId, ByteString key, Post post) {
    byte[] context = encodeContext('P', self.value(), post.id());
    byte[] plaintext = ByteBuffers.copyBytes(post.payload());
    byte[] nonce = deriveSecret("nonce", context, plaintext);
    return new Post(
        post.id(),
        post.header(),
        ByteBuffer.wrap(sealEnvelope(nonce, epochId, key, context, plaintext)));
  }

  public byte @Nullable [] openPost(ByteString key, MemberId author, Post post) {
    return openEnvelope(
        key, encodeContext('P', author.value(), post.id()), ByteBuffers.copyBytes(post.payload()));
  }

  public Post sealDraft(Post post) {
    return sealPost(DRAFT_ID, deriveDraftKey(), post);
  }

  public byte @Nullable [] openDraft(Post draft) {
    return openPost(deriveDraftKey(), self, draft);
  }

  public static boolean isDraft(Post post) {
    return DRAFT_ID.equals(findEpochId(post.payload()));
  }

  private ByteString deriveDraftKey() {
    return ByteString.copyFrom(deriveSecret("draft key"));
  }

  /** Returns an envelope with the id and the key of an epoch, under {@code wrappingKey}. */
  public ByteString sealKey(ByteString wrappingKey, ByteString epochId, ByteString epochKey) {
    byte[] nonce = deriveSecret("key nonce", wrappingKey.toByteArray(), epochKey.toByteArray());
    return ByteString.copyFrom(
        sealEnvelope(nonce, epochId, wrappingKey, encodeContext('K'), epochKey.toByteArray()));
  }

  public @Nullable ByteString openKey(ByteString wrappingKey, ByteString envelope) {
    byte[] key = openEnvelope(wrappingKey, encodeContext('K'), envelope.toByteArray());
    return key == null ? null : ByteString.copyFrom(key);
  }

  /**
   * Returns an envelope with the payload of {@code replacement}, which only {@code logged} opens.
   */
  public ByteString sealReplacement(Post logged, Post replacement) {
    byte[] payload = ByteBuffers.copyBytes(replacement.payload());
    byte[] nonce = deriveSecret("replacement nonce", payload);
    return ByteString.copyFrom(
        sealEnvelope(nonce, DRAFT_ID, deriveReplacementKey(logged), encodeContext('R'), payload));
  }

  public byte @Nullable [] openReplacement(Post logged, ByteString envelope) {
    return findEpochId(envelope.asReadOnlyByteBuffer()) == null
        ? null
        : openEnvelope(deriveReplacementKey(logged), encodeContext('R'), envelope.toByteArray());
  }

  private static ByteString deriveReplacementKey(Post logged) {
    return ByteString.copyFrom(
        computeMac(ByteBuffers.copyBytes(logged.payload()), "replacement key"));
  }

  /** Uses a random nonce, so that a carrier cannot tell which steps have equal plaintexts. */
  public byte[] sealDigestStep(
      ByteString epochId, ByteString key, char step, byte[] body, Random random) {
    byte[] nonce = new byte[Post.NONCE_BYTES];
    random.nextBytes(nonce);
    return sealEnvelope(nonce, epochId, key, encodeContext('D', step), body);
  }

  public byte @Nullable [] openDigestStep(ByteString key, char step, byte[] envelope) {
    return openEnvelope(key, encodeContext('D', step), envelope);
  }

  /** Returns the associated data of an envelope. */
  private byte[] encodeContext(char type, long... fields) {
    ByteBuffer context = ByteBuffer.allocate(1 + fields.length * Long.BYTES + nameBytes.length);
    context.put((byte) type);
    for (long field : fields) {
      context.putLong(field);
    }
    return context.put(nameBytes).array();
  }

  private static byte[] sealEnvelope(
      byte[] nonce, ByteString epochId, ByteString key, byte[] context, byte[] plaintext) {
    byte[] envelope = new byte[HEADER_BYTES + plaintext.length + TAG_BYTES];
    System.arraycopy(nonce, 0, envelope, 0, Post.NONCE_BYTES);
    epochId.copyTo(envelope, Post.NONCE_BYTES);
    try {
      byte[] ciphertext =
          createCipher(Cipher.ENCRYPT_MODE, key, envelope, context)
              .transformBytes(plaintext, 0, plaintext.length);
      System.arraycopy(ciphertext, 0, envelope, HEADER_BYTES, ciphertext.length);
      return envelope;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption has failed", e);
    }
  }

  /** Returns null if {@code envelope}, which must have an epoch id, is not authentic. */
  private static byte @Nullable [] openEnvelope(ByteString key, byte[] context, byte[] envelope) {
    try {
      return createCipher(Cipher.DECRYPT_MODE, key, envelope, context)
          .transformBytes(envelope, HEADER_BYTES, envelope.length - HEADER_BYTES);
    } catch (BadPaddingException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption has failed", e);
    }
  }

  /** Returns null if {@code envelope} is too short. */
  public static @Nullable ByteString findEpochId(ByteBuffer envelope) {
    return envelope.remaining() < HEADER_BYTES + TAG_BYTES
        ? null
        : ByteString.copyFrom(envelope.duplicate(), HEADER_BYTES).substring(Post.NONCE_BYTES);
  }

  private static AesGcmCipher createCipher(
      int mode, ByteString key, byte[] envelope, byte[] context) throws GeneralSecurityException {
    return new AesGcmCipher(
        mode,
        key.toByteArray(),
        new GCMParameterSpec(TAG_BYTES * Byte.SIZE, envelope, 0, Post.NONCE_BYTES),
        context);
  }
}
