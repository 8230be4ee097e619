package io.balticrelay.protocol.attachment;

import io.balticrelay.protocol.port.StoreException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/**
 * The port to the stored blocks. The operations on one attachment run in the order of the calls,
 * and their callbacks run later, in that order, on the protocol thread.
 */
public interface AttachmentStore {
  /** The free space that a reservation leaves. */
  enum SpaceMargin {
    /** Enough for the logs to continue, since an application or a durable copy needs the blocks. */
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

  /** Verifies the blocks {@code chunks}, and returns those that are readable and intact. */
  void scanBlocks(
      AttachmentId id,
      BitSet chunks,
      Consumer<BitSet> onScanned,
      Consumer<StoreException> onFailure);

  /** Returns the number of blocks that take space, without verifying them. */
  void countWrittenBlocks(
      AttachmentId id, IntConsumer onCounted, Consumer<StoreException> onFailure);

  /**
   * Replaces the reservation of {@code id} with one for {@code byteCount} bytes of blocks, and
   * creates an absent attachment as {@link AttachmentRole#PARTIAL}. Each write uses a part of it.
   *
   * @param onResult takes 0, or the bytes that the disk lacks beside {@code margin} and the other
   *     reservations. Nothing has changed in that case.
   */
  void reserveSpace(
      AttachmentId id,
      long byteCount,
      SpaceMargin margin,
      LongConsumer onResult,
      Consumer<StoreException> onFailure);

  /** Reduces the reservation of {@code id} to at most {@code byteCount} bytes. */
  void reduceReservation(AttachmentId id, long byteCount);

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

  /** Lowers the role to {@code newRole}, unless it differs from {@code expectedRole}. */
  void lowerRole(
      AttachmentId id,
      AttachmentRole expectedRole,
      AttachmentRole newRole,
      Consumer<StoreException> onFailure);

  /** Records a use for the order of {@link #listAttachments}. */
  void recordUse(AttachmentId id);

  void deleteAttachment(AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure);
}
