package io.balticrelay.transport.packet;

import com.google.protobuf.CodedOutputStream;
import io.balticrelay.protocol.FrameCodec;
import io.balticrelay.protocol.wire.Frame;
import io.balticrelay.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A frame at its offset in a lane. It is encoded when its first byte is encrypted, so a frame that
 * waits for many peers is in memory once, and the simulator never encodes it.
 *
 * <p>Frames are not linked: a dead one in the old generation would keep all later ones alive.
 */
public final class QueuedFrame {
  public final long endOffset;
  final long startOffset;
  private final int frameBytes;

  // The encoding replaces the frame.
  private @Nullable Frame frame;
  private byte @Nullable [] encoding;

  public QueuedFrame(Frame frame, int frameBytes, long startOffset) {
    this.frame = frame;
    this.frameBytes = frameBytes;
    this.startOffset = startOffset;
    endOffset = startOffset + CodedOutputStream.computeUInt32SizeNoTag(frameBytes) + frameBytes;
  }

  Frame getFrame() {
    return Objects.requireNonNull(frame, "the frame has been encoded");
  }

  byte[] getEncoding() {
    if (encoding == null) {
      ByteBuffer target = ByteBuffer.allocate((int) (endOffset - startOffset));
      WireWriter.appendValue(target, writer -> writer.writeVarint(frameBytes));
      FrameCodec.encodeFrame(getFrame(), target);
      frame = null;
      encoding = target.array();
    }
    return encoding;
  }
}
