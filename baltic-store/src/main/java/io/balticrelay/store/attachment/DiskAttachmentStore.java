package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.attachment.AttachmentStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The attachments of a store. Hashing and file operations run outside the protocol thread. */
public final class DiskAttachmentStore implements AttachmentStore {
  private final AttachmentDirectory directory;
  private final SpaceLedger ledger = new SpaceLedger();
  private final OperationQueues queues;
  private final Executor protocolExecutor;
  private final LongSupplier wallClock;

  /**
   * Creates no file.
   *
   * @param delayedExecutor runs a task on the protocol thread, after the time that makes an
   *     operation slow
   * @param digestFactory creates SHA-256 digests
   */
  public DiskAttachmentStore(
      StoreContext context,
      Executor diskExecutor,
      Executor protocolExecutor,
      Executor delayedExecutor,
      Supplier<MessageDigest> digestFactory,
      LongSupplier wallClock) {
    queues = new OperationQueues(diskExecutor, protocolExecutor, delayedExecutor);
    this.protocolExecutor = protocolExecutor;
    this.wallClock = wallClock;
    directory = new AttachmentDirectory(context, digestFactory);
  }

  /** Blocks, and throws {@link StoreException} if no file can be created. Thread-safe. */
  public AttachmentWriter createWriter() {
    return new AttachmentWriter(directory);
  }

  /** Fails later operations, and waits for the running ones. */
  public void close() throws InterruptedException {
    directory.close();
  }

  @Override
  public Map<AttachmentId, AttachmentRole> listAttachments() {
    return directory.runOperation("list the attachments", directory::listAttachments);
  }

  @Override
  public void scanBlocks(
      AttachmentId id,
      BitSet chunks,
      Consumer<BitSet> onScanned,
      Consumer<StoreException> onFailure) {
    submitOperation(id, "open an attachment", () -> scanFile(id, chunks), onScanned, onFailure);
  }

  private BitSet scanFile(AttachmentId id, BitSet chunks) throws IOException {
    try (BlockFile file = directory.openFile(id, StandardOpenOption.READ)) {
      return file.scanBlocks(chunks);
    } catch (NoSuchFileException e) {
      return new BitSet();
    }
  }

  @Override
  public void countWrittenBlocks(
      AttachmentId id, IntConsumer onCounted, Consumer<StoreException> onFailure) {
    submitOperation(
        id, "open an attachment", () -> countBlocksInFile(id), onCounted::accept, onFailure);
  }

  private int countBlocksInFile(AttachmentId id) throws IOException {
    try (BlockFile file = directory.openFile(id, StandardOpenOption.READ)) {
      return file.countWrittenBlocks();
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  @Override
  public void reserveSpace(
      AttachmentId id,
      long byteCount,
      SpaceMargin margin,
      LongConsumer onResult,
      Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "create an attachment",
        () -> reserveFile(id, byteCount, margin),
        onResult::accept,
        onFailure);
  }

  private long reserveFile(AttachmentId id, long byteCount, SpaceMargin margin) throws IOException {
    long requiredBytes = Math.min(byteCount, (long) countHoles(id) * id.getBlockBytes(0));
    long readerMarginBytes = requiredBytes == 0 ? 0 : AttachmentDirectory.MIN_FREE_BYTES;
    long deficitBytes =
        ledger.reserveSpace(
            id,
            requiredBytes,
            margin == SpaceMargin.HOLDER ? directory.getHolderMarginBytes() : readerMarginBytes,
            directory);
    if (deficitBytes == 0 && requiredBytes > 0) {
      directory.createSparseFile(id);
    }
    return deficitBytes;
  }

  /** Only a hole needs space, since a damaged or unreadable block is overwritten in place. */
  private int countHoles(AttachmentId id) {
    try {
      return id.getChunkCount() - countBlocksInFile(id);
    } catch (IOException e) {
      return directory.getRole(id) == AttachmentRole.PARTIAL ? id.getChunkCount() : 0;
    }
  }

  @Override
  public void reduceReservation(AttachmentId id, long byteCount) {
    queues.addOperation(id, () -> ledger.reduceReservation(id, byteCount));
  }

  @Override
  public void writeBlocks(
      AttachmentId id,
      int firstIndex,
      List<ByteBuffer> blocks,
      Consumer<Integer> onWritten,
      Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "write an attachment",
        () -> {
          // Puts and logs may have taken the reserved space.
          directory.requireSpace(0, ledger.getMarginBytes(id));
          int writtenCount = 0;
          try (BlockFile file = directory.openFile(id, StandardOpenOption.WRITE)) {
            while (writtenCount < blocks.size()
                && file.writeBlock(firstIndex + writtenCount, blocks.get(writtenCount))) {
              ledger.recordWrite(id, id.getBlockBytes(firstIndex + writtenCount));
              writtenCount++;
            }
          }
          return writtenCount;
        },
        onWritten,
        onFailure);
  }

