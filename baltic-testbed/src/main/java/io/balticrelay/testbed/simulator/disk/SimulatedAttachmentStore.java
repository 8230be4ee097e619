package io.balticrelay.testbed.simulator.disk;

import io.balticrelay.protocol.attachment.AttachmentId;
import io.balticrelay.protocol.attachment.AttachmentRole;
import io.balticrelay.protocol.attachment.AttachmentStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.testbed.simulator.engine.VirtualProcess;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/** One process's view of a device's attachments. Blocks have their real sizes, and no content. */
public final class SimulatedAttachmentStore implements AttachmentStore {
  /** Hashing and copying a few blocks. */
  private static final long OPERATION_MICROS = 1_000;

  private static final ByteBuffer ZEROS = ByteBuffer.allocate(2 * AttachmentId.CHUNK_BYTES);

  private final Map<AttachmentId, StoredAttachment> attachments;
  private final VirtualProcess process;
  private final long syncMicros;
  private long idleMicros;

  static final class StoredAttachment {
    final BitSet chunks = new BitSet();
    AttachmentRole role = AttachmentRole.PARTIAL;
  }

  /** Loses the blocks that the previous process has not synced. */
  public SimulatedAttachmentStore(SimulatedDisk disk, VirtualProcess process, long syncMicros) {
    attachments = disk.attachments;
    this.process = process;
    this.syncMicros = syncMicros;
    attachments.values().removeIf(attachment -> attachment.role == AttachmentRole.PARTIAL);
  }

  public void addOwnAttachment(AttachmentId id) {
    StoredAttachment attachment = openAttachment(id);
    attachment.role = AttachmentRole.OWN;
    attachment.chunks.set(0, id.getChunkCount());
  }

  private StoredAttachment openAttachment(AttachmentId id) {
    return attachments.computeIfAbsent(id, unused -> new StoredAttachment());
  }

  /** Runs {@code operation} after the earlier ones. */
  private void scheduleOperation(long durationMicros, Runnable operation) {
    idleMicros = Math.max(idleMicros, process.getClockMicros()) + durationMicros;
    process.scheduleMicros(idleMicros - process.getClockMicros(), operation);
  }

  @Override
  public Map<AttachmentId, AttachmentRole> listAttachments() {
    Map<AttachmentId, AttachmentRole> roles = new LinkedHashMap<>();
    attachments.forEach((id, attachment) -> roles.put(id, attachment.role));
    return roles;
  }

  @Override
  public void scanBlocks(
      AttachmentId id,
      BitSet chunks,
      Consumer<BitSet> onScanned,
      Consumer<StoreException> onFailure) {
    scheduleOperation(
        OPERATION_MICROS,
        () -> {
          BitSet intactChunks = (BitSet) getStoredChunks(id).clone();
          intactChunks.and(chunks);
          onScanned.accept(intactChunks);
        });
  }

  private BitSet getStoredChunks(AttachmentId id) {
    return attachments.getOrDefault(id, new StoredAttachment()).chunks;
  }

  @Override
  public void countWrittenBlocks(
      AttachmentId id, IntConsumer onCounted, Consumer<StoreException> onFailure) {
    scheduleOperation(0, () -> onCounted.accept(getStoredChunks(id).cardinality()));
  }

  @Override
  public void reserveSpace(
      AttachmentId id,
      long byteCount,
      SpaceMargin margin,
      LongConsumer onResult,
      Consumer<StoreException> onFailure) {
    scheduleOperation(0, () -> onResult.accept(0));
  }

  @Override
  public void reduceReservation(AttachmentId id, long byteCount) {}

  @Override
  public void writeBlocks(
      AttachmentId id,
      int firstIndex,
      List<ByteBuffer> blocks,
      Consumer<Integer> onWritten,
      Consumer<StoreException> onFailure) {
    scheduleOperation(
        OPERATION_MICROS,
        () -> {
          openAttachment(id).chunks.set(firstIndex, firstIndex + blocks.size());
          onWritten.accept(blocks.size());
        });
  }

  @Override
  public void readBlocks(
      AttachmentId id, int firstIndex, int chunkCount, Consumer<List<ByteBuffer>> onRead) {
    scheduleOperation(
        OPERATION_MICROS,
        () -> {
          BitSet chunks = getStoredChunks(id);
          onRead.accept(
              IntStream.range(
                      firstIndex,
                      Math.min(firstIndex + chunkCount, chunks.nextClearBit(firstIndex)))
                  .mapToObj(index -> ZEROS.slice(0, id.getBlockBytes(index)))
                  .toList());
        });
  }

  @Override
  public void raiseRole(
      AttachmentId id, AttachmentRole role, Runnable onRaised, Consumer<StoreException> onFailure) {
    scheduleOperation(
        role.isDurable() ? 3 * syncMicros : OPERATION_MICROS,
        () -> {
          StoredAttachment attachment = openAttachment(id);
          attachment.role = Collections.max(List.of(role, attachment.role));
          onRaised.run();
        });
  }

  @Override
  public void lowerRole(
      AttachmentId id,
      AttachmentRole expectedRole,
      AttachmentRole newRole,
      Consumer<StoreException> onFailure) {
    scheduleOperation(
        syncMicros,
        () -> {
          StoredAttachment attachment = openAttachment(id);
          attachment.role = attachment.role == expectedRole ? newRole : attachment.role;
        });
  }

  @Override
  public void recordUse(AttachmentId id) {}

  @Override
  public void deleteAttachment(
      AttachmentId id, Runnable onDeleted, Consumer<StoreException> onFailure) {
    scheduleOperation(
        OPERATION_MICROS,
        () -> {
          attachments.remove(id);
          onDeleted.run();
        });
  }
}
