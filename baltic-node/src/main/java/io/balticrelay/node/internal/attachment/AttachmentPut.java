package io.balticrelay.node.internal.attachment;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.attachment.ProgressListener;
import io.balticrelay.node.internal.execution.ApplicationFuture;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.identity.ChannelId;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.attachment.AttachmentWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import org.jspecify.annotations.Nullable;

/** Encrypts one content into the store, a chunk at a time. Its steps run one after another. */
@SuppressWarnings("FutureReturnValueIgnored") // The callbacks handle both outcomes.
final class AttachmentPut {
  private final AttachmentHost host;
  private final ChannelId channel;
  private final InputStream content;
  private final long totalBytes;
  private final ProgressListener listener;
  private final byte[] key;
  private final byte[] plaintext = new byte[AttachmentId.CHUNK_BYTES];
  private final ApplicationFuture<String> result;
  private @Nullable AttachmentWriter writer;

  /** The chunk that has been read and is not written yet. */
  private @Nullable ByteBuffer pendingChunk;

  private int chunkCount;
  private long readBytes;
  private boolean isAtEnd;

  /** Takes a {@code totalBytes} of -1 if the length of {@code content} is unknown. */
  AttachmentPut(
      AttachmentHost host,
      ChannelId channel,
      InputStream content,
      long totalBytes,
      ProgressListener listener,
      ApplicationFuture<String> result) {
    this.host = host;
    this.channel = channel;
    this.content = content;
    this.totalBytes = totalBytes;
    this.listener = listener;
    this.result = result;
    key = AttachmentReference.generateKey(host.services.random());
  }

  /** The result is the reference. If the application ends it, the put ends at its next chunk. */
  void startPut() {
    // A start of the service deletes temporary files, so it must precede the first write.
    host.<Void>submitCall((service, promise) -> promise.setResult(null))
        .whenComplete((unused, failure) -> continueUnlessFailed(failure));
  }

  private void continueUnlessFailed(@Nullable Throwable failure) {
    host.applicationExecutor.execute(failure == null ? this::writeChunks : () -> failPut(failure));
  }

  private void writeChunks() {
    try {
      checkSize(totalBytes);
      if (writer == null) {
        writer = host.store.createWriter();
      }
      while (pendingChunk != null || readChunk()) {
        writer.appendChunk(Objects.requireNonNull(pendingChunk));
        pendingChunk = null;
        listener.onProgress(readBytes, totalBytes);
      }
      AttachmentId id = writer.finishAttachment(channel);
      if (!result.claimOutcome()) {
        throw new CancellationException();
      }
      writer.installAttachment(id);
      registerAttachment(id);
    } catch (StoreException e) {
      if (e.isDiskFull() && pendingChunk != null) {
        freeSpace(e, pendingChunk.remaining());
      } else {
        failPut(e);
      }
    } catch (IOException | RuntimeException | Error e) {
      failPut(e);
    }
  }

  /** Evicts from the cache and continues, unless the known rest of the content would not fit. */
  private void freeSpace(StoreException diskFullFailure, int pendingBytes) {
    long deficitBytes =
        Objects.requireNonNull(writer).getDeficitBytes(pendingBytes + estimateUnreadBytes());
    host.<Boolean>submitCall(
            (service, promise) -> service.freeSpace(Math.max(1, deficitBytes), promise::setResult))
        .whenComplete(
            (hasEvicted, failure) ->
                continueUnlessFailed(failure == null && !hasEvicted ? diskFullFailure : failure));
  }

  private long estimateUnreadBytes() {
    try {
      return Math.max(0, totalBytes < 0 ? content.available() : totalBytes - readBytes);
    } catch (IOException | RuntimeException e) {
      return 0;
    }
  }

  /** Returns false at the end of the content. Empty content has one empty chunk. */
  private boolean readChunk() throws IOException {
    int byteCount = 0;
    while (!isAtEnd && byteCount < plaintext.length) {
      int readCount = content.read(plaintext, byteCount, plaintext.length - byteCount);
      isAtEnd = readCount < 0;
      byteCount += Math.max(0, readCount);
    }
    if (result.isDone()) {
      throw new CancellationException();
    } else if (byteCount == 0 && chunkCount > 0) {
      return false;
    }
    readBytes += byteCount;
    checkSize(readBytes);
    pendingChunk = AttachmentReference.encryptChunk(key, chunkCount++, plaintext, byteCount);
    return true;
  }

  private static void checkSize(long byteCount) {
    if (byteCount > AttachmentId.MAX_BYTES) {
      throw new BalticException(
          BalticException.Reason.PAYLOAD_TOO_LARGE,
          "an attachment must have at most "
              + AttachmentId.MAX_BYTES
              + " bytes, got "
              + byteCount
              + " or more");
    }
  }

  /** The attachment is durable even if the node has closed: its next start lists the file. */
  private void registerAttachment(AttachmentId id) {
    host.<Void>submitCall(
            (service, promise) -> {
              service.addOwnAttachment(id);
              promise.setResult(null);
            })
        .whenComplete(
            (unused, failure) ->
                result.publishOutcome(new AttachmentReference(id, key).formatReference(), null));
  }

  private void failPut(Throwable failure) {
    if (writer != null) {
      writer.close();
    }
    result.publishOutcome(null, failure);
  }
}
