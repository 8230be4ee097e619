package io.balticrelay.node.internal.attachment;

import io.balticrelay.node.BalticException;
import io.balticrelay.node.attachment.AttachmentReader;
import io.balticrelay.node.internal.execution.ApplicationFuture;
import io.balticrelay.node.internal.execution.ProtocolCalls;
import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.BlockReader;
import io.balticrelay.protocol.port.StoreException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decrypts the blocks of a {@link BlockReader}, and cuts them to a range of bytes. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // A call fails only if the node has closed.
final class DefaultAttachmentReader implements AttachmentReader {
  private final AttachmentHost host;
  private final AttachmentReference reference;
  private final long offset;
  private final long endOffset;
  private final int endIndex;
  private final int timeoutMillis;

  // Confined to the protocol thread.
  private @Nullable BlockReader blockReader;
  private ProtocolCalls.@Nullable Promise<Blocks> openRead;
  private boolean isAtEnd;
  private boolean isClosed;

  /** Guarded by this. */
  private @Nullable Read lastRead;

  /** A call of {@link #readNext}, and the bytes that it waits for. */
  private record Read(ApplicationFuture<byte[]> result, CompletableFuture<byte[]> bytes) {}

  private record Blocks(int firstIndex, List<ByteBuffer> buffers) {}

  DefaultAttachmentReader(
      AttachmentHost host,
      AttachmentReference reference,
      long offset,
      long length,
      Duration timeout) {
    long size = reference.id.size();
    if (offset < 0 || length < 0 || length > size - offset) {
      throw new IllegalArgumentException(
          "offset and length must be within the "
              + size
              + " bytes of the attachment, got "
              + offset
              + " and "
              + length);
    }
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("timeout must not be negative, got " + timeout);
    }
    this.host = host;
    this.reference = reference;
    this.offset = offset;
    endOffset = offset + length;
    // An empty range reads one chunk too, so that it succeeds only for content that exists.
    endIndex = Math.max(getFirstIndex(), (int) ((endOffset - 1) / AttachmentId.CHUNK_BYTES)) + 1;
    timeoutMillis =
        (int) Collections.min(List.of(timeout, Duration.ofMillis(Integer.MAX_VALUE))).toMillis();
    host.services.calls().runCall(this::openBlockReader);
  }

  private int getFirstIndex() {
    return Math.min(reference.id.getChunkCount() - 1, (int) (offset / AttachmentId.CHUNK_BYTES));
  }

  private BlockReader openBlockReader() {
    if (blockReader == null) {
      blockReader =
          host.getService().openReader(reference.id, getFirstIndex(), endIndex, timeoutMillis);
    }
    return blockReader;
  }

  /** Takes over the bytes of a read that the application has cancelled or timed out. */
  @Override
  public synchronized CompletableFuture<byte[]> readNext() {
    if (lastRead != null && !lastRead.result().isDone()) {
      return ProtocolCalls.createFailedFuture(
          new IllegalStateException("the previous read of the attachment is not complete"));
    }
    CompletableFuture<byte[]> bytes =
        lastRead != null
                && lastRead.result().isAbandoned()
                && !lastRead.bytes().isCompletedExceptionally()
            ? lastRead.bytes()
            : readBytes();
    lastRead = new Read(host.services.futures().publishResult(bytes), bytes);
    return lastRead.result();
  }

  /** Like {@link #readNext}. The future's callbacks may block, unless it fails. */
  CompletableFuture<byte[]> readBytes() {
    return host.services
        .calls()
        .submitCall(this::readBlocks)
        .thenApplyAsync(this::decryptBlocks, host.applicationExecutor);
  }

  private void readBlocks(ProtocolCalls.Promise<Blocks> promise) {
    if (isClosed) {
      throw createClosedException();
    } else if (isAtEnd) {
      promise.setResult(new Blocks(endIndex, List.of()));
      return;
    }
    BlockReader reader = openBlockReader();
    openRead = promise;
    reader.readBlocks(
        new BlockReader.Listener() {
          @Override
          public void onBlocks(int firstIndex, List<ByteBuffer> blocks) {
            openRead = null;
            isAtEnd = firstIndex + blocks.size() == endIndex;
            promise.setResult(new Blocks(firstIndex, blocks));
          }

          @Override
          public void onTimeout() {
            failRead(
                new BalticException(
                    BalticException.Reason.UNAVAILABLE,
                    "no holder has sent a part of the attachment for " + timeoutMillis + " ms"));
          }

          @Override
          public void onFailure(StoreException failure) {
            failRead(failure);
          }
        });
  }

  private byte[] decryptBlocks(Blocks blocks) {
    ByteArrayOutputStream output =
        new ByteArrayOutputStream(blocks.buffers().size() * AttachmentId.CHUNK_BYTES);
    int chunkIndex = blocks.firstIndex();
    for (ByteBuffer block : blocks.buffers()) {
      long chunkOffset = (long) chunkIndex * AttachmentId.CHUNK_BYTES;
      byte[] plaintext = reference.decryptBlock(chunkIndex++, block);
      int start = (int) Math.max(0, offset - chunkOffset);
      output.write(
          plaintext, start, (int) Math.min(plaintext.length, endOffset - chunkOffset) - start);
    }
    return output.toByteArray();
  }

  private void failRead(RuntimeException failure) {
    ProtocolCalls.Promise<Blocks> promise = openRead;
    openRead = null;
    if (promise != null) {
      promise.setFailure(failure);
    }
  }

  private static BalticException createClosedException() {
    return new BalticException(BalticException.Reason.CLOSED, "the attachment's reader is closed");
  }

  @Override
  public synchronized void close() {
    lastRead = null;
    host.services
        .calls()
        .runCall(
            () -> {
              isClosed = true;
              if (blockReader != null) {
                blockReader.close();
              }
              failRead(createClosedException());
            });
  }
}
