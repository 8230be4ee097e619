package io.balticrelay.store.attachment;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.attachment.AttachmentStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.store.context.StoreContext;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The attachments of a store. Hashing and file operations run outside the protocol thread. */
public final class DiskAttachmentStore implements AttachmentStore {
  private final AttachmentDirectory directory;
  private final List<Executor> serialExecutors;
  private final Executor protocolExecutor;
  private final LongSupplier wallClock;

  /** After a failed sync, the system may drop the unwritten pages and report success next time. */
  private final Set<AttachmentId> unsyncableIds = ConcurrentHashMap.newKeySet();

  /**
   * Creates no file.
   *
   * @param serialExecutors each runs one task at a time, in order
   * @param digestFactory creates SHA-256 digests
   */
  public DiskAttachmentStore(
      StoreContext context,
      List<Executor> serialExecutors,
      Executor protocolExecutor,
      Supplier<MessageDigest> digestFactory,
      LongSupplier wallClock) {
    this.serialExecutors = serialExecutors;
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
      SpaceCheck spaceCheck,
      Consumer<BitSet> onScanned,
      Consumer<StoreException> onFailure) {
    submitOperation(id, "open an attachment", () -> scanFile(id, spaceCheck), onScanned, onFailure);
  }

  private BitSet scanFile(AttachmentId id, SpaceCheck spaceCheck) throws IOException {
    BitSet intactChunks;
    try (BlockFile file = directory.openFile(id, StandardOpenOption.READ)) {
      intactChunks = file.scanBlocks();
    } catch (NoSuchFileException e) {
      intactChunks = new BitSet();
    }
    long missingBytes =
        id.getTotalBytes() - intactChunks.stream().mapToLong(id::getBlockBytes).sum();
    if (missingBytes > 0 && spaceCheck != SpaceCheck.NONE) {
      directory.requireSpace(
          missingBytes,
          spaceCheck == SpaceCheck.HOLDER
              ? directory.getHolderMarginBytes()
              : AttachmentDirectory.MIN_FREE_BYTES);
      directory.createFile(directory.getFile(id)).close();
    }
    return intactChunks;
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
          // Other downloads and the logs may have taken the space since the scan.
          directory.requireSpace(0, AttachmentDirectory.MIN_FREE_BYTES);
          int writtenCount = 0;
          try (BlockFile file = directory.openFile(id, StandardOpenOption.WRITE)) {
            while (writtenCount < blocks.size()
                && file.writeBlock(firstIndex + writtenCount, blocks.get(writtenCount))) {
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
            syncFile(id);
          }
          directory.installFile(
              directory.getFile(id), id, Collections.max(List.of(role, directory.getRole(id))));
          return true;
        },
        isRaised -> onRaised.run(),
        onFailure);
  }

  private void syncFile(AttachmentId id) throws IOException {
    try (BlockFile file = directory.openFile(id, StandardOpenOption.WRITE)) {
      if (!unsyncableIds.add(id)) {
        throw new IOException("an earlier sync of " + id + " has failed");
      }
      file.syncBlocks();
      unsyncableIds.remove(id);
    }
  }

  @Override
  public void unpinOwnAttachment(AttachmentId id, Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "unpin an attachment",
        () -> {
          directory.installFile(directory.getFile(id), id, AttachmentRole.OWN);
          return true;
        },
        isUnpinned -> {},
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
  public void awaitOperations(Runnable task) {
    AtomicInteger remainingCount = new AtomicInteger(serialExecutors.size());
    for (Executor executor : serialExecutors) {
      executor.execute(
          () -> {
            if (remainingCount.decrementAndGet() == 0) {
              protocolExecutor.execute(task);
            }
          });
    }
  }

  @Override
  public void deleteAttachment(
      AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure) {
    submitOperation(
        id,
        "delete an attachment",
        () -> {
          directory.deleteFile(id);
          return unsyncableIds.remove(id);
        },
        wasUnsyncable -> onDeleted.run(),
        onFailure);
  }

  private <T> void submitOperation(
      AttachmentId id,
      String description,
      AttachmentDirectory.Operation<T> operation,
      Consumer<T> onResult,
      Consumer<StoreException> onFailure) {
    serialExecutors
        .get(Math.floorMod(id.hash().getShortHash(), serialExecutors.size()))
        .execute(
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
