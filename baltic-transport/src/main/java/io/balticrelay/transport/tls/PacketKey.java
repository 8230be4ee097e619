package io.balticrelay.transport.tls;

import io.balticrelay.transport.packet.DataPacket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The AES-128-GCM key of one direction and epoch, and the secret that yields the next one. */
final class PacketKey {
  private static final int KEY_BYTES = 16;
  private static final int IV_BYTES = 12;
  private static final int SECRET_BYTES = 32;
  static final int MATERIAL_BYTES = KEY_BYTES + IV_BYTES + SECRET_BYTES;
  private static final byte[] UPDATE_LABEL =
      "baltic-relay key update".getBytes(StandardCharsets.US_ASCII);

  final SecretKeySpec key;
  private final byte[] iv;
  private final byte[] secret;
  private @Nullable PacketKey nextKey;

  PacketKey(byte[] material) {
    byte[] keyBytes = Arrays.copyOf(material, KEY_BYTES);
    key =
        new SecretKeySpec(keyBytes, "AES") {
          /**
           * The cipher asks for each packet, and only reads the array. A clone is a call into the
           * VM.
           */
          @Override
          public byte[] getEncoded() {
            return keyBytes;
          }
        };
    iv = Arrays.copyOfRange(material, KEY_BYTES, KEY_BYTES + IV_BYTES);
    secret = Arrays.copyOfRange(material, KEY_BYTES + IV_BYTES, MATERIAL_BYTES);
  }

  /** Returns the nonce of RFC 9001, section 5.3: the IV, exclusive-or the packet number. */
  GCMParameterSpec createNonce(long packetNumber) {
    byte[] nonce = Arrays.copyOf(iv, IV_BYTES);
    for (int index = 0; index < Long.BYTES; index++) {
      nonce[IV_BYTES - 1 - index] ^= (byte) (packetNumber >> (Byte.SIZE * index));
    }
    return new GCMParameterSpec(DataPacket.TAG_BYTES * Byte.SIZE, nonce);
  }

  /** Returns the next epoch's key: two blocks of HKDF-Expand (RFC 5869) of the secret. */
  PacketKey getNextKey() {
    if (nextKey == null) {
      ByteBuffer material = ByteBuffer.allocate(2 * SECRET_BYTES);
      byte[] block = new byte[0];
      for (byte counter = 1; material.hasRemaining(); counter++) {
        block =
            new Hmac(secret)
                .doFinal(
                    ByteBuffer.allocate(block.length + UPDATE_LABEL.length + 1)
                        .put(block)
                        .put(UPDATE_LABEL)
                        .put(counter)
                        .array());
        material.put(block);
      }
      nextKey = new PacketKey(material.array());
    }
    return nextKey;
  }
}
