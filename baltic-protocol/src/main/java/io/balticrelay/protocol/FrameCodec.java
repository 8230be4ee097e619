package io.balticrelay.protocol;

import io.balticrelay.protocol.membership.ControlFrames;
import io.balticrelay.protocol.messaging.MessagingFrames;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.MalformedDataException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;

/** Converts frames to bytes and back: a type byte, then the frame's fields. */
public final class FrameCodec {
  private FrameCodec() {}

  public static int getEncodedSize(Frame frame) {
    return 1 + WireWriter.countBytes(frame::writeTo);
  }

  /** Appends {@link #getEncodedSize} bytes to {@code target}. */
  public static void encodeFrame(Frame frame, ByteBuffer target) {
    WireWriter writer = WireWriter.wrap(target);
    writer.writeByte(frame.getType());
    frame.writeTo(writer);
  }

  /**
   * Decodes one whole frame. Payloads are views of {@code source}, which the caller must not reuse.
   *
   * @throws MalformedDataException if the bytes are not a valid frame
   */
  public static Frame decodeFrame(ByteBuffer source) {
    return WireReader.decodeValue(source, FrameCodec::readFrame);
  }

  private static Frame readFrame(WireReader reader) {
    int type = reader.readByte();
    return type < ControlFrames.TYPE_LIMIT
        ? ControlFrames.readFrame(type, reader)
        : MessagingFrames.readFrame(type, reader);
  }
}
