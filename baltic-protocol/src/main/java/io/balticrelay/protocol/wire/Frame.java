package io.balticrelay.protocol.wire;

/** An immutable unit of exchange between two connected members. */
public interface Frame {
  /** The largest encoded frame, type byte included. */
  int MAX_BYTES = 256 * 1024;

  /** Returns one of {@link FrameTypes}. */
  int getType();

  Lane getLane();

  /** Writes the fields, without the type byte. */
  void writeTo(WireWriter writer);

  /**
   * Returns true for a frame that other peers make up for, such as a broadcast. On a busy
   * connection that has lately lost nothing, it causes no acknowledgement packet. If it is lost
   * nevertheless, it arrives one round trip after the next frame is sent, and within about three
   * seconds.
   */
  default boolean isRedundant() {
    return false;
  }

  /**
   * Returns true for a frame that the peer expects. It and the frames in its packet are treated as
   * {@linkplain #isRedundant redundant}. If it is lost, it is repeated at the peer's next frame or
   * ping.
   */
  default boolean isPeriodic() {
    return false;
  }

  /** Returns the application payload bytes that this frame carries, for traffic accounting. */
  default int getPayloadBytes() {
    return 0;
  }

  /** Returns the number of message payloads that this frame carries, for traffic accounting. */
  default int getPayloadCount() {
    return 0;
  }
}
