package io.balticrelay.node.internal.attachment;

import io.balticrelay.node.identity.AesGcmCipher;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.wire.TokenText;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Random;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;

/**
 * An attachment's id and key. Each chunk is encrypted with AES-256-GCM, with its index as the
 * nonce, which is safe because a random key encrypts only one content. Thread-safe.
 */
final class AttachmentReference {
  private static final String PREFIX = "ba1";
  private static final int MAX_LENGTH = 256;
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;

  final AttachmentId id;
  private final byte[] key;

  AttachmentReference(AttachmentId id, byte[] key) {
    this.id = id;
    this.key = key;
  }

  static byte[] generateKey(Random random) {
    byte[] key = new byte[KEY_BYTES];
    random.nextBytes(key);
    return key;
  }

  /** Throws {@link IllegalArgumentException} if {@code text} is malformed. */
  static AttachmentReference parseReference(String text) {
    if (text.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "an attachment reference has at most "
              + MAX_LENGTH
              + " characters, got "
              + text.length());
    }
    return TokenText.parseToken(
        "attachment reference",
        PREFIX,
        text,
        reader ->
            new AttachmentReference(AttachmentId.readFrom(reader), reader.readBytes(KEY_BYTES)));
  }

  String formatReference() {
    return TokenText.formatToken(
        PREFIX,
        writer -> {
          id.writeTo(writer);
          writer.writeBytes(key);
        });
  }

  static ByteBuffer encryptChunk(byte[] key, int chunkIndex, byte[] plaintext, int byteCount) {
    try {
      return ByteBuffer.wrap(
          createCipher(Cipher.ENCRYPT_MODE, key, chunkIndex)
              .transformBytes(plaintext, 0, byteCount));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM encryption has failed", e);
    }
  }

  /** Returns the plaintext of a verified {@code block}, which has an accessible array. */
  byte[] decryptBlock(int chunkIndex, ByteBuffer block) {
    try {
      return createCipher(Cipher.DECRYPT_MODE, key, chunkIndex)
          .transformBytes(
              block.array(),
              block.arrayOffset() + block.position(),
              id.getCiphertextBytes(chunkIndex));
    } catch (BadPaddingException e) {
      throw new IllegalArgumentException(
          "malformed attachment reference: its key does not decrypt the content", e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM decryption has failed", e);
    }
  }

  private static AesGcmCipher createCipher(int mode, byte[] key, int chunkIndex)
      throws GeneralSecurityException {
    return new AesGcmCipher(
        mode,
        key,
        new GCMParameterSpec(
            AttachmentId.TAG_BYTES * Byte.SIZE,
            ByteBuffer.allocate(NONCE_BYTES).putInt(chunkIndex).array()),
        new byte[0]);
  }
}
