package io.balticrelay.transport.packet;

/**
 * A fragment of one TLS flight.
 *
 * @param token chosen by the acceptor in REPLY and RETRY, and returned by the dialer in FINISH and
 *     HELLO, which proves the dialer's address
 * @param timeMicros the low bits of the sender's clock
 * @param echoMicros the peer's last {@code timeMicros} plus the time since its arrival
 * @param tag proves that a member has created the fragment for this id and index. Nothing
 *     authenticates the other fields.
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
public record HandshakePacket(
    long receiverId,
    Step step,
    long token,
    int timeMicros,
    int echoMicros,
    int fragmentIndex,
    int fragmentCount,
    long tag,
    byte[] fragment)
    implements Packet {
  static final int HEADER_BYTES = PacketCodec.LONG_HEADER_BYTES + 29;
  public static final int MAX_FRAGMENT_BYTES = BASE_BYTES - HEADER_BYTES;

  /** Also the amplification limit: one padded HELLO is answered by at most one flight. */
  public static final int MAX_FRAGMENT_COUNT = 3;

  /** The order is part of the format. */
  public enum Step {
    /** The dialer's ClientHello, padded to {@link Packet#BASE_BYTES}. */
    HELLO,
    /** The acceptor's flight, from ServerHello to Finished. */
    REPLY,
    /** The dialer's certificate and Finished. */
    FINISH,
    /** A busy acceptor asks for a HELLO with the token, before it keeps any state. */
    RETRY,
    /** The acceptor does not accept the dialer's credential. */
    REJECT,
    /** The tag of the HELLO is not that of the acceptor's deployment. */
    WRONG_DEPLOYMENT
  }

  /** Creates a packet of a step that has no flight. */
  public static HandshakePacket createEmpty(long receiverId, Step step, long token) {
    return new HandshakePacket(receiverId, step, token, 0, 0, 0, 1, 0, new byte[0]);
  }

  public boolean hasFlight() {
    return step == Step.HELLO || step == Step.REPLY || step == Step.FINISH;
  }

  @Override
  public int getByteCount() {
    return step == Step.HELLO ? BASE_BYTES : HEADER_BYTES + fragment.length;
  }
}
