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
 */
public final class QueuedFrame {
  public final long endOffset;
  final long startOffset;
  final Frame frame;
  private final int frameBytes;
  private @Nullable QueuedFrame next;
  private byte @Nullable [] encoding;

  public QueuedFrame(Frame frame, int frameBytes, long startOffset) {
    this.frame = frame;
    this.frameBytes = frameBytes;
    this.startOffset = startOffset;
    endOffset = startOffset + CodedOutputStream.computeUInt32SizeNoTag(frameBytes) + frameBytes;
  }

  public void setNext(QueuedFrame next) {
    this.next = next;
  }

  /** Returns this frame or the later one that contains {@code offset}. */
  public QueuedFrame findFrame(long offset) {
    QueuedFrame current = this;
    while (current.endOffset <= offset) {
      current = Objects.requireNonNull(current.next, "offset is beyond the queued frames");
    }
    return current;
  }

  byte[] getEncoding() {
    if (encoding == null) {
      ByteBuffer target = ByteBuffer.allocate((int) (endOffset - startOffset));
      WireWriter.wrap(target).writeVarint(frameBytes);
      FrameCodec.encodeFrame(frame, target);
      encoding = target.array();
    }
    return encoding;
  }
}