  @Override
  public void readBlocks(
      AttachmentId id, int firstIndex, int chunkCount, Consumer<List<ByteBuffer>> onRead) {
    submitOperation(
        id,
        "read an attachment",
        () -> readFile(id, firstIndex, chunkCount),
        onRead,
        failure -> onRead.accept(List.of()));
  }

  private List<ByteBuffer> readFile(AttachmentId id, int firstIndex, int chunkCount)
      throws IOException {
    List<ByteBuffer> blocks = new ArrayList<>();
    try (BlockFile file = directory.openFile(id, StandardOpenOption.READ)) {
      for (int index = firstIndex; index < firstIndex + chunkCount; index++) {
        ByteBuffer block = ByteBuffer.allocate(id.getBlockBytes(index));
        if (!file.readBlock(index, block)) {
          break;
        }
        blocks.add(block);
      }
    } catch (NoSuchFileException expected) {
      // A peer may ask for an attachment that has just been evicted.
    }
    return blocks;
  }

  @Override
  public void raiseRole(
      AttachmentId id, AttachmentRole role, Runnable onRaised, Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "sync an attachment",
        () -> {
          if (role.isDurable()) {
            directory.syncFile(id);
          }
          directory.installFile(
              directory.getFile(id), id, Collections.max(List.of(role, directory.getRole(id))));
          return true;
        },
        isRaised -> onRaised.run(),
        onFailure);
  }

  @Override
  public void lowerRole(
      AttachmentId id,
      AttachmentRole expectedRole,
      AttachmentRole newRole,
      Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "rename an attachment",
        () -> {
          if (directory.getRole(id) == expectedRole && Files.exists(directory.getFile(id))) {
            directory.installFile(directory.getFile(id), id, newRole);
          }
          return true;
        },
        unused -> {},
        onFailure);
  }

  @Override
  public void recordUse(AttachmentId id) {
    long timeMillis = Math.max(0, wallClock.getAsLong());
    submitOperation(
        id,
        "record the use of an attachment",
        () ->
            !directory.getRole(id).isDurable()
                && directory.getFile(id).toFile().setLastModified(timeMillis),
        isRecorded -> {},
        failure -> {});
  }

  @Override
  public void deleteAttachment(
      AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "delete an attachment",
        () -> {
          directory.deleteFile(id);
          return true;
        },
        unused -> onDeleted.run(),
        onFailure);
  }

  private <T> void submitOperation(
      AttachmentId id,
      String description,
      AttachmentDirectory.Operation<T> operation,
      Consumer<T> onResult,
      Consumer<StoreException> onFailure) {
    queues.addOperation(
        id,
        () -> {
          try {
            T result = directory.runOperation(description, operation);
            protocolExecutor.execute(() -> onResult.accept(result));
          } catch (StoreException e) {
            protocolExecutor.execute(() -> onFailure.accept(e));
          }
        });
  }
}
