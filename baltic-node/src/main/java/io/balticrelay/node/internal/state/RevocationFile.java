package io.balticrelay.node.internal.state;

import io.balticrelay.node.identity.DeviceIdentity;
import io.balticrelay.node.internal.execution.DiskReads;
import io.balticrelay.protocol.identity.MemberId;
import io.balticrelay.protocol.identity.Revocation;
import io.balticrelay.protocol.port.RevocationStore;
import io.balticrelay.protocol.port.StoreException;
import io.balticrelay.protocol.wire.WireReader;
import io.balticrelay.protocol.wire.WireWriter;
import io.balticrelay.store.file.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The file {@code identity/revocations-2}: records of a fixed size, each a revocation and its
 * CRC-32. A damaged record is skipped, and peers supply it again. The file {@code
 * identity/revocations} of earlier releases has records without an id, and is only read. On a full
 * disk, {@code identity/revocation-reserve} keeps the revocations that the file refuses.
 */
public final class RevocationFile implements RevocationStore {
  private static final int RECORD_BYTES = Revocation.ENCODED_BYTES + Integer.BYTES;

  /** Holds 93 revocations. */
  private static final int RESERVE_BYTES = 8 * 1024;

  private final Path file;
  private final ReserveFile reserve;
  private final DiskReads diskTasks;
  private final Consumer<Path> fileSyncer;
  private final Map<MemberId, Long> idsByMember = new ConcurrentHashMap<>();

  /** Serializes the syncs, because the system reports a failed write to only one of them. */
  private final Object syncLock = new Object();

  // The remaining fields are guarded by this.

  /** The revocations of earlier processes, whose syncs may have failed. */
  private final Map<MemberId, Revocation> inheritedRevocations = new HashMap<>();

  private final Map<MemberId, Revocation> unsyncedRevocations = new LinkedHashMap<>();

  /** Set after a failed sync, since Linux then marks the unwritten pages as clean. */
  private boolean isAppendRequired;

  /** The failure of the last append. Each append repeats the revocations of the failed ones. */
  private @Nullable StoreException appendFailure;

  public RevocationFile(Path dataDirectory, DiskReads diskTasks) {
    this(dataDirectory, diskTasks, DurableFiles::syncFile);
  }

  RevocationFile(Path dataDirectory, DiskReads diskTasks, Consumer<Path> fileSyncer) {
    this.diskTasks = diskTasks;
    this.fileSyncer = fileSyncer;
    file = DeviceIdentity.getDirectory(dataDirectory).resolve("revocations-2");
    reserve = new ReserveFile(file.resolveSibling("revocation-reserve"), RESERVE_BYTES);
  }

  @Override
  public synchronized List<Revocation> readRevocations() {
    List<Revocation> revocations =
        new ArrayList<>(
            readRecords(
                file.resolveSibling("revocations"),
                Revocation.LEGACY_ENCODED_BYTES,
                Revocation::readLegacyFrom));
    revocations.addAll(readRecords(file, Revocation.ENCODED_BYTES, Revocation::readFrom));
    revocations.forEach(
        revocation -> inheritedRevocations.putIfAbsent(revocation.member(), revocation));
    for (Revocation revocation : reserve.readRecords(Revocation::readFrom)) {
      if (!inheritedRevocations.containsKey(revocation.member())) {
        revocations.add(revocation);
        unsyncedRevocations.put(revocation.member(), revocation);
        isAppendRequired = true;
      }
    }
    revocations.forEach(
        revocation -> idsByMember.putIfAbsent(revocation.member(), revocation.id()));
    reserve.allocateFile();
    if (isAppendRequired) {
      CompletableFuture<Void> unused = syncFile();
    }
    return revocations;
  }

  private static List<Revocation> readRecords(
      Path file, int bodyBytes, Function<WireReader, Revocation> decoder) {
    int recordBytes = bodyBytes + Integer.BYTES;
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw new StoreException("cannot read " + file + ": " + e, false, e);
    }
    List<Revocation> revocations = new ArrayList<>();
    for (int offset = 0; offset + recordBytes <= bytes.length; offset += recordBytes) {
      WireReader reader = new WireReader(ByteBuffer.wrap(bytes, offset, recordBytes));
      Revocation revocation = decoder.apply(reader);
      if (reader.readInt() == computeChecksum(bytes, offset, bodyBytes)) {
        revocations.add(revocation);
      }
    }
    return revocations;
  }

  @Override
  public synchronized void appendRevocations(List<Revocation> revocations) {
    for (Revocation revocation : revocations) {
      idsByMember.putIfAbsent(revocation.member(), revocation.id());
      unsyncedRevocations.putIfAbsent(revocation.member(), revocation);
    }
    try {
      appendRecords(revocations);
    } catch (StoreException e) {
      appendFailure = e;
      if (reserve.writeRecords(unsyncedRevocations.values(), Revocation::writeTo)) {
        CompletableFuture<Void> unused = diskTasks.submitTask(reserve::syncFile);
      }
      throw e;
    }
    appendFailure = null;
    CompletableFuture<Void> unused = syncFile();
  }

  private void appendRecords(Collection<Revocation> revocations) {
    ByteBuffer records = ByteBuffer.allocate(revocations.size() * RECORD_BYTES);
    for (Revocation revocation : revocations) {
      byte[] body = WireWriter.encodeValue(revocation::writeTo);
      records.put(body).putInt(computeChecksum(body, 0, body.length));
    }
    DurableFiles.appendRecords(file, RECORD_BYTES, records.array());
  }

  /** Like {@link #syncFile}, but also covers an earlier process's revocation of {@code member}. */
  public synchronized CompletableFuture<Void> syncRevocation(MemberId member) {
    Revocation inherited = inheritedRevocations.remove(member);
    if (inherited != null) {
      unsyncedRevocations.put(member, inherited);
      isAppendRequired = true;
    }
    return syncFile();
  }

  /**
   * Makes the appended revocations durable, on a disk thread, and logs a failure. Fails while one
   * is not written.
   */
  CompletableFuture<Void> syncFile() {
    return diskTasks.submitTask(
        () -> {
          synchronized (syncLock) {
            List<MemberId> members = prepareSync();
            boolean isSynced = false;
            try {
              fileSyncer.accept(file);
              isSynced = true;
            } finally {
              finishSync(members, isSynced);
            }
          }
        });
  }

  /** Returns the members whose revocations the next sync makes durable. */
  private synchronized List<MemberId> prepareSync() {
    if (appendFailure != null) {
      throw appendFailure;
    } else if (isAppendRequired) {
      appendRecords(unsyncedRevocations.values());
      isAppendRequired = false;
    }
    return new ArrayList<>(unsyncedRevocations.keySet());
  }

  private synchronized void finishSync(List<MemberId> members, boolean isSynced) {
    if (isSynced) {
      members.forEach(unsyncedRevocations::remove);
    } else {
      isAppendRequired = true;
    }
  }

  /**
   * Returns whether {@code member} is revoked, even if the write has failed. Any thread may call
   * it.
   */
  public boolean isRevoked(MemberId member) {
    return idsByMember.containsKey(member);
  }

  /** Returns the id of the first received revocation of {@code member}, which must be revoked. */
  public long getRevocationId(MemberId member) {
    return Objects.requireNonNull(idsByMember.get(member));
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
