package io.balticrelay.transport.tls;

import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.transport.Security;
import io.balticrelay.transport.packet.DataPacket;
import io.balticrelay.transport.packet.Packet;
import io.balticrelay.transport.packet.SealedPacket;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import org.conscrypt.OpenSSLAeadCipherAES;
import org.jspecify.annotations.Nullable;

/**
 * Protects packets with AES-128-GCM, with the header as associated data. The high bits of a
 * packet's number select its key, so keys change without any signal.
 */
final class AeadSession implements Security.Session {
  /** The working memory that the sessions of one thread share. */
  static final class Buffers {
    private final byte[] outboundBody = new byte[Packet.MAX_BYTES];
    private final byte[] outboundPacket = new byte[Packet.MAX_BYTES];
    private final byte[] inboundBody = new byte[Packet.MAX_BYTES];
    private final AesGcm encryption = new AesGcm();
    private final AesGcm decryption = new AesGcm();
  }

  private final MemberId peer;
  private final int epochBits;
  private final Buffers buffers;
  private PacketKey sendKey;
  private long sendEpoch;

  /** The oldest key that is still accepted: the one before the newest that the peer has used. */
  private PacketKey receiveKey;

  private long receiveEpoch;

  AeadSession(
      MemberId peer, PacketKey sendKey, PacketKey receiveKey, int epochBits, Buffers buffers) {
    this.peer = peer;
    this.sendKey = sendKey;
    this.receiveKey = receiveKey;
    this.epochBits = epochBits;
    this.buffers = buffers;
  }

  @Override
  public MemberId getPeer() {
    return peer;
  }

  @Override
  public Packet sealPacket(DataPacket packet) {
    for (; sendEpoch < (packet.number >> epochBits); sendEpoch++) {
      sendKey = sendKey.getNextKey();
    }
    byte[] target = buffers.outboundPacket;
    packet.encodeHeader(target);
    int bodyBytes = packet.encodeBody(buffers.outboundBody);
    try {
      buffers.encryption.startPacket(Cipher.ENCRYPT_MODE, sendKey, packet.number, target);
      int sealedBytes =
          buffers.encryption.transformBody(
              buffers.outboundBody, 0, bodyBytes, target, DataPacket.HEADER_BYTES);
      return new SealedPacket(packet.receiverId(), target, DataPacket.HEADER_BYTES + sealedBytes);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("AES-GCM cannot seal packet " + packet.number, e);
    }
  }

  @Override
  public @Nullable DataPacket openPacket(Packet packet, long expectedNumber) {
    if (!(packet instanceof SealedPacket sealed)) {
      return null;
    }
    long number = DataPacket.decodeNumber(sealed.bytes(), expectedNumber);
    long updateCount = (number >> epochBits) - receiveEpoch;
    if (updateCount < 0 || updateCount > 2) {
      return null;
    }
    PacketKey key = receiveKey;
    for (long count = 0; count < updateCount; count++) {
      key = key.getNextKey();
    }
    int bodyBytes;
    try {
      buffers.decryption.startPacket(Cipher.DECRYPT_MODE, key, number, sealed.bytes());
      bodyBytes =
          buffers.decryption.transformBody(
              sealed.bytes(),
              DataPacket.HEADER_BYTES,
              sealed.length() - DataPacket.HEADER_BYTES,
              buffers.inboundBody,
              0);
    } catch (GeneralSecurityException e) {
      return null;
    }
    if (updateCount == 2) {
      receiveKey = receiveKey.getNextKey();
      receiveEpoch++;
    }
    DataPacket plaintext = new DataPacket(packet.receiverId(), number);
    plaintext.decodeBody(buffers.inboundBody, bodyBytes);
    return plaintext;
  }

  /**
   * Conscrypt's cipher without {@link Cipher}, which reads its policy files at the first use and,
   * on some JDKs, refuses a provider in a repackaged jar.
   */
  private static final class AesGcm extends OpenSSLAeadCipherAES.GCM {
    void startPacket(int mode, PacketKey key, long number, byte[] header)
        throws GeneralSecurityException {
      engineInit(mode, key.key, key.createNonce(number), null);
      engineUpdateAAD(header, 0, DataPacket.HEADER_BYTES);
    }

    int transformBody(byte[] source, int sourceIndex, int length, byte[] target, int targetIndex)
        throws GeneralSecurityException {
      return engineDoFinal(source, sourceIndex, length, target, targetIndex);
    }
  }
}
