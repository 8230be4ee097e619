package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.port.StoreException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The port to the stored blocks. The operations on one attachment run in the order of the calls,
 * and their callbacks run later, in that order, on the protocol thread.
 */
public interface AttachmentStore {
  /** The free space that a scan requires beyond that for the missing blocks. */
  enum SpaceCheck {
    /** The scan neither needs space nor creates the attachment. */
    NONE,
    /** Enough for the logs to continue, since an application waits. */
    READER,
    /** A larger margin, since another member can be the holder. */
    HOLDER
  }

  /**
   * Returns the stored attachments, the least recently used first.
   *
   * @throws StoreException if they cannot be listed
   */
  Map<AttachmentId, AttachmentRole> listAttachments();

  /**
   * Verifies the stored blocks, and returns the indexes of the intact ones. An absent attachment is
   * created as {@link AttachmentRole#PARTIAL}. Fails if the disk has no space for the missing ones.
   */
  void scanBlocks(
      AttachmentId id,
      SpaceCheck spaceCheck,
      Consumer<BitSet> onScanned,
      Consumer<StoreException> onFailure);

  /** Verifies and writes consecutive blocks, and returns the number before the first forged one. */
  void writeBlocks(
      AttachmentId id,
      int firstIndex,
      List<ByteBuffer> blocks,
      Consumer<Integer> onWritten,
      Consumer<StoreException> onFailure);

  /** Returns the verified blocks before the first that is missing, damaged or unreadable. */
  void readBlocks(
      AttachmentId id, int firstIndex, int chunkCount, Consumer<List<ByteBuffer>> onRead);

  /** Raises the role to at least {@code role}. A durable role also syncs all written blocks. */
  void raiseRole(
      AttachmentId id, AttachmentRole role, Runnable onRaised, Consumer<StoreException> onFailure);

  /** Lowers the role from {@link AttachmentRole#OWN_PINNED} to {@link AttachmentRole#OWN}. */
  void unpinOwnAttachment(AttachmentId id, Consumer<StoreException> onFailure);

  /** Records a use for the order of {@link #listAttachments}. */
  void recordUse(AttachmentId id);

  /** Runs {@code task} after the operations so far, on all attachments. */
  void awaitOperations(Runnable task);

  void deleteAttachment(AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure);
}
